package sim

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/quorum"
)

func TestLeadershipsAreGivenUpQuicklyAndHandedBackSlowly(t *testing.T) {
	p := calm(3, 3)
	p.ensembles = 256
	tell(t, p, func(s *story) {
		const brief = 100 * time.Millisecond
		s.settle()
		n := s.leader(0)
		led := func() (count int) {
			for id := range quorum.EnsembleID(p.ensembles) {
				if n.serves(id) {
					count++
				}
			}
			return count
		}
		share := led()
		n.step(n.core.Leave)
		s.pass(brief)
		s.require(led() == 0, "a node that is leaving still leads %d of %d", led(), share)
		n.crash()
		n.boot()
		s.await("it leads again", func() bool { return led() > 0 })
		s.pass(brief)
		s.require(led() < share*2/3, "it has been handed %d of %d at once", led(), share)
		s.await("it has its share", func() bool { return led() == share })
	})
}
