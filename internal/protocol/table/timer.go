package table

import (
	"math"

	"github.com/brightgate/tutti/internal/protocol/elapsed"
)

// Wall is a time of day, in microseconds since 1970.
type Wall int64

// Times is a reading of each of the two clocks by which timers end. Its Wall is zero if the time of day is not known.
type Times struct {
	Wall    Wall
	Elapsed elapsed.Time
}

// NoExpiry is later than every timer.
var NoExpiry = Times{math.MaxInt64, math.MaxInt64}

// Reaches reports whether either clock has come to the time that due names for it.
func (t Times) Reaches(due Times) bool { return t.Wall >= due.Wall || t.Elapsed >= due.Elapsed }

// Earliest returns the earlier reading of each clock.
func Earliest(a, b Times) Times { return Times{min(a.Wall, b.Wall), min(a.Elapsed, b.Elapsed)} }

func latest(a, b Times) Times { return Times{max(a.Wall, b.Wall), max(a.Elapsed, b.Elapsed)} }

// Timer says when a key ends. The zero Timer is none, and there are three kinds of others:
//
//   - A duration ends at a reading of the ensemble's elapsed clock, whatever any system clock does.
//   - A date ends at a time of day that a client has named.
//   - An old timer is from a disk or a backup of release 0.2 or before. It is a time of day too, but may
//     stand for a duration, counted from what some earlier leader took for the time.
//
// An old timer is positive, and is stored as it always was. The others are complemented, and so
// negative. That leaves the time in microseconds, with flags in its two lowest bits.
type Timer int64

const (
	// dateBit tells a date from a duration. In an old timer it is foreignClockBit.
	dateBit  = 1
	flagBits = dateBit | unreservedBit

	// LatestEnd is in the year 293,000 or so. No timer may name a later time, on either clock.
	LatestEnd = 9_200_000_000_000_000_000

	// SkewAllowance is how much longer an old timer lasts than it says. The clock that stamped it and the one
	// that ends it differ by no more than this.
	SkewAllowance Wall = 500_000
)

func newTimer(end, flags int64) Timer {
	return ^Timer((min(max(end, 0), LatestEnd)+flagBits)&^flagBits | flags)
}

// Date returns a timer that ends at a time of day, rounded up to a multiple of four microseconds.
func Date(end Wall) Timer { return newTimer(max(int64(end), 1), dateBit) }

// Duration returns a timer that ends at a reading of the elapsed clock, rounded up to a multiple of four microseconds.
func Duration(end elapsed.Time) Timer { return newTimer(int64(end), 0) }

// bits returns the time and the flags.
func (t Timer) bits() int64 { return int64(max(t, ^t)) }

// End returns the time that t names, on its own clock.
func (t Timer) End() int64 { return t.bits() &^ flagBits }

// IsDuration reports whether t is on the elapsed clock, and so has no need of the time of day.
func (t Timer) IsDuration() bool { return t < 0 && t.bits()&dateBit == 0 }

// Due returns when t's key may be ended. The other clock never comes to what is given for it.
func (t Timer) Due() Times {
	due := NoExpiry
	switch {
	case t.IsDuration():
		due.Elapsed = elapsed.Time(t.End()) + elapsed.Grain
	case t < 0:
		due.Wall = Wall(t.End())
	case t > 0:
		due.Wall = Wall(t.End()) + SkewAllowance
	}
	return due
}

// EndsAt returns the time of day at which t ends. For a duration, that is so only if neither clock stops or is set.
func (t Timer) EndsAt(now Times) Wall {
	if t.IsDuration() {
		return now.Wall + Wall(min(t.Left(now), LatestEnd-int64(now.Wall)))
	}
	return Wall(t.End())
}

// Left returns how many microseconds t has to go.
func (t Timer) Left(now Times) int64 {
	if t.IsDuration() {
		return t.End() - int64(now.Elapsed)
	}
	return t.End() - int64(now.Wall)
}

// DueAt returns a duration that is due at a reading of the elapsed clock, and reserves no room.
func DueAt(due elapsed.Time) Timer { return newTimer(int64(due-elapsed.Grain), unreservedBit) }

// NotBefore returns a duration that ends with t or else at a later time, and reserves what t does.
func (t Timer) NotBefore(end elapsed.Time) Timer {
	return newTimer(max(t.End(), int64(end)), t.bits()&unreservedBit)
}

// Unreserved returns a duration for which no room is reserved, since no confirm will make its entry longer.
func (t Timer) Unreserved() Timer { return newTimer(t.End(), unreservedBit) }
