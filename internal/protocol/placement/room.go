package placement

import (
	"slices"

	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// withinRoom returns the planned lists, without the changes that would take a host beyond its room. Those
// ensembles stay as they were, unless they had no members.
func (p *planner) withinRoom(before []quorum.List) []quorum.List {
	after := p.lists(before)
	if !slices.ContainsFunc(p.hosts, func(h *host) bool { return h.load > h.most }) {
		return after
	}
	spare := make(map[quorum.NodeID]int, len(p.hosts))
	for _, h := range p.hosts {
		spare[h.ID] = h.most - h.load
	}
	// A host that keeps a peer after all may in turn have no room for another.
	for undone := true; undone; {
		undone = false
		for i, list := range after {
			added := list.Without(before[i]...)
			if len(before[i]) == 0 || !slices.ContainsFunc(added, func(id quorum.NodeID) bool { return spare[id] < 0 }) {
				continue
			}
			for _, id := range added {
				spare[id]++
			}
			for _, id := range before[i].Without(list...) {
				spare[id]--
			}
			after[i], undone = before[i], true
		}
	}
	return after
}

// AllUp returns the fleet as it would be if no fault kept a node from taking peers.
func (f Fleet) AllUp() Fleet {
	f.Nodes = slices.Clone(f.Nodes)
	for i := range f.Nodes {
		if f.Nodes[i].Role == Fixed {
			f.Nodes[i].Role = Open
		}
	}
	return f
}

// Unlimited returns the fleet as it would be if every node had room for anything.
func (f Fleet) Unlimited() Fleet {
	f.Nodes = slices.Clone(f.Nodes)
	for i := range f.Nodes {
		f.Nodes[i].Room = nil
	}
	return f
}
