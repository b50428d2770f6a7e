package fair

import (
	"fmt"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// headroom finds how many writes a second floods may make while part of the processors stays free. It goes by all that the process
// asks of them, so it also counts what is charged to nobody: a follower's work, repairs, the collector and the kernel.
type headroom struct {
	processors float64
	demand     func() time.Duration
	// behind is as in Capacity.
	behind func() bool
	// allowed is the bits of a float64. It changes with mu held.
	allowed atomic.Uint64

	// mu is never taken with the brake's lock held, since demand is slow.
	mu sync.Mutex
	// demanded was read at readAt, which is zero before the first reading.
	demanded, readAt time.Duration
}

const (
	// mostDemand is the share of the processors beyond which requests begin to queue for them.
	mostDemand = 0.5
	// A wait for a core counts waitWeight times, since it shows that the process has fewer than it believes.
	waitWeight = 2
	// leastRate, for each processor, is the floods' even if the others leave no headroom.
	leastRate = 256
)

// rate returns what all floods together may have.
func (h *headroom) rate() float64 {
	return max(math.Float64frombits(h.allowed.Load()), leastRate*h.processors)
}

// adjust is called by floods as they write, with their rate.
func (h *headroom) adjust(now time.Duration, flooding float64) {
	const forgottenAfter = time.Second
	h.mu.Lock()
	defer h.mu.Unlock()
	passed := now - h.readAt
	if passed < reviewEvery || flooding == 0 {
		return
	}
	// A rate that is not being used has not been tried.
	demanded, ceiling, rate := h.demand(), mostDemand*h.processors, min(h.rate(), 2*flooding)
	switch {
	case h.readAt == 0 || passed > forgottenAfter:
		rate = 2 * flooding // A sale that has been taken for a flood must lose nothing while there is room.
	case h.behind != nil && h.behind():
		rate /= 2
	default:
		rate *= min(max(ceiling/ratio(max(demanded-h.demanded, 1), passed), 0.5), 1.5)
	}
	h.allowed.Store(math.Float64bits(rate))
	h.demanded, h.readAt = demanded, now
}

// processDemand returns for how long the process's threads have run, or waited for a core that others had. Only Linux
// tells. Elsewhere it stays at zero, and floods are held to their turns alone.
func processDemand() (total time.Duration) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		var ran, waited time.Duration
		stat, _ := os.ReadFile("/proc/self/task/" + thread.Name() + "/schedstat")
		fmt.Sscan(string(stat), &ran, &waited)
		total += ran + waitWeight*waited
	}
	return total
}
