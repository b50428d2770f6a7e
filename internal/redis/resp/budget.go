package resp

import (
	"context"
	"math"
	"runtime"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/script"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file says what a server's clients share, and what things cost. Package fair has the rule by
// which they share it. An ordinary request counts only in the rota and the brake, so it is never refused, and unless the
// processors are overloaded it never waits.

const (
	// allowance is the memory that a connection may hold without borrowing, for each of four purposes:
	// its input, its backlog of replies, its transaction, and any one reply.
	allowance = 16 << 10
	// burst is the input buffer for one value of the largest size.
	burst = 2 * table.MaxValueBytes

	// processorShare is the part of the processors that scripts, snapshots and the like may take.
	processorShare = 0.25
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

var (
	errNoBuffer = wire.Errorf(wire.TryAgain, "memory is short, and this client is using the most")
	errNoTime   = wire.Errorf(wire.TryAgain, "too many scripts or large requests are waiting, and this client has lately had the most time")
)

// resources is what all of a server's connections share.
type resources struct {
	ledger          *fair.Ledger
	memory, tunnels *fair.Pool
	// processors is for work that holds no lock, and is measured as it runs.
	processors *fair.Queue
	// longRuns has places for the long scripts of all clients: twice as many as any one client may have.
	longRuns *fair.Queue
	// store is for work under the node's locks and on the disks, which goes by the prices below.
	store *fair.Queue
	// hugeWrites spaces out the writes that stall the node for tens of milliseconds. They have a queue of
	// their own as well, so that the long pause after one keeps no smaller request waiting.
	hugeWrites *fair.Queue
	// uploads is for paceInput.
	uploads *fair.Queue
	// rota and brake are for takeTurn.
	rota  *fair.Rota
	brake *fair.Brake
	// crowd is for all writes on a node.
	crowd    crowd
	couriers replyWriters
}

// Burdened is a Backend that can tell when it is not keeping up. Fixed prices cannot know how fast
// its machine is, nor how much it is being sent as a follower.
type Burdened interface{ Behind() bool }

// Elected is a Backend that can tell when it takes over from a failed leader, whose clients bring their backlogs.
type Elected interface{ SinceFailover() time.Duration }

func newResources(c Config) *resources {
	l := c.Ledger
	store := fair.Capacity{Rate: 1}
	if backend, ok := c.Backend.(Burdened); ok {
		store.Behind = backend.Behind
	}
	sinceFailover := func() time.Duration { return math.MaxInt64 }
	if backend, ok := c.Backend.(Elected); ok {
		sinceFailover = backend.SinceFailover
	}
	return &resources{
		ledger:     l,
		memory:     l.NewPool(int(c.BufferBytes), burst),
		tunnels:    l.NewPool(min(maxTunnels, c.MaxConnections/4), 0),
		processors: l.NewQueue(fair.Capacity{Rate: processorShare * float64(runtime.GOMAXPROCS(0))}),
		longRuns:   l.NewQueue(placesFor(2 * longScriptsEach())),
		store:      l.NewQueue(store),
		uploads:    l.NewQueue(fair.Capacity{Rate: 1}),
		rota:       l.NewRota(),
		brake:      l.NewBrake(store.Behind, sinceFailover),
		hugeWrites: l.NewQueue(fair.Capacity{Rate: hugeRate}),
	}
}

// budget is one connection's use of the resources. Its methods may be called on any goroutine.
type budget struct {
	*resources
	account *fair.Account
	// member is for the connection's own goroutine only.
	member *fair.Member
	// life ends when the connection is evicted, or has ended.
	life context.Context
	end  context.CancelFunc
}

// longScripts has a few places, which scripts that prove long keep to the end of a run. Each client has its own,
// or a greedy one could keep them all while its scripts waited behind its other work.
func (b *budget) longScripts() *fair.Queue {
	return b.account.OwnQueue(placesFor(longScriptsEach()))
}

func longScriptsEach() int { return max(runtime.GOMAXPROCS(0)/2, 2) }

func placesFor(scripts int) fair.Capacity {
	return fair.Capacity{Window: time.Duration(scripts+1) * turnCost}
}

func (b *budget) evicted() bool { return b.life.Err() != nil }

// cover makes a loan just enough to hold size bytes, and reports whether it could. Shrinking always succeeds.
func (b *budget) cover(l *fair.Loan, size int) bool {
	return b.memory.Cover(b.account, l, max(size-allowance, 0))
}

// borrower returns a function that keeps one loan at the size that it is given.
func (b *budget) borrower() func(bytes int) bool {
	// Rounding up spares the ledger most calls.
	const step = 4 << 10
	borrowed := new(fair.Loan)
	return func(bytes int) bool { return b.cover(borrowed, (bytes+step-1)/step*step) }
}

// enterWithin waits for a place in a queue, and reports whether it got one in time.
func (b *budget) enterWithin(patience time.Duration, q *fair.Queue, cost time.Duration) bool {
	ctx, cancel := context.WithTimeout(b.life, patience)
	defer cancel()
	return ctx.Err() == nil && q.Enter(ctx, b.account, cost)
}

// await waits for a place in a queue for as long as there is time left, and reports whether it got one.
func (c *conn) await(q *fair.Queue, cost time.Duration, left func() time.Duration) bool {
	// A reply that is sent meanwhile gives the next request more time.
	for patience := left(); patience > 0 && !c.budget.evicted(); patience = left() {
		began := time.Now()
		c.budget.member.Stop()
		entered := c.budget.enterWithin(patience, q, cost)
		c.budget.member.Start()
		c.noteHeld(began)
		if entered {
			if cost > turnCost {
				// A queue lets many go at once, and they would fill Go's run queue.
				c.budget.member.Charge(min(cost, script.Slice))
				c.awaitTurn(keepBatch)
			}
			return true
		}
	}
	return false
}

// These are about what it takes to wake a connection, and to copy and decrypt its input. That cannot be timed,
// since it cannot be told from waiting.
const perWaking, perInputByte = 5 * time.Microsecond, time.Nanosecond

// move charges another client from now on.
func (b *budget) move(id fair.ClientID) {
	b.account.Move(id)
	b.member.Move(id)
}

// A batch is kept together through a wait behind shortLine others, since large batches are cheaper.
const shortLine, keepBatch = 128, math.MaxInt

// takeTurn pays for the connection's work so far. It comes between requests, since a flood may wait long.
func (c *conn) takeTurn(breakBeyond int) {
	c.awaitTurn(breakBeyond)
	member := c.budget.member
	if !member.Owes() {
		return
	}
	if c.out != nil {
		c.breakBatch()
	}
	ctx, cancel := context.WithTimeout(c.budget.life, floodPatience-c.waited())
	defer cancel()
	began := time.Now()
	member.Stop()
	c.budget.brake.Hold(ctx, member)
	member.Start()
	c.noteHeld(began)
}

// awaitTurn is takeTurn within a request. It waits only if the process is short of processors, and
// first breaks the batch if more than so many are waiting.
func (c *conn) awaitTurn(breakBeyond int) {
	if c.visit != nil {
		return // A stranger can do very little, and keeps a scarce place until it has logged in.
	}
	waiting := c.budget.member.Ask()
	if waiting == 0 {
		return
	}
	if waiting > breakBeyond {
		c.breakBatch()
	}
	c.executor.releaseHeldBack()
	began := time.Now()
	c.budget.member.Await()
	c.noteHeld(began)
}

// payUntil returns a way to pay for work that no request is waiting for. It fails only when ctx ends.
func (b *budget) payUntil(ctx context.Context) func(*fair.Queue, time.Duration) *wire.Error {
	return func(q *fair.Queue, cost time.Duration) *wire.Error {
		if q.Enter(ctx, b.account, cost) {
			return nil
		}
		return errNoTime
	}
}

// pay returns once the request in hand may do work of the given cost. Earlier requests are not kept waiting.
func (c *conn) pay(q *fair.Queue, cost time.Duration) *wire.Error {
	if cost == 0 || q.TryEnter(c.budget.account, cost) {
		return nil
	}
	if c.terms.shared {
		return errCostly
	}
	c.breakBatch()
	if !c.await(q, cost, func() time.Duration { return costlyPatience - c.waited() }) {
		return errNoTime
	}
	return nil
}

// The store's prices are several times what the work takes under a lock, so that costly requests leave
// the locks and the disks mostly free. Up to the free amounts, a request is an ordinary one.
const (
	freeArgs, perArg                 = 128, 500 * time.Nanosecond
	freeChanges, perChange           = 64, 8 * time.Microsecond
	freeWrittenBytes, perWrittenByte = 2 << 10, 20 * time.Nanosecond
	freeReadBytes, perReadByte       = 16 << 10, 2 * time.Nanosecond
)

// A write is huge by as much as it costs more than hugePrice, which is that of 2.5 MB. At hugeRate the
// largest comes about once a second.
const hugePrice, hugeRate = 50 * time.Millisecond, 0.125

// priceOfHuge is what a write of the given price pays among the huge ones.
func priceOfHuge(price time.Duration) time.Duration {
	return min(price, table.MaxWriteBytes*perWrittenByte) - hugePrice
}

func priceOf(amount, free int, each time.Duration) time.Duration {
	return time.Duration(max(amount-free, 0)) * each
}

func priceOfArgs(args int) time.Duration  { return priceOf(args, freeArgs, perArg) }
func priceOfRead(bytes int) time.Duration { return priceOf(bytes, freeReadBytes, perReadByte) }

func priceOfWrite(changes, bytes int) time.Duration {
	return priceOf(changes, freeChanges, perChange) + priceOf(bytes, freeWrittenBytes, perWrittenByte)
}
