//go:build !linux

package node

import (
	"time"

	"github.com/brightgate/tutti/internal/protocol/elapsed"
)

var processStart = time.Now()

// timeSuspended takes every gain of the wall clock on Go's for a suspend. That errs on the
// safe side for a leader but not for its followers, so only Linux is fit for production.
func timeSuspended() time.Duration {
	now := time.Now()
	return now.Round(0).Sub(processStart.Round(0)) - now.Sub(processStart)
}

// oscillator should be a clock that no time daemon slews. Go's is the nearest that is portable.
func oscillator() time.Duration { return time.Since(processStart) }

// oscillatorName is unknown, since that clock starts again in each process.
func oscillatorName() elapsed.Oscillator { return 0 }
