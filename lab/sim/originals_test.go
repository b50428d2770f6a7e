package sim

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// withCopiesThatServe has three of ensemble 0's five disks go back. It stops, but their copies serve in the other two ensembles.
// Swap then cuts the power, and starts those three on their originals or else on the same old copies.
func withCopiesThatServe(t *testing.T, majority bool, script func(s *story, cast []*node, swap func(originals bool))) {
	p := calm(7, 1)
	p.ensembles, p.withMajority = 3, majority
	tell(t, p, func(s *story) {
		cast := s.setStage(5)
		s.move(1, cast[1:]...)
		s.move(2, cast[3], cast[4], cast[0])
		s.crown(cast[0])
		takeBack := s.sellOnThree(cast, cast[:3]...)
		s.powerCut(cast, cast...)
		disks := func() []disk {
			return []disk{cast[0].disk.asOf(len(cast[0].disk.synced)), cast[1].disk.asOf(len(cast[1].disk.synced)), cast[2].disk.asOf(len(cast[2].disk.synced))}
		}
		good := disks()
		takeBack()
		old := disks()
		s.ledger(0).forgiven, s.ledger(1).forgiven = true, true
		bootAll(cast...)
		s.never(40, "disks that are known to be old elect a leader", s.served)
		s.require(cast[0].peer(2).Proven() && cast[1].peer(1).Proven() && cast[2].peer(1).Proven(), "the story needs copies that serve")
		s.call(s.leader(1), 1, set, 0)
		s.pass(s.leases(4))
		script(s, cast, func(originals bool) {
			s.powerCut(cast[:3], cast...)
			for i, n := range cast[:3] {
				if n.disk = old[i]; originals {
					n.disk = good[i]
				}
			}
			bootAll(cast...)
		})
	})
}

func TestOriginalsAreOldOnlyWhereTheirCopiesHaveServed(t *testing.T) {
	t.Parallel()
	for _, majority := range []bool{false, true} {
		withCopiesThatServe(t, majority, func(s *story, cast []*node, swap func(bool)) {
			repairs := s.drop(func(_ *packet, m *ensemble.Message) bool { return isOf(m, 1) })
			swap(true)
			s.pass(s.leases(3 * majorityLeases))
			s.require(s.served(), "the ensemble stays stopped, with all its original disks")
			s.require(cast[1].peer(1).Status().Old && cast[2].peer(1).Status().Old, "an original passes for good where its copy has saved a write")
			s.mend(repairs)
			s.ledger(0).forgiven = false
			s.checkHistory(s.ledger(0), s.readBack(0))
			s.await("the disks count as good", func() bool { return !cast[1].core.Status().OldDisk })
		})
	}
}

func TestCopiesThatHaveServedElsewhereAreStillOldIfTheyAreRestoredAgain(t *testing.T) {
	t.Parallel()
	withCopiesThatServe(t, false, func(s *story, _ []*node, swap func(bool)) {
		swap(false)
		s.never(40, "disks that are known to be old elect a leader", s.served)
	})
}

// C's copy is proven in one ensemble, restarts, and is then proven in two more, one after the other. It never is in the last.
func TestAnOriginalIsOldWhereverAnyRunOfItsCopyHasCounted(t *testing.T) {
	t.Parallel()
	p := calm(7, 1)
	p.ensembles = 4
	tell(t, p, func(s *story) {
		cast := s.setStage(5)
		for id := range quorum.EnsembleID(3) {
			s.move(id+1, cast...)
		}
		s.crown(cast[0])
		c := cast[2]
		takeBack := s.sellOnThree(cast, c)
		c.crash()
		original := c.disk
		takeBack()
		reaches := quorum.EnsembleID(0)
		s.drop(all(to(c), func(_ *packet, m *ensemble.Message) bool { return m != nil && !isOf(m, reaches) }))
		c.boot()
		for _, reaches = range []quorum.EnsembleID{0, 1, 2} {
			if reaches == 1 {
				s.powerCut([]*node{c}, c)
				c.boot()
			}
			s.await("it is proven", func() bool { return c.peer(reaches).Proven() })
			s.pass(s.leases(4))
		}
		c.crash()
		c.disk, reaches = original, 99
		c.boot()
		s.await("the original counts as old", func() bool { return c.core.Status().OldDisk })
		for id := range quorum.EnsembleID(4) {
			s.require(c.peer(id).Status().Old == (id < 3), "in ensemble %d, that it is old is %v", id, c.peer(id).Status().Old)
		}
	})
}
