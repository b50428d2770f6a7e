package root

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// inZone returns the numbers of a zone's nodes.
func (m *model) inZone(zone int) (nodes []int) {
	for i := zone; m.node(i) != nil; i += m.zones {
		nodes = append(nodes, i)
	}
	return nodes
}

func (m *model) byZone(list quorum.List) map[string]int {
	counts := map[string]int{}
	for _, id := range list {
		counts[m.s.Node(id).Zone]++
	}
	return counts
}

// checkLists asserts of every ensemble, and of the root, how many running peers it has and how many one zone has at most.
func (m *model) checkLists(running, mostInAZone int) {
	m.t.Helper()
	for e := range m.s.Ensembles() {
		for zone, count := range m.byZone(e.View.Old) {
			if count > mostInAZone || len(m.up(e.View.Old)) != running {
				m.t.Fatalf("ensemble %d has %d peers in zone %s, and %d running", e.ID, count, zone, len(m.up(e.View.Old)))
			}
		}
	}
}

func (m *model) checkZoning() {
	m.t.Helper()
	for e := range m.s.Ensembles() {
		if m.s.Misplaced(e.View.Old) || m.s.Cluster.LeadersIn != "" && !m.s.InLeadersZone(e.Preferred) {
			m.t.Fatalf("ensemble %d has peers in %v, and is to be led from zone %s", e.ID, m.byZone(e.View.Old), m.s.Node(e.Preferred).Zone)
		}
	}
}

func TestALostZoneIsMadeGoodAndGetsItsPeersBack(t *testing.T) {
	for _, c := range []struct{ nodes, zones, running int }{{9, 3, 4}, {15, 3, 4}, {60, 3, 4}, {20, 4, 5}, {20, 5, 5}} {
		t.Run(fmt.Sprint(c.nodes, " nodes in ", c.zones), func(t *testing.T) {
			m := settledModel(t, c.nodes, c.zones, 5*c.nodes*4)
			m.must(SetHealAfter(time.Minute))
			m.kill(m.inZone(2)...)
			if m.run(59 * time.Second); m.moves > 0 {
				t.Fatal("peers moved early")
			}
			m.run(20 * time.Second)
			m.settle()
			m.checkLists(c.running, 2)

			// The machines start one by one, under one leader of the root after another.
			moves := m.moves
			for _, i := range m.inZone(2) {
				if m.failOver(); m.moves > moves+1 {
					t.Fatal("peers move while the zone is still starting")
				}
				delete(m.dead, m.node(i).ID)
				m.run(15 * time.Second)
			}
			m.settle()
			m.checkLists(5, 2)
			m.checkEven()
		})
	}
}

func TestANodeThatStaysDownDoesNotKeepItsZoneWaiting(t *testing.T) {
	m := settledModel(t, 15, 3, 300)
	m.must(SetHealAfter(time.Minute))
	m.kill(m.inZone(2)...)
	m.run(2 * time.Minute)
	clear(m.dead)
	m.kill(2)
	m.run(2 * time.Minute)
	if m.checkLists(5, 2); m.load(5).Peers < 100 {
		t.Fatalf("a node that is back has %d peers", m.load(5).Peers)
	}
}

func TestTheLastNodeOfALostZoneIsNotGivenThePeersOfAll(t *testing.T) {
	m := settledModel(t, 15, 3, 300)
	m.must(SetHealAfter(time.Second))
	m.kill(m.inZone(2)[1:]...)
	if m.run(time.Minute); m.moves == 0 || m.load(2).Peers > 100 {
		t.Fatalf("after %d moves it has %d peers", m.moves, m.load(2).Peers)
	}
}

func TestANodeThatDiesBesideALostZoneIsHealedToo(t *testing.T) {
	m := settledModel(t, 15, 3, 300)
	m.must(SetHealAfter(time.Second))
	m.kill(m.inZone(2)...)
	m.run(time.Minute)
	m.kill(0)
	m.run(time.Minute)
	m.checkLists(4, 2)
}

func TestAZoneThatReturnsWithEmptyDisksGetsItsPeersBack(t *testing.T) {
	m := settledModel(t, 15, 3, 300)
	m.must(SetHealAfter(time.Second))
	m.kill(m.inZone(2)...)
	m.run(time.Minute)
	for _, i := range m.inZone(2) {
		m.join(i, i+1)
	}
	m.run(time.Minute)
	m.checkLists(5, 2)
	m.checkEven()
}

func TestZoningLasts(t *testing.T) {
	for _, z := range []meta.Zoning{{PeersIn: "0=3,1=2"}, {PeersIn: "0=2,1=2,2=1", LeadersIn: "2"}, {LeadersIn: "1"}} {
		for _, zones := range []int{3, 7} {
			m := settledModel(t, 4*zones, zones, 200)
			m.must(SetZoning(&z.PeersIn, &z.LeadersIn))
			m.settle()
			m.checkZoning()
			m.failOver()
			m.join(4*zones, 6*zones)
			for _, cmd := range []Command{Rebalance(0), Drain(name(0)), Remove(name(1))} {
				m.must(cmd)
				m.settle()
				m.checkZoning()
			}
		}
	}
}

func TestAClusterIsFoundedInItsZones(t *testing.T) {
	for _, z := range []meta.Zoning{{PeersIn: "0=3,1=2"}, {LeadersIn: "1"}} {
		m := newModel(t, 70, 7, 5, 200)
		genesis, err := Genesis(meta.Cluster{ID: 1, Ensembles: 200, Peers: 5, Lease: lease, Zoning: z}, m.s.Nodes())
		if err != nil {
			t.Fatal(err)
		}
		m.s, _ = new(meta.State).Merge(genesis)
		m.settle()
		m.checkZoning()
	}
}

func TestOtherZonesStandInForALostQuota(t *testing.T) {
	for quotas, want := range map[meta.Quotas]struct{ running, most int }{"0=3,2=2": {5, 5}, "0=2,1=1,2=2": {4, 2}} {
		m := settledModel(t, 15, 3, 200)
		m.must(SetZoning(&quotas, nil))
		m.must(SetHealAfter(time.Second))
		m.settle()
		m.kill(m.inZone(2)...)
		m.run(time.Minute)
		m.checkLists(want.running, want.most)
		clear(m.dead)
		m.run(time.Minute)
		m.checkZoning()
	}
}

func TestZoningThatCannotBeMetIsRefused(t *testing.T) {
	m := settledModel(t, 9, 3, 20)
	set := func(quotas meta.Quotas, leaders string) Command { return SetZoning(&quotas, &leaders) }
	refused := func(cmd Command, why string) {
		t.Helper()
		if err := m.try(cmd); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("got %v, want %q", err, why)
		}
	}
	refused(set("0=3,east=2", ""), `zone "east" has too few active nodes`)
	refused(set("0=4,1=1", ""), "by zone are 0=3 1=3 2=3")
	refused(set("0=2,1=2", ""), "adds up to 4")
	refused(set("0=3,0=2", ""), "twice")
	refused(set("0=three", ""), "east=3,west=2")
	refused(set("", "east"), `zone "east" has no active node`)
	refused(set("0=3,1=2", "2"), "gives it none")
	m.must(set("0=3,1=2", "0"))
	m.settle()
	refused(Drain(name(0)), "too few active nodes")
	refused(Prefer(name(1), 5), "leaders are to be in zone 0")
}

func TestHealingTheLeadersZoneChoosesNoLeadersOutsideIt(t *testing.T) {
	m := settledModel(t, 15, 3, 300)
	m.must(SetZoning(nil, new("2")))
	m.must(SetHealAfter(time.Second))
	m.settle()
	m.kill(m.inZone(2)...)
	for range time.Minute / tick {
		m.step()
		for e := range m.s.Ensembles() {
			if !m.s.InLeadersZone(e.Preferred) {
				t.Fatalf("ensemble %d is to be handed over for nothing", e.ID)
			}
		}
	}
}
