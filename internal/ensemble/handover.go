package ensemble

import (
	"cmp"

	"github.com/brightgate/tutti/internal/kv"
	"github.com/brightgate/tutti/internal/meta"
	"github.com/brightgate/tutti/internal/mono"
	"github.com/brightgate/tutti/internal/quorum"
)

// handover is a leader's attempt to stop without failing a request: it holds new writes
// back, lets those in flight commit, and only then releases its followers and names an heir.
type handover struct {
	heir quorum.NodeID // zero unless writes are being held back
	// until is when to give up on the heir or, without one, when to try again.
	until mono.Time
	// timeouts counts the attempts that ran out of time.
	timeouts int
}

// pace is how well a follower keeps up with the quorum. It is measured against the commit, not
// against the write, so when everybody is slow nobody is.
type pace struct {
	// lacks is a seq that was committed without this follower, at lacksSince; zero if there is none.
	lacks      kv.Seq
	lacksSince mono.Time
	// slowUntil is how long the follower is passed over as an heir.
	slowUntil mono.Time
}

// heirRecord remembers an heir that was named and did not become the leader, or any member that
// was elected and could not seal a quorum. Every peer keeps one, since any of them may lead next,
// and would otherwise hand over to that heir again at once.
type heirRecord struct {
	// named is the heir of the handover under way, or zero.
	named    quorum.NodeID
	failed   quorum.NodeID
	failures int
	retryAt  mono.Time

	// predecessor last named this peer its heir, at inheritedAt. It is zero if the metadata has
	// named another preferred leader since.
	predecessor quorum.NodeID
	inheritedAt mono.Time
}

// maxBackoff is how many times the pause before an heir is tried again may double.
const maxBackoff = 7

// noteSuccessor compares a new leader with the heir that the last one named.
func (p *Peer) noteSuccessor(leader quorum.NodeID) {
	r := &p.heirs
	switch {
	case r.named != 0 && r.named != leader:
		p.doubtHeir(r.named)
	case leader == r.failed:
		// It has yet to seal a quorum, so its failures are not forgotten.
		r.retryAt = min(r.retryAt, p.env.Now)
	}
	r.named = 0
}

// doubtHeir passes over a member that has failed to take the lead, for longer each time.
func (p *Peer) doubtHeir(id quorum.NodeID) {
	r, env := &p.heirs, p.env
	longAgo := env.Now >= r.retryAt.Add(env.settling()<<r.failures)
	if r.failed != id || longAgo {
		*r = heirRecord{failed: id}
	}
	r.failures = min(r.failures+1, maxBackoff)
	r.retryAt = env.Now.Add(env.settling() << r.failures)
}

// timeFollowers notes who trails the commit by more than a handover would wait.
func (p *Peer) timeFollowers() {
	l, env := p.lead, p.env
	for i := range l.followers {
		f := &l.followers[i]
		if f.lacks != 0 && env.Now.Sub(f.lacksSince) > env.retry() {
			f.slowUntil = max(f.slowUntil, env.Now.Add(env.settling()))
		}
		if f.acked.seq >= f.lacks {
			f.lacks = 0
		}
		// A follower that is being repaired is not slow, and is no heir until it is in step anyway.
		if f.lacks == 0 && f.acked.seq < l.committed && f.streaming && f.proven {
			f.lacks = l.committed
			f.lacksSince = env.Now
		}
	}
}

func (p *Peer) tickHandover() mono.Time {
	l, env := p.lead, p.env
	if env.Now < l.until {
		return l.until
	}
	if l.heir != 0 && l.outbid {
		// The writes in flight may need the very peer that refuses this epoch.
		p.stop(env.Self)
		return env.Now
	}
	if l.heir != 0 {
		p.giveUpOnHeir()
		return l.until
	}
	heir, due := p.chooseHeir()
	if heir == 0 {
		return due
	}
	if !env.Handovers.take(env.Now, p.handoverCost(heir)) {
		return env.Now
	}
	wait := env.retry()
	if p.mustLeave() {
		// Perhaps every disk is slow. Writes then wait longer, but the leader gets away.
		wait = min(wait<<l.timeouts, env.stall())
	}
	l.heir = heir
	l.until = env.Now.Add(wait)
	p.finishHandover()
	return l.until
}

// leisurelyCost slows the handovers that only even out the leaders. Many nodes make those at once,
// all to the one that has just returned or joined, and at full speed its clients would queue
// behind the elections.
const leisurelyCost = 10

// handoverCost returns what a handover costs the throttle.
func (p *Peer) handoverCost(heir quorum.NodeID) int {
	if p.mustLeave() || heir == p.env.Self {
		return 1
	}
	return leisurelyCost
}

// giveUpOnHeir lets writes go on, and passes the heir over for longer with each attempt.
func (p *Peer) giveUpOnHeir() {
	l, env := p.lead, p.env
	slow := l.follower(l.heir)
	slow.slowUntil = env.Now.Add(env.settling() << l.timeouts)
	l.handover = handover{until: env.Now.Add(env.stall()), timeouts: min(l.timeouts+1, maxBackoff)}
	if p.mustLeave() {
		l.until = env.Now.Add(env.retry())
	}
}

// mustLeave reports whether any heir is better than this leader.
func (p *Peer) mustLeave() bool { return p.outgoing() || !p.env.Health.Fit }

// ready reports whether a member is in step, and willing to lead.
func (p *Peer) ready(id quorum.NodeID) bool {
	f := p.lead.follower(id)
	return f != nil && f.streaming && f.proven && p.env.neighbour(id).Fit
}

// doubtedUntil returns how long a member is thought to make a slow or a failing heir.
func (p *Peer) doubtedUntil(id quorum.NodeID) mono.Time {
	until := p.lead.follower(id).slowUntil
	if id == p.heirs.failed {
		until = max(until, p.heirs.retryAt)
	}
	return until
}

// chooseHeir returns the peer that should lead instead, or else when to think again.
func (p *Peer) chooseHeir() (quorum.NodeID, mono.Time) {
	l, env := p.lead, p.env
	if p.mustLeave() {
		if heir := p.bestHeir(); heir != 0 {
			return heir, 0
		}
	}
	// A higher epoch can have led despite this lease only before the ensemble was founded again.
	// Until it is beaten, the metadata would go on naming it.
	if l.outbid || l.epoch.Less(p.rumour) {
		return env.Self, 0
	}
	if p.preferred == env.Self || !p.ready(p.preferred) || !p.stays(p.preferred) {
		return 0, mono.Never
	}
	settled := max(env.Leases.FitSince(p.preferred).Add(env.settling()), p.doubtedUntil(p.preferred))
	if r := &p.heirs; p.preferred == r.predecessor && env.Leases.FitSince(p.preferred) < r.inheritedAt {
		// It was fit, and still handed over, so one of the two has old metadata. Until gossip
		// settles that, they would pass the leadership back and forth.
		settled = max(settled, r.inheritedAt.Add(4*env.settling()))
	}
	if env.Now < settled {
		return 0, settled
	}
	return p.preferred, 0
}

// bestHeir returns the heir for a leader that must leave, or zero. It takes the member that is
// least in doubt, and of those the first in the succession. A member that the change of view is
// adding comes into question only if this peer is on its way out, and no other will do.
func (p *Peer) bestHeir() quorum.NodeID {
	var best, incoming quorum.NodeID
	leastDoubt := mono.Never
	for id := range meta.Succession(p.id, p.members, p.preferred) {
		if !p.ready(id) {
			continue
		}
		doubt := max(p.doubtedUntil(id), p.env.Now)
		if p.stays(id) && doubt < leastDoubt {
			best = id
			leastDoubt = doubt
		}
		if p.outgoing() && p.View.New.Has(id) {
			incoming = id
		}
	}
	return cmp.Or(best, incoming)
}

func (p *Peer) finishHandover() {
	l := p.lead
	if l.heir != 0 && l.committed == p.Mark.Seq && l.follower(l.heir).acked.seq == p.Mark.Seq {
		p.stop(l.heir)
		p.reroute()
	}
}

// outgoing reports whether finishing the change of view would retire this peer.
func (p *Peer) outgoing() bool { return p.View.Changing() && !p.View.New.Has(p.env.Self) }

// Lead returns what this peer would report to the root, if it leads. A leader that the change of
// view would retire keeps quiet about the install while it has an heir to hand over to.
func (p *Peer) Lead() (meta.Lead, bool) {
	l := p.lead
	if l == nil || !l.established {
		return meta.Lead{}, false
	}
	lead := meta.Lead{Ensemble: p.id, Epoch: l.epoch}
	if l.installed {
		if heir, _ := p.chooseHeir(); heir == 0 || !p.outgoing() {
			lead.Installed = p.View.Version
		}
	}
	return lead, true
}
