package elapsed

import (
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
)

// Oscillator names a machine's oscillator, from one reboot to the next. The zero one is unknown.
type Oscillator uint64

// A Waypoint is what a machine's oscillator showed just after a mileage was read. The oscillator outlives the
// process, so the next one can tell from it how long ago that was.
type Waypoint struct {
	Oscillator Oscillator
	Awake      time.Duration
}

// Since returns a time that has surely passed since an earlier waypoint of the same machine. The name does
// not show that, since virtual machines that were cloned while they ran have one name for different oscillators.
func (w Waypoint) Since(earlier Waypoint) time.Duration {
	if w.Oscillator == 0 || w.Oscillator != earlier.Oscillator {
		return 0
	}
	return max(w.Awake-earlier.Awake, 0)
}

// Append encodes w, which must end its record.
func (w Waypoint) Append(b []byte) []byte {
	return codec.AppendInt(codec.AppendFixed(b, w.Oscillator), w.Awake)
}

// ReadWaypoint decodes what Waypoint.Append wrote.
func ReadWaypoint(r *codec.Reader) Waypoint {
	w := Waypoint{Oscillator(r.Fixed()), time.Duration(r.Int())}
	if r.More() {
		r.Int() // Release 0.4 also saved the system clock.
	}
	return w
}
