package sim

import (
	"testing"
	"time"
)

// One prepare goes out at once, and one never does. The coordinator wakes just before its marks are overdue,
// makes the third and renews them. The time for freeing its keys counts from then.
func TestACoordinatorThatWakesInTimeKeepsItsMarksUntilItStopsAgain(t *testing.T) {
	t.Parallel()
	for _, lease := range []time.Duration{350 * ms, time.Second} {
		p := calm(4, 1)
		p.lease = lease
		onStageWith(t, p, 3, func(s *story, cast []*node) {
			s.market = &market{w: s.world}
			c, freeze := s.market.newCaller(), lease-120*ms
			co := c.coordinate(wordsOf("CAS.DO d SET b x SET a x SET c x"), time.Minute, func(any, error) {})
			holdUps := []time.Duration{time.Hour, 0, freeze}
			c.mishap = func() mishap {
				if len(holdUps) > 0 {
					co.befall(freezes, holdUps[0])
					holdUps = holdUps[1:]
				}
				return noMishap
			}
			marked := func() bool { return cast[0].peer(0).Keys.HasParts() }
			s.await("a key is marked", marked)
			began := s.now
			for ; marked(); s.pass(ms) {
				s.market.demandSettling(s.settlesWithin())
			}
			kept := s.now - began - freeze
			s.require(lease <= kept && kept <= lease+300*ms, "the marks have stayed for %v after the coordinator woke", kept)
			s.market = nil
		})
	}
}
