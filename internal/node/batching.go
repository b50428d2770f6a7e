package node

import (
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

// A sync or a frame costs as much as dozens of the writes in it, so this file decides when they are worth making.
//
//   - A sync waits until it has worthASync to save, but no longer than a gap after the last.
//   - Frames wait for the end of the next sync, after which acknowledgements have to go out anyway.
//     If that takes long, they leave once in each longestHold.
//
// A node that has been quiet waits for neither.
const (
	worthASync = 64 << 10
	// busyBatchBytes is about four writes. Without a gap, frames wait only for a sync of at least so much.
	busyBatchBytes = 1 << 10
	// longestHold keeps a slow disk from slowing the network too. Once it has passed, the next event or
	// tick sends what was held.
	longestHold = time.Millisecond

	// leastGap is the shortest time that Go's timers can keep.
	leastGap, longestGap = time.Millisecond, 4 * time.Millisecond
)

// gapFor returns twice the time for which packets are waiting anyway, on the network or for a processor. The gap
// shortens those queues by more than it adds. A fleet with room to spare has none. Nor has a cluster in which every node
// saves every write, since its batches fill by themselves.
func gapFor(queueing time.Duration, nodes, peers int) time.Duration {
	gap := min(2*queueing, longestGap)
	if gap < leastGap || nodes < 2*peers {
		return 0
	}
	return gap
}

// batching applies those rules.
type batching struct {
	// gap is a time.Duration.
	gap atomic.Int64
	// worthwhile has a token when a sync need wait no longer.
	worthwhile chan struct{}

	// holdUntil is a mono.Time after which the frames that are waiting must leave, or zero if none may wait.
	holdUntil atomic.Int64
	// lull sends them if a hold has been renewed, and no event follows.
	lull *time.Timer

	// Only the syncing goroutine changes the rest.
	syncing atomic.Bool
	cutAt   mono.Time
}

// awaitSync returns when the next sync may begin.
func (b *batching) awaitSync(clock *clock) {
	if gap := time.Duration(b.gap.Load()); gap > 0 {
		select {
		case <-time.After(b.cutAt.Add(gap).Sub(clock.Now())):
		case <-b.worthwhile:
		}
	}
}

func (b *batching) beginSync(now mono.Time, bytes int) {
	b.cutAt = now
	b.syncing.Store(true)
	if gap := time.Duration(b.gap.Load()); gap > 0 || bytes >= busyBatchBytes {
		b.holdUntil.Store(int64(now.Add(2*gap + longestHold)))
	}
}

func (b *batching) endSync(now mono.Time, unsaved int) {
	b.syncing.Store(false)
	switch {
	case b.gap.Load() > 0:
	case unsaved >= busyBatchBytes:
		b.holdUntil.Store(int64(now.Add(longestHold)))
	default:
		b.holdUntil.Store(0)
	}
}

// holdsFrames reports whether frames can be left to the end of a sync. unsaved says that another will follow.
// If not, the caller must send them.
func (b *batching) holdsFrames(now func() mono.Time, unsaved func() int) bool {
	until := b.holdUntil.Load()
	if until == 0 || !b.syncing.Load() && unsaved() == 0 {
		return false
	}
	at := now()
	if overdue := at.Sub(mono.Time(until)); overdue < 0 {
		return true
	} else if overdue < longestHold && unsaved() >= busyBatchBytes && b.holdUntil.CompareAndSwap(until, int64(at.Add(longestHold))) {
		// Events are coming quickly, and each would make frames of its own.
		b.lull.Reset(longestGap)
	}
	return false
}

// flush sends what the core has queued, unless that can wait for a sync.
func (n *Node) flush() {
	if !n.batching.holdsFrames(n.clock.Now, n.lanes.unsaved) {
		n.sendFrames()
	}
}

func (n *Node) sendFrames() {
	for _, l := range n.lanes {
		l.postPiles()
	}
	n.transport.Flush()
}

func (n *Node) syncIfNeeded() {
	if len(n.sync) > 0 && n.Gap() == 0 {
		return // Looking at the lanes would take their memory from those who are at work there.
	}
	unsaved := n.lanes.unsaved()
	signalIf(unsaved > 0 || n.core.WantsCredit(), n.sync)
	signalIf(unsaved >= worthASync && n.Gap() > 0, n.batching.worthwhile)
}

// Gap returns the longest that a small sync now waits after the last.
func (n *Node) Gap() time.Duration { return time.Duration(n.batching.gap.Load()) }
