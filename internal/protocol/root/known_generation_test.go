package root

import (
	"fmt"
	"testing"

	"github.com/brightgate/tutti/lab/knownbug"
)

// The backup's cluster had clocks that were a week ahead. Those of the two restores are right.
func TestLimitTwoRestoresOfOneBackupGetTheSameVersions(t *testing.T) {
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
