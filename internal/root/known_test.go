package root

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/knownbug"
	"github.com/brightgate/tutti/internal/meta"
)

// pausedRebalance returns how many of its 500 peers a new node gets, if it pauses as a rebalance begins.
func pausedRebalance(t *testing.T, meanwhile func(*model)) int {
	m := settledModel(t, 5, 1, 600)
	m.join(5, 6)
	m.kill(5)
	m.must(Rebalance(0))
	m.run(time.Minute)
	meanwhile(m)
	clear(m.dead)
	m.run(time.Minute)
	m.settle()
	return m.load(5).Peers
}

func TestARebalanceThatNobodyFollowsGoesOnAfterAPause(t *testing.T) {
	if peers := pausedRebalance(t, func(*model) {}); peers < 450 {
		t.Errorf("the node that paused has %d of its 500 peers", peers)
	}
	for why, meanwhile := range map[string]func(*model){
		"it was cancelled": func(m *model) {
			m.must(func(s *meta.State) ([]meta.Record, error) { return []meta.Record{clone(s.Cluster)}, nil })
		},
		"the node was away for too long": func(m *model) { m.run(resumeWithin) },
	} {
		if peers := pausedRebalance(t, meanwhile); peers > 50 {
			t.Errorf("%d peers were moved although %s", peers, why)
		}
	}
}

// The root's leader alone remembers that moves were called off.
func TestKnownR2ANewRootLeaderDoesNotResumeARebalance(t *testing.T) {
	var failure error
	if peers := pausedRebalance(t, (*model).failOver); peers < 450 {
		failure = fmt.Errorf("the node that paused has %d of its 500 peers", peers)
	}
	knownbug.Expect(t, "R2", failure)
}
