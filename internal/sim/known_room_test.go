package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/knownbug"
	"github.com/brightgate/tutti/internal/kv"
)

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
