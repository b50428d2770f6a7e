package server

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func TestARestoreGoesByMostOfTheFoundersClocks(t *testing.T) {
	// The second is nearly over, so the wait for the next is short.
	right := time.Unix(1_800_000_000, 990_000_000)
	for _, by := range []time.Duration{-time.Hour, time.Hour} {
		clocks := map[quorum.NodeID]clockReading{}
		for id, said := range []time.Time{right.Add(by), right.Add(by), right, right, right} {
			clocks[quorum.NodeID(id)] = clockReading{said, time.Now()}
		}
		first, err := beginGeneration(t.Context(), clocks, 1_800_000_000)
		if err != nil || first <= 1_800_000_000 || first > 1_800_000_600 {
			t.Errorf("with two clocks off by %v, the generation is %d: %v", by, first, err)
		}
		if now := medianTime(clocks); now.Unix() < int64(first) {
			t.Errorf("generation %d has not begun at %d, so the next restore could repeat it", first, now.Unix())
		}
	}
}

func TestARestoreStartsAboveABackupThatIsAheadOfTheClocks(t *testing.T) {
	const least = 1_900_000_000
	seen := map[uint32]bool{}
	for _, second := range []int64{0, 1_800_000_000, 1_800_000_001} {
		clocks := map[quorum.NodeID]clockReading{1: {time.Unix(second, 990_000_000), time.Now()}}
		generation, err := beginGeneration(t.Context(), clocks, least)
		if err != nil || generation < least+60_000 || seen[generation] {
			t.Errorf("at %d the generation is %d, after %v: %v", second, generation, seen, err)
		}
		seen[generation] = true
	}
}
