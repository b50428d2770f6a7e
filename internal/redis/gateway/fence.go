package gateway

import (
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/redis/resp"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file gives package admission its clock and its timers. Every command is taken in here, however it then travels.

// holder is a line, a bundle or a span.
type holder interface {
	// takeTurn is called when a turn has come that did not at once. The time is when the cluster last answered a
	// command that it has waited for, or zero.
	takeTurn(answered time.Time)
}

type turn = admission.Turn[holder]

// endTurn starts whatever is next in a slot.
func (c *caller) endTurn(t *turn, answered time.Time) {
	c.mu.Lock()
	next := c.order.Leave(t)
	c.mu.Unlock()
	if next != nil {
		next.Holder.takeTurn(answered)
	}
}

// enter takes in a command that may have reached the gateway at since.
func (c *caller) enter(uses admission.Footprint, since, now time.Time, stuck func() bool) *admission.Ticket {
	return c.gateway.fence.Enter(c.arrival(uses, since, now, stuck))
}

func (c *caller) arrival(uses admission.Footprint, since, now time.Time, stuck func() bool) admission.Arrival {
	g := c.gateway
	return admission.Arrival{Uses: uses, Connection: c.number, Since: g.pauses.instant(since), Now: g.pauses.instant(now), Stuck: stuck}
}

// admit takes in a command, which must then be ended by reply or fail. It is first if no command of the caller is ahead of it in its slots.
func (c *caller) admit(f *resp.Forwarded, first bool, now time.Time, stuck func() bool) {
	since := f.Arrived
	if f.Writes {
		since = c.gateway.pauses.unreadSince(f.Arrived, now)
	}
	if first || !f.Writes {
		f.Ticket = c.enter(f.Uses, since, now, stuck)
		return
	}
	var review bool
	if f.Ticket, review = c.gateway.fence.Defer(&c.tail, c.arrival(f.Uses, since, now, stuck)); review {
		c.reviewTail(admission.Stall, f.LastReply())
	}
}

func (c *caller) reviewTail(after time.Duration, lastReply func() time.Time) {
	time.AfterFunc(after, func() {
		g := c.gateway
		if again := g.fence.Review(&c.tail, g.pauses.instant(lastReply()), g.pauses.instant(time.Now())); again > 0 {
			c.reviewTail(again, lastReply)
		}
	})
}

// promote is for commands that are next to be sent.
func (g *Gateway) promote(now time.Time, commands ...*resp.Forwarded) {
	for _, f := range commands {
		g.fence.Promote(f.Ticket, g.pauses.instant(now))
	}
}

func (g *Gateway) reply(f *resp.Forwarded, reply []byte) {
	wakeAll(g.fence.Leave(f.Ticket))
	f.Reply(reply)
}

func (g *Gateway) fail(f *resp.Forwarded, err *wire.Error) {
	wakeAll(g.fence.Leave(f.Ticket))
	f.Fail(err)
}

func wakeAll(wakes []func()) {
	for _, wake := range wakes {
		wake()
	}
}

// A command at the fence tries to clear its way after half as long again as it has waited, within these bounds.
const soonestInsist, latestInsist = 5 * time.Millisecond, 100 * time.Millisecond

// awaitFence calls again once, when a waiting ticket is worth another look. That is by the deadline at the latest.
func (g *Gateway) awaitFence(t *admission.Ticket, deadline time.Time, again func()) {
	var called atomic.Bool
	once := func() {
		if !called.Swap(true) {
			again()
		}
	}
	left := time.Until(deadline)
	timer := time.AfterFunc(min(max((answerWithin-left)/2, soonestInsist), latestInsist, left), func() {
		wakeAll(g.fence.Insist(t, g.pauses.instant(time.Now())))
		once()
	})
	wake := func() {
		timer.Stop()
		once()
	}
	if !g.fence.Await(t, wake) {
		wake()
	}
}

// passFence is for a read that has its connection to itself. It reports whether the way was clear by the deadline.
func (c *caller) passFence(uses admission.Footprint, deadline time.Time) bool {
	g, now := c.gateway, time.Now()
	t := c.enter(uses, now, now, nil)
	defer func() { wakeAll(g.fence.Leave(t)) }()
	for t.Stage() == admission.Waiting && time.Now().Before(deadline) {
		woken := make(chan struct{})
		g.awaitFence(t, deadline, func() { close(woken) })
		<-woken
	}
	return t.Stage() == admission.Clear
}
