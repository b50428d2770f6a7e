package placement

import (
	"slices"

	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// leaderSlack is how far from even a node's leaderships are left, to save handovers.
const leaderSlack = 0.04

// Leaders returns the member of each list that should lead it, changing few of the current
// choices, which may be zero. Leaderships are even over the nodes that are staying, or those
// of them in the leaders' zone, as far as the lists allow. No list may be empty.
func (f Fleet) Leaders(lists []quorum.List, current []quorum.NodeID) []quorum.NodeID {
	b, index := newBallot(f, lists)
	for e, id := range current {
		if i, ok := index[id]; ok && slices.Contains(b.candidates[e], i) {
			b.assign(e, i)
		}
	}
	// The members of a copyset take turns, so that a node leads some ensembles in each of
	// its copysets, and they scatter over all its neighbours when it fails.
	turns := map[[quorum.MaxPeers]quorum.NodeID]int{}
	for e, list := range lists {
		if b.leader[e] < 0 {
			var set [quorum.MaxPeers]quorum.NodeID
			copy(set[:], list)
			if turns[set] == 0 {
				turns[set] = slices.Index(b.candidates[e], b.idlest(e))
			}
			b.assign(e, b.candidates[e][turns[set]%len(b.candidates[e])])
			turns[set]++
		}
	}
	low, high := band(float64(len(lists))/float64(max(1, b.standing)), leaderSlack)
	for e := range lists {
		from, to := b.leader[e], b.idlest(e)
		if len(b.led[from]) > high && len(b.led[to]) < high || len(b.led[from]) > low && len(b.led[to]) < low {
			b.assign(e, to)
		}
	}
	// Where the lists keep some nodes from reaching the band, bring them as near as can be.
	for b.level(high); slices.ContainsFunc(b.led, func(led []int) bool { return len(led) > high+1 }); b.level(high) {
		high += 1 + high/64
	}
	for b.level(low); b.anyBelow(low - 1); b.level(low) {
		low -= 1 + low/64
	}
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
	stands     []bool  // by node: whether it is a candidate for anything
	standing   int     // how many are
}

func newBallot(f Fleet, lists []quorum.List) (*ballot, map[quorum.NodeID]int) {
	index := make(map[quorum.NodeID]int, len(f.Nodes))
	for i, n := range f.Nodes {
		index[n.ID] = i
	}
	b := &ballot{leader: slices.Repeat([]int{-1}, len(lists)), position: make([]int, len(lists)), led: make([][]int, len(f.Nodes))}
	b.stands = make([]bool, len(f.Nodes))
	all := make([]int, 0, len(lists)*f.Peers)
	for _, list := range lists {
		best := f.unfitness(index[slices.MinFunc(list, func(a, b quorum.NodeID) int { return f.unfitness(index[a]) - f.unfitness(index[b]) })])
		start := len(all)
		for _, id := range list {
			if i := index[id]; f.unfitness(i) == best {
				all = append(all, i)
				if !b.stands[i] {
					b.stands[i] = true
					b.standing++
				}
			}
		}
		b.candidates = append(b.candidates, all[start:])
	}
	return b, index
}

// unfitness ranks a node, by its index. Those outside the leaders' zone stand only where there is nobody else, then leaving ones, and gone ones last of all.
func (f Fleet) unfitness(i int) int {
	n := f.Nodes[i]
	if n.Role <= Fixed && (f.LeadersIn == "" || n.Zone == f.LeadersIn) {
		return 0
	}
	return int(max(n.Role, Fixed))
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

func (b *ballot) anyBelow(line int) bool {
	for i, led := range b.led {
		if b.stands[i] && len(led) < line {
			return true
		}
	}
	return false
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
