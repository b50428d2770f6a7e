package bulk

import (
	"fmt"
	"testing"

	"github.com/brightgate/tutti/lab/knownbug"
)

// A restored job has no command, like one that release 0.5.0 has left.
func TestKnownF168MendingAJobAfterALossNeedsClusterVersion4(t *testing.T) {
	c := newCluster()
	c.halfDo(importing)
	c = c.restored()
	c.restarted = [ensembles]bool{}
	c.lose(0b010, newCluster())
	c.past = []*cluster{}
	_, err := c.mend()
	must(t, err)
	if len(c.past) > 0 {
		err = fmt.Errorf("it makes %d writes, which a cluster below version %d refuses", len(c.past), Version)
	}
	knownbug.Expect(t, "F168", err)
}
