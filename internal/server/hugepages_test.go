package server

import "testing"

func TestPagesAreGatheredOnlyWhenALargeHeapGrows(t *testing.T) {
	var growth heapGrowth
	for i, step := range []struct {
		mebibytes uint64
		gather    bool
	}{{10, false}, {40, false}, {100, true}, {100, false}, {105, false}, {110, true}, {70, false}, {80, true}} {
		if got := growth.calls(step.mebibytes << 20); got != step.gather {
			t.Errorf("step %d, at %d MiB: %v", i, step.mebibytes, got)
		}
	}
}
