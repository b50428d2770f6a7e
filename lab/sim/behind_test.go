package sim

import "testing"

// Its heartbeats still arrive, so nothing else shows that the follower lacks the write.
func TestAFollowerThatLeavesAWriteUnansweredIsBehind(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		deaf := s.drop(all(messages, to(cast[2])))
		s.write(cast[0], 0)
		s.pass(s.lease / 2)
		s.require(cast[0].peer(0).Status().Behind.Same(ids(cast[2])), "the leader takes all its followers to be caught up")
		s.mend(deaf)
		s.await("it has caught up", func() bool { return len(cast[0].peer(0).Status().Behind) == 0 })
	})
}

// The follower always lacks the last write, as under load. Only the writes before the first look are asked of it.
func TestAFollowerOwesTheWritesThatWereCommittedAtTheFirstLook(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		late := s.lease / 8
		slow := s.delayBy(all(messages, to(cast[2])), &late)
		s.write(cast[0], 0)
		first := cast[0].peer(0).Status()
		s.require(len(first.Debts) == 1 && first.Debts[0].Member == cast[2].id, "the debts are %v", first.Debts)
		lookAgain := func() (paid bool) {
			s.pass(late * 2 / 3)
			s.write(cast[0], 0)
			later := cast[0].peer(0).Status()
			s.require(len(later.Debts) == 1, "the story needs a follower that lacks the last write")
			return len(first.Debts.Unpaid(later.Behind, later.Debts)) == 0
		}
		s.require(!lookAgain(), "a follower that lacks the write owes nothing")
		s.require(lookAgain(), "a follower that keeps up is never out of debt")
		s.require(len(first.Debts.Unpaid(ids(cast[2]), nil)) == 1, "a follower that has fallen behind owes nothing")
		s.mend(slow)
	})
}

// A follower that has not been asked again yet is not behind at one look, but status looks until it has paid.
func TestAFollowerThatLacksAWriteIsInDebtUntilItHasIt(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		deaf := s.drop(all(messages, to(cast[2])))
		s.write(cast[0], 0)
		first := cast[0].peer(0).Status()
		paid := func() bool {
			now := cast[0].peer(0).Status()
			return len(first.Debts.Unpaid(now.Behind, now.Debts)) == 0
		}
		s.require(!paid(), "a follower that lacks an acknowledged write is taken to have it")
		s.never(4, "a follower that is deaf is taken to have caught up", paid)
		s.mend(deaf)
		s.await("it has caught up", paid)
	})
}
