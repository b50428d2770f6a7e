// Package budget says what a server's clients share, and what things cost. Package fair has the rule by
// which they share it. An ordinary request counts only in the rota and the brake, so it is never refused, and unless the
// processors are overloaded it never waits.
package budget

import (
	"context"
	"math"
	"runtime"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/wire"
)

const (
	// Allowance is the memory that a connection may hold without borrowing, for each of four purposes:
	// its input, its backlog of replies, its transaction, and any one reply.
	Allowance = 16 << 10
	// Burst is the input buffer for one value of the largest size.
	Burst = 2 * table.MaxValueBytes

	// processorShare is the part of the processors that scripts, snapshots and the like may take.
	processorShare = 0.25
)

var (
	ErrNoBuffer = wire.Errorf(wire.TryAgain, "memory is short, and this client is using the most")
	ErrNoTime   = wire.Errorf(wire.TryAgain, "too many scripts or large requests are waiting, and this client has lately had the most time")
)

// Shared is what all of a server's connections share.
type Shared struct {
	Ledger          *fair.Ledger
	Memory, Tunnels *fair.Pool
	// Processors is for work that holds no lock, and is measured as it runs.
	Processors *fair.Queue
	// LongRuns has places for the long scripts of all clients: twice as many as any one client may have.
	LongRuns *fair.Queue
	// Store is for work under the node's locks and on the disks, which goes by prices.go.
	Store *fair.Queue
	// HugeWrites spaces out the writes that stall the node for tens of milliseconds. They have a queue of
	// their own as well, so that the long pause after one keeps no smaller request waiting.
	HugeWrites *fair.Queue
	// Uploads paces the reading of large requests while memory is scarce.
	Uploads *fair.Queue
	// Rota orders the connections while processors are short, and Brake slows a flood of writes.
	Rota  *fair.Rota
	Brake *fair.Brake
}

// Burdened is a backend that can tell when it is not keeping up. Fixed prices cannot know how fast
// its machine is, nor how much it is being sent as a follower.
type Burdened interface{ Behind() bool }

// Elected is a backend that can tell when it takes over from a failed leader, whose clients bring their backlogs.
type Elected interface{ SinceFailover() time.Duration }

// NewShared divides so much memory, and so many tunnels. The backend is nil in a gateway, and may be Burdened or Elected.
func NewShared(l *fair.Ledger, bufferBytes, tunnels int, backend any) *Shared {
	store := fair.Capacity{Rate: 1}
	if backend, ok := backend.(Burdened); ok {
		store.Behind = backend.Behind
	}
	sinceFailover := func() time.Duration { return math.MaxInt64 }
	if backend, ok := backend.(Elected); ok {
		sinceFailover = backend.SinceFailover
	}
	return &Shared{
		Ledger:     l,
		Memory:     l.NewPool(bufferBytes, Burst),
		Tunnels:    l.NewPool(tunnels, 0),
		Processors: l.NewQueue(fair.Capacity{Rate: processorShare * float64(runtime.GOMAXPROCS(0))}),
		LongRuns:   l.NewQueue(placesFor(2 * longScriptsEach())),
		Store:      l.NewQueue(store),
		Uploads:    l.NewQueue(fair.Capacity{Rate: 1}),
		Rota:       l.NewRota(),
		Brake:      l.NewBrake(store.Behind, sinceFailover),
		HugeWrites: l.NewQueue(fair.Capacity{Rate: hugeRate}),
	}
}

// Budget is one connection's use of the resources. Its methods may be called on any goroutine.
type Budget struct {
	*Shared
	Account *fair.Account
	// Member is for the connection's own goroutine only.
	Member *fair.Member
	// Life ends when the connection is evicted, or has ended.
	Life context.Context
	End  context.CancelFunc
}

// LongScripts has a few places, which scripts that prove long keep to the end of a run. Each client has its own,
// or a greedy one could keep them all while its scripts waited behind its other work.
func (b *Budget) LongScripts() *fair.Queue {
	return b.Account.OwnQueue(placesFor(longScriptsEach()))
}

func longScriptsEach() int { return max(runtime.GOMAXPROCS(0)/2, 2) }

func placesFor(scripts int) fair.Capacity {
	return fair.Capacity{Window: time.Duration(scripts+1) * TurnCost}
}

func (b *Budget) Evicted() bool { return b.Life.Err() != nil }

// Cover makes a loan just enough to hold size bytes, and reports whether it could. Shrinking always succeeds.
func (b *Budget) Cover(l *fair.Loan, size int) bool {
	return b.Memory.Cover(b.Account, l, max(size-Allowance, 0))
}

// Borrower returns a function that keeps one loan at the size that it is given.
func (b *Budget) Borrower() func(bytes int) bool {
	// Rounding up spares the ledger most calls.
	const step = 4 << 10
	borrowed := new(fair.Loan)
	return func(bytes int) bool { return b.Cover(borrowed, (bytes+step-1)/step*step) }
}

// EnterWithin waits for a place in a queue, and reports whether it got one in time.
func (b *Budget) EnterWithin(patience time.Duration, q *fair.Queue, cost time.Duration) bool {
	ctx, cancel := context.WithTimeout(b.Life, patience)
	defer cancel()
	return ctx.Err() == nil && q.Enter(ctx, b.Account, cost)
}

// Move charges another client from now on.
func (b *Budget) Move(id fair.ClientID) {
	b.Account.Move(id)
	b.Member.Move(id)
}

// PayUntil returns a way to pay for work that no request is waiting for. It fails only when ctx ends.
func (b *Budget) PayUntil(ctx context.Context) func(*fair.Queue, time.Duration) *wire.Error {
	return func(q *fair.Queue, cost time.Duration) *wire.Error {
		if q.Enter(ctx, b.Account, cost) {
			return nil
		}
		return ErrNoTime
	}
}

func (b *Budget) LeaveLongRuns() { b.LongRuns.Leave(b.Account, TurnCost, TurnCost) }
