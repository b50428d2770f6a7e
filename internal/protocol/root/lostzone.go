package root

import (
	"maps"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// The loss of one zone is a failure that the cluster is built to survive, so it is healed however many nodes it takes. Lists
// stay within the zones' limits meanwhile: of five peers in three zones, two each are in those that remain, and the fifth stays
// where it was. The nodes are noted as displaced, and get peers again once the zone is back.

// lostZone returns the zone that has most of its nodes down, or "". Of several it returns the one with the most.
func lostZone(s *meta.State) (lost string) {
	all, down := map[string]int{}, map[string]int{}
	for _, n := range s.Nodes() {
		if n.State < meta.Lost {
			all[n.Zone]++
			down[n.Zone] += rank(n.Down)
		}
	}
	if len(all) < 3 && len(s.Cluster.PeersIn.Counts()) < 2 {
		return "" // Nobody has planned to do without one.
	}
	most := 1 // One node is healed like any other.
	for _, zone := range slices.Sorted(maps.Keys(all)) {
		if zone != "" && 2*down[zone] > all[zone] && down[zone] > most {
			lost, most = zone, down[zone]
		}
	}
	return lost
}

// GivenUpZone returns the lost zone if its healing has begun, or else "".
func GivenUpZone(s *meta.State) string {
	lost := lostZone(s)
	if slices.ContainsFunc(s.Nodes(), func(n *meta.Node) bool { return n.Displaced && n.Down && n.Zone == lost }) {
		return lost
	}
	return ""
}

// gone reports whether the root does without a node: it is lost, or has been down for so long that it is being healed.
func (h *health) gone(n *meta.Node) bool {
	return n.State == meta.Lost || n.State < meta.Lost && n.Down && (n.Displaced || h.verdict(n.ID) == healed)
}

// lostQuota returns a zone of --peers-in that the others stand in for, or "". That begins once most of its nodes are gone, if
// any is lost. Lost nodes stop counting as they are emptied, so it lasts while a displaced one is gone and too few are left.
// Unlike a zone that is only down, this one gives peers to any node that joins it.
func (h *health) lostQuota(s *meta.State) string {
	quotas, gone, left := s.Cluster.PeersIn.Counts(), map[string]int{}, map[string]int{}
	for _, n := range s.Nodes() {
		gone[n.Zone] += rank(h.gone(n))
		left[n.Zone] += rank(!h.gone(n) && n.State != meta.Removed)
	}
	for _, n := range s.Nodes() {
		begins, lasts := n.State == meta.Lost && gone[n.Zone] > left[n.Zone], n.Displaced && left[n.Zone] < quotas[n.Zone]
		if quotas[n.Zone] > 0 && h.gone(n) && (begins || lasts) {
			return n.Zone
		}
	}
	return ""
}

// displaceLostQuota notes the nodes that other zones stand in for. It comes before a plan, whose bounds go by the records alone.
func (r *Root) displaceLostQuota(d *draft) {
	var displaced []meta.Record
	lost := r.health.lostQuota(d.State)
	for _, n := range d.Nodes() {
		replaced := n.State == meta.Lost && named(d.State, n.Name).State < meta.Lost
		if lost != "" && n.Zone == lost && r.health.gone(n) && !n.Displaced && !replaced {
			n = clone(n)
			n.Displaced, displaced = true, append(displaced, n)
		}
	}
	d.put(displaced...)
}

// healZone gives up on the overdue nodes of the lost zone, and reports whether there were any.
func (r *Root) healZone(d *draft, overdue quorum.List) (found bool) {
	var displaced []meta.Record
	lost := lostZone(d.State)
	for _, id := range overdue {
		n := d.Node(id)
		if lost == "" || n.Zone != lost {
			continue
		}
		r.health.watches[id], r.mustPlan, found = watch{healed, r.health.watches[id].since}, true, true
		if !n.Displaced && n.State == meta.Active && holdsAny(d.State, id) {
			n = clone(n)
			n.Displaced, displaced = true, append(displaced, n)
		}
	}
	d.put(displaced...)
	return found
}

// awaitRestOfZone begins the wait for healing again for the rest of a zone, when one of its displaced nodes is back. The
// others are probably starting too. Their records are written again, since that is what Downtimes go by.
func (r *Root) awaitRestOfZone(d *draft, judged []meta.Record) {
	returning := map[string]bool{}
	for _, rec := range judged {
		if n := rec.(*meta.Node); n.Displaced && !n.Down {
			returning[n.Zone] = true
		}
	}
	var awaited []meta.Record
	for _, n := range d.Nodes() {
		if n.Displaced && n.Down && n.State < meta.Lost && returning[n.Zone] {
			r.health.watches[n.ID], awaited = watch{down, r.now}, append(awaited, clone(n))
		}
	}
	d.put(awaited...)
}

// returned lists the displaced nodes that are back, once none of the others is awaited any more.
func (h *health) returned(s *meta.State) (back quorum.List) {
	for _, n := range s.Nodes() {
		switch {
		case !n.Displaced || n.State != meta.Active:
		case n.Down && h.verdict(n.ID) != healed:
			return nil
		case !n.Down && n.Zone != GivenUpZone(s):
			back = append(back, n.ID)
		}
	}
	return back
}

// keepPeersOf calls off the moves that have not begun, and that would only take peers off some nodes.
func keepPeersOf(s *meta.State, ids quorum.List, lists []quorum.List) {
	if len(ids) == 0 {
		return
	}
	for i, list := range lists {
		v := s.Ensemble(quorum.EnsembleID(i)).View
		if dropped := v.Old.Without(list...); !v.Changing() && len(dropped) > 0 && len(dropped.Without(ids...)) == 0 {
			lists[i] = v.Old
		}
	}
}

// resettled returns the records of displaced nodes, once a rebalance has been planned for them.
func resettled(s *meta.State, ids quorum.List) (records []meta.Record) {
	for _, id := range ids {
		n := clone(s.Node(id))
		n.Displaced, records = false, append(records, n)
	}
	return records
}
