package node

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// timeSuspended returns how long the machine has been suspended since it booted.
func timeSuspended() time.Duration {
	// Being interrupted between the two readings can only overstate it.
	least := time.Duration(math.MaxInt64)
	for range 3 {
		var awake, all unix.Timespec
		if unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake) != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &all) != nil {
			return 0
		}
		least = min(least, time.Duration(all.Nano()-awake.Nano()))
	}
	return least
}

// oscillator reads the one clock that a time daemon cannot slew. A daemon that follows a wrong
// server drags Go's monotonic clock along with the time of day, by up to a twelfth.
func oscillator() time.Duration {
	var raw unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &raw); err != nil {
		panic("node: cannot read CLOCK_MONOTONIC_RAW: " + err.Error())
	}
	return time.Duration(raw.Nano())
}
