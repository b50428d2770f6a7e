package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/brightgate/tutti/lab/knownbug"
)

// Any change to the protocol gives a seed another story, so one that passes does not show that its bug is gone.
func TestKnownR22SomeSeedsWithSlowDisksAndLinksStall(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{2116135566, 2116152000, 3153023694, 3153023734} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			err := Run(seed, nil).Err
			if err != nil && !strings.Contains(err.Error(), "no progress") && !strings.Contains(err.Error(), "no recovery") {
				t.Fatal(err)
			}
			knownbug.Allow(t, "R22", err)
		})
	}
}
