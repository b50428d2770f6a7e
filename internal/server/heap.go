package server

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/memory"
	"github.com/brightgate/tutti/internal/base/wait"
)

// By default Go lets the heap double between collections, because a collection usually costs in
// proportion to the heap. The keys hold no pointers, so here every collection costs about the same, and
// holds requests up for some milliseconds. Doubling would waste memory on a large heap, and collect a
// small one too often.
const (
	leastHeadroom  = 128 << 20
	mostHeadroom   = 256 << 20
	leastGCPercent = 25
	// Go takes a smaller heap to be this large.
	leastHeap = 4 << 20
)

// SizeHeap is for the process of a node or a gateway.
func SizeHeap() {
	limitHeapGrowth()
	keepHeapWithinMemory()
}

// limitHeapGrowth sets the collector's target after each collection, unless the operator has.
func limitHeapGrowth() {
	if os.Getenv("GOGC") != "" {
		return
	}
	// Go applies the percentage to the stacks as well.
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(gcPercent(live[0].Value.Uint64() + live[1].Value.Uint64()))
	runtime.AddCleanup(new([64]byte), func(struct{}) { limitHeapGrowth() }, struct{}{})
}

func gcPercent(liveBytes uint64) int {
	headroom := min(max(liveBytes, leastHeadroom), mostHeadroom)
	return int(max(100*headroom/max(liveBytes, leastHeap), leastGCPercent))
}

// Go starts a collection just early enough to end at its target. When a burst of allocation takes
// the heap past the target first, whoever allocates next has to finish the marking. With millions of
// keys that takes tens of milliseconds, and it usually falls to the holder of a lane's lock. So a
// large heap is collected from the side, before Go would.
const (
	// A heap smaller than largeHeap is marked in a millisecond or two.
	largeHeap = 128 << 20
	// A collection begins when the heap would reach its target within notice. But of the way from the live heap to there,
	// at least earliestPercent is used first, and at most latestPercent.
	notice                         = 500 * time.Millisecond
	earliestPercent, latestPercent = 50, 88
	// The heap is looked at often only while it is large and growing.
	busyHeapPoll = 20 * time.Millisecond
	idleHeapPoll = time.Second
)

// collectEarly runs until ctx ends. It may borrow processors up to the number that most returns.
func collectEarly(ctx context.Context, most func() int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	var before uint64
	for poll := idleHeapPoll; wait.For(ctx, poll); {
		metrics.Read(samples)
		live, target, used := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
		ahead := (used - min(before, used)) * uint64(notice/time.Millisecond) / uint64(poll/time.Millisecond)
		poll = min(2*poll, idleHeapPoll)
		if used >= largeHeap && used > before+1<<20 {
			poll = busyHeapPoll
		}
		before = used
		if collectionIsDue(live, target, used, ahead) {
			collect(most(), fair.Collect)
			before = 0
		}
	}
}

// processorsToBorrow returns how many the process may use at once, if GOMAXPROCS has been set, and otherwise zero.
// That is Go's default, which heeds a container's quota. Beyond it the kernel would pause the whole process, and its beacon too.
// Nothing else may be reading GOMAXPROCS.
func processorsToBorrow() int {
	if os.Getenv("GOMAXPROCS") == "" {
		return 0
	}
	own := runtime.GOMAXPROCS(0)
	runtime.SetDefaultGOMAXPROCS()
	return runtime.GOMAXPROCS(own)
}

// collect borrows processors, since a collection takes two fifths of them for some tens of milliseconds, and a busy node would fall behind.
// Go marks with a quarter of them, so more also make that time shorter.
func collect(most int, collection func()) {
	own := runtime.GOMAXPROCS(0)
	if more := min(own*8/3, most); more > own {
		runtime.GOMAXPROCS(more)
		defer runtime.GOMAXPROCS(own)
	}
	collection()
}

// collectionIsDue is also told by how much the heap is expected to grow within the notice.
func collectionIsDue(live, target, used, ahead uint64) bool {
	if live < largeHeap || target <= live {
		return false
	}
	percent := (target - live) / 100
	return used > live+earliestPercent*percent && used+ahead > target || used > live+latestPercent*percent
}

// keepHeapWithinMemory has the collector work harder when the heap comes near all the memory that
// there is, unless the operator has set that limit.
func keepHeapWithinMemory() {
	if available := memory.Available(); available > 0 && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(available / 100 * 85)
	}
}
