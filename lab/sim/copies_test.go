package sim

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// D and E are down while A, B and C save a sale, so only a sixth node can show that their copies are old. Those then serve in other
// ensembles, and are restored again while that witness is down.
func TestCopiesThatHaveServedElsewhereAreStillOldIfTheyAreRestoredAgain(t *testing.T) {
	t.Parallel()
	p := calm(7, 1)
	p.ensembles = 4
	tell(t, p, func(s *story) {
		all := s.setStage(5)
		cast, witness := all[:5], all[5]
		for i, n := range cast[:3] {
			s.move(quorum.EnsembleID(i+1), n, cast[3], witness)
		}
		s.crown(cast[0])
		s.powerCut(cast[3:], cast[3:]...)
		s.pass(s.leases(8))
		takeBack := s.sellOnThree(cast, cast[:3]...)
		s.powerCut(all, all...)
		takeBack()
		s.ledger(0).forgiven = true
		var copies []disk
		for _, n := range cast[:3] {
			copies = append(copies, n.disk.asOf(len(n.disk.synced)))
		}
		bootAll(cast[0], cast[1], cast[2], witness)
		s.pass(s.leases(8))
		bootAll(cast[3:]...)
		s.never(40, "disks that are known to be old elect a leader", s.served)
		s.require(cast[0].peer(1).Proven(), "the story needs copies that serve")

		s.powerCut(all, all...)
		for i, old := range copies {
			cast[i].disk = old
		}
		bootAll(cast...)
		s.never(40, "copies that are restored again elect a leader", s.served)
	})
}
