package root

import (
	"slices"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// rollCall finds the nodes that fell silent together with all their neighbours, as a whole cell can.
// Nobody is left to report those, and healing must know how much of the fleet is down.
type rollCall struct {
	called  quorum.List
	staleAt mono.Time
}

// repeat has the root listen for the spokesmen. It reports whether all answered last time, since one
// that did not is down by now, and has a successor. Calls must be healEvery apart.
func (c *rollCall) repeat(now mono.Time, s *meta.State, h *health) (complete bool) {
	if len(s.Nodes()) < smallestOutage {
		return true // No answer could hold healing back.
	}
	called := spokesmen(s, neighbourhoods(s))
	for _, id := range called {
		h.suspect(now, id)
	}
	complete = len(called) == 0 || now < c.staleAt && slices.Equal(called, c.called)
	*c = rollCall{called, now.Add(leases(s, 2*healEvery))}
	return complete
}

// neighbourhoods returns, for each node that has a peer, itself and its neighbours, with repeats.
func neighbourhoods(s *meta.State) map[quorum.NodeID][]quorum.NodeID {
	neighbours := map[quorum.NodeID][]quorum.NodeID{}
	for e := range s.Ensembles() {
		members := e.View.Members()
		for _, id := range members {
			neighbours[id] = append(neighbours[id], members...)
		}
	}
	return neighbours
}

// spokesmen returns a few nodes that, with the root's peers, have every other node that seems alive for a neighbour.
func spokesmen(s *meta.State, neighbours map[quorum.NodeID][]quorum.NodeID) (chosen quorum.List) {
	covered := map[quorum.NodeID]bool{}
	coverAround := func(id quorum.NodeID) {
		for _, other := range neighbours[id] {
			covered[other] = true
		}
	}
	for _, id := range s.Ensemble(quorum.Root).View.Members() {
		if alive(s.Node(id)) {
			coverAround(id)
		}
	}
	for _, n := range s.Nodes() {
		if alive(n) && !covered[n.ID] && len(neighbours[n.ID]) > 0 {
			chosen = append(chosen, n.ID)
			coverAround(n.ID)
		}
	}
	return chosen
}
