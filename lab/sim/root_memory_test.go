package sim

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// Scripts about what the root notes in the nodes' records, to plan by.

// restartRootLeader ends the term of the root's leader, and waits for the next.
func (s *story) restartRootLeader() {
	s.await("the root has a leader", func() bool { return s.leader(quorum.Root) != nil })
	reboot(s.leader(quorum.Root))
	s.await("the root has a new leader", func() bool { return s.leader(quorum.Root) != nil })
}

// peersOn counts the ensembles, other than the root, whose views have a node.
func (s *story) peersOn(n *node) (peers int) {
	for e := range s.latest.Ensembles() {
		if e.ID != quorum.Root && e.View.Has(n.id) {
			peers++
		}
	}
	return peers
}

func TestANewRootLeaderAvoidsANodeOnWhichAMoveStoodStill(t *testing.T) {
	t.Parallel()
	tell(t, fleetOf(6, 5, 1), func(s *story) {
		s.settle()
		submit(s.leader(0), bulk{count: 20, value: make([]byte, 600)}, map[kv.Outcome]int{})
		spare := s.anyNode(func(n *node) bool { return !s.view().Has(n.id) })
		drained := s.node(s.view().Old.Without(s.leader(0).id)[0])
		cut := s.drop(all(messages, large, to(spare)))
		s.order(root.Drain(drained.name))
		s.await("the move begins", func() bool { return s.view().Changing() })
		s.require(s.within(time.Minute, func() bool { return !s.view().Changing() }), "the view stays pending")
		s.restartRootLeader()
		s.never(48, "the move is tried again at once", func() bool { return s.view().Changing() })
		s.mend(cut)
		s.require(s.within(time.Minute, func() bool { return !s.view().Has(drained.id) }), "the move is never tried again")
		s.recoverAndAudit()
	})
}

func TestANewRootLeaderResumesARebalanceWhenTheNodeIsBack(t *testing.T) {
	t.Parallel()
	tell(t, fleetOf(5, 5, 12), func(s *story) {
		joiner := s.addNode()
		joiner.crash()
		s.order(root.Rebalance(0))
		s.require(s.within(time.Minute, func() bool { return root.Plan(s.latest).Done() }), "the moves are not called off")
		s.restartRootLeader()
		s.recoverAndAudit()
		peers := s.peersOn(joiner)
		s.require(peers == 10, "the new node has %d of its 10 peers", peers)
	})
}

func TestARebalanceWhoseMovesStoodStillIsTriedAgainUnlessCancelled(t *testing.T) {
	t.Parallel()
	for _, cancelled := range []bool{false, true} {
		tell(t, fleetOf(5, 5, 12), func(s *story) {
			s.settle()
			for id := range quorum.EnsembleID(12) {
				n, op := s.leader(id), bulk{count: 20, value: make([]byte, 600)}
				n.step(func() { n.takeOn(id, &kv.Request{Op: op, Finish: func(kv.Outcome, quorum.NodeID) {}}) })
			}
			joiner := s.newNode("joiner")
			s.order(root.Join(*joiner.record()))
			joiner.install(s.leader(quorum.Root).meta.Since(0))
			joiner.boot()
			s.settle()
			cut := s.drop(all(large, to(joiner)))
			s.order(root.Rebalance(0))
			done := func() bool { return root.Plan(s.latest).Done() }
			s.require(s.within(time.Minute, done), "the moves are not called off")
			s.require(s.within(time.Minute, func() bool { return !done() }), "the moves are not tried again")
			s.require(s.within(time.Minute, done), "the moves are not called off again")
			want := 10
			if cancelled {
				s.order(root.CancelMoves())
				want = s.peersOn(joiner)
			}
			s.mend(cut)
			s.pass(time.Minute)
			s.recoverAndAudit()
			s.require(s.peersOn(joiner) == want, "the new node has %d peers, not %d", s.peersOn(joiner), want)
		})
	}
}

// Each ensemble that loses a peer has two nodes to choose from, of which at most one is set aside.
func TestADrainSparesANodeThatIsSetAside(t *testing.T) {
	t.Parallel()
	tell(t, fleetOf(7, 5, 14), func(s *story) {
		s.settle()
		slow, drained := s.nodes[0], s.nodes[1]
		lags["late sends"](slow)
		s.require(s.sell(10*time.Second, slow.isAside), "the story needs the node to be set aside")
		s.sell(5*time.Second, notYet)
		before := slow.core.Stats().Hosted
		s.order(root.Drain(drained.name))
		s.require(s.sell(time.Minute, func() bool { return drained.core.Stats().Hosted == 0 }), "the drain does not end")
		s.require(slow.isAside(), "the story needs the node to stay set aside")
		if gained := slow.core.Stats().Hosted - before; gained > 0 {
			s.fail("a drain gave it %d more peers, for which a sound node was free", gained)
		}
		s.recoverAndAudit()
	})
}
