package placement

import (
	"cmp"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// A new fleet is divided into cells, each with about as many nodes as a list, that share no ensemble. A node then has the
// few neighbours and the full frames of the smallest cluster (journal/cheap-fleets.md). Later plans know nothing of cells.

// firstInRound returns which of so many hands is dealt the first card in a round. Strict turns would not do: a slot is a CRC, so
// the ensembles of tags that differ in their last digit, such as a season's shows, are often equal modulo 8.
func firstInRound(round, hands int) int { return meta.Scatter(uint32(round)) % hands }

// foundInCells returns the lists of count new ensembles. They are dealt out in rounds, so most neighbouring slots land in different cells.
func (f Fleet) foundInCells(count int) []quorum.List {
	rule := f.zoneRule(false)
	cells := f.cells(count, rule)
	dealt := make([][]int, len(cells))
	for e := range count {
		// It goes to the cell whose nodes will then have the least.
		first := firstInRound(e/len(cells), len(cells))
		least := first
		for after := range cells {
			i := (first + after) % len(cells)
			if (len(dealt[i])+1)*len(cells[least].Nodes) < (len(dealt[least])+1)*len(cells[i].Nodes) {
				least = i
			}
		}
		dealt[least] = append(dealt[least], e)
	}
	lists := make([]quorum.List, count)
	for i, cell := range cells {
		empty := make([]quorum.List, len(dealt[i]))
		p := newPlanner(cell, empty, rule)
		p.found()
		p.even()
		for j, list := range p.lists(empty) {
			lists[dealt[i][j]] = list
		}
	}
	return lists
}

// cells divides the open nodes into as many cells as can each be even within the rule, up to most. There is at least one.
func (f Fleet) cells(most int, rule zoneRule) []Fleet {
	open := slices.DeleteFunc(slices.Clone(f.Nodes), func(n Node) bool { return n.Role != Open || rule.limitOf(n.Zone) == 0 })
	slices.SortStableFunc(open, func(a, b Node) int { return cmp.Compare(a.Zone, b.Zone) })
	for count := min(len(open)/max(f.Peers, fewestNeighbours+1), most); count > 1; count-- {
		cells := slices.Repeat([]Fleet{{Peers: f.Peers}}, count)
		for i, n := range open {
			cells[i%count].Nodes = append(cells[i%count].Nodes, n)
		}
		if !slices.ContainsFunc(cells, func(cell Fleet) bool { return !cell.isCell(rule) }) {
			return cells
		}
	}
	return []Fleet{f}
}

// isCell reports whether the nodes can hold lists by themselves, and evenly, unless quotas make the zones uneven anyway.
func (f Fleet) isCell(rule zoneRule) bool {
	sizes := map[string]int{}
	for _, n := range f.Nodes {
		sizes[n.Zone]++
	}
	for zone, quota := range rule.quotas {
		if sizes[zone] < quota {
			return false
		}
	}
	for _, size := range sizes {
		if rule.quotas == nil && size*f.Peers > rule.limit*len(f.Nodes) {
			return false
		}
	}
	return rule.leaders == "" || sizes[rule.leaders] > 0
}
