package sim

import (
	"errors"
	"testing"

	"github.com/brightgate/tutti/internal/knownbug"
)

// Its heartbeats still arrive, so nothing else shows that the follower lacks the write.
func TestAFollowerThatLeavesAWriteUnansweredIsBehind(t *testing.T) {
	onStage(t, 3, 3, func(s *story, cast []*node) {
		deaf := s.drop(all(messages, to(cast[2])))
		s.write(cast[0], 0)
		s.pass(s.lease / 2)
		s.require(cast[0].peer(0).Status().Behind.Same(ids(cast[2])), "the leader takes all its followers to be caught up")
		s.mend(deaf)
		s.await("it has caught up", func() bool { return len(cast[0].peer(0).Status().Behind) == 0 })
	})
}

func TestKnownR3AFollowerCountsAsCaughtUpUntilItIsAskedAgain(t *testing.T) {
	var failure error
	onStage(t, 3, 3, func(s *story, cast []*node) {
		deaf := s.drop(all(messages, to(cast[2])))
		s.write(cast[0], 0)
		if len(cast[0].peer(0).Status().Behind) == 0 {
			failure = errors.New("a follower that lacks an acknowledged write is not behind")
		}
		s.mend(deaf)
	})
	knownbug.Expect(t, "R3", failure)
}
