package root

import "testing"

func TestAGenerationIsAlwaysAboveTheLast(t *testing.T) {
	const last = 1_800_000_000
	if generation, ready := GenerationAfter(last, last+1); !ready || generation != last+1 {
		t.Errorf("with a right clock it is %d, %v", generation, ready)
	}
	if _, ready := GenerationAfter(last, last); ready {
		t.Error("it does not wait for the next second")
	}
	if generation, ready := GenerationAfter(last, last-3600); !ready || generation < last+leap {
		t.Errorf("with the last in the future it is %d, %v", generation, ready)
	}
}
