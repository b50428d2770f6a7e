package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/lab/knownbug"
)

// Scripts that show what is still wrong when most of an ensemble's disks are bad.

// goBack restarts a node with the disk that it had after so many syncs, whatever that loses.
func (s *story) goBack(n *node, syncs int) {
	for _, l := range s.ledgers {
		l.forgiven = true
	}
	n.crash()
	n.disk = n.disk.asOf(syncs)
	n.boot()
}

func TestLimitMostDisksGoBackAndAWriteIsLostInSilence(t *testing.T) {
	t.Parallel()
	var failure error
	tell(t, calm(3, 3), func(s *story) {
		s.settle()
		s.crown(s.nodes[0])
		syncs := []int{len(s.nodes[0].disk.synced), len(s.nodes[1].disk.synced)}
		missed := s.drop(all(messages, to(s.nodes[2])))
		s.require(s.exchange("SET b sold").reply == "+OK\r\n", "the story needs a sale")
		for i, count := range syncs {
			s.goBack(s.nodes[i], count)
		}
		s.pass(10 * ms)
		s.mend(missed)
		if s.within(s.leases(40), anyServes(s.nodes)) && s.exchange("EXISTS b").reply == ":0\r\n" {
			failure = errors.New("the ensemble serves, and the sold seat is free")
		}
	})
	knownbug.Limit(t, failure)
}

func TestLimitTwoEarlyDisksPassForNewWhileAFounderIsAway(t *testing.T) {
	t.Parallel()
	var failure error
	tell(t, calm(3, 3), func(s *story) {
		list := s.latest.Ensemble(quorum.Root).View.New
		s.foundWithout(s.node(list[2]))
		s.order(root.SetHealAfter(time.Hour))
		s.goBack(s.node(list[0]), 1)
		s.goBack(s.node(list[1]), 1)
		s.node(list[2]).boot()
		if s.within(s.leases(30), func() bool { return s.leader(quorum.Root) != nil }) {
			failure = errors.New("the root goes on, though none of its peers has its decisions")
		}
	})
	knownbug.Limit(t, failure)
}

// The request has marked only one of the keys a and d when its home is lost. Nothing shows the operator that a part is missing.
func TestKnownW30AVerdictAppliesARequestThatHadNotReachedAllItsSlots(t *testing.T) {
	t.Parallel()
	var failure error
	onStage(t, 6, 3, func(s *story, cast []*node) {
		s.move(1, cast[3:]...)
		s.settle()
		s.coordinate("MSET b x a x d x", stepsToPrepare)
		s.loseMost(cast[:3]...)
		s.order(root.AcceptLoss([]quorum.EnsembleID{0}, s.second()))
		s.pass(s.leases(20))
		doubts := s.doubts()
		s.require(len(doubts) == 1, "the operator is shown %+v", doubts)
		s.require(s.rule(doubts[0], true) || s.rule(doubts[0], false), "both verdicts are refused")
		s.await("the marks are settled", s.unmarked)
		if s.exchange("EXISTS a").reply != s.exchange("EXISTS d").reply {
			failure = errors.New("of two keys whose ensemble has lost nothing, only one is set")
		}
	})
	knownbug.Expect(t, "W30", failure)
}
