package root

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/placement"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// zoneBounds is the one rule for zones that every step and every target obeys: no zone gains peers beyond its bound.
// So none gains a majority unless --peers-in has given it one, and a peer for which no other node fits stays where it is,
// even on a lost node. Founding views are no steps, since they need all their members to be running.
type zoneBounds struct {
	s    *meta.State
	most func(zone string) int
}

func boundsOf(s *meta.State) zoneBounds { return zoneBounds{s, fleet(s, new(health)).MostInZone()} }

// inZoneOf counts the members of a list that share a node's zone.
func inZoneOf(s *meta.State, id quorum.NodeID, list quorum.List) (count int) {
	zone := s.Node(id).Zone
	for _, member := range list {
		count += rank(s.Node(member).Zone == zone)
	}
	return count
}

// crowders returns the nodes that a change of list adds to zones which it takes beyond their bounds.
func (b zoneBounds) crowders(old, next quorum.List) quorum.List {
	return slices.DeleteFunc(next.Without(old...), func(id quorum.NodeID) bool {
		return inZoneOf(b.s, id, next) <= max(inZoneOf(b.s, id, old), b.most(b.s.Node(id).Zone))
	})
}

func (b zoneBounds) allow(old, next quorum.List) bool { return len(b.crowders(old, next)) == 0 }

// trim returns a planned list in which members that were to go have their seats back from any crowders.
// It keeps to the present target where it can, so that planning again calls no move off.
func (b zoneBounds) trim(e *meta.Ensemble, list quorum.List) quorum.List {
	old, target := e.View.Old, destination(e)
	if e.View.Founding() {
		old = target
	}
	for crowders := b.crowders(old, list); len(crowders) > 0; crowders = b.crowders(old, list) {
		out := slices.MinFunc(crowders, func(x, y quorum.NodeID) int { return rank(target.Has(x)) - rank(target.Has(y)) })
		// With too few spare nodes, the planner may have given it another seat than the one that is to be emptied in its own zone.
		zone := b.s.Node(out).Zone
		if at := slices.IndexFunc(list, func(id quorum.NodeID) bool { n := b.s.Node(id); return n.State != meta.Active && n.Zone == zone }); at >= 0 {
			out = list[at]
		}
		list = list.Without(out)
		if len(list) >= len(old) {
			continue
		}
		stays := func(id quorum.NodeID) int { return 2*rank(!alive(b.s.Node(id))) + rank(!target.Has(id)) }
		missed := slices.DeleteFunc(old.Without(list...), func(id quorum.NodeID) bool { return inZoneOf(b.s, id, list) >= inZoneOf(b.s, id, old) })
		list = append(list, slices.MinFunc(missed, func(x, y quorum.NodeID) int { return cmp.Compare(stays(x), stays(y)) }))
	}
	return list
}

// stuck returns each seat that one of some nodes must keep, although others are free to take it, because of the zones that those are in.
func stuck(s *meta.State, f placement.Fleet, ids quorum.List) (seats quorum.List) {
	f = f.Unlimited()
	b, lists := boundsOf(s), f.Repair(destinations(s))
	for e := range s.Ensembles() {
		list := destination(e)
		switch {
		case !slices.ContainsFunc(list, ids.Has):
			continue
		case e.ID == quorum.Root:
			list = b.trim(e, f.Spread(list))
		default:
			list = b.trim(e, lists[e.ID])
		}
		if slices.ContainsFunc(f.Nodes, func(n placement.Node) bool { return n.Role == placement.Open && !list.Has(n.ID) }) {
			seats = append(seats, slices.DeleteFunc(slices.Clone(list), func(id quorum.NodeID) bool { return !ids.Has(id) })...)
		}
	}
	return seats
}

// checkZonesWithout fails if a node's leaving would have more seats stuck, even once all the nodes that are down are back.
func checkZonesWithout(before, after *meta.State, n *meta.Node) error {
	count := func(s *meta.State) int { return len(stuck(s, fleet(s, nil).AllUp(), departed(s))) }
	if seats := count(after); seats > 0 && seats > count(before) {
		return errNoZoneFits(after, n)
	}
	return nil
}

// HealingLacksZones says why the peers of the nodes that are down, lost or leaving cannot all be replaced, if that is because of zones.
func HealingLacksZones(s *meta.State) error {
	return healing(s, func(s *meta.State, f placement.Fleet, ids quorum.List) error {
		if seats := stuck(s, f, ids); len(seats) > 0 {
			return errNoZoneFits(s, s.Node(seats[0]))
		}
		return nil
	})
}

func errNoZoneFits(s *meta.State, n *meta.Node) error {
	if quotas := s.Cluster.PeersIn; quotas != "" {
		return fmt.Errorf("moving all the peers of %s would break --peers-in %s; start a node in its zone, or change that setting", n.Name, quotas)
	}
	return fmt.Errorf("moving all the peers of %s would give another zone a majority, whose loss could then lose sales; "+
		"start a node in its zone or a new one, or choose that majority with `tutti set --peers-in`", n.Name)
}
