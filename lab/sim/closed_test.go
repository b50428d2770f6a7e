package sim

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// loseMostOf destroys two of three peers, and returns when the root knows that ensemble 0 is beyond repair.
func (s *story) loseMostOf(a, b *node) {
	s.giveUpOn(a, b)
	s.replace(a)
	s.replace(b)
	s.await("the root knows", func() bool { return root.BeyondRepair(s.latest, s.latest.Ensemble(0)) })
}

func (s *story) wantOutcome(who string, pass kv.Pass, want kv.Outcome) {
	for _, a := range []action{get, set} {
		r := s.newRequest(s.leader(0), 0, a, 0)
		r.pass = &pass
		s.send(r, 0, 0)
		s.await("an answer", func() bool { return r.ended != 0 })
		s.require(r.outcome == want, "%s is told %s, not %s", who, outcomeNames[r.outcome], outcomeNames[want])
	}
}

func TestDataThatWasGivenUpIsClosedUntilOpenedAndThenOnlyToTheOldName(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		old := kv.Pass{Named: true}
		s.wantOutcome("the first name", old, kv.Done)
		s.loseMostOf(cast[0], cast[1])
		s.order(root.AcceptLoss([]quorum.EnsembleID{0, 1}, s.second()))
		s.order(root.Open(0)) // a late copy, from before the loss
		s.settle()
		s.order(root.Open(0))
		s.settle()
		renamed := kv.Pass{Named: true, Generation: s.latest.Name().Generation}
		s.wantOutcome("a stock client", kv.Pass{}, kv.Closed)
		s.wantOutcome("the new name", renamed, kv.Closed)
		s.wantOutcome("a replay under the old name", kv.Pass{Named: true, Early: true}, kv.Renamed)
		s.wantOutcome("a replay", replaying, kv.Done)

		s.order(root.Open(renamed.Generation))
		s.settle()
		s.wantOutcome("a stock client", kv.Pass{}, kv.Done)
		s.wantOutcome("the new name", renamed, kv.Done)
		s.wantOutcome("the old name", old, kv.Renamed)
	})
}
