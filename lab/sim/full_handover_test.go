package sim

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/room"
)

func TestAFullClusterHandsOverAtAShutdown(t *testing.T) {
	t.Parallel()
	for _, level := range []room.Level{room.Plenty, room.Full, room.Overfull} {
		for _, stopping := range []int{1, 2} {
			atDefaultLease(t, func(s *story, cast []*node) {
				giveRoom(level, cast...)
				s.pass(s.lease)
				for _, n := range cast[:stopping] {
					n.step(n.core.Leave)
				}
				s.require(s.within(s.lease/2, anyServes(cast[stopping:])), "at level %d, %d nodes that are stopping hand nothing over", level, stopping)
				giveRoom(room.Plenty, cast...)
				for _, n := range cast[:stopping] {
					n.crash()
				}
			})
		}
	}
}
