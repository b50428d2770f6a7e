package elapsed

import (
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
)

// Oscillator names a machine's oscillator, from one reboot to the next. The zero one is unknown.
type Oscillator uint64

// A Waypoint is what a machine's clocks showed just after a mileage was read. The oscillator outlives the
// process, so the next one can tell from it how long ago that was.
type Waypoint struct {
	Oscillator Oscillator
	// Awake is the oscillator's reading, and System that of the system clock, in microseconds.
	Awake  time.Duration
	System int64
}

// Since returns a time that has surely passed since an earlier waypoint.
//
// Virtual machines that were cloned while they ran have one name for different oscillators, and a disk can move
// between them. So the system clock must agree. It can only take from the result, and so ends no timer early.
func (w Waypoint) Since(earlier Waypoint) time.Duration {
	if w.Oscillator == 0 || w.Oscillator != earlier.Oscillator {
		return 0
	}
	return time.Duration(max(min((w.Awake-earlier.Awake).Microseconds(), w.System-earlier.System), 0)) * time.Microsecond
}

// Append encodes w.
func (w Waypoint) Append(b []byte) []byte {
	return codec.AppendInt(codec.AppendInt(codec.AppendFixed(b, w.Oscillator), w.Awake), w.System)
}

// ReadWaypoint decodes what Waypoint.Append wrote.
func ReadWaypoint(r *codec.Reader) Waypoint {
	return Waypoint{Oscillator(r.Fixed()), time.Duration(r.Int()), r.Int()}
}
