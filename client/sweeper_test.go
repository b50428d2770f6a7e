package client

import (
	"sync"
	"testing"
	"time"
)

// A sweep begins during Dial, and is held up until the client has its routes and its first calls.
func TestASweepThatBeganDuringDialUsesThePresentRoutes(t *testing.T) {
	c := &Client{options: Options{}.withDefaults(), born: time.Now(), nodes: map[string]*node{}, life: t.Context(), home: new(home)}
	c.poller.init(c)
	c.sweeper.client = c
	leader := c.node("n0:7379")
	slow, stalled := c.conn(leader, lanePoll), c.conn(leader, laneRead)
	var sweeping sync.WaitGroup
	slow.mu.Lock()
	sweeping.Go(func() { c.sweeper.sweep() })
	time.Sleep(50 * time.Millisecond) // If that is too short, the test finds less than it might.

	c.routes.Store(&routes{{node: leader}})
	newCall := func() *Call {
		call := new(Call)
		call.Do("GET", "seat")
		call.route, call.deadline = route{node: leader}, never
		return call
	}
	c.sweeper.add(waiting{call: newCall(), at: never})
	stalled.mu.Lock()
	stalled.queue, stalled.stalled, stalled.heard, stalled.reviewAt = []*Call{newCall()}, 1, never, 0
	stalled.mu.Unlock()
	slow.mu.Unlock()
	sweeping.Wait()
	if len(c.sweeper.waiting) != 1 || len(stalled.queue) != 1 {
		t.Error("a call was moved, although its leader has not changed")
	}
}
