package placement

import (
	"slices"

	"github.com/brightgate/tutti/internal/quorum"
)

// leaderSlack is how far from even a node's leaderships are left, to save handovers.
const leaderSlack = 0.04

// Leaders returns the member of each list that should lead it, changing few of the current
// choices, which may be zero. Leaderships are even over the nodes that are staying, as far
// as the lists allow. No list may be empty.
func (f Fleet) Leaders(lists []quorum.List, current []quorum.NodeID) []quorum.NodeID {
	b, index := newBallot(f, lists)
	for e, id := range current {
		if i, ok := index[id]; ok && slices.Contains(b.candidates[e], i) {
			b.assign(e, i)
		}
	}
	// Taking ensembles in order gives a node some leaderships in each of its copysets, so
	// that they scatter over all its neighbours when it fails.
	for e := range lists {
		if b.leader[e] < 0 {
			b.assign(e, b.idlest(e))
		}
	}
	low, high := band(float64(len(lists))/float64(max(1, b.standing)), leaderSlack)
	for e := range lists {
		from, to := b.leader[e], b.idlest(e)
		if len(b.led[from]) > high && len(b.led[to]) < high || len(b.led[from]) > low && len(b.led[to]) < low {
			b.assign(e, to)
		}
	}
	b.level(high)
	b.level(low)
	leaders := make([]quorum.NodeID, len(lists))
	for e, i := range b.leader {
		leaders[e] = f.Nodes[i].ID
	}
	return leaders
}

// ballot is an assignment of ensembles to nodes, both by index.
type ballot struct {
	candidates [][]int // by ensemble
	leader     []int   // by ensemble; -1 for none
	position   []int   // by ensemble: where it is in its leader's led
	led        [][]int // by node
	standing   int     // how many nodes are a candidate for something
}

func newBallot(f Fleet, lists []quorum.List) (*ballot, map[quorum.NodeID]int) {
	index := make(map[quorum.NodeID]int, len(f.Nodes))
	for i, n := range f.Nodes {
		index[n.ID] = i
	}
	b := &ballot{leader: slices.Repeat([]int{-1}, len(lists)), position: make([]int, len(lists)), led: make([][]int, len(f.Nodes))}
	stands, all := make([]bool, len(f.Nodes)), make([]int, 0, len(lists)*f.Peers)
	for _, list := range lists {
		// Leaving nodes stand only where there is nobody else, and gone ones last of all.
		start := len(all)
		for worst := Fixed; worst <= Gone && len(all) == start; worst++ {
			for _, id := range list {
				if i := index[id]; f.Nodes[i].Role <= worst {
					all = append(all, i)
					if !stands[i] {
						stands[i] = true
						b.standing++
					}
				}
			}
		}
		b.candidates = append(b.candidates, all[start:])
	}
	return b, index
}

func (b *ballot) assign(e, node int) {
	if old := b.leader[e]; old >= 0 {
		last := len(b.led[old]) - 1
		moved := b.led[old][last]
		b.led[old][b.position[e]], b.position[moved] = moved, b.position[e]
		b.led[old] = b.led[old][:last]
	}
	b.leader[e], b.position[e] = node, len(b.led[node])
	b.led[node] = append(b.led[node], e)
}

func (b *ballot) idlest(e int) int {
	return slices.MinFunc(b.candidates[e], func(i, j int) int { return len(b.led[i]) - len(b.led[j]) })
}

// level passes leaderships from nodes above a line to nodes below it, along chains of
// handovers, until no such chain is left.
func (b *ballot) level(line int) {
	const unseen, source = -1, -2
	via := make([]int, len(b.led)) // the ensemble through which the search reached each node
	for passed := true; passed; {
		passed = false
		var queue []int
		for i, led := range b.led {
			if via[i] = unseen; len(led) > line {
				via[i], queue = source, append(queue, i)
			}
		}
		parent := make([]int, len(b.led))
		for next := 0; next < len(queue); next++ {
			for _, e := range b.led[queue[next]] {
				for _, i := range b.candidates[e] {
					if via[i] == unseen {
						via[i], parent[i], queue = e, queue[next], append(queue, i)
					}
				}
			}
		}
		for _, end := range queue {
			if len(b.led[end]) >= line {
				continue
			}
			// An earlier chain of this round may have used a link, or drained the source.
			start := end
			for via[start] != source && b.leader[via[start]] == parent[start] {
				start = parent[start]
			}
			if via[start] != source || len(b.led[start]) <= line {
				continue
			}
			for i := end; i != start; i = parent[i] {
				b.assign(via[i], i)
			}
			passed = true
		}
	}
}
