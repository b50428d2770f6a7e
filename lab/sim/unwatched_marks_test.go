package sim

import "testing"

func TestMarksOnKeysThatNobodyWatchesHoldUpNeitherWatchersNorRequests(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, _ []*node) {
		w := s.watchRow()
		_, finish := s.coordinate("MSET a x b x", stepsToDecide)
		s.require(s.leader(0).peer(0).Keys.HasParts(), "the story needs a mark")
		s.exchange("SET {b}1 ann")
		s.coordinate("MSET d x {b}2 x", stepsInAll)
		s.require(w.history() == "[][1][1 2]", "the watcher has had %s", w.history())
		finish(stepsInAll)
		failure := s.overlapRequests("unwatched{b}")
		s.require(failure == nil, "%v", failure)
	})
}

func TestAWatcherOfAPoolGetsNoWriteWithoutAnEarlierTakeWhoseClaimItDoesNotWatch(t *testing.T) {
	t.Parallel()
	for positioning, want := range map[positioning]string{uncounted: "[][pool][1 pool]", leftOut: "[][1 pool]"} {
		onStageWith(t, positioned(calm(4, 1)), 3, func(s *story, _ []*node) {
			w := s.watchRow()
			w.history()
			c, finish := s.coordinateWith(positioning, "CAS.DO d TAKE {b}pool claim{b} 1 OF 9", upToTheDecision)
			finish(1)
			result, _, known := c.Outcome()
			s.require(known && result.Applied() && s.leader(0).peer(0).Keys.HasParts(), "the story needs an answered take that is still a mark")
			s.exchange("SET {b}1 ann")
			s.require(w.history() == "[]", "meanwhile the watcher has had %s", w.history())
			finish(stepsInAll)
			s.require(w.history() == want, "the watcher has had %s", w.history())
		})
	}
}
