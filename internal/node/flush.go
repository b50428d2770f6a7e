package node

import (
	"time"

	"github.com/brightgate/tutti/internal/mono"
)

// A frame costs both its nodes a system call and a wake-up, however little is in it. So a busy
// node sends in step with its syncs, after which acknowledgements have to go out anyway. A quiet
// node sends at once, and so does every tick, which is where heartbeats come from.
const (
	// busyBatchBytes is about four writes.
	busyBatchBytes = 1 << 10
	// maxHold keeps a slow disk from slowing the network too. It sets no timer: once it has
	// passed, the next event or tick sends what was held.
	maxHold = time.Millisecond
)

func (n *Node) holdWhileSyncing(batchBytes int) {
	if batchBytes >= busyBatchBytes {
		n.holdUntil.Store(int64(n.clock.Now().Add(maxHold)))
	}
}

// flush sends what the core has queued, unless that can wait for the sync under way.
func (n *Node) flush() {
	if until := mono.Time(n.holdUntil.Load()); until == 0 || n.clock.Now() >= until {
		n.transport.Flush()
	}
}
