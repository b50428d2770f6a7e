package ensemble

import (
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// A leader that must go does so by itself (handover.go). One that is merely not where it should be waits for its
// node, which sees all its ensembles, and so can choose the moment and the order.

// Work returns the reads and the writes that the peer has served.
func (p *Peer) Work() (reads, writes uint64) { return p.reads, p.writes }

// RightfulHeir returns a member that is ready, and has a better claim than this leader, or zero. The best
// claim is to be in the leaders' zone, and the next to be preferred.
func (p *Peer) RightfulHeir() quorum.NodeID {
	if p.lead == nil || !p.lead.established {
		return 0
	}
	state, self := p.env.Meta(), p.env.Self
	for _, id := range p.succession(new(meta.Order)) {
		if id == self {
			break
		}
		if (id == p.preferred || state.InLeadersZone(id) && !state.InLeadersZone(self)) && p.lead.handover.ready(id) && p.stays(id) {
			return id
		}
	}
	return 0
}

// MayHandOverAt returns from when the peer could hand over to a member without any risk of a pause, or mono.Never if time alone will not do.
func (p *Peer) MayHandOverAt(id quorum.NodeID) mono.Time {
	l, env := p.lead, p.env
	if l == nil || !l.established || !l.leased(env.Now) || l.staysForCut() || l.handover.heir != 0 || !l.handover.ready(id) || !p.stays(id) {
		return mono.Never
	}
	settled := max(env.Leases.FitSince(id).Add(env.settling()), l.handover.doubtedUntil(id))
	return max(settled, l.keepUntil, l.standsInUntil(), l.handover.staysFullUntil())
}

// HandOver begins a handover to the rightful heir, and reports whether it could. Tick must be called afterwards.
func (p *Peer) HandOver() bool {
	heir := p.RightfulHeir()
	if heir == 0 || p.env.Now < p.MayHandOverAt(heir) {
		return false
	}
	p.lead.handover.begin(heir)
	return true
}

// Repairing calls each for the members that this leader has yet to bring into step.
func (p *Peer) Repairing(each func(quorum.NodeID)) {
	if p.lead == nil {
		return
	}
	for i := range p.lead.followers {
		if f := &p.lead.followers[i]; !f.streaming && p.stays(f.id) {
			each(f.id)
		}
	}
}
