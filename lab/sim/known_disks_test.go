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
