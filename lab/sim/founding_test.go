package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// foundWithout has the root end its founding view while some founders are down, and were never sealed.
func (s *story) foundWithout(absent ...*node) {
	unsealed := s.drop(all(ofRoot, to(absent...), func(_ *packet, m *ensemble.Message) bool { return m.Kind == ensemble.Seal }))
	s.await("the root serves", func() bool { return s.leader(quorum.Root) != nil })
	for _, n := range absent {
		s.require(n.peer(quorum.Root).Mark.IsZero(), "the story needs a founder that was never sealed")
		n.crash()
	}
	s.mend(unsealed)
	s.await("the founding view ends", func() bool { return !s.latest.Ensemble(quorum.Root).View.Joint() })
}

// Only a minority of disks go bad here, although a majority of the root's peers end up with nothing.
func TestRootFoundedWithoutAMemberSurvivesALostDisk(t *testing.T) {
	t.Parallel()
	for _, peers := range []int{3, 5} {
		for _, moving := range []bool{false, true} {
			t.Run(fmt.Sprintf("peers=%d,moving=%t", peers, moving), func(t *testing.T) {
				t.Parallel()
				tell(t, calm(peers+2, peers), func(s *story) {
					list := s.latest.Ensemble(quorum.Root).View.New
					var absent []*node
					for _, id := range list[peers/2+1:] {
						absent = append(absent, s.node(id))
					}
					s.foundWithout(absent...)
					s.order(root.Drain(s.nodes[peers+1].name))
					if moving {
						s.order(moveTo(quorum.Root, append(list.Without(list[peers-1]), s.nodes[peers].id)))
					}
					lost := s.node(list[0])
					s.require(lost.giveUp(), "the story goes beyond what the protocol tolerates")
					lost.destroy()
					s.replace(lost)
					s.recoverAndAudit()
					s.require(s.latest.Node(s.nodes[peers+1].id).State == meta.Draining, "the root has forgotten a decision")
				})
			})
		}
	}
}

func TestRootFoundedWithoutAMemberNeverStartsFromNothing(t *testing.T) {
	t.Parallel()
	for _, noted := range []bool{false, true} {
		tell(t, calm(4, 3), func(s *story) {
			list := s.latest.Ensemble(quorum.Root).View.New
			s.foundWithout(s.node(list[2]))
			if noted { // The root records that the other two have been sealed.
				s.pass(s.lease)
			}
			apart := s.drop(ofRoot)
			if !noted {
				s.pass(s.lease)
			}
			unsealed := s.latest.Ensemble(quorum.Root).View.Unsealed
			s.require((unsealed == 0b111) != noted, "noted=%t, but the founders that may be unsealed are %b", noted, unsealed)
			for _, l := range s.ledgers {
				l.forgiven = true
			}
			// They get the root's view again from the fourth node, and only then meet.
			for _, id := range list {
				n := s.node(id)
				n.crash()
				n.disk = n.disk.asOf(1)
				n.boot()
			}
			s.await("they have the view", func() bool {
				return s.count(list, func(n *node) bool { return n.peer(quorum.Root).View.Founding() }) == 0
			})
			s.mend(apart)
			s.never(30, "the root serves with every disk empty", func() bool { return s.leader(quorum.Root) != nil })
		})
	}
}

// A wiped machine comes back under a new id, so it is never taken for a founder that was not sealed.
func TestRootFoundedWithoutAMemberStopsWithMostDisksEmpty(t *testing.T) {
	t.Parallel()
	for _, peers := range []int{3, 5} {
		tell(t, calm(peers+2, peers), func(s *story) {
			list := s.latest.Ensemble(quorum.Root).View.New
			late := s.node(list[peers-1])
			s.foundWithout(late)
			late.boot()
			s.await("it is sealed", func() bool { return !late.peer(quorum.Root).Mark.IsZero() })
			s.require(s.latest.Ensemble(quorum.Root).View.Unsealed != 0, "the story needs founders that may be unsealed")
			for _, l := range s.ledgers {
				l.forgiven = true
			}
			var wiped []*node
			for _, id := range list[:peers/2+1] {
				n := s.node(id)
				n.lost, wiped = true, append(wiped, n)
				n.destroy()
			}
			for _, n := range wiped {
				s.replace(n)
			}
			for _, n := range wiped {
				s.require(s.within(time.Minute, func() bool { return s.allKnowLost(n) }), "word of the loss of %v does not spread", n)
			}
			s.pass(s.leases(2))
			s.never(100, "the root serves with most disks empty", func() bool { return s.leader(quorum.Root) != nil })
		})
	}
}

func TestFoundersWhoseDisksAreAsOldAsInitAreNotTakenForNew(t *testing.T) {
	t.Parallel()
	tell(t, calm(4, 3), func(s *story) {
		list := s.latest.Ensemble(quorum.Root).View.New
		late := s.node(list[2])
		s.foundWithout(late)
		late.boot()
		s.settle()
		missed := s.drop(all(to(late), not(heartbeats)))
		s.order(root.SetHealAfter(time.Hour))
		for _, l := range s.ledgers {
			l.forgiven = true
		}
		for _, id := range list[:2] {
			n := s.node(id)
			n.crash()
			n.disk = n.disk.asOf(1)
			n.boot()
		}
		s.mend(missed)
		s.never(30, "the root goes on from a peer that lacks a decision", func() bool { return s.leader(quorum.Root) != nil })
	})
}

func TestNoEnsembleIsFoundedShortOfAFounderThatStops(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{5, 6} {
		// After the longer wait the others report the two for holding them up, and go on doing so as they return.
		for _, away := range []time.Duration{15 * time.Second, 90 * time.Second} {
			tell(t, fleetOf(nodes, 5, 4), func(s *story) {
				list := s.latest.Ensemble(quorum.Root).View.New
				stopped := []*node{s.node(list[3]), s.node(list[4])}
				unfounded := s.drop(all(messages, not(ofRoot)))
				s.await("the ensembles are planned", func() bool { return s.latest.Ensemble(0) != nil })
				for _, n := range stopped {
					n.crash()
				}
				s.mend(unfounded)
				whole := func() {
					for e := range s.latest.Ensembles() {
						s.require(len(e.View.Members()) >= 5, "with two of %d founders away for %v, ensemble %d has %d", nodes, away, e.ID, e.View)
					}
				}
				s.within(away, func() bool { whole(); return false })
				for _, n := range stopped {
					n.boot()
				}
				s.require(s.within(time.Minute, func() bool { whole(); return s.allFounded() }), "the founding does not go on")
				s.recoverAndAudit()
			})
		}
	}
}
