package sim

import (
	"testing"

	"github.com/brightgate/tutti/internal/base/room"
)

func TestAnOverfullFollowerSitsGrowthOutUntilItIsNeeded(t *testing.T) {
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a, b, c := cast[0], cast[1], cast[2]
		c.core.SetDiskRoom(room.Overfull)
		s.pass(s.lease)
		held := c.peer(0).Keys.Len()
		s.write(a, 0)
		s.never(4, "C grows", func() bool { return c.peer(0).Keys.Len() > held })

		// No read is served until a quorum holds every write, and now C must be part of it.
		b.crash()
		s.await("C has caught up", func() bool { return c.peer(0).Keys.Len() > held })
		s.await("A serves", func() bool { return a.serves(0) })
		b.boot()
		c.core.SetDiskRoom(room.Plenty)
	})
}

// After a power cut every peer must vote. One that has no room must not use up the rest on a copy.
func TestElectionsSpareAnOverfullPeerThatIsBehind(t *testing.T) {
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a, c := cast[0], cast[2]
		c.core.SetDiskRoom(room.Overfull)
		s.pass(s.lease)
		held := c.peer(0).Keys.Len()
		s.write(a, 0)
		s.prefer(c)
		s.pass(s.lease)
		for _, n := range cast {
			n.crash()
		}
		for _, n := range cast {
			n.boot()
			n.core.SetDiskRoom(room.Overfull)
		}
		s.never(10, "C grows", func() bool { return c.peer(0).Keys.Len() > held })
		s.require(s.leader(0) != nil, "nobody leads")
		for _, n := range cast {
			n.core.SetDiskRoom(room.Plenty)
		}
	})
}

func TestAFullFollowerStaysInStep(t *testing.T) {
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a, c := cast[0], cast[2]
		c.core.SetDiskRoom(room.Full)
		s.pass(s.lease)
		s.write(a, 0)
		s.await("C has the write", func() bool { return c.peer(0).Mark == a.peer(0).Mark })
		c.core.SetDiskRoom(room.Plenty)
	})
}
