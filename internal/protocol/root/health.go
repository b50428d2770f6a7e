package root

import (
	"slices"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// These waits are in leases.
const (
	// listenEvery is how often the root checks on the nodes that it watches.
	listenEvery = 0.25
	// downAfter is how long the root must fail to hear a node that its neighbours cannot.
	downAfter = 2
	// replanAfter is how long a plan waits for a down node: long enough for a restart.
	replanAfter = 20
	// heirWait is how long a lost node's peers are kept for an heir. A node that comes back
	// empty has its old id declared lost first, because the root may need that to admit it.
	heirWait = 6
	// healEvery is the least time between starting to heal one node and the next.
	healEvery = 10
	// shunFor is how long no move is planned onto a node after one has stood still there.
	shunFor = 96
	// shunFounderFor is the same for a founder. Founders are named one at a time, 96 leases apart,
	// and the first must not be back in the list before the last has left it.
	shunFounderFor = 4 * 96
	// founderReturn is how long a founder that has been down is given to catch up, before it can be blamed for a delay.
	founderReturn = 96
)

// verdict is how far the root has gone in doing without a node.
type verdict uint8

const (
	suspected verdict = iota // reported silent
	down                     // recorded as down
	absent                   // down for so long that plans no longer count on it
	healed                   // down for so long that its peers are being replaced
)

type watch struct {
	verdict verdict
	// since is when it was reported silent or, once down, when this term first knew that.
	since mono.Time
}

// health is the root's own watch on the nodes that may be down.
type health struct {
	watching quorum.List // shared with callers, so replaced rather than modified
	watches  map[quorum.NodeID]watch
	resumed  bool
	nextHeal mono.Time
	rollCall rollCall
	// bequests has the nodes lost just now, and until when their peers wait for an heir.
	bequests map[quorum.NodeID]mono.Time
	// shunned has the nodes on which a move has lately stood still, and until when they get no more.
	// stalled has the ensembles whose moves the next plan must call off for that reason.
	shunned map[quorum.NodeID]mono.Time
	stalled map[quorum.EnsembleID]bool
	// leftOut has those that are shunned as founders, which ends when nothing is being founded any more.
	leftOut quorum.List
	// blameFrom is when a founding view that is held up can no longer be put down to a founder's having been down.
	blameFrom mono.Time
}

// suspect starts to watch a node, and reports whether that is new.
func (h *health) suspect(now mono.Time, id quorum.NodeID) bool {
	if _, ok := h.watches[id]; ok || len(h.watches) >= meta.MaxNodes {
		return false
	}
	h.watches[id] = watch{since: now}
	return true
}

func (h *health) verdict(id quorum.NodeID) verdict { return h.watches[id].verdict }

// resume starts again the waits that the last leader may have been in the middle of.
func (h *health) resume(now mono.Time, s *meta.State) {
	h.resumed = true
	h.blameFrom = now.Add(leases(s, replanAfter)) // A founder may only just have returned.
	founding := anyFounding(s)
	for _, n := range s.Nodes() {
		if n.Shunned {
			h.shun(now, s, n.ID, founding)
		}
		if n.Down {
			h.suspect(now, n.ID)
		}
		if n.State == meta.Lost {
			h.bequests[n.ID] = now.Add(leases(s, heirWait))
		}
	}
}

// checkHealth sets and clears Down, and gives up on nodes that stay down.
func (r *Root) checkHealth(d *draft, hears func(quorum.NodeID) bool) {
	h := &r.health
	var changed []meta.Record
	for _, id := range sortedKeys(h.watches) {
		n := d.Node(id)
		if n == nil || n.State == meta.Removed {
			delete(h.watches, id)
		} else if isDown := r.judge(d.State, n, hears(id)); isDown != n.Down {
			n = clone(n)
			n.Down = isDown
			changed, r.mustPlan = append(changed, n), true
		}
	}
	d.put(changed...)
	r.awaitRestOfZone(d, changed)
	if h.watching = sortedKeys(h.watches); len(h.watching) > 0 {
		r.heal(d)
		r.due = min(r.due, r.now.Add(leases(d.State, listenEvery)))
	}
}

// recordLost records the nodes reported lost, and ends the waits for heirs that are over.
func (r *Root) recordLost(d *draft) {
	for _, id := range sortedKeys(r.lost) {
		if n := d.Node(id); n != nil && n.State < meta.Lost {
			d.put(withState(n, meta.Lost))
			r.health.bequests[id], r.mustPlan = r.now.Add(leases(d.State, heirWait)), true
		}
	}
	clear(r.lost)
	for id, until := range r.health.bequests {
		if r.now < until {
			r.due = min(r.due, until)
		} else {
			delete(r.health.bequests, id)
			r.removeEmptyNodes(d)
			r.mustPlan = true
		}
	}
}

// shunAdded has a move called off that stands still, and planned round the node that it adds. The root hears
// that node, or the move would have been aborted. But it may lose large packets, or not hear the ensemble.
// A founding view adds all its members, so there it is only the founder that has been reported.
func (r *Root) shunAdded(s *meta.State, e *meta.Ensemble, founder quorum.NodeID) {
	for _, id := range e.View.New.Without(e.View.Old...) {
		if !e.View.Founding() || id == founder {
			r.health.shun(r.now, s, id, e.View.Founding())
		}
	}
	r.health.stalled[e.ID], r.mustPlan = true, true
}

func (h *health) shun(now mono.Time, s *meta.State, id quorum.NodeID, asFounder bool) {
	until := now.Add(leases(s, shunFor))
	if asFounder {
		until, h.leftOut = now.Add(leases(s, shunFounderFor)), append(h.leftOut.Without(id), id)
	}
	h.shunned[id] = max(h.shunned[id], until)
}

func anyFounding(s *meta.State) bool {
	for e := range s.Ensembles() {
		if e.View.Founding() {
			return true
		}
	}
	return false
}

// endShunning lets plans try nodes again, since there may be no other place for a peer that must move.
func (r *Root) endShunning(s *meta.State) {
	if h := &r.health; len(h.leftOut) > 0 && !anyFounding(s) {
		// They may only have been busy, and as learners they hold nothing up.
		for _, id := range h.leftOut {
			delete(h.shunned, id)
		}
		h.leftOut, r.mustPlan = nil, true
	}
	for id, until := range r.health.shunned {
		if r.now < until {
			r.due = min(r.due, until)
		} else {
			delete(r.health.shunned, id)
			r.mustPlan = true
		}
	}
}

// recordRoom records which nodes are overfull. Such a node would never finish a copy.
func (r *Root) recordRoom(d *draft) {
	var changed []meta.Record
	for _, id := range sortedKeys(r.overfull) {
		if n := d.Node(id); n != nil && n.Overfull != r.overfull[id] {
			n = clone(n)
			n.Overfull = r.overfull[id]
			changed = append(changed, n)
			r.mustPlan = true
		}
	}
	clear(r.overfull)
	d.put(changed...)
}

// recordAside records which nodes are set aside. That guides later plans, and calls off no move:
// overload sets sound nodes aside too.
func (r *Root) recordAside(d *draft) {
	var changed []meta.Record
	for _, id := range sortedKeys(r.aside) {
		if n := d.Node(id); n != nil && n.Aside != r.aside[id] {
			n = clone(n)
			n.Aside = r.aside[id]
			changed = append(changed, n)
			r.mustPlan = r.mustPlan || !n.Aside && len(r.interrupted.missed) > 0
		}
	}
	clear(r.aside)
	d.put(changed...)
}

// judge updates the watch on a node, and reports whether the node is down.
func (r *Root) judge(s *meta.State, n *meta.Node, heard bool) bool {
	if heard {
		if n.Down {
			r.health.blameFrom = r.now.Add(leases(s, founderReturn))
		}
		delete(r.health.watches, n.ID)
		return false
	}
	w := r.health.watches[n.ID]
	switch silence := r.now.Sub(w.since); {
	case w.verdict == suspected && (n.Down || silence >= leases(s, downAfter)):
		w = watch{down, r.now}
	case w.verdict == down && silence >= leases(s, replanAfter):
		w.verdict, r.mustPlan = absent, true
	}
	r.health.watches[n.ID] = w
	return w.verdict >= down
}

// heal picks the next node whose peers are to be replaced, if it is time for one. Those of a lost zone go together.
func (r *Root) heal(d *draft) {
	s, h := d.State, &r.health
	if s.Cluster.HealAfter == 0 || r.now < h.nextHeal {
		return
	}
	var overdue quorum.List
	for _, id := range h.watching {
		w := h.watches[id]
		downFor := r.now.Sub(w.since)
		if downFor >= leases(s, healEvery) {
			// No sooner, since the node may have returned while the root had no leader to record that.
			downFor = max(downFor, r.Downtimes.of(r.now, id))
		}
		if (w.verdict == down || w.verdict == absent) && downFor >= s.Cluster.HealAfter {
			overdue = append(overdue, id)
		}
	}
	if len(overdue) == 0 {
		return
	}
	h.nextHeal = r.now.Add(leases(s, healEvery))
	if outage(s) || !h.rollCall.repeat(r.now, s, h) {
		return
	}
	if r.healZone(d, overdue) {
		return
	}
	for _, id := range overdue {
		h.watches[id], r.mustPlan = watch{healed, h.watches[id].since}, true
		if holdsAny(s, id) {
			return
		}
	}
}

// HealingHeldBack reports whether healing is on, but will move no peers while so many nodes are down.
func HealingHeldBack(s *meta.State) bool {
	return s.Cluster.HealAfter > 0 && slices.ContainsFunc(s.Nodes(), func(n *meta.Node) bool { return n.Down && n.State < meta.Lost }) && outage(s)
}

// smallestOutage is the fewest nodes whose failure can be an outage.
const smallestOutage = 3

// outage reports whether so much of the fleet is down that the cause is more likely a
// network or a power feed than the machines. Copying all their data would only add load,
// and they will probably be back. Nodes that hold nothing any more do not count, and nor does a lost zone.
func outage(s *meta.State) bool {
	dead, all, lost := 0, 0, lostZone(s)
	for _, n := range s.Nodes() {
		if lost != "" && n.Zone == lost {
			continue
		}
		if alive(n) {
			all++
		} else if n.State < meta.Lost && holdsAny(s, n.ID) {
			dead++
			all++
		}
	}
	return dead >= smallestOutage && 5*dead >= all
}

// removeEmptyNodes removes the leaving and lost nodes that hold nothing. It looks at
// committed views only: a node is refused once it is removed, and until the view that
// retires it is committed, the root itself may need it.
func (r *Root) removeEmptyNodes(d *draft) {
	if d.AwaitsCensus() {
		return // Peers may hold views that name them.
	}
	var removed []meta.Record
	for _, n := range d.Nodes() {
		// A wiped node reports its loss just before it joins. Ending its removal in between would
		// let it join as a new, active node.
		awaitsReplacement := n.ReplacementState == meta.Leaving && r.health.bequests[n.ID] != 0
		if departing(n) && !awaitsReplacement && !standsIn(d.State, n) && !holdsAny(d.State, n.ID) {
			removed = append(removed, withState(n, meta.Removed))
		}
	}
	d.put(removed...)
}

func departing(n *meta.Node) bool { return n.State == meta.Leaving || n.State == meta.Lost }

// holdsAny reports whether a node is in some view or target.
func holdsAny(s *meta.State, id quorum.NodeID) bool {
	for e := range s.Ensembles() {
		if e.View.Has(id) || e.Target.Has(id) {
			return true
		}
	}
	return false
}
