package server

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"github.com/brightgate/tutti/internal/base/memory"
)

// By default Go lets the heap double between collections, because a collection usually costs in
// proportion to the heap. The keys hold no pointers, so here a large heap is cheap to collect and
// doubling it would only waste memory.
const (
	heapHeadroom   = 256 << 20
	leastGCPercent = 25
)

// limitHeapGrowth sets the collector's target after each collection, unless the operator has.
func limitHeapGrowth() {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(gcPercent(live[0].Value.Uint64()))
	runtime.AddCleanup(new([64]byte), func(struct{}) { limitHeapGrowth() }, struct{}{})
}

func gcPercent(liveBytes uint64) int {
	return int(max(100*heapHeadroom/max(liveBytes, heapHeadroom), leastGCPercent))
}

// keepHeapWithinMemory has the collector work harder when the heap comes near all the memory that
// there is, unless the operator has set that limit.
func keepHeapWithinMemory() {
	if available := memory.Available(); available > 0 && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(available / 100 * 85)
	}
}
