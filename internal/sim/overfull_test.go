package sim

import (
	"errors"
	"testing"

	"github.com/brightgate/tutti/internal/base/room"
	"github.com/brightgate/tutti/internal/knownbug"
)

// The two have no room to be proven while there is still a quorum to do it. Afterwards there is none.
func TestKnownS16OverfullFollowersThatRebootedCannotHelpToElect(t *testing.T) {
	onStage(t, 5, 5, func(s *story, cast []*node) {
		full := cast[3:]
		for _, n := range full {
			n.core.SetDiskRoom(room.Overfull)
		}
		s.pass(s.lease)
		s.outcomeOf(bulk{count: 1000})
		for _, n := range full {
			s.powerCut([]*node{n})
			n.core.SetDiskRoom(room.Overfull)
			s.pass(s.leases(10))
		}
		cast[2].crash()
		s.pass(s.leases(10))
		for _, n := range full {
			n.core.SetDiskRoom(room.Plenty)
		}
		var failure error
		if !s.within(s.leases(100), s.served) {
			failure = errors.New("four of five peers run and have room, and there is no leader")
		}
		knownbug.Expect(t, "S16", failure)
		cast[2].boot()
		s.write(s.awaitLeader(), 0)
	})
}
