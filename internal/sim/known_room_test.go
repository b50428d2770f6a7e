package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/knownbug"
	"github.com/brightgate/tutti/internal/kv"
	"github.com/brightgate/tutti/internal/protocol/repair"
	"github.com/brightgate/tutti/internal/quorum"
)

// C has room for a second copy of the small ensemble, but never for one of the large ensemble.
func TestKnownS14ADraftThatCanNeverFitHoldsUpOtherRepairs(t *testing.T) {
	p := calm(4, 1)
	p.ensembles, p.repairLimits = 2, repair.Limits{Keys: 16, Bytes: 8 << 10}
	onStageWith(t, p, 3, func(s *story, cast []*node) {
		const large, small = 0, 1
		c := cast[2]
		overwrite := func(id quorum.EnsembleID, keys int) {
			n := s.leader(id)
			n.step(func() {
				n.core.Submit(id, &kv.Request{Op: bulk{count: keys, value: make([]byte, 500)}, Finish: func(kv.Outcome, quorum.NodeID) {}})
			})
			s.pass(s.lease)
		}
		overwrite(large, 2000)
		overwrite(small, 200)
		needs := c.core.DiskNeeds()
		catchesUpAfterMissing := func(id quorum.EnsembleID, keys int) bool {
			c.crash()
			s.pass(s.leases(4))
			overwrite(id, keys)
			c.boot()
			c.core.SetDiskCapacity(needs, needs*3/2)
			return s.within(s.leases(100), func() bool { return c.peer(id).Proven() && c.peer(id).Mark == s.leader(id).peer(id).Mark })
		}
		s.require(catchesUpAfterMissing(small, 200), "the small repair does not fit even by itself")
		s.require(!catchesUpAfterMissing(large, 2000), "the large repair fits")
		var failure error
		if !catchesUpAfterMissing(small, 200) {
			failure = errors.New("a repair that fits by itself has not ended after 100 leases")
		}
		knownbug.Expect(t, "S14", failure)
		c.core.SetDiskCapacity(ample, ample)
		s.await("C has caught up", func() bool { return c.peer(large).Proven() && c.peer(small).Proven() })
	})
}

// This is a burst like that of TestABurstOfHoldsIsNotPromisedMoreRoomThanThereIs, but the leader's own node has plenty of room.
func TestKnownS6ABurstOverfillsFollowersWithLessRoomThanTheirLeader(t *testing.T) {
	const limit = 4 << 20
	p := calm(4, 1)
	p.memoryLimit = limit
	onStageWith(t, p, 3, func(s *story, cast []*node) {
		s.memoryLimit = 1 << 30 // A node reads this when it starts.
		cast[0].crash()
		cast[0].boot()
		s.settle()
		s.crown(cast[0])
		s.pass(s.lease)

		const rows, row = 60, 1000
		outcomes := map[kv.Outcome]int{}
		for i := range rows {
			submit(cast[0], bulk{first: i * row, count: row, ttl: time.Hour}, outcomes)
		}
		s.pass(s.lease)
		s.require(outcomes[kv.Done] > 0, "no hold was made: %v", outcomes)
		var failure error
		if promised := min(cast[1].core.Stats().KeyBytes, cast[2].core.Stats().KeyBytes); promised >= limit+16<<20 {
			failure = fmt.Errorf("%d MiB are promised on two nodes of three whose limit is %d, by %d holds", promised>>20, limit>>20, outcomes[kv.Done]*row)
		}
		knownbug.Expect(t, "S6", failure)
		s.outcomeOf(bulkDelete{count: rows * row})
	})
}
