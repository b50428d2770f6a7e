package ensemble

import (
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
		l.handover = handover{until: env.Now.Add(env.stall())}
		return l.until
	}
	heir, due := p.chooseHeir()
	if heir == 0 {
		return due
	}
	if !env.Handovers.take(env.Now, 1) {
		return env.Now
	}
	l.handover = handover{heir, env.Now.Add(env.retry())}
	p.finishHandover()
	return l.until
}

// chooseHeir returns the peer that should lead instead, or else when to think again.
func (p *Peer) chooseHeir() (quorum.NodeID, mono.Time) {
	l, env := p.lead, p.env
	ready := func(id quorum.NodeID) bool {
		f := l.follower(id)
		return f != nil && f.streaming && f.proven && env.neighbour(id).Fit
	}
	if outgoing := p.outgoing(); outgoing || !env.Health.Fit {
		var incoming quorum.NodeID
		for id := range meta.Succession(p.id, p.members, p.preferred) {
			if ready(id) && p.stays(id) {
				return id, 0
			}
			if ready(id) && outgoing && p.View.New.Has(id) {
				incoming = id
			}
		}
		if incoming != 0 {
			return incoming, 0
		}
	}
	// A higher epoch can have led despite this lease only before the ensemble was founded again.
	// Until it is beaten, the metadata would go on naming it.
	if l.outbid || l.epoch.Less(p.rumour) {
		return env.Self, 0
	}
	if p.preferred == env.Self || !ready(p.preferred) || !p.stays(p.preferred) {
		return 0, mono.Never
	}
	if settled := env.Leases.FitSince(p.preferred).Add(env.settling()); env.Now < settled {
		return 0, settled
	}
	return p.preferred, 0
}

func (p *Peer) finishHandover() {
	l := p.lead
	if l.heir != 0 && l.committed == p.Mark.Seq && l.follower(l.heir).acked.seq == p.Mark.Seq {
		p.stop(l.heir)
		p.reroute()
	}
}

// outgoing reports whether finishing the joint view would retire this peer.
func (p *Peer) outgoing() bool { return p.View.Joint() && !p.View.New.Has(p.env.Self) }

// Lead returns what this peer would report to the root, if it leads. A leader that the joint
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
