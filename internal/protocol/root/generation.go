package root

import "math"

const (
	// shortWait is for how many seconds it is better to wait for the clocks than to leave them behind.
	shortWait = 5
	// leap is so many generations that no ensemble makes writes enough to cross them: 2^37.
	leap = 1 << 16
)

// GenerationAfter returns a generation whose versions are above all of the last one's, or false if that takes a short wait.
//
// It is the present Unix second, since versions never overtake the clock. But if some clock is or was wrong, the last may
// be far in the future, and nothing tells how far its versions have got. It is then left behind by a leap, to which the
// present adds a little, so that two restores of one backup differ.
func GenerationAfter(last, now uint32) (generation uint32, ready bool) {
	if now > last || last-now < shortWait {
		return now, now > last
	}
	return uint32(min(uint64(last)+leap+uint64(now%leap), math.MaxUint32)), last < math.MaxUint32
}
