package room

import (
	"math/bits"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

// Shares says how much each client, and each caller, has taken from one budget through this node, and still holds. A caller
// is a connection, or an address behind a gateway. Any goroutine may use it.
//
// A client may hold a few times what is still free: so alone it can have most of the budget, and yet there is always room
// for one that has less. Where records name their owner, a client answers for exactly its own. Marks do not, nor do replies before
// an upgrade is finalized, and none names its caller. Those answer for what they have taken here, and for its copies on other nodes.
type Shares struct {
	mu    sync.Mutex
	total int64
	held  map[holder]int64
	// ending divides up what the callers hold by when it ends, and soonest is no later than the first of those times.
	ending  map[mono.Time]map[holder]int64
	soonest mono.Time
}

// A holder is a caller or, if whole is set, its client.
type holder struct {
	client, caller uint32
	whole          bool
}

func (h holder) wholeClient() holder { return holder{client: h.client, whole: true} }

// A Need is what one write would add to a budget.
type Need struct {
	Client, Caller uint32
	Bytes          int64
	// Copies is how many nodes will store the bytes, and Lasts for how long.
	Copies int
	Lasts  time.Duration
	// Elsewhere is the Fill of the fullest of the other nodes.
	Elsewhere Fill
	// Owners, unless it is nil, is the node's. Hoarded is the most that another of the nodes says that the client holds.
	Owners  *Owners
	Hoarded Fill
}

// A client may hold heldPerFree times what is free. Many programs can be one client, so it may go twice as far for
// a caller that holds less than is free.
const heldPerFree = 4

// A client whose confirms have overdrawn the Reserve to debtFrom times its size may make no more holds. The holds that it has
// can take it no further than mostDebt times, even if they fill the node, so only replies that no hold has paid for meet that bound.
// It is never less than leastDebt, since another program may take the room of holds that exist.
const debtFrom, mostDebt, leastDebt = 2, 5, 16 << 20

// Take reports whether a need is within its client's share, and counts it if so.
func (s *Shares) Take(now mono.Time, b *Budget, p Purpose, need Need) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, fits := s.weigh(now, b, p, need)
	if fits {
		s.take(now, need)
	}
	return fits
}

// TakeApart is Take of an allowance as large as the Reserve, which only these Shares have drawn on. No record shows that
// it came from there, so every copy of what has been taken through this node counts.
func (s *Shares) TakeApart(now mono.Time, room int64, need Need) bool {
	s.mu.Lock()
	s.forgetEnded(now)
	apart := Budget{Room: room, Used: Use{Reserve: s.total * int64(need.Copies)}}
	s.mu.Unlock()
	need.Owners = nil
	return s.Take(now, &apart, Reserve, need)
}

// Overdraw is Take of the Reserve for the end of a hold, which no share binds. Paid says that the hold is known to free as much room.
func (s *Shares) Overdraw(now mono.Time, b *Budget, need Need, paid bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	held, _ := s.weigh(now, b, Reserve, need)
	fits := paid || held+need.Bytes <= max(mostDebt*b.Limit(Reserve), leastDebt)
	if fits {
		s.take(now, need)
	}
	return fits
}

// Standing is how much of the Reserve a client has taken.
type Standing uint8

const (
	WithinShare Standing = iota
	// ShareSpent leaves room only for the replies of requests that end holds.
	ShareSpent
	// InDebt also refuses new holds, since each would promise room for another such reply.
	InDebt
)

// Standing returns that of a need's client.
func (s *Shares) Standing(now mono.Time, b *Budget, need Need) Standing {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch held, fits := s.weigh(now, b, Reserve, need); {
	case fits:
		return WithinShare
	case held <= mayOwe(b):
		return ShareSpent
	}
	return InDebt
}

// mayOwe shrinks as the Reserve is overdrawn, so that all clients together are stopped at about twice as much as one alone.
func mayOwe(b *Budget) int64 {
	alone := debtFrom * b.Limit(Reserve)
	return min(alone, max(2*alone-b.Used[Reserve], alone/256))
}

// weigh returns what a need's client holds, and whether the need is within its share.
func (s *Shares) weigh(now mono.Time, b *Budget, p Purpose, need Need) (bytes int64, fits bool) {
	s.forgetEnded(now)
	limit := b.Limit(p)
	used := max(b.Used[p], limit/256*int64(need.Elsewhere))
	free := float64(limit - used - need.Bytes)
	weight := min(float64(used)/float64(max(s.total, 1)), float64(need.Copies))
	held, mayHold := weight*float64(s.held[need.holder().wholeClient()]), heldPerFree*free
	if need.Owners != nil {
		held = float64(max(need.Owners.Of(need.Client)[p], limit/256*int64(need.Hoarded)))
	}
	if min(weight*float64(s.held[need.holder()]), held) < free {
		mayHold *= 2
	}
	return int64(held), held <= mayHold
}

func (n Need) holder() holder { return holder{client: n.Client, caller: n.Caller} }

func (s *Shares) take(now mono.Time, need Need) {
	if s.held == nil {
		s.held, s.ending = map[holder]int64{}, map[mono.Time]map[holder]int64{}
	}
	// Rounding up, by an eighth at most, keeps the times few.
	end := now.Add(need.Lasts) | (1<<bits.Len64(uint64(max(need.Lasts, time.Second)/16)) - 1)
	if s.ending[end] == nil {
		s.ending[end], s.soonest = map[holder]int64{}, min(s.soonest, end)
	}
	s.ending[end][need.holder()] += need.Bytes
	s.count(need.Bytes, need.holder(), need.holder().wholeClient())
}

func (s *Shares) count(bytes int64, caller, client holder) {
	s.total += bytes
	for _, h := range [...]holder{caller, client} {
		if s.held[h] += bytes; s.held[h] == 0 {
			delete(s.held, h)
		}
	}
}

func (s *Shares) forgetEnded(now mono.Time) {
	if now < s.soonest {
		return
	}
	s.soonest = mono.Never
	for end, callers := range s.ending {
		if end > now {
			s.soonest = min(s.soonest, end)
			continue
		}
		for caller, bytes := range callers {
			s.count(-bytes, caller, caller.wholeClient())
		}
		delete(s.ending, end)
	}
}
