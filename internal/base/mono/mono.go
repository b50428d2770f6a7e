// Package mono defines the instants that leases and deadlines are measured in. It reads
// no clock: the node, or the simulator, passes the time in.
package mono

import (
	"math"
	"time"
)

// Time is nanoseconds on one node's monotonic clock: its machine's oscillator, which nothing sets or slews,
// plus any time suspended. It is always positive, and means nothing to another node or boot.
type Time int64

const (
	// DriftDivisor is how good a machine's oscillator must be: it gains or loses one part in so many at most.
	DriftDivisor = 5000
	// Trail is how far a reading may be behind the oscillator. It is never ahead.
	Trail = 48 * time.Microsecond
)

// Never is later than every reading of a clock.
const Never Time = math.MaxInt64

// Add returns the instant d after t.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns the time from u to t.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }
