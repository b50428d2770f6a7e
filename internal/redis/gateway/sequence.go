package gateway

import (
	"time"

	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/protocol/basket"
)

// This file gives a caller's admission.Sequence its lock and its clock.

// start reports whether a command may be sent, and when one that it may have waited for was last answered. If it may not, its place is woken later.
func (c *caller) start(p *admission.Place) (starts bool, answered time.Time) {
	c.mu.Lock()
	starts, wakes := p.Start()
	answered = c.gateway.pauses.timeOf(p.Answered())
	c.mu.Unlock()
	wakes.Run()
	return starts, answered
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

// admitRequest is a span's, about some steps that it wants to send.
type admitRequest struct {
	outlook basket.Outlook
	answer  func(yes bool)
}

// Admit implements client.Sequencer.
func (s *span) Admit(o basket.Outlook, answer func(yes bool)) (parks bool) {
	s.asking = admitRequest{o, answer}
	return s.ask(false)
}

func (s *span) ask(isRepeat bool) (parks bool) {
	c, q := s.caller, s.asking
	verdict, wakes := admission.Restart, admission.Wakes(nil)
	// After a long wait, its ticket has lapsed, and it may have been given more time.
	if !isRepeat || time.Since(s.started) < patience {
		c.mu.Lock()
		verdict, wakes = s.place.Ask(q.outlook, isRepeat)
		c.mu.Unlock()
	}
	if verdict == admission.Wait || verdict == admission.Park {
		wakes.Run()
		return verdict == admission.Park
	}
	s.asking, s.verdict = admitRequest{}, verdict
	if q.answer(verdict == admission.Send); verdict == admission.Send && q.outlook.Intent == basket.Marking {
		s.HeldUp()
	}
	wakes.Run()
	return false
}

// Reopens implements client.Sequencer.
func (s *span) Reopens() {
	s.caller.mu.Lock()
	wakes := s.place.Reopen()
	s.caller.mu.Unlock()
	wakes.Run()
}

// HeldUp implements client.Sequencer.
func (s *span) HeldUp() {
	s.caller.mu.Lock()
	wakes := s.place.Yield()
	s.caller.mu.Unlock()
	wakes.Run()
}
