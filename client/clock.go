package client

import "time"

const (
	// driftDivisor bounds how much slower a node's clock may run than the client's: by 1%.
	driftDivisor = 100
	// clockRefresh keeps what drift takes out of a write's time to start near 10 ms.
	clockRefresh = time.Second
)

// nodeClock is a lower bound on a node's monotonic clock. It belongs to one connection, and so
// to one boot. A reading was taken before it arrived, so the network can only weaken the bound.
type nodeClock struct {
	reading int64
	arrived instant
}

// atLeast returns what the node's clock is certain to have reached at t, which must not precede
// the reading. A write that must start before atLeast(t) is therefore settled at t.
func (k nodeClock) atLeast(t instant) int64 {
	elapsed := t - k.arrived
	return k.reading + int64(elapsed-elapsed/driftDivisor) - 1
}

// observe keeps the better of two bounds: a reading that was held up on its way is the worse.
func (k *nodeClock) observe(reading int64, now instant) {
	if reading > k.atLeast(now) {
		*k = nodeClock{reading, now}
	}
}
