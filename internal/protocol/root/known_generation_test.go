package root

import (
	"fmt"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/lab/knownbug"
)

// These two clusters' clocks have given them one generation, and their random ids end alike.
func TestKnownG18(t *testing.T) {
	const generation, one, other = 1_800_000_001, 0x5ca1ab1e000f00d5, 0x0ddba115a55f00d5
	var failure error
	if start := table.StartSeq(generation, one); start == table.StartSeq(generation, other) {
		failure = fmt.Errorf("the versions of both start at %d", start)
	}
	knownbug.Expect(t, "G18", failure)
}

// The backup's cluster had clocks that were a week ahead. Those of the two restores are right.
func TestLimitTwoRestoresOfOneBackupGetTheSameGeneration(t *testing.T) {
	const now, week = 1_800_000_001, 7 * 24 * 3600
	first, _ := GenerationAfter(now+week, now)
	var failure error
	for later := uint32(1); later < week/2 && failure == nil; later++ {
		if second, ready := GenerationAfter(now+week, now+later); ready && second == first {
			failure = fmt.Errorf("restores that are %d s apart both get generation %d", later, first)
		}
	}
	knownbug.Limit(t, failure)
}
