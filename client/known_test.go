package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/lab/knownbug"
)

// admit.TestIdleStrangersAreNoCrowd shows that a node counts idle strangers while others are logging in.
func TestKnownL27TheReportOfACrowdSlowsAFailover(t *testing.T) {
	failover := func(crowd int) (took time.Duration) {
		inCluster(t, func(t *testing.T, f *fakeCluster) {
			for _, n := range f.nodes {
				n.crowd = crowd
			}
			c := f.withOneConnection()
			f.nodes[0].freeze()
			time.AfterFunc(300*ms, func() { f.elect(1, 2, 1, 2) })
			took = insist(t, c, "seat")
		})
		return took
	}
	var slow error
	if usual, crowded := failover(0), failover(500); crowded > 2*usual {
		slow = fmt.Errorf("a write took %v, and %v without the report", crowded, usual)
	}
	knownbug.Expect(t, "L27", slow)
}
