package sim

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

func TestAFounderThatIsAwayLetsNoOtherPassForNew(t *testing.T) {
	t.Parallel()
	tell(t, calm(5, 5), func(s *story) {
		list := s.latest.Ensemble(quorum.Root).View.New
		lagging, away := s.node(list[3]), s.node(list[4])
		s.foundWithout(away)
		s.pass(s.leases(6))
		missed := s.drop(all(to(lagging), not(heartbeats)))
		s.order(root.SetHealAfter(time.Hour))
		for _, id := range list[:3] {
			s.goBack(s.node(id), 1)
		}
		s.mend(missed)
		away.boot()
		s.never(30, "the root goes on from a peer that lacks a decision", func() bool { return s.leader(quorum.Root) != nil })
	})
}
