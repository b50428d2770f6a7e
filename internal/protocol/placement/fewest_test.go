package placement

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// fewestMoves is the least that any plan must move to leave all nodes within one peer of even and
// no list over the zone limit. The lists must be within that limit already.
//
// It is a minimum-cost flow. Seats flow from each copyset through its zones to the nodes, and cost
// one move at a node that is not a member. A flow can always be dealt out to the ensembles of the
// copyset, zone by zone and in turn, so some plan makes exactly this many moves.
func (w *world) fewestMoves() int {
	const source, sink, spare, firstNode = 0, 1, 2, 3
	net := network{out: make([][]int, firstNode+len(w.Nodes))}
	peers, limit := min(w.Peers, len(w.Nodes)), w.zoneLimit(false)
	seats := len(w.lists) * peers
	net.connect(spare, sink, seats%len(w.Nodes), 0)
	for i := range w.Nodes {
		net.connect(firstNode+i, sink, seats/len(w.Nodes), 0)
		net.connect(firstNode+i, spare, 1, 0)
	}
	name, sizes := make([]string, len(w.lists)), map[string]int{}
	for e, list := range w.lists {
		name[e] = fmt.Sprint(slices.Sorted(slices.Values(list)))
		sizes[name[e]]++
	}
	for e, list := range w.lists {
		size := sizes[name[e]]
		if size == 0 {
			continue
		}
		delete(sizes, name[e])
		set, zones := net.vertex(), map[string]int{}
		net.connect(source, set, size*peers, 0)
		for i, n := range w.Nodes {
			if zones[n.Zone] == 0 {
				zones[n.Zone] = net.vertex()
				net.connect(set, zones[n.Zone], size*limit, 0)
			}
			cost := 1
			if list.Has(n.ID) {
				cost = 0
			}
			net.connect(zones[n.Zone], firstNode+i, size, cost)
		}
	}
	flow, moves := net.cheapestFlow(source, sink)
	if flow != seats {
		panic("the zones allow no even placement")
	}
	return moves
}

// network is a residual graph. Arc a^1 is the reverse of arc a.
type network struct {
	arcs []arc
	out  [][]int // by vertex
}

type arc struct{ to, room, cost int }

func (n *network) vertex() int {
	n.out = append(n.out, nil)
	return len(n.out) - 1
}

func (n *network) connect(from, to, room, cost int) {
	n.out[from], n.out[to] = append(n.out[from], len(n.arcs)), append(n.out[to], len(n.arcs)+1)
	n.arcs = append(n.arcs, arc{to, room, cost}, arc{from, 0, -cost})
}

// cheapestFlow returns the largest flow and its least cost, by successive shortest paths.
func (n *network) cheapestFlow(source, sink int) (flow, cost int) {
	for {
		distance := n.distances(source)
		if distance[sink] == math.MaxInt {
			return flow, cost
		}
		seen := make([]bool, len(n.out))
		var push func(v, most int) int
		push = func(v, most int) (sent int) {
			if v == sink {
				return most
			}
			seen[v] = true
			for _, i := range n.out[v] {
				if a := n.arcs[i]; sent < most && a.room > 0 && !seen[a.to] && distance[a.to] == distance[v]+a.cost {
					more := push(a.to, min(most-sent, a.room))
					n.arcs[i].room -= more
					n.arcs[i^1].room += more
					sent += more
				}
			}
			seen[v] = sent < most
			return sent
		}
		sent := push(source, math.MaxInt)
		flow, cost = flow+sent, cost+sent*distance[sink]
	}
}

// distances is the Bellman-Ford algorithm, over the arcs that have room.
func (n *network) distances(source int) []int {
	distance := slices.Repeat([]int{math.MaxInt}, len(n.out))
	distance[source] = 0
	for queue := []int{source}; len(queue) > 0; queue = queue[1:] {
		for _, i := range n.out[queue[0]] {
			if a := n.arcs[i]; a.room > 0 && distance[queue[0]]+a.cost < distance[a.to] {
				distance[a.to], queue = distance[queue[0]]+a.cost, append(queue, a.to)
			}
		}
	}
	return distance
}

// TestFewestMovesAgreesWithTryingEveryPlan checks the bound itself, on fleets small enough to search.
func TestFewestMovesAgreesWithTryingEveryPlan(t *testing.T) {
	for seed := range uint64(300) {
		w := newWorld(6, 3, 3+2*int(seed%2), 2+int(seed%3), seed)
		var legal []quorum.List
		for mask := range 1 << len(w.Nodes) {
			var list quorum.List
			inZone, most := map[string]int{}, 0
			for i, n := range w.Nodes {
				if mask>>i&1 == 1 {
					inZone[n.Zone]++
					list, most = append(list, n.ID), max(most, inZone[n.Zone])
				}
			}
			if len(list) == w.Peers && most <= w.zoneLimit(false) {
				legal = append(legal, list)
			}
		}
		for e := range w.lists {
			w.lists[e] = legal[w.rng.IntN(len(legal))]
		}
		var search func(plan []quorum.List, moves int) int
		search = func(plan []quorum.List, moves int) int {
			least := math.MaxInt
			if len(plan) < len(w.lists) {
				for _, list := range legal {
					least = min(least, search(append(plan, list), moves+len(list.Without(w.lists[len(plan)]...))))
				}
			} else if loads := w.count(plan...); slices.Max(loads)-slices.Min(loads) <= 1 {
				least = moves
			}
			return least
		}
		want := search(nil, 0)
		if got := w.fewestMoves(); got != want || w.imbalance() > want {
			t.Fatalf("seed %d: the flow finds %d moves and the lower bound %d, but the best plan has %d", seed, got, w.imbalance(), want)
		}
	}
}

// Node 1 has a peer too many and node 6 none, but both lists of node 1 have a member in the zone of
// node 6. So another node must give to node 6, and take from node 1.
func TestFewestMovesCountsADetourThatZonesForce(t *testing.T) {
	w := &world{Fleet: Fleet{Peers: 3}, lists: []quorum.List{{1, 4, 7}, {1, 5, 10}, {2, 8, 11}, {3, 9, 12}}}
	for i := range 12 {
		w.Nodes = append(w.Nodes, Node{ID: quorum.NodeID(i + 1), Zone: fmt.Sprint(i / 3)})
	}
	if imbalance, fewest := w.imbalance(), w.fewestMoves(); imbalance != 1 || fewest != 2 {
		t.Fatalf("an imbalance of %d takes %d moves, want 1 and 2", imbalance, fewest)
	}
	w.rebalance(t, nil)
}
