package node

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/recorder"
)

const (
	// lookEvery is how long a feed may grow beyond its room before it is trimmed.
	lookEvery = 250 * time.Millisecond
	// A survey takes milliseconds. So while no feed can be too large, only one look in this many makes one, for old entries and new leaders.
	looksPerSurvey = 8
	// Chores are spaced out by these prices, so that a sale hardly notices. They can still delete more pages than a node can lead writes.
	perChore, perChange = 100 * time.Microsecond, 5 * time.Microsecond
	choresAtOnce        = 64
	// choresFor bounds how long other feeds wait for the next survey.
	choresFor = 2 * time.Second
)

// SurveyFeeds is core.SurveyFeeds.
func (n *Node) SurveyFeeds() *recorder.Survey { return n.core.SurveyFeeds() }

// Tips is core.Tips.
func (n *Node) Tips() recorder.Tips { return n.core.Tips() }

// keepFeeds has the ensembles that the node leads start feeds, trim them and end them.
func (n *Node) keepFeeds() {
	var surveyed meta.Feeds
	fullAt, wasFull := int64(0), false
	for look := 0; wait.For(n.closing, lookEvery); look++ {
		feeds, bytes, asked := n.Meta().Cluster.Feeds, n.core.FeedBytes(), n.core.TakeAskedTrims()
		if feeds == surveyed && bytes < fullAt && len(asked) == 0 && look%looksPerSurvey != 0 {
			continue
		}
		survey := n.SurveyFeeds()
		if survey == nil {
			continue
		}
		chores, pleas := survey.Chores(n.TimeOfDay(), asked)
		// Usually the leaders are as full, and have trimmed by the next look.
		if wasFull && len(pleas) > 0 {
			n.lock()
			n.core.AskForTrims(pleas)
			n.unlock()
		}
		if surveyed, fullAt, wasFull = feeds, bytes+survey.Spare(), len(pleas) > 0; len(chores) > 0 {
			n.doChores(chores)
			fullAt = 0 // The next survey finds what is left, or has failed.
		}
	}
}

// doChores goes through as many as fit in choresFor.
func (n *Node) doChores(chores []recorder.Chore) {
	var running errgroup.Group
	running.SetLimit(choresAtOnce)
	var spent atomic.Int64
	began := time.Now()
	// awaitTurn pays for a write, and reports whether there is time for it.
	awaitTurn := func(changes int) bool {
		at := max(time.Duration(spent.Add(int64(perChore+perChange*time.Duration(changes)))), time.Since(began))
		return at < choresFor && wait.For(n.closing, at-time.Since(began))
	}
	for i := 0; i < len(chores) && awaitTurn(0); i++ {
		running.Go(func() error {
			for chore := chores[i]; ; {
				outcome, _ := n.Run(n.closing, chore.Ensemble, chore.Task)
				if outcome != kv.Done || !awaitTurn(chore.Changes()) || chore.Done() {
					return nil
				}
			}
		})
	}
	_ = running.Wait() // There are no errors.
}
