package placement

import (
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// checkLists asserts what must hold after any plan. Zones must be of nearly equal size.
func (w *world) checkLists(t rapid.TB) {
	t.Helper()
	zones := map[quorum.NodeID]string{}
	for _, n := range w.Nodes {
		zones[n.ID] = n.Zone
	}
	limit := w.zoneLimit(false)
	for e, list := range w.lists {
		inZone := map[string]int{}
		for i, id := range list {
			zone, ok := zones[id]
			if inZone[zone]++; !ok || list[:i].Has(id) || inZone[zone] > limit {
				t.Fatalf("ensemble %d has a stranger, a duplicate or more than %d in zone %s: %v", e, limit, zone, list)
			}
		}
		if len(list) != min(w.Peers, len(w.Nodes)) {
			t.Fatalf("ensemble %d has %d peers on %d nodes", e, len(list), len(w.Nodes))
		}
	}
}

// checkEven asserts that counts are within 10% of their mean, or within the given number.
func checkEven(t rapid.TB, what string, counts []int, within float64) {
	t.Helper()
	sum := 0
	for _, n := range counts {
		sum += n
	}
	mean := float64(sum) / float64(len(counts))
	for _, n := range counts {
		if math.Abs(float64(n)-mean) > max(within, mean/10) {
			t.Fatalf("%s: from %d to %d around %.1f", what, slices.Min(counts), slices.Max(counts), mean)
		}
	}
}

// rebalance asserts everything that a rebalance promises.
func (w *world) rebalance(t rapid.TB, leaders []quorum.NodeID) []quorum.NodeID {
	t.Helper()
	before := *w
	before.lists = slices.Clone(w.lists)
	lists := w.Rebalance(w.lists)
	if !reflect.DeepEqual(before.lists, w.lists) || !reflect.DeepEqual(lists, w.Rebalance(w.lists)) {
		t.Fatalf("the plan changed its input, or is not deterministic")
	}
	// The exact figure is slow to find, and a plan that is near the lower bound is near it too.
	if moves := w.adopt(lists); 5*moves > 6*before.imbalance() {
		if fewest := before.fewestMoves(); 5*moves > 6*fewest {
			t.Fatalf("%d moves where %d would do", moves, fewest)
		}
	}
	w.checkLists(t)
	checkEven(t, "peers", w.count(w.lists...), 1)
	if moves := w.adopt(w.Rebalance(w.lists)); moves > 0 {
		t.Fatalf("a second rebalance moves %d peers", moves)
	}
	leaders = w.Leaders(w.lists, leaders)
	for e, id := range leaders {
		if !w.lists[e].Has(id) {
			t.Fatalf("the leader of %d is not a member", e)
		}
	}
	checkEven(t, "leaders", w.count(leaders), 1)
	if !slices.Equal(leaders, w.Leaders(w.lists, leaders)) {
		t.Fatalf("even leaders were moved")
	}
	return leaders
}

func TestAnyFleetStaysEvenAsItGrowsAndShrinks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zones := rapid.SampledFrom([]int{1, 1, 3, 4, 5}).Draw(t, "zones")
		peers := rapid.SampledFrom([]int{5, 5, 3, 1, 7}).Draw(t, "peers")
		ensembles := rapid.OneOf(rapid.IntRange(1, 300), rapid.Just(4096)).Draw(t, "ensembles")
		rows := rapid.IntRange(1, 120/zones).Draw(t, "nodes per zone")
		seed := rapid.Uint64().Draw(t, "seed")
		changes := rapid.SliceOfN(rapid.IntRange(-10, 10), 1, 5).Draw(t, "changes")
		history{zones, peers, ensembles, rows, seed, changes}.check(t)
	})
}

// history is a fleet with rows nodes in each zone, and how many each zone then gains or loses.
type history struct {
	zones, peers, ensembles, rows int
	seed                          uint64
	changes                       []int
}

func (h history) check(t rapid.TB) {
	w := newWorld(h.zones*h.rows, h.zones, h.peers, h.ensembles, h.seed)
	leaders := w.rebalance(t, nil)
	for _, change := range h.changes {
		if change > 0 {
			w.join(h.zones * change)
		} else if len(w.Nodes)+h.zones*change >= h.peers {
			w.remove(-h.zones * change)
		}
		leaders = w.rebalance(t, leaders)
	}
}

func TestFewPeersMoveWhenZonesBlockDirectMoves(t *testing.T) {
	for name, h := range map[string]history{
		"zones force 93 moves for an imbalance of 78": {3, 5, 4096, 15, math.MaxUint64, []int{-1, -6}},
		"early moves take the seats that others need": {3, 5, 4096, 7, 872, []int{-1}},
		"the same with seven peers":                   {3, 7, 184, 7, 761, []int{0, -2}},
		"the same as a fleet grows":                   {4, 3, 13, 8, 399, []int{1, 1}},
		"short lists fill up from the same nodes":     {3, 5, 2, 1, 3, []int{1}},
		"the cheapest chain ends in a return":         {3, 5, 129, 10, 305, []int{3, 8, -3}},
	} {
		t.Run(name, func(t *testing.T) { h.check(t) })
	}
}

func TestNeighboursStayFewThroughChurn(t *testing.T) {
	for name, c := range map[string]struct {
		nodes, zones int
		changes      []int
		leastMean    float64 // lower where many nodes are still in the cells of their founding
	}{
		"forty in and out": {200, 5, slices.Repeat([]int{40, -40}, 10), 14},
		"one at a time":    {5, 1, slices.Repeat([]int{1}, 95), 14},
		"doubling":         {5, 5, []int{5, 10, 20, 40, 80, 160}, 14},
		"halving":          {400, 1, []int{-200, -100, -50}, 9.5},
		"a thousand":       {1000, 1, []int{40, -20}, 6.5},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(c.nodes, c.zones, 5, 4096, 1)
			for _, change := range c.changes {
				if change > 0 {
					w.join(change)
				} else {
					w.remove(-change)
				}
				w.rebalance(t, nil)
			}
			if mean, most := w.neighbours(); mean < c.leastMean || mean > 24 || most > 30 {
				t.Errorf("nodes have %.1f neighbours on average, and one has %d", mean, most)
			}
		})
	}
}

func TestANewFleetIsDividedIntoCells(t *testing.T) {
	for _, zones := range []int{1, 3, 4, 5} {
		for _, nodes := range []int{10, 12, 23, 40, 99, 200, 1000} {
			w := newWorld(nodes, zones, 5, 4096, 1)
			w.checkLists(t)
			checkEven(t, "peers", w.count(w.lists...), 1)
			if _, most := w.neighbours(); most > 4+min(nodes%5, 1) {
				t.Errorf("of %d nodes in %d zones, one has %d neighbours", nodes, zones, most)
			}
		}
	}
}

func TestAFleetThatWasFoundedWithoutCellsStaysAsItIsAndGrows(t *testing.T) {
	w := newWorld(40, 3, 5, 4096, 1)
	empty := make([]quorum.List, len(w.lists))
	p := newPlanner(w.Fleet, empty, w.zoneRule(false))
	p.found()
	p.even()
	w.lists = p.lists(empty)
	if moves := w.adopt(w.Rebalance(w.lists)); moves > 0 {
		t.Errorf("a rebalance moves %d peers", moves)
	}
	w.join(9)
	w.rebalance(t, nil)
}

func TestAFailedNodesLeadershipsScatter(t *testing.T) {
	w := newWorld(40, 1, 5, 4096, 1)
	leaders := w.Leaders(w.lists, nil)
	for _, n := range w.Nodes {
		heirs := map[quorum.NodeID]int{}
		for e, id := range leaders {
			if id == n.ID {
				order := slices.Collect(meta.Succession(quorum.EnsembleID(e), w.lists[e], id))
				heirs[order[1]]++
			}
		}
		// An heir is found by a hash, so each gets 26, give or take 4.4.
		if len(heirs) != 4 || slices.Max(slices.Collect(maps.Values(heirs))) > 42 {
			t.Errorf("node %v leaves its hundred ensembles to %v", n.ID, heirs)
		}
	}
}

func TestNoZoneHoldsAMajorityEvenIfItHasMostNodes(t *testing.T) {
	w := newWorld(15, 3, 5, 512, 1)
	w.zones = 1
	w.join(30)
	w.adopt(w.Rebalance(w.lists))
	if w.checkLists(t); w.zoneLimit(false) != 2 {
		t.Fatalf("a zone may hold %d of five", w.zoneLimit(false))
	}
	var crowded []int
	for i, load := range w.count(w.lists...) {
		if w.Nodes[i].Zone == "0" {
			crowded = append(crowded, load)
		}
	}
	checkEven(t, "peers in the large zone", crowded, 1)
}

func TestRebalanceSpreadsOverNewZones(t *testing.T) {
	w := newWorld(10, 1, 5, 512, 1)
	w.zones = 3
	w.join(15)
	w.adopt(w.Rebalance(w.lists))
	w.checkLists(t)
}

func TestRepair(t *testing.T) {
	for name, c := range map[string]struct {
		roles      []Role // of nodes 1, 2, ...
		list, want quorum.List
	}{
		"replaces a leaver":          {[]Role{Leaving, Open, Open, Open}, quorum.List{1, 2, 3}, quorum.List{2, 3, 4}},
		"never shrinks":              {[]Role{Gone, Open, Open}, quorum.List{1, 2, 3}, quorum.List{1, 2, 3}},
		"gives a fixed node nothing": {[]Role{Gone, Open, Open, Fixed}, quorum.List{1, 2, 3}, quorum.List{1, 2, 3}},
		"takes nothing from it":      {[]Role{Fixed, Open, Open, Open}, quorum.List{1, 2, 3}, quorum.List{1, 2, 3}},
		"replaces the gone first":    {[]Role{Leaving, Gone, Open, Open}, quorum.List{1, 2, 3}, quorum.List{1, 3, 4}},
		"replaces before growing":    {[]Role{Gone, Open, Open}, quorum.List{1, 2}, quorum.List{2, 3}},
		"grows":                      {[]Role{Open, Open, Open}, quorum.List{1}, quorum.List{1, 2, 3}},
	} {
		f := Fleet{Peers: 3}
		for i, role := range c.roles {
			f.Nodes = append(f.Nodes, Node{ID: quorum.NodeID(i + 1), Role: role})
		}
		if got := f.Repair([]quorum.List{c.list})[0]; !got.Same(c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestSpreadUsesEveryZone(t *testing.T) {
	f := Fleet{Peers: 5}
	for i := range 20 {
		f.Nodes = append(f.Nodes, Node{ID: quorum.NodeID(i + 1), Zone: fmt.Sprint(i / 4)})
	}
	zones := map[quorum.NodeID]bool{}
	for _, id := range f.Spread(quorum.List{1, 2, 3, 4, 5}) {
		zones[(id-1)/4] = true
	}
	if len(zones) != 5 {
		t.Errorf("the list is in %d zones of 5", len(zones))
	}
}

// BenchmarkPlacement reports the figures in journal/placement.md.
func BenchmarkPlacement(b *testing.B) {
	for _, c := range []struct{ nodes, ensembles, rounds int }{{40, 4096, 1}, {200, 4096, 1}, {200, 4096, 10}, {1000, 4096, 1}, {1000, 16384, 1}} {
		report := func(b *testing.B, w *world) {
			mean, most := w.neighbours()
			b.ReportMetric(mean, "neighbours")
			b.ReportMetric(float64(most), "most")
			b.ReportMetric(100*w.fatalTriples(), "%triples")
		}
		name := fmt.Sprintf("nodes=%d/ensembles=%d/rounds=%d/", c.nodes, c.ensembles, c.rounds)
		w := newWorld(c.nodes, 1, 5, c.ensembles, 1)
		b.Run(name+"random", func(b *testing.B) {
			random := *w
			for b.Loop() {
				random.scatter()
			}
			report(b, &random)
		})
		b.Run(name+"found", func(b *testing.B) {
			for b.Loop() {
				w.Found(c.ensembles)
			}
			report(b, w)
		})
		b.Run(name+"grow", func(b *testing.B) {
			w := newWorld(c.nodes, 1, 5, c.ensembles, 1)
			for range c.rounds - 1 {
				w.join(40)
				w.adopt(w.Rebalance(w.lists))
				w.remove(40)
			}
			w.join(40)
			for b.Loop() {
				w.Rebalance(w.lists)
			}
			fewest := w.imbalance()
			b.ReportMetric(float64(w.adopt(w.Rebalance(w.lists)))/float64(fewest), "moves/fewest")
			report(b, w)
		})
	}
}

// scatter places every ensemble on nodes drawn at random, which is what copysets improve on.
func (w *world) scatter() {
	w.lists = make([]quorum.List, len(w.lists))
	for e := range w.lists {
		for len(w.lists[e]) < w.Peers {
			if id := w.Nodes[w.rng.IntN(len(w.Nodes))].ID; !w.lists[e].Has(id) {
				w.lists[e] = append(w.lists[e], id)
			}
		}
	}
}

func TestShowsThatAreNumberedInTurnDoNotShareTheirNodes(t *testing.T) {
	const ensembles, seasons = 4096, 500
	for _, fleet := range []struct{ nodes, zones int }{{10, 5}, {20, 5}, {40, 5}, {8, 1}} {
		w := newWorld(fleet.nodes, fleet.zones, 5, ensembles, 1)
		membersOf := func(season, show int) string {
			return fmt.Sprint(slices.Sorted(slices.Values(w.lists[slot.Ensemble(slot.Of(fmt.Sprintf("{%d.%d}", season, show)), ensembles)])))
		}
		together := 0
		for season := range seasons {
			if first := membersOf(season, 0); first == membersOf(season, 1) && first == membersOf(season, 2) && first == membersOf(season, 3) {
				together++
			}
		}
		// By chance it is one in eight on two cells, and rarer on more.
		if together > seasons/5 {
			t.Errorf("on %d nodes, four shows are all on the same five in %d of %d seasons", fleet.nodes, together, seasons)
		}
	}
}
