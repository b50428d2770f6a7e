package root

import (
	"math/rand/v2"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/table"
)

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

func TestNoVersionRepeatsAsTheClockPassesAGenerationThatLeapt(t *testing.T) {
	const restoredAt, writes = 1_800_000_001, 1_000_000_000
	leapt, _ := GenerationAfter(restoredAt+3600, restoredAt)
	for now := leapt - 10; now < leapt+1000; now++ {
		if generation, ready := generationAfterLoss(leapt, now); ready && table.FirstSeq(generation) <= table.FirstSeq(leapt)+writes {
			t.Fatalf("a loss %d s after it begins among its versions", now-leapt)
		}
	}
	if generation, _ := generationAfterLoss(restoredAt, restoredAt+1); generation != restoredAt+1 {
		t.Errorf("with right clocks, it leaps to %d", generation)
	}
}

func TestClustersWithOneGenerationStartApartAndBelowTheNext(t *testing.T) {
	const generation, clusters = 1_800_000_001, 100
	ids, starts := rand.New(rand.NewPCG(1, 2)), map[table.Seq]bool{}
	for range clusters {
		start := table.StartSeq(generation, ids.Uint64())
		if starts[start] = true; start < table.FirstSeq(generation) || start+1<<20 > table.FirstSeq(generation+1) {
			t.Fatalf("%d leaves a right clock no room for a second's writes", start)
		}
	}
	if len(starts) != clusters {
		t.Errorf("%d clusters have %d starts", clusters, len(starts))
	}
}
