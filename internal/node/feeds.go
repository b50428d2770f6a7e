package node

import (
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/recorder"
)

const (
	// surveyEvery is how long a feed may grow beyond its room before it is trimmed.
	surveyEvery = 250 * time.Millisecond
	// choresAtOnce is how many ensembles trim side by side. Each has one small write under way, so a sale hardly notices.
	choresAtOnce = 16
)

// SurveyFeeds is core.SurveyFeeds.
func (n *Node) SurveyFeeds() *recorder.Survey { return core.SurveyFeeds(n.core) }

// keepFeeds has the ensembles that the node leads start feeds, trim them and end them.
func (n *Node) keepFeeds() {
	for wait.For(n.closing, surveyEvery) {
		survey := n.SurveyFeeds()
		if survey == nil {
			continue
		}
		var chores errgroup.Group
		chores.SetLimit(choresAtOnce)
		for _, chore := range survey.Chores(n.TimeOfDay()) {
			chores.Go(func() error {
				for n.RunInLane(chore.Ensemble, chore.Task) && !chore.Done() {
				}
				return nil
			})
		}
		_ = chores.Wait() // The next survey finds what has failed.
	}
}

// RunInLane is Run under the lock of one lane. It reports whether the op was done. If not, it may still be running.
func (n *Node) RunInLane(id quorum.EnsembleID, op kv.Op) bool {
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
