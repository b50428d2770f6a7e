package resp

import (
	"time"

	"github.com/brightgate/tutti/internal/redis/script"
)

// Most scripts cost less than the packet that would take each to a connection of its own. So a gateway may send one on a
// connection that its callers share. It runs there if it needs no wait and no second slice. Otherwise it has changed
// nothing, and gets errCostly.

const (
	// briefScript is how long a shared connection's scripts may run on average, and mostSaved how much of that can be saved up.
	briefScript, mostSaved = 25 * time.Microsecond, 2 * script.Slice
	// Beyond that, the connection takes no script for so many times as long as the excess.
	overrunPenalty = 8
)

// scriptShare keeps scripts from holding up the other commands of a shared connection. Its times are the ledger's.
type scriptShare struct{ saved, closedUntil time.Duration }

func (b *scriptShare) admits(now time.Duration) bool { return now >= b.closedUntil }

// charge follows a script. A time far beyond one slice is the fault of a busy machine.
func (b *scriptShare) charge(began, took time.Duration) {
	b.saved = min(b.saved+briefScript, mostSaved) - min(took, mostSaved)
	if b.saved < 0 {
		b.closedUntil, b.saved = began+took-overrunPenalty*b.saved, 0
	}
}
