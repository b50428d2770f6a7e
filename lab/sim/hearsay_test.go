package sim

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func TestEveryNodeHearsOfANewLeaderWithoutARoot(t *testing.T) {
	t.Parallel()
	inCellApart(t, func(s *story, cell []*node) {
		for _, id := range s.latest.Ensemble(quorum.Root).View.Old[:3] {
			s.node(id).crash()
		}
		misled := func(n *node) bool {
			return n.up() && (s.leader(0) == nil || n.core.Routes().Leaders[0].Node != s.leader(0).id)
		}
		awaitRoutes := func(after string) {
			s.require(s.within(5*time.Second, func() bool { return len(s.nodesWhere(misled)) == 0 }),
				"after %s, %v send clients to a node that does not lead", after, s.nodesWhere(misled))
		}
		for range 2 {
			s.leader(0).crash()
			awaitRoutes("a failover")
		}
		outsider := s.anyNode(func(n *node) bool { return n.up() && !s.view().Has(n.id) })
		outsider.crash()
		outsider.boot()
		s.pass(10 * time.Second)
		awaitRoutes("a restart")
	})
}
