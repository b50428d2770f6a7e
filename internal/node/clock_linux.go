package node

import (
	"math"
	"os"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/brightgate/tutti/internal/protocol/elapsed"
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
	// The call cannot block, and a raw one does not wake the scheduler of an idle node.
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC_RAW, uintptr(unsafe.Pointer(&raw)), 0)
	if errno != 0 {
		panic("node: cannot read CLOCK_MONOTONIC_RAW: " + errno.Error())
	}
	return time.Duration(raw.Nano())
}

// oscillatorName is the same for all processes whose readings of the oscillator can be compared. It is zero in a sandbox
// that hides the boot id.
func oscillatorName() elapsed.Oscillator {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if len(boot) == 0 {
		return 0
	}
	// A time namespace shifts the readings. A kernel without those has no such file.
	shift, _ := os.ReadFile("/proc/self/timens_offsets")
	return elapsed.Oscillator(xxh3.Hash(append(boot, shift...)))
}
