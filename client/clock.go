package client

import "time"

const (
	// driftDivisor lets a node's clock run a tenth slower than the client's, as leases do. Quartz
	// is far better than that, but a time daemon that is correcting a clock may slew it by 8%.
	driftDivisor = 10
	// clockRefresh is how often a question for the clock travels along with writes. Each costs the node a packet.
	clockRefresh, overloadedClockRefresh = 100 * time.Millisecond, time.Second
)

// nodeClock is a lower bound on a node's monotonic clock. A reading was taken before it arrived, so the network can only weaken the bound.
type nodeClock struct {
	reading int64
	arrived instant
}

// clockReadings is what one socket knows of its node's clock.
type clockReadings struct {
	clock  nodeClock
	probed instant // when the node last told the time
	// probing is set while the question is under way, and pingDue if it is to be asked in any case.
	probing, pingDue bool
}

// atLeast returns what the node's clock is certain to have reached at t, which must not precede
// the reading. A write that must start before atLeast(t) is therefore settled at t.
func (k nodeClock) atLeast(t instant) int64 {
	elapsed := t - k.arrived
	return k.reading + int64(elapsed-elapsed/driftDivisor) - 1
}

// observe keeps the better of two bounds: a reading that was held up on its way is the worse.
func (k *nodeClock) observe(latest nodeClock) {
	if latest.reading > k.atLeast(latest.arrived) {
		*k = latest
	}
}

// doubt returns how much longer than an exact clock the bound takes to pass a deadline, when the
// clock was last read that long ago.
func doubt(age time.Duration) time.Duration { return age / (driftDivisor - 1) }
