package node

import (
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/wallclock"
)

// clock is a monotonic clock that counts suspend. Go's own does not, and the system's that
// does costs a system call. But a suspend also moves the wall clock against Go's, and both
// come with one cheap reading; so the costly clock is consulted only when the two part.
type clock struct {
	start      time.Time
	startSlept time.Duration
	wallOffset func() time.Duration
	// timeSuspended is the costly question to the system.
	timeSuspended func() time.Duration

	// seen is how far the wall clock had run ahead of Go's when slept was last measured.
	seen, slept atomic.Int64
}

func newClock() *clock {
	return &clock{start: time.Now(), startSlept: timeSuspended(), timeSuspended: timeSuspended}
}

// Now implements core.Clock.
func (c *clock) Now() mono.Time {
	now := time.Now()
	return c.at(int64(now.Sub(c.start)), now.UnixNano()-c.start.UnixNano())
}

// at returns the time, given how far Go's monotonic clock and the wall clock have moved since the start.
func (c *clock) at(awake, wall int64) mono.Time {
	const noticed = int64(time.Millisecond)
	ahead := wall - awake
	if change := ahead - c.seen.Load(); change > noticed || change < -noticed {
		slept := int64(c.timeSuspended() - c.startSlept)
		for old := c.slept.Load(); slept > old+noticed && !c.slept.CompareAndSwap(old, slept); {
			old = c.slept.Load()
		}
		c.seen.Store(ahead)
	}
	// The clock starts at an hour, so that zero is long ago.
	return mono.Time(int64(time.Hour) + awake + c.slept.Load())
}

// Read implements core.Clock.
func (c *clock) Read() wallclock.Reading {
	for {
		r := wallclock.Reading{Now: c.Now()}
		r.Steady = oscillator() + time.Duration(c.slept.Load())
		system := time.Now()
		if c.Now().Sub(r.Now) > time.Millisecond {
			// The thread was interrupted, so these are not of one moment.
			continue
		}
		if c.wallOffset != nil {
			system = system.Add(c.wallOffset())
		}
		r.System = kv.Wall(system.UnixMicro())
		return r
	}
}
