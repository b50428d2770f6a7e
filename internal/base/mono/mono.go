// Package mono defines the instants that leases and deadlines are measured in. It reads
// no clock: the node, or the simulator, passes the time in.
package mono

import (
	"math"
	"time"
)

// Time is nanoseconds on one node's monotonic clock, which keeps counting while the
// machine is suspended. It is always positive, and means nothing to another node or boot.
type Time int64

// Never is later than every reading of a clock.
const Never Time = math.MaxInt64

// Add returns the instant d after t.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns the time from u to t.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }
