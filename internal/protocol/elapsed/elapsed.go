// Package elapsed measures the durations of timers, across changes of leader and restarts, without any
// system clock.
//
// Each node has an Odometer, which never gains on real time. Each peer has a Clock, which is its node's
// odometer plus a constant, and belongs to the keys that the peer holds. A timer is a reading of the
// leader's Clock plus the duration.
//
// Call real time less a Clock's reading its lag. No timer ends early as long as
//
//	a peer's lag is at least what the leader's was when it stamped any timer that the peer holds.
//
// Running, stopping and restarting only add to a lag. So does copying a reading, since the message takes
// time. So the rule holds if a peer that takes keys from another takes its reading with them, in place
// of its own. Its own may be higher, but says nothing of the new timers.
package elapsed

import (
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/invariant"
	"github.com/brightgate/tutti/internal/base/mono"
)

// Time is a reading of an ensemble's elapsed clock, in microseconds. It is zero when the ensemble
// first has a leader, and is never negative.
type Time int64

// Grain is how far a reading may trail the clock that it was taken from. It allows for mono.Trail, and for rounding.
const Grain = Time(mono.Trail/time.Microsecond) + 2

// Mileage is a reading of a node's Odometer, in microseconds.
type Mileage int64

// Odometer counts the time that a node is sure has passed, in all its boots. It is slowed by as much as an
// oscillator may be fast.
type Odometer struct {
	saved   Mileage
	started time.Duration
}

// Resume returns the odometer of a node that has just started. The saved mileage must be from the same
// batch of its disk as its Clocks, or a later one. Awake is what the oscillator showed when that was read, or any later reading.
func Resume(saved Mileage, awake time.Duration) Odometer { return Odometer{saved, awake} }

// At returns the mileage, given a reading of the machine's oscillator.
func (o Odometer) At(awake time.Duration) Mileage {
	invariant.Check(awake >= o.started, "the oscillator never goes back")
	run := max(awake-o.started-mono.Trail, 0)
	return o.saved + Mileage((run - run/mono.DriftDivisor).Microseconds())
}

// Clock is one peer's copy of its ensemble's elapsed clock. It means nothing without that node's Odometer.
// Any Clock suits keys that have no durations, and so does the zero one.
type Clock struct{ ahead Time }

// Copy returns a clock that goes on from another's reading. The mileage must have been read after that was.
func Copy(reading Time, now Mileage) Clock { return Clock{reading - Time(now) - Grain} }

// At returns the clock's reading.
func (c Clock) At(now Mileage) Time { return max(Time(now)+c.ahead, 0) }

// Higher returns the clock that has lost less time. Both must belong to the same mark.
func Higher(a, b Clock) Clock { return Clock{max(a.ahead, b.ahead)} }

// Append encodes c.
func (c Clock) Append(b []byte) []byte { return codec.AppendInt(b, c.ahead) }

// ReadClock decodes what Clock.Append wrote.
func ReadClock(r *codec.Reader) Clock { return Clock{Time(r.Int())} }
