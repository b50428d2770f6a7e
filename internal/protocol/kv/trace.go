package kv

import (
	"github.com/brightgate/tutti/internal/base/mono"
)

// Trace is when a write passed each point on its leader. A time is zero if the request finished before that
// point: a majority need not include the leader's own disk. No decision depends on it.
type Trace struct{ Started, Synced, Committed mono.Time }
