package node

import (
	"testing"
	"time"
)

func TestOnlyQueuesAndManyNeighboursTogetherMakeAGap(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		queueing   time.Duration
		neighbours int
		gap        time.Duration
	}{
		{ms / 2, 16, 0},
		{50 * ms, 4, 0},
		{3 * ms, 16, 5 * ms},
		{50 * ms, 9, 7 * ms / 2},
		{50 * ms, 200, longestGap},
	} {
		if gap := gapFor(c.queueing, c.neighbours); gap != c.gap {
			t.Errorf("queueing of %v with %d neighbours gives a gap of %v, not %v", c.queueing, c.neighbours, gap, c.gap)
		}
	}
}
