package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// world is a fleet and its lists, as a test grows and shrinks them.
type world struct {
	Fleet
	lists         []quorum.List
	zones, joined int
	rng           *rand.Rand
}

func newWorld(nodes, zones, peers, ensembles int, seed uint64) *world {
	w := &world{Fleet: Fleet{Peers: peers}, zones: zones, rng: rand.New(rand.NewPCG(seed, 0))}
	w.join(nodes)
	w.lists = w.Found(ensembles)
	return w
}

// join adds nodes to the zones in turn. Ids are random and ordered, as in the metadata.
func (w *world) join(n int) {
	for range n {
		w.Nodes = append(w.Nodes, Node{ID: quorum.NodeID(w.rng.Uint64() | 1), Zone: fmt.Sprint(w.joined % w.zones)})
		w.joined++
	}
	slices.SortFunc(w.Nodes, func(a, b Node) int { return int(a.ID>>1) - int(b.ID>>1) })
}

// adopt takes new lists, and returns how many peers that moves.
func (w *world) adopt(lists []quorum.List) (moves int) {
	for i, list := range lists {
		moves += len(list.Without(w.lists[i]...))
	}
	w.lists = lists
	return moves
}

// remove drains n random nodes of the largest zones, and returns how many peers moved.
func (w *world) remove(n int) int {
	for range n {
		sizes := map[string]int{}
		for _, node := range w.Nodes {
			if node.Role == Open {
				sizes[node.Zone]++
			}
		}
		largest := slices.Max(slices.Collect(maps.Values(sizes)))
		for _, i := range w.rng.Perm(len(w.Nodes)) {
			if node := &w.Nodes[i]; node.Role == Open && sizes[node.Zone] == largest {
				node.Role = Leaving
				break
			}
		}
	}
	moves := w.adopt(w.Repair(w.lists))
	w.Nodes = slices.DeleteFunc(w.Nodes, func(n Node) bool { return n.Role == Leaving })
	return moves
}

// count returns how often each node occurs, in the order of the nodes.
func (w *world) count(lists ...quorum.List) []int {
	byID := map[quorum.NodeID]int{}
	for _, list := range lists {
		for _, id := range list {
			byID[id]++
		}
	}
	counts := make([]int, len(w.Nodes))
	for i, n := range w.Nodes {
		counts[i] = byID[n.ID]
	}
	return counts
}

// imbalance is a quick lower bound on fewestMoves. It supposes that any peer can go straight to any
// node, whereas a taker may be in all of a giver's lists already, or its zone full in them.
func (w *world) imbalance() int {
	seats := len(w.lists) * min(w.Peers, len(w.Nodes))
	lack, excess, vacant := 0, 0, seats
	for _, load := range w.count(w.lists...) {
		vacant -= load
		lack += max(0, seats/len(w.Nodes)-load)
		excess += max(0, load-ceilDiv(seats, len(w.Nodes)))
	}
	return max(lack, excess+vacant)
}

func (w *world) neighbours() (mean float64, most int) {
	pairs, counts := map[[2]quorum.NodeID]bool{}, map[quorum.NodeID]int{}
	for _, list := range w.lists {
		for _, a := range list {
			for _, b := range list.Without(a) {
				if pair := [2]quorum.NodeID{a, b}; !pairs[pair] {
					pairs[pair] = true
					counts[a]++
					most = max(most, counts[a])
				}
			}
		}
	}
	return float64(len(pairs)) / float64(len(w.Nodes)), most
}

// fatalTriples is the share of all sets of three nodes that hold three peers of some ensemble.
func (w *world) fatalTriples() float64 {
	triples := map[[3]quorum.NodeID]bool{}
	for _, list := range w.lists {
		l := slices.Sorted(slices.Values(list))
		for i := range l {
			for j := range i {
				for k := range j {
					triples[[3]quorum.NodeID{l[i], l[j], l[k]}] = true
				}
			}
		}
	}
	n := float64(len(w.Nodes))
	return float64(len(triples)) / (n * (n - 1) * (n - 2) / 6)
}
