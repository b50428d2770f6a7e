package sim

import (
	"testing"

	"github.com/brightgate/tutti/internal/ensemble"
	"github.com/brightgate/tutti/internal/quorum"
)

func TestANodeWhoseElectionsAreSlowStartsFewAtATime(t *testing.T) {
	p := calm(3, 3)
	p.ensembles = 400
	tell(t, p, func(s *story) {
		watched := s.nodes[0]
		polled := map[quorum.EnsembleID]bool{}
		unanswered := s.drop(func(p *packet, m *ensemble.Message) bool {
			if m == nil || m.Kind != ensemble.Poll || m.Ensemble == quorum.Root {
				return false
			}
			if p.from == watched {
				polled[m.Ensemble] = true
			}
			return true
		})
		s.await("the elections have begun", func() bool { return len(polled) > 0 })
		s.pass(2 * s.lease)
		s.require(len(polled) < 300, "%v stands in %d ensembles at once", watched, len(polled))

		s.mend(unanswered)
		s.pass(s.leases(3))
		for id := range quorum.EnsembleID(p.ensembles) {
			s.require(s.leader(id) != nil, "ensemble %d has no leader, although elections are quick again", id)
		}
	})
}
