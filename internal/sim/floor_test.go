package sim

import (
	"fmt"
	"testing"

	"github.com/brightgate/tutti/internal/base/room"
)

// The two have no room to be proven while there is still a quorum to do it.
func TestOverfullFollowersThatRebootedFarBehindStillElect(t *testing.T) {
	for dies := range 3 {
		t.Run(fmt.Sprint("peer ", dies, " dies"), func(t *testing.T) {
			onStage(t, 5, 5, func(s *story, cast []*node) {
				full := cast[3:]
				for _, n := range full {
					n.core.SetDiskRoom(room.None)
				}
				s.pass(s.lease)
				s.outcomeOf(bulk{count: 1000})
				for _, n := range full {
					s.powerCut([]*node{n})
					n.core.SetDiskRoom(room.None)
					s.pass(s.leases(10))
					s.require(!n.peer(0).Proven(), "%v has caught up", n)
				}
				cast[dies].crash()
				s.pass(s.leases(10))
				for _, n := range full {
					n.core.SetDiskRoom(room.Plenty)
				}
				s.write(s.awaitLeader(), 0)
			})
		})
	}
}

// B never had the last write, and C has forgotten it. Both have been vouched for, but only A holds it.
func TestVotesWithFloorsElectNoOlderState(t *testing.T) {
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a, b, c := cast[0], cast[1], cast[2]
		restoreC := s.backup(c)
		b.crash()
		s.outcomeOf(bulk{count: 1000})
		restoreC()
		s.powerCut(cast)
		b.core.SetDiskRoom(room.None)
		c.core.SetDiskRoom(room.None)
		s.await("B and C have floors", func() bool { return !b.peer(0).Floor().IsZero() && !c.peer(0).Floor().IsZero() })
		a.crash()
		b.core.SetDiskRoom(room.Plenty)
		c.core.SetDiskRoom(room.Plenty)
		s.never(20, "B or C leads", s.served)
		a.boot()
	})
}
