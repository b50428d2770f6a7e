package sim

import (
	"testing"
	"time"
)

// The cluster is founded on three nodes, and never has more than three that work.
func TestANodeThatJoinsDuringTheFoundingCanReplaceAFounder(t *testing.T) {
	t.Parallel()
	tell(t, fleetOf(3, 5, 4), func(s *story) {
		unfounded := s.drop(all(messages, not(ofRoot)))
		s.await("the ensembles are planned", func() bool { return s.latest.Ensemble(0) != nil })
		founder, joiner := s.followerOfTheRoot(), s.newNode("n4")
		founder.crash()
		s.join(joiner)
		s.await("it has joined", func() bool { return s.latest.Node(joiner.id) != nil })
		s.mend(unfounded)
		s.require(s.within(time.Minute, s.allFounded), "the founding waits for a fourth node")
		founder.boot()
		s.recoverAndAudit()
	})
}
