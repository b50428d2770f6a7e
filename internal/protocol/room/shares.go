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
// for one that has less. Whose the records are that the node stores as a follower, or has read from its disk, is not known.
// A client answers for those only as far as its own records have copies on other nodes.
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
}

// A client may hold heldPerFree times what is free. Many programs can be one client, so it may go twice as far for
// a caller that holds less than is free.
const heldPerFree = 4

// Take reports whether a need can be met, and counts it if so.
func (s *Shares) Take(now mono.Time, b *Budget, p Purpose, need Need) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forgetEnded(now)
	limit := b.Limit(p)
	used := max(b.Used[p], limit/256*int64(need.Elsewhere))
	free := float64(limit - used - need.Bytes)
	weight := min(float64(used)/float64(max(s.total, 1)), float64(need.Copies))
	held := func(by holder) float64 { return weight * float64(s.held[by]) }
	ofCaller := holder{client: need.Client, caller: need.Caller}
	ofClient, mayHold := ofCaller.wholeClient(), heldPerFree*free
	if held(ofCaller) < free {
		mayHold *= 2
	}
	if held(ofClient) > mayHold {
		return false
	}
	if s.held == nil {
		s.held, s.ending = map[holder]int64{}, map[mono.Time]map[holder]int64{}
	}
	// Rounding up, by an eighth at most, keeps the times few.
	end := now.Add(need.Lasts) | (1<<bits.Len64(uint64(max(need.Lasts, time.Second)/16)) - 1)
	if s.ending[end] == nil {
		s.ending[end], s.soonest = map[holder]int64{}, min(s.soonest, end)
	}
	s.ending[end][ofCaller] += need.Bytes
	s.count(need.Bytes, ofCaller, ofClient)
	return true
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
