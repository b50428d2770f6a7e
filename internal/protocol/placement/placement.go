// Package placement decides which nodes hold each ensemble, and which of them should lead.
//
// Ensembles that have the same members form a copyset. A node is in only a few, so it has
// few neighbours: heartbeats are cheap, batches are full, and three failures at once seldom
// take a majority of anything. The planner moves whole seats of copysets where it can, and
// otherwise splits the copyset that adds the fewest neighbours.
//
// Every function is deterministic and leaves its arguments unchanged.
package placement

import (
	"slices"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Role is what a plan may do with a node.
type Role uint8

const (
	// Open nodes give and take peers.
	Open Role = iota
	// Fixed nodes keep what they have and are given nothing.
	Fixed
	// Leaving nodes have their peers replaced, wherever there is a node to replace them with.
	Leaving
	// Away nodes may return. They have their peers replaced only where another node fits the zones' limits.
	Away
	// Gone nodes are like Leaving ones, but come first when replacements are scarce.
	Gone
)

// Node is a node as the planner sees it.
type Node struct {
	ID   quorum.NodeID
	Zone string
	Role Role
	// Slow makes an open node the last resort for a seat that must be filled, and Rebalance gives it no other. Found ignores it.
	Slow bool
	// Room is how many peers it can hold, or nil if there is no limit. No plan but Found gives it one beyond that.
	Room *int
	// Holds is set if a node that leaves still has peers.
	Holds bool
}

func (n Node) leaves() bool { return n.Role == Leaving || n.Role == Gone }

// Fleet is the nodes to plan for. It must include every member of the lists given to it.
type Fleet struct {
	Nodes []Node
	// Peers is the length that lists should have, if there are enough nodes.
	Peers int
	meta.Zoning
	// LostZone, unless it is empty, is a zone whose quota the others are to stand in for.
	LostZone string
}

// Found returns the lists of count new ensembles. They are empty if no node is open.
func (f Fleet) Found(count int) []quorum.List {
	lists := f.foundInCells(count)
	p := newPlanner(f, lists, f.zoneRule(false))
	p.even()
	return p.lists(lists)
}

// Repair replaces the members that are leaving or away, and fills short lists, and moves nothing
// else. It never makes a list shorter. Lists that need no change are returned as they are.
func (f Fleet) Repair(lists []quorum.List) []quorum.List {
	p := newPlanner(f, lists, f.zoneRule(false))
	p.sparesSlow = true
	p.replaceAway()
	p.vacateLeavers()
	p.fill()
	return p.withinRoom(lists)
}

// Shorten takes out of the lists that are too long the members that are least needed, and changes nothing else.
func (f Fleet) Shorten(lists []quorum.List) []quorum.List {
	if !slices.ContainsFunc(lists, func(l quorum.List) bool { return len(l) > f.Peers }) {
		return lists
	}
	p := newPlanner(f, lists, f.zoneRule(false))
	p.vacateExtraSeats()
	return p.lists(lists)
}

// Rebalance is Repair, and also brings the lists within the zones' limits and evens out the open nodes, as far as
// that needs no slow one to take a peer.
func (f Fleet) Rebalance(lists []quorum.List) []quorum.List {
	p := newPlanner(f, lists, f.zoneRule(false))
	p.sparesSlow, p.awaitsSlow = true, true
	p.rebalance()
	return p.withinRoom(lists)
}

// Owed returns the slow nodes to which Rebalance will give peers once they are well.
func (f Fleet) Owed(lists []quorum.List) (owed quorum.List) {
	var slow quorum.List
	for _, n := range f.Nodes {
		if n.Slow && n.Role == Open {
			slow = append(slow, n.ID)
		}
	}
	if len(slow) == 0 {
		return nil
	}
	p := newPlanner(f, lists, f.zoneRule(false))
	p.rebalance()
	for i, list := range p.lists(lists) {
		for _, id := range list.Without(lists[i]...) {
			if slow.Has(id) && !owed.Has(id) {
				owed = append(owed, id)
			}
		}
	}
	return owed
}

func (p *planner) rebalance() {
	p.replaceAway()
	p.vacateLeavers()
	p.vacateCrowdedZones()
	p.fill()
	p.even()
}

// Spread repairs one list, which may be empty, and spreads it over as many zones as it can. It takes no room.
func (f Fleet) Spread(list quorum.List) quorum.List {
	lists := []quorum.List{list}
	p := newPlanner(f.Unlimited(), lists, f.zoneRule(true))
	p.sparesSlow = true
	p.replaceAway()
	p.vacateLeavers()
	p.vacateCrowdedZones()
	p.fill()
	return p.lists(lists)[0]
}
