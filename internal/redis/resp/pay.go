package resp

import (
	"context"
	"math"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/script"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file is where a connection waits for its share of what package budget divides.

const (
	// costlyPatience is how long a request may wait for time before it is refused.
	costlyPatience = time.Second
	// inputPatience is how much of that it may spend half read. It leaves a gateway half of its time for the cluster.
	inputPatience = 700 * time.Millisecond
	// floodPatience is how long a flood's connection is held at most. It leaves a write the time to commit.
	floodPatience = 700 * time.Millisecond
	// mostReading is how much of the time that a large request takes to come in is held against it.
	mostReading = 400 * time.Millisecond
	// freeWait is what a node's promise of 1.5 s leaves beyond the backend's own patience.
	freeWait = 250 * time.Millisecond
)

// await waits for a place in a queue for as long as there is time left, and reports whether it got one.
func (c *conn) await(q *fair.Queue, cost time.Duration, left func() time.Duration) bool {
	// A reply that is sent meanwhile gives the next request more time.
	for patience := left(); patience > 0 && !c.budget.Evicted(); patience = left() {
		began := time.Now()
		c.budget.Member.Stop()
		entered := c.budget.EnterWithin(patience, q, cost)
		c.budget.Member.Start()
		c.noteHeld(began)
		if entered {
			if cost > budget.TurnCost {
				// A queue lets many go at once, and they would fill Go's run queue.
				c.budget.Member.Charge(min(cost, script.Slice))
				c.awaitTurn(keepBatch)
			}
			return true
		}
	}
	return false
}

// A batch is kept together through a wait behind shortLine others, since large batches are cheaper.
const shortLine, keepBatch = 128, math.MaxInt

// takeTurn pays for the connection's work so far. It comes between requests, since a flood may wait long.
func (c *conn) takeTurn(breakBeyond int) {
	c.awaitTurn(breakBeyond)
	member := c.budget.Member
	if !member.Owes() {
		return
	}
	if c.out != nil {
		c.breakBatch()
	}
	ctx, cancel := context.WithTimeout(c.budget.Life, floodPatience-c.waited())
	defer cancel()
	began := time.Now()
	member.Stop()
	c.budget.Brake.Hold(ctx, member)
	member.Start()
	c.noteHeld(began)
}

// awaitTurn is takeTurn within a request. It waits only if the process is short of processors, and
// first breaks the batch if more than so many are waiting.
func (c *conn) awaitTurn(breakBeyond int) {
	if c.visit != nil {
		return // A stranger can do very little, and keeps a scarce place until it has logged in.
	}
	waiting := c.budget.Member.Ask()
	if waiting == 0 {
		return
	}
	if waiting > breakBeyond {
		c.breakBatch()
	}
	c.executor.releaseHeldBack()
	began := time.Now()
	c.budget.Member.Await()
	c.noteHeld(began)
}

// pay returns once the request in hand may do work of the given cost. Earlier requests are not kept waiting.
func (c *conn) pay(q *fair.Queue, cost time.Duration) *wire.Error {
	if cost == 0 || q.TryEnter(c.budget.Account, cost) {
		return nil
	}
	if c.terms.shared {
		return errCostly
	}
	c.breakBatch()
	if !c.await(q, cost, func() time.Duration { return costlyPatience - c.waited() }) {
		return budget.ErrNoTime
	}
	return nil
}
