package root

import "math"

const (
	// shortWait is for how many seconds it is better to wait for the clocks than to leave them behind.
	shortWait = 5
	// leap is so many generations that no ensemble makes writes enough to cross them: 2^37.
	leap = 1 << 16
	// Generations that have leapt are multiples of stride, and those that the clock gave are not.
	stride = 1 << 6
)

// GenerationAfter returns a generation whose versions are above all of the last one's, or false if that takes a short wait.
//
// It is the present Unix second, since versions never overtake the clock. But if some clock is or was wrong, the last may
// be far in the future, and nothing tells how far its versions have got. It is then left behind by a leap, to which the
// present adds a little, so that two restores of one backup differ.
func GenerationAfter(last, now uint32) (generation uint32, ready bool) {
	if now > last || last-now < shortWait {
		return now, now > last && now%stride != 0
	}
	return leapOver(last, now)
}

// generationAfterLoss is GenerationAfter for a last that is known to be a generation. If that had leapt, its versions have had a head
// start, and the clock does not pass them as soon as it passes the generation.
func generationAfterLoss(last, now uint32) (generation uint32, ready bool) {
	if last != 0 && last%stride == 0 && uint64(now) < uint64(last)+leap {
		return leapOver(last, now)
	}
	if now > last && now%stride == 0 {
		now++ // Unlike a restore, the next loss will know of this one.
	}
	return GenerationAfter(last, now)
}

func leapOver(last, now uint32) (generation uint32, ready bool) {
	next := uint64(last/stride+1+now%leap)*stride + leap
	return uint32(min(next, math.MaxUint32)), last < math.MaxUint32
}
