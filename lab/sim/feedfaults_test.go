package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/recorder"
	"github.com/brightgate/tutti/internal/protocol/repair"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// startFeed has ensemble 0 record every key. Only keepFeed trims it.
func (s *story) startFeed(bytes int64) *fed {
	f := &fed{w: s.world, Feed: meta.Feed{ID: 7, Name: "all", Prefixes: []string{""}, Keep: 100 * 365 * 24 * time.Hour, MaxMemory: bytes}}
	f.set(meta.FeedsOf([]meta.Feed{f.Feed}))
	s.pass(s.lease)
	s.keepFeed()
	return f
}

func (s *story) keepFeed() {
	n := s.leader(0)
	chores, _ := n.core.SurveyFeeds().Chores(n.core.TimeOfDay(), nil)
	for _, chore := range chores {
		n.runOp(chore.Ensemble, chore.Task, 0, func(kv.Outcome) {})
	}
	s.pass(s.lease / 10)
}

// entries returns all those of ensemble 0.
func (f *fed) entries() []feed.Entry {
	r := &recorder.Reading{Question: feed.Question{Feed: f.ID, Bytes: feed.MaxBytes}, Span: feed.Span{Count: feed.MaxCount}}
	r.Keep(f.w.leader(0).core.Read(0, &kv.Txn{Pass: replaying}, r))
	f.w.require(len(r.Answer.News) == 1 && r.Answer.News[0].Served, "the feed is not served")
	return r.Answer.News[0].Entries
}

func TestALossOfDataAddsNoEntryToAFeedAndRepeatsNoNumber(t *testing.T) {
	t.Parallel()
	onStage(t, 4, 3, func(s *story, cast []*node) {
		f, survivor := s.startFeed(1<<30), cast[2]
		s.write(cast[0], 0)
		s.pass(s.lease)
		kept := f.entries()
		survivor.crash()
		s.write(cast[0], 1)
		lost := f.entries()[len(kept):]

		for _, l := range s.ledgers {
			l.forgiven = true
		}
		survivor.boot()
		for _, n := range cast[:2] {
			n.lost = true
			n.destroy()
			survivor.step(func() { survivor.core.MarkLost(n.id, func() {}) })
		}
		s.giveUpLostData(func() {})
		s.settle()
		same := func(a, b feed.Entry) bool { return describe(a) == describe(b) }
		s.require(slices.EqualFunc(f.entries(), kept, same), "the recovery turns the entries %v into %v", kept, f.entries())
		s.write(s.leader(0), 1)
		next, last := f.entries()[len(kept)], lost[len(lost)-1]
		s.require(next.ID.Number() > last.ID.Number(), "%s follows %s, which was lost", describe(next), describe(last))
	})
}

// Its source may have had such a feed after the backup, and numbers leap only from cluster version 4 on.
func TestARestoredClusterIsGivenNoNewFeedUntilItsUpgradeIsFinal(t *testing.T) {
	t.Parallel()
	onStageWith(t, upgrading(calm(4, 1)), 3, func(s *story, _ []*node) {
		add := root.AddFeed(meta.Feed{Name: "all", Prefixes: []string{""}, MaxMemory: 1 << 20})
		s.order(func(state *meta.State) ([]meta.Record, error) {
			restored := *state.Cluster
			restored.Generation = s.second()
			return []meta.Record{&restored}, nil
		})
		s.refused(add, "upgrade finalize")
		s.rollForward(s.nodes...)
		s.order(root.Finalize(compat.V4))
		s.await("the upgrade is final", func() bool { return s.latest.Cluster.Version == compat.V4 })
		s.order(add)
	})
}

// The node has room for the feed, for few keys, and for half as much again while it repairs.
func TestAFollowerCatchesUpWithAFeedThatTakesMostOfItsRoom(t *testing.T) {
	const feedBytes = 4 << 20
	for name, writtenBefore := range map[string]int{"from none": 0, "from most": 45, "from all": 70} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := calm(4, 1)
			p.repairLimits = repair.Limits{Keys: 16, Bytes: 8 << 10}
			onStageWith(t, p, 3, func(s *story, cast []*node) {
				s.startFeed(feedBytes)
				write := func(times int) {
					for range times {
						s.require(s.outcomeOf(bulk{count: 10, value: make([]byte, 5000)}) == kv.Done, "the keys were not written")
						s.keepFeed()
					}
				}
				c := cast[2]
				write(writtenBefore)
				c.crash()
				write(90)
				c.boot()
				const room = feedBytes * 21 / 20
				c.core.SetDiskCapacity(room, room*5/4)
				s.await("the follower has caught up", func() bool { return c.peer(0).Keys.Digest() == cast[0].peer(0).Keys.Digest() })
			})
		})
	}
}
