package server

import (
	"context"
	"runtime/metrics"
	"time"

	"github.com/brightgate/tutti/internal/base/memory"
	"github.com/brightgate/tutti/internal/base/wait"
)

// With small pages, most of a cache miss on a key goes on translating its address. So a large heap is moved to
// huge pages as it grows. That is done from the side: if the kernel were asked to supply them at the first touch, it
// might compact memory while a lane's lock is held. Memory that is not in use is left alone, so a node does not grow by it.
const (
	leastHugeHeap = 64 << 20
	hugeHeapStep  = 8 << 20
	hugeHeapPoll  = time.Second
	// hugePageRest is how many times as long as one page took the node then runs undisturbed. Without that,
	// a sale stood still for 10 to 100 ms at each step of growth.
	hugePageRest = 15
)

// gatherHugePages runs until ctx ends.
func gatherHugePages(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	var growth heapGrowth
	pages := memory.HugePages{}
	for wait.For(ctx, hugeHeapPoll) {
		metrics.Read(samples)
		mapped, released := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		if growth.calls(mapped - released) {
			pages.Gather(uintptr(mapped), func(took time.Duration) bool { return wait.For(ctx, hugePageRest*took) })
		}
	}
}

// heapGrowth is the least that the heap has held since its pages were last gathered.
type heapGrowth uint64

// calls reports whether the heap has enough new pages to be worth gathering.
func (g *heapGrowth) calls(heldBytes uint64) bool {
	grown := heldBytes >= max(uint64(*g)+hugeHeapStep, leastHugeHeap)
	if grown || heldBytes < uint64(*g) {
		*g = heapGrowth(heldBytes)
	}
	return grown
}
