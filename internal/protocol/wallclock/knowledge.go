package wallclock

import (
	"math"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

// interval is a range of times of day. One that is kept has the steady clock's reading taken off
// both ends, so that it stays the same as time passes.
type interval struct{ earliest, latest time.Duration }

func (i interval) width() time.Duration { return i.latest - i.earliest }

func (i interval) holds(t time.Duration) bool { return i.earliest <= t && t <= i.latest }

func (i interval) shifted(by time.Duration) interval { return interval{i.earliest + by, i.latest + by} }

func (i interval) widened(by time.Duration) interval { return interval{i.earliest - by, i.latest + by} }

// useful reports whether an interval is narrow enough to tell a time from.
func (i interval) useful() bool { return i.width() >= 0 && i.width() <= 2*MaxError }

// drift returns the most that a steady clock can gain or lose in a time.
func drift(d time.Duration) time.Duration { return (d + mono.DriftDivisor - 1) / mono.DriftDivisor }

// longAgo is before any reading of a steady clock, but not so far that sums overflow.
const longAgo time.Duration = math.MinInt64 / 4

// knowledge is bounds on the true time. Its instants are on this node's steady clock.
type knowledge struct {
	interval
	// asOf is the instant up to which the bounds allow for drift.
	asOf time.Duration
	// countedAt is no later than the instant of the newest census that they rest on.
	countedAt time.Duration
}

func (k *knowledge) advance(steady time.Duration) {
	k.interval = k.widened(drift(max(steady-k.asOf, 0)))
	k.asOf = steady
}

// learn takes in bounds that hold as of the last observe.
func (c *Clock) learn(news knowledge) {
	if !news.useful() || !c.precedent.allows(news.interval) {
		return
	}
	both := interval{max(c.known.earliest, news.earliest), min(c.known.latest, news.latest)}
	switch {
	case !c.knows:
		c.known = news
		c.knows = true
	case both.width() >= 0:
		c.known.interval = both
		c.known.countedAt = max(c.known.countedAt, news.countedAt)
	case news.countedAt > c.known.countedAt:
		// Both cannot be true, so most of the fleet's clocks have been set since the older census.
		c.known = news
	}
}
