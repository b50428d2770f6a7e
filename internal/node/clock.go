package node

import (
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/wallclock"
)

// clock is the machine's oscillator, plus any time suspended. Go's own clock is neither: a time daemon may
// slew it by a tenth, and it stops during a suspend. But it is the only one that costs no system call, so it
// is used to tell when the others need to be consulted.
//
// For a moment after the oscillator has been read, the clock goes on at three quarters of the pace of Go's.
// That is slower than the oscillator under any slew, so it is never ahead, and the next reading only moves it
// forward. A suspend is noticed because it moves the wall clock against Go's, and both come with one reading.
type clock struct {
	start                time.Time
	startRaw, startSlept time.Duration
	wallOffset           func() time.Duration
	// oscillator and timeSuspended are the costly questions to the system.
	oscillator, timeSuspended func() time.Duration

	// The time awake is base plus three quarters of Go's clock, while that is below freshUntil. Base never falls.
	base, freshUntil atomic.Int64
	// seen is how far the wall clock had run ahead of Go's when slept was last measured.
	seen, slept atomic.Int64
}

// freshFor is for how long, by Go's clock, a reading of the oscillator serves.
const freshFor = mono.Trail * 3 / 4

func newClock() *clock {
	return &clock{startRaw: oscillator(), start: time.Now(), startSlept: timeSuspended(), oscillator: oscillator, timeSuspended: timeSuspended}
}

// NewClock returns a clock like a Node's, for a process that has no Node yet.
func NewClock() func() mono.Time { return newClock().Now }

// Now implements core.Clock.
func (c *clock) Now() mono.Time {
	now, _ := c.Awake()
	return now
}

// Awake implements core.Clock.
func (c *clock) Awake() (mono.Time, time.Duration) {
	now := time.Now()
	slewed := now.Sub(c.start)
	slept := c.sleptBy(slewed, time.Duration(now.UnixNano()-c.start.UnixNano()))
	awake := c.awakeBy(slewed, func() time.Duration { return time.Since(c.start) })
	// The clock starts at an hour, so that zero is long ago.
	return mono.Time(time.Hour + awake + slept), c.startRaw + awake
}

// awakeBy returns the time awake, given a reading of Go's clock and the means to take another.
func (c *clock) awakeBy(slewed time.Duration, again func() time.Duration) time.Duration {
	if before := slewed; before >= time.Duration(c.freshUntil.Load()) {
		// However long the thread is interrupted, this order leaves base no higher, and freshUntil no later, than is right.
		raw := c.oscillator() - c.startRaw
		slewed = again()
		raise(&c.base, raw-(slewed-slewed/4))
		raise(&c.freshUntil, before+freshFor)
	}
	return time.Duration(c.base.Load()) + slewed - slewed/4
}

// sleptBy returns the time suspended, given how far Go's clock and the wall clock have moved since the start.
func (c *clock) sleptBy(slewed, wall time.Duration) time.Duration {
	const noticed = time.Millisecond
	if ahead := wall - slewed; (ahead - time.Duration(c.seen.Load())).Abs() > noticed {
		if slept := c.timeSuspended() - c.startSlept; slept > time.Duration(c.slept.Load())+noticed {
			raise(&c.slept, slept)
		}
		c.seen.Store(int64(ahead))
	}
	return time.Duration(c.slept.Load())
}

func raise(v *atomic.Int64, to time.Duration) {
	for old := v.Load(); int64(to) > old && !v.CompareAndSwap(old, int64(to)); {
		old = v.Load()
	}
}

// Read implements core.Clock.
func (c *clock) Read() wallclock.Reading {
	for {
		r := wallclock.Reading{Now: c.Now()}
		r.Steady = time.Duration(r.Now)
		system := time.Now()
		if c.Now().Sub(r.Now) > time.Millisecond {
			// The thread was interrupted, so these are not of one moment.
			continue
		}
		if c.wallOffset != nil {
			system = system.Add(c.wallOffset())
		}
		r.System = table.Wall(system.UnixMicro())
		return r
	}
}
