package sim

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/repair"
)

// Each large write opens a gap at both followers. Repairs get through in small steps, a few writes commit, and the next gap opens.
func TestALeaderThatKeepsAllItsFollowersInRepairGivesWay(t *testing.T) {
	t.Parallel()
	p := calm(4, 1)
	p.latency = p.lease / 12
	p.repairLimits = repair.Limits{Keys: 4, Bytes: 96}
	onStageWith(t, p, 3, func(s *story, cast []*node) {
		sick, began := cast[0], s.now
		s.drop(all(kind(ensemble.Write), large, from(sick)))
		for i := 0; sick.serves(0); s.pass(s.lease / 10) {
			s.require(s.now-began < s.leases(outageLeases), "the leader has not given way after %v", s.now-began)
			if p := sick.peer(0); p.Committed() == p.Mark {
				submit(sick, bulk{first: 300 * i, count: 300}, map[kv.Outcome]int{})
				i++
			}
		}
	})
}
