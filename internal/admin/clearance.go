package admin

import (
	"fmt"
	"slices"

	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/node"
	"github.com/brightgate/tutti/internal/protocol/participant"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// A clearance says whether a node has keys that wait for a verdict. No cut may have those, since a restore would take
// a lost decision for an abort. It dates from before the cut's instant, because a verdict that comes later is not in the cut.
type clearance struct {
	// Generation is that of the meta.Name by which the node has judged.
	Generation uint32
	// Searched is the ensembles that it speaks for, in order.
	Searched   []quorum.EnsembleID
	Unresolved bool
}

func clearanceOf(n *node.Node) clearance {
	c := clearance{Generation: n.Meta().Name().Generation}
	if c.Generation != 0 {
		served, doubts := n.Doubts()
		slices.Sort(served)
		c.Searched, c.Unresolved = served, slices.ContainsFunc(doubts, func(d participant.Orphan) bool { return len(d.Parts) > 0 })
	}
	return c
}

// checkResolved fails if the keys that a node has pinned, for a cut of the given generation, may wait for a verdict.
func (p *cutPart) checkResolved(generation uint32) error {
	c := p.Clearance
	unsearched := func(id quorum.EnsembleID) bool {
		_, found := slices.BinarySearch(c.Searched, id)
		return !found
	}
	switch {
	case generation == 0 || p.err != nil || len(p.Pinned) == 0:
	case c.Unresolved:
		return rpc.Refuse("requests across slots have lost their decisions, and a backup could drop those that were confirmed, so first give your verdicts: tutti resolve")
	case c.Generation < generation || slices.ContainsFunc(p.Pinned, unsearched):
		return fmt.Errorf("node %s cannot tell yet whether it has keys that wait for `tutti resolve`", p.Name)
	}
	return nil
}
