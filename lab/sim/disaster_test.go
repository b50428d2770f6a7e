package sim

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

func TestDisasters(t *testing.T) {
	playSeeds(t, RunDisaster, "TraceDisaster", 600, []string{
		"refound root", "accept loss", "ensemble outlives the root", "recovery is left halfway", "excluded node stops",
		"unknown node returns during the recovery", "unknown node returns after the recovery", "lost node returns after the recovery",
		"verdict to apply: true", "verdict to apply: false",
	})
}

func TestTraceDisaster(t *testing.T) { replay(t, RunDisaster) }

// splitOff parts one node from all others until mended. Packets are lost, as between two sites.
func (s *story) splitOff(n *node) *cut { return s.drop(between(n, s.nodes...)) }

// Each side has given the other up. The later recovery stands, even if the other side runs again.
func TestNodesFromBeforeANewRootDeclareNobodyLost(t *testing.T) {
	t.Parallel()
	tell(t, calm(3, 3), func(s *story) {
		s.settle()
		survivor, others := s.nodes[0], s.nodes[1:]
		split := s.splitOff(survivor)
		others[1].crash()
		declareLost(others[0], survivor)
		s.pass(s.lease)
		others[0].crash()
		for _, l := range s.ledgers {
			l.forgiven = true
		}
		others[0].lost, others[1].lost = true, true
		declareLost(survivor, others...)
		survivor.step(func() { _ = survivor.core.RefoundRoot(root.Refounding{Members: ids(survivor)}, func() {}) })
		s.await("the new root leads", func() bool { return survivor.serves(quorum.Root) })

		s.mend(split)
		noNews := s.drop(all(news, to(others[0])))
		others[0].boot()
		isLost := func() bool { return survivor.core.Status().Lost.Has(survivor.id) }
		s.never(20, "the old root's word counts", isLost)
		s.mend(noNews)
		s.never(20, "the old root's word is carried into the new era", isLost)
		s.require(others[0].meta.Era() > 0, "the node that has returned hears nothing")
	})
}

// The lost peers have had more elections than any survivor has heard of, and their last messages arrive late.
func TestALeaderWhoseDataWasGivenUpSealsNobody(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a, b, c := cast[0], cast[1], cast[2]
		s.drop(all(reports, from(a, b)))
		late := s.hold(all(messages, from(a, b), to(c)))
		for _, n := range []*node{b, a} {
			n.step(func() { n.peer(0).Learn(&meta.Ensemble{Leader: quorum.Epoch{Number: 100}, Preferred: a.id}) })
		}
		s.prefer(b)
		s.await("B leads", func() bool { return b.serves(0) })
		s.pass(s.lease)
		s.loseMost(a, b)
		s.order(root.AcceptLoss([]quorum.EnsembleID{0}, s.second()))
		s.await("the survivor has a leader", func() bool { return s.leader(0) != nil })
		sale := s.write(s.leader(0), 0)
		s.move(0, c) // Otherwise the root may keep the newcomer in its place.
		s.pass(s.lease)
		s.mend(late)
		s.never(4, "the survivor follows the old leader", func() bool { return c.peer(0).Promised.Node == b.id || c.peer(0).Mark.Seq < sale.version })
		s.order(root.AcceptLoss([]quorum.EnsembleID{1}, s.second()+1))
	})
}

// With three incoming peers, the list is too long even without the lost ones.
func TestAListThatKeptEveryCopyReturnsToItsUsualLength(t *testing.T) {
	t.Parallel()
	for _, incoming := range []int{1, 3} {
		tell(t, calm(9, 3), func(s *story) {
			s.keepEveryCopy(incoming)
			s.require(len(s.view().Old) == s.peers, "the ensemble is left with %d", s.view())
		})
	}
}

// keepEveryCopy gives up data while three peers and some incoming ones all have copies, since those that are recorded as lost are running.
func (s *story) keepEveryCopy(incoming int) {
	s.settle()
	cast := s.nodesWhere(func(n *node) bool { return !s.latest.Ensemble(quorum.Root).View.Has(n.id) })
	s.move(0, cast[:3]...)
	s.move(1, cast[3:]...)
	unheard := s.drop(messages)
	s.order(moveTo(0, ids(cast[incoming:][:3]...)))
	for _, n := range cast[:2] {
		n.lost = true
		n.crash()
	}
	s.pass(s.leases(10))
	declareLost(s.leader(quorum.Root), cast[:2]...)
	s.pass(s.leases(10))
	s.order(root.AcceptLoss([]quorum.EnsembleID{0}, s.second(), ids(cast...)...))
	s.require(len(s.view().New) == 3+incoming, "the story needs a list of them all, and has %d", s.view())
	s.mend(unheard)
	s.recoverAndAudit()
}
