package sim

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// The only survivor is an old leader, whose last write never committed. Its successor gave the same version to a write that did.
func TestAKeyThatSurvivesALossNeverHasALostWritesVersion(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		survivor := cast[0]
		unsent := s.drop(all(messages, from(survivor)))
		s.start(survivor, set, 0)
		s.pass(s.lease / 20)
		survivor.crash()
		s.mend(unsent)
		lost := s.write(s.successor(survivor), 0)
		s.loseMost(cast[1:]...)
		survivor.boot()
		s.order(root.AcceptLoss([]quorum.EnsembleID{0, 1}, s.second()))
		s.settle()
		read := s.call(s.leader(0), 0, get, 0)
		s.require(read.seen[0] != 0 && read.seenValues[0] != lost.id, "the story needs the uncommitted write to survive")
		s.require(read.seen[0] > lost.version, "version %d was handed out for another value", read.seen[0])
	})
}

func TestEveryKeyGetsANewVersionThoughTheLeaderCrashesHalfway(t *testing.T) {
	t.Parallel()
	onStage(t, 5, 3, func(s *story, cast []*node) {
		const keys = 10_000
		submit(cast[0], bulk{count: keys, value: []byte("sold")}, map[kv.Outcome]int{})
		s.settle()
		survivor := cast[0]
		renewed := func() (count int) {
			p := survivor.peer(0)
			for e := range p.Keys.All() {
				if p.View.Generation > 0 && e.Version >= table.FirstSeq(p.View.Generation) {
					count++
				}
			}
			return count
		}
		s.loseMost(cast[1:3]...)
		s.order(root.AcceptLoss([]quorum.EnsembleID{0, 1}, s.second()))
		s.await("the renewal begins", func() bool { return renewed() > 0 })
		s.require(renewed() < keys, "the story needs several writes")
		survivor.crash()
		survivor.boot()
		s.await("the founding view ends", func() bool { return !s.view().Founding() })
		s.pass(s.leases(5))
		survivor = s.leader(0) // The list may have been shortened by now.
		s.require(renewed() >= keys && renewed() == survivor.peer(0).Keys.Len(), "only %d keys have new versions", renewed())
	})
}
