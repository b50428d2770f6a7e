// Package announce makes a stock client's hang-up final for a write that one node forwards to another.
//
// The leader cannot see that hang-up. So the forwarding node first announces the write, then looks for the hang-up, and only then
// sends it. Any request that the leader serves in the slot meanwhile voids the announcement, and the write is refused. A request
// that follows the hang-up therefore either sees the write, or keeps it from ever applying.
//
// A busy slot would void them all. So an announcement that is repeated asks for a Truce, in which others are put off.
package announce

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/slot"
)

// Board has the announcements that one run of a node has been given. The zero Board is ready, and its methods may be called on
// any goroutine, and under any lock.
type Board struct {
	// standing has a bit for each slot that has any which are not void.
	standing [slot.Count / 64]atomic.Uint64

	mu     sync.Mutex
	issued uint64
	slots  map[int]*notices
	// paidUntil is when each user will have paid for its truces.
	paidUntil map[string]mono.Time
}

// notices are those of one slot.
type notices struct {
	// Those up to void are void.
	void, latest uint64
	// truce is the last, or nil.
	truce *Truce
}

// Token stands for an announcement.
type Token struct {
	Slot   int
	Number uint64
	// Epoch is one in which the node has led the slot since Issue.
	Epoch uint64
}

// AnyIn reports whether a request of the slot must call Pass.
func (b *Board) AnyIn(at int) bool { return b.standing[at/64].Load()>>(at%64)&1 != 0 }

// Issue returns the number of a new announcement. Unless patience is zero, that asks for a truce so long.
func (b *Board) Issue(at int, user string, patience time.Duration, now mono.Time) uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.slots == nil {
		b.slots, b.paidUntil = make(map[int]*notices), make(map[string]mono.Time)
	}
	if b.slots[at] == nil {
		b.slots[at] = new(notices)
	}
	b.issued++
	n := b.slots[at]
	n.latest = b.issued
	b.standing[at/64].Or(1 << (at % 64))
	b.askTruce(n, user, patience, now)
	return n.latest
}

// Request is one that is about to run.
type Request struct {
	Slot int
	User string
	// Own is the number of its announcement, or zero. It must have reached its node before that was issued.
	Own uint64
	// SatOut, unless nil, is the only truce that it still heeds.
	SatOut *Truce
}

// Pass voids the announcements that are older than the request's own, or else returns the truce that forbids that.
func (b *Board) Pass(r Request, now mono.Time) *Truce {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch n := b.slots[r.Slot]; {
	case n == nil:
	case n.truce.putsOff(r, now):
		return n.truce
	case r.Own != 0:
		n.void = max(n.void, min(r.Own-1, n.latest))
	default:
		b.voidAll(r.Slot)
	}
	return nil
}

// Survey is Pass for a request about the slots from first to last, which heeds no truce.
func (b *Board) Survey(first, last int) {
	for at := first; at <= last; at++ {
		if b.AnyIn(at) {
			b.mu.Lock()
			b.voidAll(at)
			b.mu.Unlock()
		}
	}
}

func (b *Board) voidAll(at int) {
	b.slots[at].void = b.slots[at].latest
	b.standing[at/64].And(^(1 << (at % 64)))
}

// Stands reports whether a write may start in the given epoch. Readers must be excluded until it has, and none may then pass it.
// Another leader may have served the slot between two epochs.
func (b *Board) Stands(t Token, epoch uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	n := b.slots[t.Slot]
	return n != nil && t.Number > n.void && t.Epoch == epoch
}
