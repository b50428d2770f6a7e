package sim

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// The root's leader changes more often than the wait is long.
func TestChangesOfTheRootsLeaderDoNotPutOffHealing(t *testing.T) {
	t.Parallel()
	const wait = 30 * time.Second
	tell(t, fleetOf(8, 5, 8), func(s *story) {
		s.settle()
		s.order(root.SetHealAfter(wait))
		dead := s.anyNode(func(n *node) bool { return !s.latest.Ensemble(quorum.Root).View.Has(n.id) })
		peers := s.peersOn(dead)
		healing := func() bool { return s.peersOn(dead) < peers }
		dead.crash()
		diedAt := s.now
		for !s.within(wait/3, healing) {
			s.require(s.now < diedAt+wait+s.leases(30), "no peer has moved after %v", s.now-diedAt)
			old := s.leader(quorum.Root)
			old.pause(s.leases(5))
			s.await("another node leads the root", func() bool { return s.leader(quorum.Root) != nil && s.leader(quorum.Root) != old })
		}
		s.require(s.now >= diedAt+wait, "peers move after only %v", s.now-diedAt)
		s.recoverAndAudit()
	})
}

// The next leader is cut off while the node is back, and so sees one record that says down after another.
func TestANewLeaderOfTheRootDoesNotHealEarlyForAReturnThatItMissed(t *testing.T) {
	t.Parallel()
	const wait = time.Minute
	tell(t, fleetOf(8, 5, 8), func(s *story) {
		s.settle()
		s.order(root.SetHealAfter(wait))
		members := s.latest.Ensemble(quorum.Root).View.Old
		flaky := s.anyNode(func(n *node) bool { return !members.Has(n.id) })
		next := s.node(members.Without(s.leader(quorum.Root).id)[0])
		peers := s.peersOn(flaky)
		flaky.crash()
		s.pass(wait * 3 / 4)
		cut := s.drop(touching(next))
		flaky.boot()
		s.await("its return is recorded", func() bool { return !s.latest.Node(flaky.id).Down })
		flaky.crash()
		diedAt := s.now
		s.await("its second crash is recorded", func() bool { return s.latest.Node(flaky.id).Down })
		s.mend(cut)
		s.order(func(state *meta.State) ([]meta.Record, error) {
			e := *state.Ensemble(quorum.Root)
			e.Preferred = next.id
			return []meta.Record{&e}, nil
		})
		s.await("it leads the root", func() bool { return s.leader(quorum.Root) == next })
		s.require(s.within(2*wait, func() bool { return s.peersOn(flaky) < peers }), "no peer moves")
		s.require(s.now >= diedAt+wait, "peers move after only %v", s.now-diedAt)
	})
}
