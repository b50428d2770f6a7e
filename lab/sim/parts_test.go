package sim

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

// Every disk takes six leases over one batch, which it writes in parts of a lease each.
func TestACommitOfSeveralSyncsIsNoStall(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		const parts = 6
		for _, n := range cast {
			n.stalledUntil = s.now + s.leases(parts)
		}
		submit(cast[0], bulk{count: 1}, map[kv.Outcome]int{})
		for range parts {
			s.never(1, "the leader has lost its lease", func() bool { return !cast[0].serves(0) })
			for _, n := range cast {
				n.core.Syncs.Progressed()
			}
		}
	})
}
