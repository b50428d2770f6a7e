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
