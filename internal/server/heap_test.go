package server

import "testing"

func TestAHeapThatGrowsSlowlyIsCollectedLater(t *testing.T) {
	const live, target = 1000 << 20, 1250 << 20
	for _, c := range []struct {
		used, ahead uint64
		due         bool
	}{{1100, 500, false}, {1130, 500, true}, {1200, 10, false}, {1200, 60, true}, {1230, 0, true}} {
		if collectionIsDue(live, target, c.used<<20, c.ahead<<20) != c.due {
			t.Errorf("wrong for %+v", c)
		}
	}
}
