package sim

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func (s *story) rootFounders() []*node {
	list := s.latest.Ensemble(quorum.Root).View.New
	return s.nodesWhere(func(n *node) bool { return list.Has(n.id) })
}

func TestANewClusterGoesOnWithoutFoundersThatGetNoData(t *testing.T) {
	t.Parallel()
	skipInSample(t)
	for _, c := range []struct{ nodes, first, deaf int }{{3, 0, 1}, {3, 2, 1}, {5, 0, 1}, {5, 2, 1}, {5, 3, 2}, {7, 0, 2}} {
		tell(t, fleetOf(c.nodes, 5, 4), func(s *story) {
			s.drop(all(data, to(s.rootFounders()[c.first:][:c.deaf]...)))
			s.require(s.within(3*time.Second, func() bool { return s.leader(quorum.Root) != nil }), "%+v: the root has no leader", c)
			s.require(s.within(2*time.Minute, s.allFounded), "%+v: a founding view is still pending", c)
			t.Logf("%+v: all were founded at %v", c, s.now)
			s.require(s.takesAWrite(5*time.Second), "%+v: the ensemble takes no write", c)
			s.sitOutProbations()
			s.pass(3 * time.Minute) // The root must have tried the nodes again before the audit.
			s.recoverAndAudit()
		})
	}
}

// One founder never takes part, and another goes back to its first disk. Both are empty, and they are a majority.
func TestAFounderWhoseDiskGoesBackToInitDoesNotFoundTheRootAgain(t *testing.T) {
	t.Parallel()
	for _, tokens := range []bool{false, true} {
		p := calm(3, 3)
		p.tokens = tokens
		tell(t, p, func(s *story) {
			witness, forgetful, deaf := s.nodes[0], s.nodes[1], s.nodes[2]
			cut := s.drop(all(data, to(deaf)))
			s.await("the root decides", func() bool { return s.latest.Ensemble(0) != nil })
			forgetful.crash()
			forgetful.disk = forgetful.disk.asOf(1)
			forgetful.forgetProofs()
			s.drop(touching(witness))
			s.mend(cut)
			forgetful.boot()
			s.never(60, "two empty founders elect", func() bool { return forgetful.peer(quorum.Root).Leads() || deaf.peer(quorum.Root).Leads() })
		})
	}
}

func TestAFounderThatWasLeftOutGetsItsPeersOnceAllAreFounded(t *testing.T) {
	t.Parallel()
	tell(t, fleetOf(5, 5, 4), func(s *story) {
		cut := s.drop(all(data, to(s.nodes[2])))
		s.require(s.within(time.Minute, s.allFounded) && len(s.view().Old) == 4, "the story needs a founder that is left out")
		s.mend(cut)
		s.require(s.within(10*time.Second, func() bool { return len(s.view().Old) == 5 }), "the ensemble is still short of a peer")
		s.sitOutProbations()
		s.recoverAndAudit()
	})
}
