package admin

import (
	"slices"
	"strings"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Returned describes the nodes that are recorded as lost and yet are running. That happens when a
// node starts once with an empty directory, as before its volume is mounted, and then gets its
// disk back. A loss is never undone, so each must rejoin as a new node. But together they may hold
// the only copies of a write, so they must go one at a time.
type Returned struct {
	Nodes []string `json:"nodes"`
	// Next is the one node that may be emptied now. It is left out while none may be.
	Next   string `json:"next,omitzero"`
	Why    string `json:"why"`
	Remedy string `json:"remedy"`
}

// findReturned returns the lost nodes that are running, ordered by name.
func (a *assessment) findReturned() (returned []*meta.Node) {
	for _, n := range a.state.Nodes() {
		if a.hasReturned(n) {
			returned = append(returned, n)
		}
	}
	slices.SortFunc(returned, func(m, n *meta.Node) int { return strings.Compare(m.Name, n.Name) })
	return returned
}

// nextToEmpty names the first of them that can be spared, if any can.
func (c current) nextToEmpty(returned []*meta.Node) string {
	for _, n := range returned {
		if c.canSpare(n.ID, returned) {
			return n.Name
		}
	}
	return ""
}

// describeReturned returns nil if no lost node is running.
func describeReturned(returned []*meta.Node, next string) *Returned {
	if len(returned) == 0 {
		return nil
	}
	var all []string
	for _, n := range returned {
		all = append(all, n.Name)
	}
	return explainReturned(all, next)
}

func (a *assessment) hasReturned(n *meta.Node) bool {
	return a.lost[n.ID] && n.State != meta.Removed && a.reports[n.ID] != nil
}

// canSpare reports whether every ensemble of a node is at rest, and has all its writes on a
// majority of other peers.
func (c current) canSpare(id quorum.NodeID, returned []*meta.Node) bool {
	// The empty directory may have joined under the same name. It will never answer again, so
	// there is no point in waiting for it.
	displaced := func(member quorum.NodeID) bool {
		sameName := func(n *meta.Node) bool { return n.Name == name(c.state, member) }
		return c.reports[member] == nil && slices.ContainsFunc(returned, sameName)
	}
	for e := range c.state.Ensembles() {
		if !e.View.Has(id) {
			continue
		}
		l, serving := c.leads[e.ID]
		atRest := serving && l.View == e.View.Version && !e.View.Changing() && len(e.Target) == 0
		if !atRest {
			return false
		}
		var caughtUp quorum.List
		for _, member := range e.View.Old.Without(id) {
			if c.caughtUp(e.ID, l, member) {
				caughtUp = append(caughtUp, member)
			} else if !displaced(member) {
				return false
			}
		}
		if !majorityOfEach(e.View, caughtUp) {
			return false
		}
	}
	return true
}

func explainReturned(nodes []string, next string) *Returned {
	r := &Returned{
		Nodes: nodes,
		Next:  next,
		Why: strings.Join(nodes, ", ") + ": recorded as lost, but running from the old data directory, which may hold " +
			"writes that few other peers have. A lost node can come back only as a new one",
	}
	if next == "" {
		r.Remedy = "Empty no data directory yet: peers are moving, catching up or down. Start any node that is down, and ask again. " +
			"If this lasts, add a node under a new name for the peers to move to."
	} else {
		r.Remedy = "Stop " + next + " and no other node, move its data directory aside, and start it again: it copies its data back " +
			"from its peers. Touch the next node only when it is named here by: tutti status"
	}
	return r
}
