package ensemble

import "github.com/brightgate/tutti/internal/protocol/quorum"

// Submit and ReceiveWrite never need the Commons, so they can run in the step of one lane. This file says when
// ReceiveAck and Tick can. All other calls that change a peer are for steps of the whole node.

// NeedsCommonsForAck reports whether an acknowledgement could end a peer's leadership.
func (p *Peer) NeedsCommonsForAck() bool { return p.lead != nil && p.lead.handover.heir != 0 }

// NeedsCommonsForTick reports whether a tick could do more than sweep, time requests out, and seal a follower that is late.
func (p *Peer) NeedsCommonsForTick() bool {
	l, env := p.lead, p.env
	if l == nil || p.id == quorum.Root || p.repair != nil || p.View.Changing() || !env.Health.Fit || !l.leased(env.Now) {
		return true
	}
	if l.handover.heir != 0 || l.where(l.needsAttention) != 0 {
		return true
	}
	heir, _ := l.handover.chooseHeir()
	return heir != 0
}

func (l *leadership) needsAttention(f *follower) bool {
	return !f.streaming || f.stranding != nil || !l.countsOn(f)
}
