package sim

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// Another program's temporary file can make a disk overfull like this.
func TestANodeThatIsOverfullForAMomentKeepsItsCopy(t *testing.T) {
	t.Parallel()
	p := calm(6, 5)
	p.ensembles = 1
	tell(t, p, func(s *story) {
		s.settle()
		s.write(s.leader(0), 0)
		spare := s.anyNode(func(n *node) bool { return !s.view().Has(n.id) })
		unfinished := s.hold(all(kind(ensemble.Ack), to(s.leader(0))))
		s.order(root.Drain(s.node(s.view().Old[1]).name))
		s.await("the move has begun", func() bool { return s.view().Has(spare.id) })
		spare.core.SetDiskRoom(room.Overfull)
		s.pass(s.leases(4))
		spare.core.SetDiskRoom(room.Plenty)
		s.mend(unfinished)
		s.await("the peer has moved", func() bool {
			s.require(s.view().Has(spare.id), "the move was called off, though the node had room again within a few leases")
			return s.view().Old.Has(spare.id) && !s.view().Changing()
		})
	})
}
