package ensemble

import (
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Stillness is what a cut asks of a node's leaders. The root is no part of a cut, and ignores it.
type Stillness struct {
	// From, unless zero, is from when they start no write. The node clears it once it has pinned their keys and
	// the pause is over. The time alone would not do, since a lane can step before the node has done either.
	From mono.Time
	// KeepsLeaders puts off the handovers of a node that is fit to lead. A cut fails if one leader of
	// thousands changes, so none would succeed during a rebalance.
	KeepsLeaders bool
}

func (l *leadership) holdsStill() bool {
	p := l.peer
	return p.env.Still.From != 0 && p.env.Now >= p.env.Still.From && p.id != quorum.Root
}

func (l *leadership) staysForCut() bool {
	p := l.peer
	return p.env.Still.KeepsLeaders && p.env.Health.Fit && p.id != quorum.Root
}

// A Pin is a leader's keys during the window of a cut. They are the ensemble's only once it is Confirmed.
type Pin struct {
	Keys table.Snapshot

	lead *leadership
	seq  table.Seq
}

// NewPin pins the keys of a peer that leads. No write may have started since the window opened.
func NewPin(p *Peer) (Pin, bool) {
	if p.lead == nil || p.id == quorum.Root {
		return Pin{}, false
	}
	return Pin{Keys: p.lead.basis(p.env.Instant).Snapshot(), lead: p.lead, seq: p.Mark.Seq}, true
}

// Confirmed reports whether the keys are committed, and no other peer can have led during the window, which must
// have closed. A successor would have known of no window. The same rule for times holds as for Peer.Read.
func (pin Pin) Confirmed(now mono.Time) bool {
	p := pin.lead.peer
	return p.lead == pin.lead && p.serving(now) && pin.lead.committed >= pin.seq
}

// Overtaken reports whether a later write has been committed. Until then, no client can have seen one.
func (pin Pin) Overtaken() bool { return pin.lead.committed > pin.seq }
