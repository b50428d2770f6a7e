package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// preferredBy counts the ensembles that a node should lead.
func (s *story) preferredBy(n *node) (count int) {
	for e := range s.latest.Ensembles() {
		if e.ID != quorum.Root && e.Preferred == n.id {
			count++
		}
	}
	return count
}

// give sends one copy of a command as an operator does, and returns the root's answer. Since is zero unless it is a repeat.
func (s *story) give(cmd root.Command, names string, since meta.Revision) (outcome error) {
	s.settle()
	answered := false
	s.leader(quorum.Root).submit(root.Precondition{Nodes: strings.Fields(names), Seen: s.latest.Revision, Since: since}.Around(cmd), func(err error) { outcome, answered = err, true })
	s.await("the root has decided", func() bool { return answered })
	s.settle()
	return outcome
}

func TestARepeatOfAPreferOrARebalanceUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	const ensembles = 10
	for _, preferIsRepeated := range []bool{true, false} {
		tell(t, fleetOf(5, 5, ensembles), func(s *story) {
			favourite := s.nodes[0]
			prefer := func(since meta.Revision) error {
				return s.give(root.Prefer(favourite.name, ensembles), favourite.name, since)
			}
			rebalance := func(since meta.Revision) error { return s.give(root.Rebalance(0), "", since) }
			unanswered, later := prefer, rebalance
			if !preferIsRepeated {
				s.require(prefer(0) == nil, "the story needs uneven leaders")
				unanswered, later = rebalance, prefer
			}
			s.settle()
			since := s.latest.Revision
			s.require(unanswered(0) == nil && unanswered(since) == nil, "a command or its harmless repeat is refused")
			before := s.preferredBy(favourite)
			s.require(later(0) == nil && s.preferredBy(favourite) != before, "the later command changes nothing")
			want := s.preferredBy(favourite)
			err := unanswered(since)
			s.require(errors.Is(err, root.ErrSuperseded) && s.preferredBy(favourite) == want,
				"the repeat ends with %v, and the node is to lead %d in place of %d", err, s.preferredBy(favourite), want)
		})
	}
}

// The second leaves the first one's node as it was, so only the plan shows that the repeat comes too late.
func TestARepeatOfAPreferUndoesNoLaterOneOfAnotherNode(t *testing.T) {
	t.Parallel()
	const ensembles = 10
	tell(t, fleetOf(5, 5, ensembles), func(s *story) {
		prefer := func(n *node, since meta.Revision) error { return s.give(root.Prefer(n.name, ensembles), n.name, since) }
		first, second := s.nodes[0], s.nodes[1]
		s.require(prefer(first, 0) == nil, "the story needs a node that has been preferred")
		s.settle()
		since := s.latest.Revision
		s.require(prefer(first, 0) == nil && prefer(second, 0) == nil, "a command is refused")
		err := prefer(first, since)
		s.require(errors.Is(err, root.ErrSuperseded) && s.preferredBy(second) == ensembles, "the repeat ends with %v", err)
	})
}

// Elections write the records that hold the preferred leaders.
func TestAPreferThatWasLostWithTheRootsLeaderIsRepeated(t *testing.T) {
	t.Parallel()
	tell(t, fleetOf(5, 5, 10), func(s *story) {
		s.settle()
		favourite, since := s.followerOfTheRoot(), s.latest.Revision
		s.restartRootLeader()
		err := s.give(root.Prefer(favourite.name, 10), favourite.name, since)
		s.require(err == nil && s.preferredBy(favourite) == 10, "the repeat ends with %v", err)
	})
}

// addNode joins one that holds nothing.
func (s *story) addNode() *node {
	s.settle()
	joiner := s.newNode("joiner")
	s.order(root.Join(*joiner.record()))
	joiner.install(s.leader(quorum.Root).meta.Since(0))
	joiner.boot()
	s.settle()
	return joiner
}

func TestAPreferIsRefusedWhileARebalanceWaitsForANode(t *testing.T) {
	t.Parallel()
	tell(t, fleetOf(5, 5, 12), func(s *story) {
		joiner, favourite := s.addNode(), s.nodes[0]
		joiner.crash()
		s.order(root.Rebalance(0))
		s.require(s.within(time.Minute, func() bool { return root.Plan(s.latest).Done() }), "the moves are not called off")
		s.refused(root.Prefer(favourite.name, 12), "rebalance --cancel")
		s.order(root.CancelMoves())
		s.order(root.Prefer(favourite.name, 12))
		joiner.boot()
		s.recoverAndAudit()
		s.require(s.preferredBy(favourite) == 12, "the node is to lead only %d", s.preferredBy(favourite))
	})
}
