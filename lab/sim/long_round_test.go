package sim

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// The round of ticks that follows a withdrawal of the time is broken off, and most leaders tick only
// when the corrected time is being told.
func TestACorrectionDuringALongRoundOfTicksShortensNoHold(t *testing.T) {
	t.Parallel()
	p := calm(3, 3)
	p.ensembles = 150
	tell(t, p, func(s *story) {
		s.settle()
		last := quorum.EnsembleID(p.ensembles - 1)
		n := s.leader(last)
		startHold := func(id quorum.EnsembleID, ttl time.Duration) {
			r := s.newRequest(n, id, hold, 0)
			r.expect[0], r.ttl = 0, ttl
			s.send(r, 0, 0)
			s.await("the hold is answered", func() bool { return r.ended != 0 })
			s.require(r.done() && r.wrote, "no hold is granted")
		}
		for id := range last {
			if s.leader(id) == n {
				startHold(id, 10*time.Minute) // So these tick first.
			}
		}
		knew := true
		var holdUp func()
		holdUp = func() {
			knows := n.knowsTime()
			if knew && !knows {
				n.clock.reading += 5 * time.Millisecond
			}
			knew, n.clock.interrupt = knows, holdUp
		}
		n.clock.interrupt = holdUp
		n.clock.setDrift(-maxDrift)
		for range 6 {
			began := s.now
			startHold(last, time.Second)
			for held := true; held; {
				s.pass(5 * time.Millisecond)
				r := s.call(n, last, get, 0)
				held = !r.done() || r.seen[0] != 0
			}
			s.require(s.now-began >= time.Second, "a hold of a second has ended after %v", s.now-began)
		}
		n.clock.interrupt = nil
		n.clock.setDrift(0)
		s.recoverAndAudit()
	})
}
