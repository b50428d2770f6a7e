package root

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/knownbug"
)

// Only tutti rebalance --wait plans the moves again.
func TestKnownR2ARebalanceThatNobodyFollowsEndsUnevenAfterAPause(t *testing.T) {
	m := settledModel(t, 5, 1, 600)
	m.join(5, 6)
	m.kill(5)
	m.must(Rebalance(0))
	m.run(time.Minute)
	clear(m.dead)
	m.run(time.Minute)
	m.settle()
	var failure error
	if peers := m.load(5).Peers; peers < 450 {
		failure = fmt.Errorf("the node that paused has %d of its 500 peers", peers)
	}
	knownbug.Expect(t, "R2", failure)
}
