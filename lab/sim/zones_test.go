package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// inThreeZones runs a script on nine nodes. No list that the root decides may ever have a majority in one zone.
func inThreeZones(t *testing.T, script func(s *story)) {
	t.Helper()
	p := fleetOf(9, 5, 6)
	p.zones, p.healAfter = 3, 5*time.Second
	tell(t, p, func(s *story) {
		s.settle()
		s.onView = s.checkZonesOf
		script(s)
		s.recoverAndAudit()
	})
}

func (w *world) checkZonesOf(v quorum.View) {
	for _, list := range []quorum.List{v.Old, v.New} {
		inZone := map[string]int{}
		for _, id := range list {
			zone := w.node(id).zone()
			inZone[zone]++
			w.require(2*inZone[zone] < len(list), "zone %s could commit alone under view %d", zone, v)
		}
	}
}

func (w *world) zoneNodes(zone string) []*node {
	return w.nodesWhere(func(n *node) bool { return n.zone() == zone })
}

// everyEnsemble reports whether something holds of all records, and no view is changing.
func (w *world) everyEnsemble(holds func(*meta.Ensemble) bool) bool {
	return !slices.ContainsFunc(slices.Collect(w.latest.Ensembles()), func(e *meta.Ensemble) bool {
		return e.View.Changing() || len(e.Target) > 0 || !holds(e)
	})
}

func (w *world) hasFourRunning(e *meta.Ensemble) bool {
	return len(w.nodesWhere(func(n *node) bool { return n.up() && e.View.Has(n.id) })) >= 4
}

func (s *story) isLed(e *meta.Ensemble) bool { return s.leader(e.ID) != nil }

func (s *story) loseZone(zone string) {
	for _, n := range s.zoneNodes(zone) {
		n.crash()
	}
	s.require(!s.everyEnsemble(s.hasFourRunning), "the story needs an ensemble with two peers in the zone")
	s.require(s.sell(s.healAfter+s.leases(40), func() bool { return s.everyEnsemble(s.hasFourRunning) }), "the lost zone is not made good")
}

func TestAfterALostZoneIsMadeGoodAFurtherFailureStopsNothing(t *testing.T) {
	t.Parallel()
	inThreeZones(t, func(s *story) {
		s.loseZone("c")
		for _, n := range s.nodesWhere((*node).up) {
			n.crash()
			s.pass(s.leases(4))
			s.require(s.everyEnsemble(s.isLed), "an ensemble has no leader while %v is down too", n)
			n.boot()
			s.sell(s.leases(10), notYet)
		}
	})
}

func TestAZoneThatReturnsGetsItsPeersBack(t *testing.T) {
	t.Parallel()
	inThreeZones(t, func(s *story) {
		s.loseZone("c")
		for _, n := range s.zoneNodes("c") {
			n.boot()
			s.sell(time.Second, notYet)
		}
		s.settle()
		for _, n := range s.zoneNodes("c") {
			s.require(s.peersOn(n) >= s.ensembles*s.peers/len(s.nodes), "%v is left with %d peers", n, s.peersOn(n))
		}
	})
}

func TestAZoneThatIsDeclaredLostKeepsOnePeerUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	inThreeZones(t, func(s *story) {
		lost := s.zoneNodes("c")
		for _, n := range lost {
			n.lost = true
			n.destroy()
			s.nodes[0].step(func() { s.nodes[0].core.MarkLost(n.id, func() {}) })
		}
		s.require(s.sell(s.leases(60), func() bool { return s.everyEnsemble(s.hasFourRunning) }), "the lost zone is not made good")
		s.sell(s.leases(20), notYet)
		s.require(root.HealingLacksZones(s.latest) != nil, "nothing says why the lost nodes keep peers")
		for i := range lost {
			s.join(s.newNode(fmt.Sprint("new", i)))
		}
	})
}

func TestADeadZoneThatIsPartlyDeclaredLostIsMadeGood(t *testing.T) {
	t.Parallel()
	p := fleetOf(6, 5, 6)
	p.zones, p.healAfter = 3, 5*time.Second
	tell(t, p, func(s *story) {
		s.settle()
		s.order(root.SetZoning(new(meta.Quotas("a=2,b=2,c=1")), nil))
		s.settle()
		lost, down, witness := s.zoneNodes("a")[0], s.zoneNodes("a")[1], s.zoneNodes("b")[0]
		lost.lost = true
		lost.destroy()
		down.crash()
		witness.step(func() { witness.core.MarkLost(lost.id, func() {}) })
		s.require(s.sell(s.healAfter+s.leases(60), func() bool { return s.everyEnsemble(s.hasFourRunning) }), "the zone is not made good")
		s.join(s.newNode("new"))
	})
}

func TestADrainWaitsForTheOnlyNodeThatFits(t *testing.T) {
	t.Parallel()
	inThreeZones(t, func(s *story) {
		s.order(root.SetZoning(new(meta.Quotas("a=2,b=2,c=1")), nil))
		s.settle()
		drained, away := s.zoneNodes("a")[0], s.zoneNodes("a")[1]
		away.crash()
		s.await("the node is known to be down", func() bool { return s.latest.Node(away.id).Down })
		s.order(root.Drain(drained.name))
		s.sell(s.leases(10), notYet)
		s.require(s.peersOn(drained) > 0, "the story needs a peer that only the node which is down can take")
		away.boot()
		s.settle()
		s.require(s.peersOn(drained) == 0 && s.everyEnsemble(func(e *meta.Ensemble) bool { return !s.latest.Misplaced(e.View.Old) }), "the drain does not end well")
	})
}

func TestADeadPeersSeatIsNotGivenToANewcomerOfAnotherZone(t *testing.T) {
	t.Parallel()
	inThreeZones(t, func(s *story) {
		a, b, c := s.zoneNodes("a"), s.zoneNodes("b"), s.zoneNodes("c")
		headFor := func(list ...*node) {
			s.order(func(state *meta.State) ([]meta.Record, error) {
				e := *state.Ensemble(0)
				e.Target = ids(list...)
				return []meta.Record{&e}, nil
			})
		}
		headFor(a[0], a[1], b[0], b[1], c[0])
		s.settle()
		a[0].crash()
		a[2].crash()
		s.await("both are known to be down", func() bool { return s.latest.Node(a[0].id).Down && s.latest.Node(a[2].id).Down })
		headFor(a[2], a[1], b[2], b[1], c[0])
		s.await("zone b has had its step", func() bool { return s.view().Old.Has(b[2].id) })
	})
}

// All that a seed does to a cluster, with old disks among it, happens while a zone is being made good, and again while it returns.
func TestSeedsWithALostZone(t *testing.T) {
	t.Parallel()
	for seed := range sample[uint64](60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newSeededWorld(seed, nil)
			w.founders, w.peers, w.zones, w.healAfter = 9, 5, 3, w.leases(4)
			w.faults = append(w.faults, "old disk")
			err := w.try(func() {
				w.found()
				w.settle()
				for _, n := range w.zoneNodes("c") {
					n.crash()
				}
				w.suffer()
				for _, n := range w.zoneNodes("c") {
					w.after(w.upTo(w.storm/2), n.boot)
				}
				w.suffer()
				w.recoverAndAudit()
			}).Err
			if err != nil {
				t.Error(err)
			}
		})
	}
}

func TestLeadersKeepToTheirZoneWhileItIsUp(t *testing.T) {
	t.Parallel()
	inThreeZones(t, func(s *story) {
		s.order(root.SetHealAfter(0))
		s.order(root.SetZoning(nil, new("a")))
		// The zone must lead wherever it has a member that runs.
		ledFromZone := func(e *meta.Ensemble) bool {
			stands := func(n *node) bool { return n.up() && e.View.Has(n.id) }
			return s.isLed(e) && (s.leader(e.ID).zone() == "a") == slices.ContainsFunc(s.zoneNodes("a"), stands)
		}
		settled := func() bool { return s.everyEnsemble(ledFromZone) }
		s.await("the zone leads", settled)
		s.settle()
		for _, n := range s.zoneNodes("a") {
			n.crash()
			s.require(s.within(s.leases(2), settled), "the leaderships of %v do not go straight to the rest of its zone", n)
			s.pass(s.leases(20))
		}
		for _, n := range s.zoneNodes("a") {
			n.boot()
			s.await("the zone leads again", settled)
		}
	})
}

// The root takes peers that have not been measured to be as large as the others, which would leave these nodes no room.
func TestNodesOutsideAHugeEnsembleSayThatTheyAreEmpty(t *testing.T) {
	t.Parallel()
	p := fleetOf(9, 3, 32)
	p.memoryLimit = 8 << 20
	tell(t, p, func(s *story) {
		s.settle()
		id := s.ledgers[1].id
		n, fill := s.leader(id), &kv.Request{Op: bulk{count: 2000, value: make([]byte, 1000)}, Finish: func(kv.Outcome, quorum.NodeID) {}}
		n.step(func() { n.takeOn(id, fill) })
		s.pass(8 * time.Second)
		for _, record := range s.latest.Nodes() {
			isLarge := record.Room.PerPeer > 100<<10
			s.require(record.Room.IsMeasured() && isLarge == s.latest.Ensemble(id).View.Has(record.ID), "%s has the room %v", record.Name, record.Room)
		}
	})
}

func TestHealingLeavesRoomForTheSale(t *testing.T) {
	t.Parallel()
	p := fleetOf(4, 3, 32)
	p.healAfter, p.memoryLimit = 2*time.Second, 8<<20
	tell(t, p, func(s *story) {
		s.settle()
		for _, l := range s.ledgers[1:] {
			n, fill := s.leader(l.id), &kv.Request{Op: bulk{count: 190, value: make([]byte, 1000)}, Finish: func(kv.Outcome, quorum.NodeID) {}}
			n.step(func() { n.takeOn(l.id, fill) })
			s.pass(s.lease / 2)
		}
		s.pass(3 * time.Second)
		dead := s.nodes[0]
		peers := s.peersOn(dead)
		s.refused(root.Drain(dead.name), "no room")
		dead.crash()
		s.pass(20 * time.Second)
		s.require(s.peersOn(dead) < peers && root.HealingLacksRoom(s.latest) != nil, "%d of %d peers are left, and nothing says why", s.peersOn(dead), peers)
		for _, n := range s.nodes[1:] {
			s.require(n.core.Stats().KeyBytes < p.memoryLimit, "%v holds %d bytes", n, n.core.Stats().KeyBytes)
		}
	})
}
