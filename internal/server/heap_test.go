package server

import (
	"runtime"
	"testing"
)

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

func TestACollectionBorrowsNoProcessorsBeyondGosDefault(t *testing.T) {
	runtime.SetDefaultGOMAXPROCS()
	quota := runtime.GOMAXPROCS(0)
	defer runtime.SetDefaultGOMAXPROCS()
	during := func(own, most int) (used int) {
		runtime.GOMAXPROCS(own)
		if collect(most, func() { used = runtime.GOMAXPROCS(0) }); runtime.GOMAXPROCS(0) != own {
			t.Errorf("%d processors have become %d", own, runtime.GOMAXPROCS(0))
		}
		return used
	}
	// Without the variable, only a quota can have made them fewer than the cores.
	t.Setenv("GOMAXPROCS", "")
	if used := during(3, processorsToBorrow()); used != 3 {
		t.Errorf("under a quota of 3, a collection uses %d", used)
	}
	t.Setenv("GOMAXPROCS", "3")
	if most := processorsToBorrow(); most != quota || runtime.GOMAXPROCS(0) != 3 {
		t.Errorf("it may go from %d up to %d, and the default is %d", runtime.GOMAXPROCS(0), most, quota)
	}
	if under, free := during(3, 4), during(3, 64); under != 4 || free != 8 {
		t.Errorf("a collection uses %d under a quota of 4, and %d without", under, free)
	}
}
