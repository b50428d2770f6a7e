package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/lab/knownbug"
)

// Scripts about cells, whose nodes have no neighbours but each other.

// inCellApart runs a script on twenty nodes. It is given a cell that has no peer of the root.
func inCellApart(t *testing.T, script func(s *story, cell []*node)) {
	t.Helper()
	tell(t, fleetOf(20, 5, 2), func(s *story) {
		s.settle()
		apart := s.nodesWhere(func(n *node) bool { return !s.latest.Ensemble(quorum.Root).View.Has(n.id) })
		s.move(0, apart[:5]...)
		s.move(1, s.root(), apart[5], apart[6], apart[7], apart[8])
		s.pass(5 * time.Second)
		script(s, apart[:5])
	})
}

// The cell is a quarter of the fleet, and falls silent while another node waits to be healed.
func TestASilentCellHoldsHealingBack(t *testing.T) {
	t.Parallel()
	silenceCellBeforeHealing(t, 0)
	silenceCellBeforeHealing(t, 2900*ms) // too late for the patrol to find it in time
}

func silenceCellBeforeHealing(t *testing.T, after time.Duration) {
	t.Helper()
	inCellApart(t, func(s *story, cell []*node) {
		s.order(root.SetHealAfter(3 * time.Second))
		other := s.anyNode(func(n *node) bool { return n != s.root() && s.latest.Ensemble(1).View.Has(n.id) })
		healed := func() bool { return !s.latest.Ensemble(1).View.Has(other.id) }
		other.crash()
		s.await("the root records the crash", func() bool { return s.latest.Node(other.id).Down })
		s.pass(after)
		for _, n := range cell {
			n.crash()
		}
		s.require(!s.within(30*time.Second, healed), "peers move while a fifth of the fleet is down")
		s.require(root.HealingHeldBack(s.latest), "the root has not found the cell down")
		for _, n := range cell {
			n.boot()
		}
		s.require(s.within(20*time.Second, healed), "the cell is back, and healing does not go on")
	})
}

func (s *story) recordedDown() []*node {
	return s.nodesWhere(func(n *node) bool { return s.latest.Node(n.id).Down })
}

func TestASilentCellIsRecordedAsDown(t *testing.T) {
	t.Parallel()
	inCellApart(t, func(s *story, cell []*node) {
		for _, n := range cell {
			n.crash()
		}
		s.require(s.within(s.leases(10), func() bool { return slices.Equal(s.recordedDown(), cell) }), "the root takes a dead cell for alive")
		for _, n := range cell {
			n.boot()
		}
		s.await("the cell is recorded as up", func() bool { return len(s.recordedDown()) == 0 })
	})
}

func TestACellThatOnlyTheRootsLeaderCannotHearIsNotDown(t *testing.T) {
	t.Parallel()
	inCellApart(t, func(s *story, cell []*node) {
		s.drop(between(s.leader(quorum.Root), cell...))
		s.never(60, "a node that the root's other members hear is recorded as down", func() bool { return len(s.recordedDown()) > 0 })
	})
}

// The rest of its zone is near, but in other cells, so its neighbours have nothing to compare it with.
func TestKnownA19TheLagOfAZonesOnlyNodeInACellPassesForDistance(t *testing.T) {
	t.Parallel()
	var failure error
	inCellApart(t, func(s *story, cell []*node) {
		sick := cell[0]
		s.order(func(state *meta.State) (records []meta.Record, _ error) {
			for _, n := range s.nodes {
				rec := *state.Node(n.id)
				if rec.Zone = "a"; slices.Contains(cell[1:], n) {
					rec.Zone = "b"
				}
				records = append(records, &rec)
			}
			return records, nil
		})
		s.pass(2 * time.Second)
		sick.limp.delay = 100 * time.Millisecond
		s.require(s.within(5*time.Second, sick.isAside), "the story needs the node to be set aside")
		for _, n := range cell[1:] {
			n.crash()
			n.boot()
			s.pass(2 * time.Second)
		}
		if s.within(time.Minute, func() bool { return !sick.isAside() }) {
			failure = errors.New("the node is as slow as ever, and may lead again")
		}
	})
	knownbug.Expect(t, "A19", failure)
}
