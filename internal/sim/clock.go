package sim

import (
	"time"

	"github.com/brightgate/tutti/internal/kv"
	"github.com/brightgate/tutti/internal/mono"
)

const (
	// maxDrift is how many thousandths a clock may run fast or slow, so that two differ by the
	// tenth that package lease allows for.
	maxDrift = 50
	// dawn is the time of day at which every run starts.
	dawn kv.Wall = 1_800_000_000_000_000
)

// clock is one machine's. Its time of day runs at the same rate as its monotonic time.
type clock struct {
	w *world
	// It read reading at the true time since, and has gained drift thousandths from then on.
	since, reading time.Duration
	drift          time.Duration
	bootedAt       time.Duration // a reading
	step           time.Duration // added to the time of day
	// interrupt, if set, happens once, between the next reading of the clock and its use.
	interrupt func()
}

func (c *clock) read() time.Duration { return c.reading + (c.w.now-c.since)*(1000+c.drift)/1000 }

// Now implements core.Clock. Like the real one, it starts from an hour in every boot.
func (c *clock) Now() mono.Time {
	now := mono.Time(time.Hour + c.read() - c.bootedAt)
	if interrupt := c.interrupt; interrupt != nil {
		c.interrupt = nil
		interrupt()
	}
	return now
}

// Wall implements core.Clock.
func (c *clock) Wall() kv.Wall { return dawn + kv.Wall((c.read() + c.step).Microseconds()) }

// until returns the true time that it takes the clock to reach t.
func (c *clock) until(t mono.Time) time.Duration {
	return min(max(t, c.Now()).Sub(c.Now()), time.Hour)*1000/(1000+c.drift) + 2
}

func (c *clock) setDrift(drift time.Duration) {
	c.since, c.reading, c.drift = c.w.now, c.read(), drift
}

// wander drives a node's clock at one extreme rate or the other, and turns it back before its
// time of day is so far out that it would be distrusted.
func (n *node) wander() {
	const leeway = 45 * time.Millisecond
	w, c := n.w, &n.clock
	switch ahead := c.read() - w.now; {
	case !w.stormy:
		c.setDrift(0)
	case ahead > leeway:
		c.setDrift(-maxDrift)
	case ahead < -leeway:
		c.setDrift(maxDrift)
	default:
		c.setDrift(pick[time.Duration](w.rand, -maxDrift, maxDrift))
	}
	n.timer.stop()
	n.arm()
	if w.stormy {
		w.after(w.upTo(1500*time.Millisecond), n.wander)
	}
}

// second returns the true Unix second.
func (w *world) second() uint32 { return uint32(dawn/1e6) + uint32(w.now/time.Second) }
