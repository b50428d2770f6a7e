package ensemble

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// handover is a leader's attempt to stop without failing a request: it holds new writes
// back, lets those in flight commit, and only then releases its followers and names an heir.
type handover struct {
	lead *leadership

	heir quorum.NodeID // zero unless writes are being held back
	// until is when to stop although they have not committed.
	until mono.Time
}

// pace is how well a follower keeps up with the quorum. It is measured against the commit, not
// against the write, so when everybody is slow nobody is.
type pace struct {
	// lacks is a seq that was committed without this follower, at lacksSince; zero if there is none.
	lacks      table.Seq
	lacksSince mono.Time
}

// timeFollower notes whether a follower trails the commit by so much that it would be slow to take over.
func (h *handover) timeFollower(f *follower) {
	l := h.lead
	env := l.peer.env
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

// longestChoreWait is how long a leader may wait before it asks again for its turn to hand over.
const longestChoreWait = 100 * time.Millisecond

func (h *handover) tick() mono.Time {
	l := h.lead
	p, env := l.peer, l.peer.env
	if h.heir != 0 {
		// Writes commit in order, so those that are held back could not have done better.
		if env.Now >= h.until {
			p.stop(h.heir)
		}
		return h.until
	}
	heir, due := h.chooseHeir()
	if heir == 0 || l.staysForCut() {
		return due
	}
	if !env.Chores.take(env.Now, 1) {
		// Thousands may be waiting. Were all to ask at each tick, the node would do little else.
		return env.Now.Add(time.Duration(p.id) * 7919 * time.Microsecond % longestChoreWait)
	}
	h.begin(heir)
	return h.until
}

func (h *handover) begin(heir quorum.NodeID) {
	env := h.lead.peer.env
	h.heir = heir
	h.until = env.Now.Add(env.patience())
	h.finish()
}

// mustLeave reports whether any heir is better than this leader.
func (h *handover) mustLeave() bool {
	p := h.lead.peer
	return p.outgoing() || !p.env.Health.Fit
}

// staysFullUntil returns how long a leader stays although its node is just full, which is zero if it does not. The members
// hold the same keys, so they often fill together, and then hover at their limits. An heir gains nothing unless the ensemble can
// really grow, by a quorum that has had room for a whole lease in which this node had none.
func (h *handover) staysFullUntil() mono.Time {
	p, env := h.lead.peer, h.lead.peer.env
	if justFull := env.Health.Room == room.Full && env.MayStandIn; !justFull || p.outgoing() || h.lead.standInSince != 0 {
		return 0
	}
	aLeaseAgo := env.Now.Add(-env.Leases.Period())
	roomy := p.membersWhere(func(_ int, id quorum.NodeID) bool { return env.Leases.FitSince(id) <= aLeaseAgo })
	if env.FullSince <= aLeaseAgo && p.rule.Met(roomy) {
		return 0
	}
	if !p.quorumBelow(room.Full) {
		return mono.Never // Any change among the neighbours brings a tick.
	}
	return env.Now.Add(env.retry())
}

// ready reports whether a member is in step, and willing to lead.
func (h *handover) ready(id quorum.NodeID) bool {
	return h.inStep(id) && h.lead.peer.env.neighbour(id).Fit
}

func (h *handover) inStep(id quorum.NodeID) bool {
	f := h.lead.follower(id)
	return f != nil && f.streaming && f.proven
}

// betterThanNone reports whether this node is stopping, and a member that is full could serve in its place.
// An election would end with no better leader, and only after a lease.
func (h *handover) betterThanNone(id quorum.NodeID) bool {
	env := h.lead.peer.env
	n := env.neighbour(id)
	return env.Leaving && h.inStep(id) && n.Responsive() && !n.Aside && n.Room > room.Plenty
}

// doubtedUntil returns how long a member is passed over as an heir, which is until now if it is not.
func (h *handover) doubtedUntil(id quorum.NodeID) mono.Time {
	l := h.lead
	p := l.peer
	return max(l.follower(id).slowUntil, p.turns.RestsUntil(id, p.env.Now))
}

// chooseHeir returns the peer that must lead instead, or else when to think again.
func (h *handover) chooseHeir() (quorum.NodeID, mono.Time) {
	l := h.lead
	p, env := l.peer, l.peer.env
	keepUntil := max(l.keepUntil, l.standsInUntil())
	fullUntil := h.staysFullUntil()
	if h.mustLeave() && env.Now >= keepUntil && fullUntil == 0 {
		if heir := cmp.Or(h.bestHeir(h.ready), h.bestHeir(h.betterThanNone)); heir != 0 {
			return heir, 0
		}
	}
	// A higher epoch can have led despite this lease only before the ensemble was founded again.
	// Until it is beaten, the metadata would go on naming it.
	if l.outbid || l.epoch.Less(p.rumour) {
		return env.Self, 0
	}
	if env.Now < keepUntil {
		return 0, keepUntil
	}
	if heir := h.rescuer(); heir != 0 {
		return heir, 0
	}
	return 0, cmp.Or(fullUntil, mono.Never)
}

// bestHeir returns the heir for a leader that must leave, or zero. It takes the member that is
// least in doubt, and of those the first in the succession. A member that the change of view is
// adding comes into question only if this peer is on its way out, and no other will do.
func (h *handover) bestHeir(eligible func(quorum.NodeID) bool) quorum.NodeID {
	p := h.lead.peer
	var best, incoming quorum.NodeID
	leastDoubt, state := mono.Never, p.env.Meta()
	// A sound leader does not send its clients to another zone while the member that takes its seat is still copying.
	keepsToZone := p.env.Health.Fit && state.InLeadersZone(p.env.Self) && slices.ContainsFunc(p.View.New.Without(p.View.Old...), state.InLeadersZone)
	for _, id := range p.succession(new(meta.Order)) {
		if !eligible(id) || keepsToZone && !state.InLeadersZone(id) {
			continue
		}
		doubt := h.doubtedUntil(id)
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

func (h *handover) finish() {
	l := h.lead
	p := l.peer
	if h.heir != 0 && l.committed == p.Mark.Seq {
		p.stop(h.heir)
		p.reroute()
	}
}

// outgoing reports whether finishing the change of view would retire this peer.
func (p *Peer) outgoing() bool { return p.View.Changing() && !p.View.New.Has(p.env.Self) }

// Lead returns what this peer would report to the root, if it leads or a founder is missing. A leader that
// the change of view would retire keeps quiet about the install while it has an heir to hand over to.
func (p *Peer) Lead() (meta.Lead, bool) {
	l := p.lead
	lead := meta.Lead{Ensemble: p.id, Founder: p.missingFounder()}
	if lead.Founder != 0 {
		lead.Stalled = p.View.Version
	}
	if l == nil || !l.established {
		return lead, lead.Founder != 0
	}
	lead.Epoch = l.epoch
	if l.installed {
		if heir, _ := l.handover.chooseHeir(); (heir == 0 || !p.outgoing()) && !l.renewal.holdsBack(l) {
			lead.Installed = p.View.Version
		}
	} else if l.moveStandsStill() {
		lead.Stalled = p.View.Version
	}
	return lead, true
}
