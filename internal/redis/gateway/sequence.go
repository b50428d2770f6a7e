package gateway

import (
	"time"

	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/protocol/basket"
)

// This file gives a caller's admission.Sequence its lock and its clock.

// start reports whether a command may be sent, and when one that it may have waited for was last answered. If it may not, its place is woken later.
func (c *caller) start(p *admission.Place) (_ basket.Precedence, starts bool, answered time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	precedence, starts := p.Start()
	return precedence, starts, c.gateway.pauses.timeOf(p.Answered())
}

// mayStart only asks. The place may be nil.
func (c *caller) mayStart(p *admission.Place) bool {
	if p == nil {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return p.MayStart()
}

// vacate ends a place, unless that is nil. The time is as for a holder's takeTurn.
func (c *caller) vacate(p *admission.Place, answered time.Time) {
	if p == nil {
		return
	}
	c.mu.Lock()
	wakes := c.sequence.Leave(p, c.gateway.pauses.instant(answered))
	c.mu.Unlock()
	wakes.Run()
}

// placeholder follows the lines and bundles of a slot that have no places, and holds one for them all. So a caller that sends
// nothing across slots pays nothing for the sequence.
type placeholder struct {
	caller *caller
	turn   turn
	place  admission.Place
}

// placeEarlier comes before a span joins the sequence. It is called with mu held.
func (c *caller) placeEarlier(slot int) {
	if c.sequence.Has(slot) || c.order.Last(slot) == nil {
		return
	}
	r := &placeholder{caller: c}
	r.turn = turn{Slot: slot, Holder: r}
	c.order.Join(&r.turn)
	c.sequence.JoinSlot(&r.place, slot)
}

// takeTurn implements holder.
func (r *placeholder) takeTurn(answered time.Time) {
	c := r.caller
	c.mu.Lock()
	next, wakes := c.order.Leave(&r.turn), c.sequence.Leave(&r.place, c.gateway.pauses.instant(answered))
	c.mu.Unlock()
	if wakes.Run(); next != nil {
		next.Holder.takeTurn(answered)
	}
}
