package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// declareLost tells a node that others are lost, whether or not they are.
func declareLost(to *node, lost ...*node) {
	for _, n := range lost {
		to.step(func() { to.core.MarkLost(n.id, func() {}) })
	}
}

// Three of five peers are destroyed. Only one of the two others has the last write, and it is slow to vote.
func TestGivingUpDataKeepsTheLastCopyOfAWrite(t *testing.T) {
	t.Parallel()
	for name, hinder := range map[string]func(s *story, keeper *node){
		"on a draining node": func(s *story, keeper *node) { s.order(root.Drain(keeper.name)) },
		"on a node that is lost but running": func(s *story, keeper *node) {
			keeper.lost = true
			declareLost(s.leader(quorum.Root), keeper)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tell(t, calm(10, 5), func(s *story) {
				s.settle()
				cast := s.nodesWhere(func(n *node) bool { return !s.latest.Ensemble(quorum.Root).View.Has(n.id) })
				s.move(0, cast...)
				s.move(1, cast...)
				s.crown(cast[0])
				keeper, behind := cast[3], cast[4]
				missed := s.drop(all(messages, to(behind)))
				last := s.write(cast[0], 0)
				s.pass(s.lease)
				s.giveUpOn(cast[:3]...)
				s.mend(missed)
				declareLost(s.leader(quorum.Root), cast[:3]...)
				hinder(s, keeper)
				s.pass(s.leases(10))
				slow := s.drop(all(messages, from(keeper)))
				s.order(root.AcceptLoss([]quorum.EnsembleID{0, 1}, s.second(), keeper.id))
				s.pass(s.leases(10))
				s.mend(slow)
				s.settle()
				seen := s.call(s.leader(0), 0, get, 0).seen[0]
				s.require(seen != 0, "the write at version %d is gone, although %v survived with it", last.version, keeper)
				s.recoverAndAudit()
			})
		})
	}
}

// keepAllOnThree leaves four nodes of seven with nothing, so that the root removes them once they are lost.
func (s *story) keepAllOnThree() (left, away []*node) {
	s.settle()
	inRoot := func(n *node) bool { return s.latest.Ensemble(quorum.Root).View.Has(n.id) }
	left, away = s.nodesWhere(inRoot), s.nodesWhere(func(n *node) bool { return !inRoot(n) })
	s.move(0, left...)
	s.move(1, left...)
	s.pass(censusTime)
	return left, away
}

// The wrong clocks were a minority until the others were lost. After a restart, what is left of the fleet goes by them.
func TestWrongClocksThatOutliveTheOthersEndNoHold(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		tell(t, calm(7, 3), func(s *story) {
			left, away := s.keepAllOnThree()
			setClocks(time.Hour, left[:2]...)
			s.require(s.holdFor(50*time.Minute), "the hold is refused")
			s.anyTime = true
			s.giveUpOn(away...)
			declareLost(s.leader(quorum.Root), away...)
			if restart {
				s.pass(s.lease)
				reboot(left...)
			}
			s.pass(2 * censusTime)
			s.require(microseconds(left[2].core.TimeOfDay()-s.timeOfDay()) > 59*time.Minute == restart, "the wrong clocks are followed: %t", !restart)
			s.require(!s.holdFor(time.Minute), "a second fan wins the seat")
			s.require(s.sees(s.leader(0), byName, 0), "the hold is gone")
		})
	}
}

func TestTheSurvivorsOfMostOfTheFleetFindTheTime(t *testing.T) {
	t.Parallel()
	tell(t, calm(5, 5), func(s *story) {
		s.settle()
		left := s.nodes[:2]
		s.giveUpOn(s.nodes[2:]...)
		declareLost(left[0], s.nodes[2:]...)
		s.pass(s.lease)
		reboot(left...)
		s.await("they know the time", func() bool { return left[0].knowsTime() && left[1].knowsTime() })
		s.never(200, "they lose it", func() bool { return !left[0].core.Status().Clock.Known })
	})
}

// Only the root's own nodes hear of a move by gossip. One of them leads the ensemble, and tells its peers.
func TestARefoundedRootGoesOnFromTheViewsThatPeersHold(t *testing.T) {
	t.Parallel()
	for _, stranger := range []bool{false, true} {
		t.Run(fmt.Sprint("onto a node that no survivor knows: ", stranger), func(t *testing.T) {
			t.Parallel()
			tell(t, calm(10, 5), func(s *story) {
				s.settle()
				inRoot := func(n *node) bool { return s.latest.Ensemble(quorum.Root).View.Has(n.id) }
				doomed, rest := s.nodesWhere(inRoot), s.nodesWhere(func(n *node) bool { return !inRoot(n) })
				s.move(0, doomed[0], rest[0], rest[1], rest[2], rest[3])
				s.move(1, rest...)
				s.crown(doomed[0])
				noNews := s.drop(all(news, to(rest...)))
				incoming := rest[4]
				if stranger {
					incoming = s.newNode("stranger")
					s.order(root.Join(*incoming.record()))
					incoming.install(s.leader(quorum.Root).meta.Since(0))
					incoming.boot()
					doomed = append(doomed, incoming)
				}
				s.move(0, doomed[0], rest[0], rest[1], rest[2], incoming)
				held := s.view().Version
				s.await("the peers have the view", func() bool { return rest[0].peer(0).View.Version == held })
				s.await("it serves", func() bool { return s.leader(0) != nil })
				s.write(s.leader(0), 0)
				s.giveUpOn(doomed...)
				clear(s.wishes) // The root's last commands have gone with it.
				s.mend(noNews)
				declareLost(rest[0], doomed[:5]...)
				s.pass(s.leases(10))
				s.giveUpLostData(func() {})
				s.recoverAndAudit()
				s.require(s.view().Version > held, "the root is at version %d, and the peers were at %d", s.view().Version, held)
				_, err := address.Parse(address.Of(s.latest.Node(incoming.id)).String())
				s.require(!stranger || err == nil, "no status that lists the node can be read: %v", err)
			})
		})
	}
}

// Most clocks are wrong, but not most of those of the nodes that are not lost.
func TestLostNodesWithWrongClocksMisleadNobody(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ left, right int }{{3, 2}, {1, 1}} {
		tell(t, calm(5, 5), func(s *story) {
			s.settle()
			lost := s.nodes[c.left:]
			for _, n := range lost {
				n.lost = true
			}
			declareLost(s.nodes[0], lost...)
			s.pass(censusTime)
			setClocks(time.Hour, s.nodes[c.right:]...)
			s.pass(4 * censusTime)
			s.require(s.allKnowTime(), "the time is given up")
		})
	}
}

// With the root gone, all revisions stay equal. Few start an exchange with a node that has no neighbours, and here nobody does.
func TestWordOfALossReachesANodeThatOnlyAsks(t *testing.T) {
	t.Parallel()
	tell(t, calm(6, 1), func(s *story) {
		s.settle()
		gone := s.root()
		loner := s.anyNode(func(n *node) bool { return n.core.Stats().Hosted == 0 })
		var askedAt time.Duration
		s.drop(all(news, func(p *packet, _ *ensemble.Message) bool {
			if p.from == loner {
				askedAt = s.now
			}
			return p.to == loner && s.now-askedAt > 2*ms
		}))
		gone.crash()
		s.pass(s.leases(4))
		for _, n := range s.nodesWhere(func(n *node) bool { return n.up() && n != loner }) {
			declareLost(n, gone)
		}
		s.require(s.within(10*time.Second, func() bool { return gone.knownLostTo(loner) }), "the node asks, and is not told")
	})
}
