package gateway

import (
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/redis/resp"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file gives package admission its clock and its timers. Every command is taken in here, however it then travels.

// holder is a line, a bundle or a placeholder.
type holder interface {
	// takeTurn is called when a turn has come that did not at once. The time is when the cluster last answered a
	// command that it has waited for, or zero.
	takeTurn(answered time.Time)
}

type turn = admission.Turn[holder]

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// Expect implements resp.Upstream. After a pause, a write may still be in its socket though its caller has given up and sent a read.
func (c *caller) Expect(onlyReads bool) (wait time.Duration) {
	if c.onlyReads = onlyReads; !onlyReads {
		return 0
	}
	return c.gateway.pauses.untilDrained(time.Now())
}

// hungUpBy is for admission.Connection.
func (c *caller) hungUpBy(by mono.Time) bool {
	return !c.sender.SeenAfter(by-1) && !c.sender.Connected(by)
}

// enter takes in a command.
func (c *caller) enter(uses admission.Footprint, now time.Time, room *admission.Permit) *admission.Permit {
	g := c.gateway
	return g.fence.Enter(admission.Arrival{Uses: uses, From: &c.connection, Now: g.pauses.instant(now), OnlyReads: c.onlyReads, Room: room})
}

// recall is for commands that are about to wait for their caller or for more turns at a node, which may take any time.
func (g *Gateway) recall(commands ...*resp.Forwarded) {
	now := g.pauses.instant(time.Now())
	for _, f := range commands {
		wakeAll(g.fence.Recall(f.Permit, now))
	}
}

// reply or fail must end each command that has entered.
func (c *caller) reply(f *resp.Forwarded, reply []byte) {
	if f.Permit != nil || f.Place != nil {
		now := time.Now()
		c.gateway.leave(f.Permit, now)
		c.vacate(f.Place, now)
	}
	f.Reply(reply)
}

// fail is told when the cluster last answered a command that f has waited for, which may be zero.
func (c *caller) fail(f *resp.Forwarded, answered time.Time, err *wire.Error) {
	c.gateway.leave(f.Permit, answered)
	c.vacate(f.Place, answered)
	f.Fail(err)
}

func (g *Gateway) leave(t *admission.Permit, answered time.Time) {
	wakeAll(g.fence.Leave(t, g.pauses.instant(answered)))
}

func wakeAll(wakes []func()) {
	for _, wake := range wakes {
		wake()
	}
}

// awaitFence calls then once the permit has stopped waiting, or has failed to by the deadline. Its time is as for takeTurn.
func (g *Gateway) awaitFence(t *admission.Permit, deadline time.Time, then func(answered time.Time)) {
	wake := func() { then(g.pauses.timeOf(t.Answered())) }
	switch waiting, first := g.fence.Await(t, g.pauses.instant(deadline), wake); {
	case !waiting:
		wake()
	case first:
		time.AfterFunc(soonestInsist, g.insist)
	}
}

// The pause between two calls of Insist is several times as long as the last took, within these bounds.
const soonestInsist, latestInsist = 5 * time.Millisecond, 50 * time.Millisecond

func (g *Gateway) insist() {
	began := time.Now()
	wakes, again := g.fence.Insist(g.pauses.instant(began))
	if again {
		time.AfterFunc(min(max(10*time.Since(began), soonestInsist), latestInsist), g.insist)
	}
	wakeAll(wakes)
}

// awaitPermit is for a command that has its connection to itself. It reports whether the way was clear by the deadline.
func (g *Gateway) awaitPermit(t *admission.Permit, deadline time.Time) bool {
	if t.Stage() == admission.Waiting {
		woken := make(chan struct{})
		g.awaitFence(t, deadline, func(time.Time) { close(woken) })
		select {
		case <-woken:
		case <-time.After(time.Until(deadline)):
		}
	}
	return t.Stage() == admission.Clear
}

func (c *caller) enterRead(uses admission.Footprint) *admission.Permit {
	g := c.gateway
	return g.fence.Enter(admission.Arrival{Uses: uses, From: &c.connection, Now: g.pauses.instant(time.Now()), OnlyReads: true})
}

// passFence is awaitPermit for a read.
func (c *caller) passFence(uses admission.Footprint, deadline time.Time) bool {
	t := c.enterRead(uses)
	defer c.gateway.leave(t, time.Time{})
	return c.gateway.awaitPermit(t, deadline)
}
