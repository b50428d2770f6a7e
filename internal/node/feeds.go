package node

import (
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/recorder"
)

const (
	// lookEvery is how long a feed may grow beyond its room before it is trimmed.
	lookEvery = 250 * time.Millisecond
	// A survey takes milliseconds. So while no feed can be too large, only one look in this many makes one, for old entries and new leaders.
	looksPerSurvey = 8
	// choresAtOnce is how many ensembles trim side by side. Each has one small write under way, so a sale hardly notices.
	choresAtOnce = 16
)

// SurveyFeeds is core.SurveyFeeds.
func (n *Node) SurveyFeeds() *recorder.Survey { return core.SurveyFeeds(n.core) }

// Tips is core.Tips.
func (n *Node) Tips() recorder.Tips { return core.Tips(n.core) }

// keepFeeds has the ensembles that the node leads start feeds, trim them and end them.
func (n *Node) keepFeeds() {
	var surveyed meta.Feeds
	var fullAt int64
	for look := 0; wait.For(n.closing, lookEvery); look++ {
		feeds, bytes := n.Meta().Cluster.Feeds, core.FeedBytes(n.core)
		if feeds == surveyed && bytes < fullAt && look%looksPerSurvey != 0 {
			continue
		}
		survey := n.SurveyFeeds()
		if survey == nil {
			continue
		}
		surveyed, fullAt = feeds, bytes+survey.Spare()
		var chores errgroup.Group
		chores.SetLimit(choresAtOnce)
		for _, chore := range survey.Chores(n.TimeOfDay()) {
			chores.Go(func() error {
				for n.runInLane(chore.Ensemble, chore.Task) && !chore.Done() {
				}
				return nil
			})
		}
		_ = chores.Wait() // The next survey finds what has failed.
	}
}

// runInLane is Run under the lock of one lane. It reports whether the op was done. If not, it may still be running.
func (n *Node) runInLane(id quorum.EnsembleID, op kv.Op) bool {
	outcome := make(chan kv.Outcome, 1)
	first, _ := slot.Range(int(id), n.ensembles)
	n.Submit([]*kv.Request{{Op: op, Slot: first, Pass: kv.Pass{Early: true}, Finish: func(o kv.Outcome, _ quorum.NodeID) { outcome <- o }}})
	select {
	case o := <-outcome:
		return o == kv.Done
	case <-n.closing.Done():
		return false
	}
}
