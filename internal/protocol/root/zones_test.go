package root

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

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

// The model checks every step. The throttle keeps some newcomers waiting, while the dead node's seats are the first to be filled.
func TestAMoveThatReplacesADeadPeerCrowdsNoZone(t *testing.T) {
	for dead := range 6 {
		m := settledModel(t, 6, 3, 1024)
		m.join(6, 12)
		m.loss = 0.7 // Copies take their time.
		m.must(Rebalance(0))
		m.kill(dead)
		m.run(5 * time.Second)
		m.must(SetHealAfter(time.Second))
		m.run(time.Minute)
		m.settle()
		m.checkLists(5, 2)
	}
}

func TestOnlyPeersInGivesAZoneAMajority(t *testing.T) {
	m := settledModel(t, 9, 3, 40)
	all := []string{name(2), name(5), name(8)}
	if err := m.try(Remove(all...)); err == nil || !strings.Contains(err.Error(), "would give another zone a majority") {
		t.Errorf("removing a whole zone gives %v", err)
	}
	m.lose(m.inZone(2)...)
	m.settle()
	m.checkLists(4, 2)
	// The lost zone stops no other work.
	m.must(Drain(name(0)))
	if m.settle(); m.load(0).Peers > 0 || m.try(Drain(name(3))) == nil {
		t.Errorf("the first drain leaves %d peers, and the second should be refused", m.load(0).Peers)
	}
	m.must(SetZoning(new(meta.Quotas("0=2,1=3")), nil))
	m.settle()
	m.checkZoning()
	if m.checkLists(5, 3); HealingLacksZones(m.s) != nil {
		t.Error(HealingLacksZones(m.s))
	}
}

func TestALostZonesSeatKeepsNoOtherFromBeingFilled(t *testing.T) {
	for zone := range 3 {
		m := settledModel(t, 9, 3, 40)
		m.lose(m.inZone(zone)...)
		for _, i := range []int{(zone + 1) % 3, (zone + 2) % 3} {
			m.settle()
			m.lose(i)
		}
		m.settle()
		m.checkLists(4, 2)
	}
}

func TestOtherZonesStandInForOneThatIsDeclaredLost(t *testing.T) {
	m := settledModel(t, 9, 3, 40)
	m.must(SetZoning(new(meta.Quotas("0=2,1=2,2=1")), nil))
	m.settle()
	m.lose(m.inZone(0)...)
	m.settle()
	m.checkLists(4, 2)
	for _, i := range m.inZone(0) {
		m.join(i, i+1)
		m.settle()
	}
	m.checkLists(5, 2)
	m.checkZoning()
}

// Each history is of the nodes of zone 0, in turn: l is declared lost, d is only down, and a pause lets healing run its course.
func TestOtherZonesStandInForOneThatIsPartlyDeclaredLost(t *testing.T) {
	for _, c := range []struct {
		history        string
		nodes, running int
	}{
		{"ld", 6, 4},
		{"d l", 6, 4},
		{"l l d", 9, 4},
		{"lld", 9, 4},
		{"ll", 9, 5},
	} {
		t.Run(c.history, func(t *testing.T) {
			m := settledModel(t, c.nodes, 3, 400)
			m.must(SetZoning(new(meta.Quotas("0=2,1=2,2=1")), nil))
			m.must(SetHealAfter(5 * time.Second))
			m.settle()
			m.loss = 0.7 // So one lost node is emptied before another.
			zone := m.inZone(0)
			for _, event := range c.history + " " {
				switch event {
				case 'l':
					m.lose(zone[0])
				case 'd':
					m.kill(zone[0])
				default:
					m.run(30 * time.Second)
					m.settle()
					continue
				}
				zone = zone[1:]
			}
			m.checkLists(c.running, 2)

			m.restartAll()
			for _, i := range m.inZone(0) {
				if m.node(i).State >= meta.Lost {
					m.join(i, i+1)
				}
			}
			m.run(30 * time.Second)
			m.settle()
			m.checkLists(5, 2)
			m.checkZoning()
		})
	}
}

func TestNoZoneStandsInForALostNodeBesideARestart(t *testing.T) {
	m := settledModel(t, 6, 3, 40)
	m.must(SetZoning(new(meta.Quotas("0=2,1=2,2=1")), nil))
	m.must(SetHealAfter(time.Minute))
	m.settle()
	m.lose(0)
	m.kill(3)
	m.run(50 * time.Second)
	m.checkZoning()
}

// Zones of any sizes lose nodes and get them back, and the model checks every step. In the end nothing may be stuck.
func TestNoHistoryCrowdsAZone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := rapid.IntRange(5, 12).Draw(t, "nodes")
		m := newModel(t, nodes, rapid.IntRange(2, 5).Draw(t, "zones"), rapid.IntRange(3, 5).Draw(t, "peers"), rapid.IntRange(1, 120).Draw(t, "ensembles"))
		m.settle()
		anyNode := func(t *rapid.T) int { return rapid.IntRange(0, nodes-1).Draw(t, "node") }
		ask := func(cmd Command) { t.Log(m.try(cmd)) }
		t.Repeat(map[string]func(*rapid.T){
			"wait": func(t *rapid.T) { m.run(tick << rapid.IntRange(0, 7).Draw(t, "doublings")) },
			"join": func(t *rapid.T) {
				n := m.newNode(nodes)
				n.Zone, nodes = fmt.Sprint(rapid.IntRange(0, 3).Draw(t, "zone")), nodes+1
				m.must(Join(n))
			},
			"kill":    func(t *rapid.T) { m.kill(anyNode(t)) },
			"restart": func(*rapid.T) { m.restartAll() },
			"lose": func(t *rapid.T) {
				if i := anyNode(t); m.tolerates(i) {
					m.lose(i)
				}
			},
			"drain":     func(t *rapid.T) { ask(Drain(name(anyNode(t)))) },
			"rebalance": func(*rapid.T) { ask(Rebalance(0)) },
			"heal":      func(*rapid.T) { ask(SetHealAfter(2 * time.Second)) },
			"choose": func(t *rapid.T) {
				ask(SetZoning(new(rapid.SampledFrom([]meta.Quotas{"", "0=2,1=2,2=1", "0=1,1=2,2=2", "0=3,1=2", "0=1,1=1,2=1", "0=2,1=2"}).Draw(t, "quotas")), nil))
			},
		})
		m.restartAll()
		m.run(60 * lease)
		for e := range m.s.Ensembles() {
			waiting := slices.DeleteFunc(slices.Clone(e.View.Old), func(id quorum.NodeID) bool { return m.s.Node(id).State == meta.Active })
			hasSpare := slices.ContainsFunc(m.s.Nodes(), func(n *meta.Node) bool { return open(n) && !e.View.Has(n.ID) })
			if settled(e) && hasSpare && len(waiting) > len(m.stranded(e.View.Old)) {
				t.Fatalf("a spare node may take one of the seats of %v in %+v", waiting, e)
			}
		}
		for i := range 5 * 5 {
			n := m.newNode(nodes + i)
			n.Zone = fmt.Sprint(i % 5)
			m.must(Join(n))
		}
		m.settle()
		for _, l := range Plan(m.s).Nodes {
			if l.Node.State != meta.Active && l.Peers > 0 {
				t.Fatalf("%+v keeps %d peers", l.Node, l.Peers)
			}
		}
	})
}
