package root

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

const (
	// DefaultMaxMoves is how many ensembles may be changing their views at once, unless a
	// rebalance says otherwise.
	DefaultMaxMoves = 512
	// maxIncoming is how many ensembles one node may be copying at once.
	maxIncoming = 32

	// Each step makes an ensemble's clients wait for a moment, and costs every node some work.
	// To keep that out of the 99th percentile, steps go at a pace that would finish those that
	// remain in planTime: but no faster than one for each ensemble in sweepTime, and no slower
	// than slowestPace. They are begun every paceTick, or as often as the root decides.
	planTime    = 8 * time.Second
	sweepTime   = 4 * time.Second
	slowestPace = 5 * time.Millisecond
	paceTick    = 50 * time.Millisecond
	// longestTick is the most time for which one decision makes up.
	longestTick = 250 * time.Millisecond
)

// recordLeads records new leaders, and finishes the joint views that they report installed. It returns
// the ensembles whose learning views are installed: whether those go on is for move to decide.
func (r *Root) recordLeads(d *draft) (learned map[quorum.EnsembleID]bool) {
	var changed []meta.Record
	learned = map[quorum.EnsembleID]bool{}
	for _, id := range sortedKeys(r.leads) {
		e, l := d.Ensemble(id), r.leads[id]
		if e == nil {
			continue
		}
		next := *e
		if e.Leader.Less(l.Epoch) && d.Node(l.Epoch.Node) != nil {
			next.Leader = l.Epoch
		}
		goesOn := e.View.Changing() && l.Installed == e.View.Version && (e.View.Founding() || onCourse(e))
		if goesOn && e.View.Learning {
			learned[id] = true
			r.mustMove = true
		} else if goesOn {
			finish(&next, e.View.Finish())
			r.mustMove, r.mustEven = true, r.mustEven || !r.offers.copying[id]
			r.stepped = true
			delete(r.offers.copying, id)
			// A founding view cannot have a target, so it may be owed one now.
			r.mustPlan = r.mustPlan || e.View.Founding()
		}
		if !goesOn && e.View.Changing() && l.Stalled == e.View.Version {
			r.shunAdded(d.State, e, l.Founder)
		}
		if next.Leader != e.Leader || next.View.Version != e.View.Version {
			changed = append(changed, &next)
		}
	}
	clear(r.leads)
	d.put(changed...)
	return learned
}

func finish(e *meta.Ensemble, stable quorum.View) {
	if e.View = stable; !hasSteps(e) {
		e.Target = nil
	}
	if !e.View.Has(e.Preferred) {
		e.Preferred = e.View.Old[0]
	}
}

// mover takes ensembles one step towards their targets.
type mover struct {
	*meta.State
	bounds   zoneBounds
	room     int
	incoming map[quorum.NodeID]int
	// led counts each node's preferred leaderships.
	led     map[quorum.NodeID]int
	dead    map[quorum.NodeID]bool
	changed []meta.Record

	hears   func(quorum.NodeID) bool
	watches map[quorum.NodeID]watch
	// unheard is the nodes that a step would count on, once the root hears them.
	unheard quorum.List
}

// move aborts the changes of view that cannot or should not finish, and begins as many as the
// throttle allows. When nothing is left to move, it evens out the leaders.
func (r *Root) move(d *draft, committed *meta.State, learned map[quorum.EnsembleID]bool, hears func(quorum.NodeID) bool) {
	m := newMover(d.State)
	m.hears, m.watches = hears, r.health.watches
	var waiting []*meta.Ensemble
	busy, changing := false, false
	for e := range d.Ensembles() {
		busy, changing = busy || !settled(e), changing || e.View.Changing() || e.Revision >= draftRevision
		m.led[e.Preferred]++
		switch {
		case e.View.Founding():
			r.mustPlan = m.rescueRoot(e, &r.health) || r.mustPlan
		case e.View.Changing():
			m.review(e, learned[e.ID])
		case slices.ContainsFunc(e.Target, func(id quorum.NodeID) bool { return committed.Node(id) == nil }):
			// A node starts only when its join is answered, and a short list cannot serve without it.
		case !m.bounds.allow(e.View.Old, e.Target):
			// The steps so far have taken peers from a crowded zone, to which the rest would give them back.
			r.mustPlan, r.due = true, r.now
		case len(e.Target) > 0 && e.View.Version == committed.Ensemble(e.ID).View.Version:
			// A view that has only just finished is committed before the next one begins.
			waiting = append(waiting, e)
		}
	}
	paced := r.beginSteps(m, waiting)
	d.put(m.changed...)
	if r.mustEven && !busy && d.Ensemble(0) != nil {
		r.mustEven = false
		d.put(evenLeaders(d.State)...)
	}
	// A node that is to go, and has had to keep seats, may find takers for them once the lists have changed.
	if r.stepped && !changing && len(m.changed) == 0 && !paced {
		r.stepped = false
		if slices.ContainsFunc(departed(d.State), func(id quorum.NodeID) bool { return holdsAny(d.State, id) }) {
			r.mustPlan, r.due = true, r.now
		}
	}
	// A decision may leave a node empty or an ensemble free to go on; look again after it.
	if r.mustMove = len(d.written) > 0; r.mustMove {
		r.due = r.now
	} else if paced {
		r.mustMove, r.due = true, min(r.due, r.pacedUntil)
	}
	for _, id := range m.unheard {
		r.health.suspect(r.now, id)
		r.mustMove, r.due = true, min(r.due, r.now.Add(leases(d.State, listenEvery)))
	}
}

// beginSteps begins steps in ensembles that are waiting, and reports whether the pace held
// any back. Those that are short of a live peer go first, and are not paced.
// Nor does a rebalance's throttle keep a dead peer from being replaced.
func (r *Root) beginSteps(m *mover, waiting []*meta.Ensemble) (paced bool) {
	var routine []*meta.Ensemble
	remaining, withheld := 1, max(DefaultMaxMoves-cmp.Or(m.Cluster.MaxMoves, DefaultMaxMoves), 0)
	replacesDead := func(e *meta.Ensemble) bool {
		going := e.View.Old.Without(e.Target...)
		return m.live(going) < len(going)
	}
	for _, e := range waiting {
		if e.ID != quorum.Root && m.live(e.View.Old) == len(e.View.Old) {
			routine = append(routine, e)
			remaining += len(e.Target.Without(e.View.Old...))
		} else if m.room > 0 || e.ID == quorum.Root || m.room+withheld > 0 && replacesDead(e) {
			m.begin(e)
		}
	}
	if r.now < r.pacedUntil {
		return len(routine) > 0
	}
	before := m.room
	pace := min(slowestPace, max(planTime/time.Duration(remaining), sweepTime/time.Duration(m.Cluster.Ensembles)))
	steps := int(min(paceTick+r.now.Sub(r.pacedUntil), longestTick) / pace)
	// Ensembles with the same members move together, so that their steps share packets and syncs.
	slices.SortStableFunc(routine, func(a, b *meta.Ensemble) int { return cmp.Compare(copyset(a), copyset(b)) })
	for _, e := range routine {
		if room := m.room; room > 0 && steps > 0 {
			if m.begin(e); m.room < room {
				steps--
			}
		}
	}
	if m.room < before {
		r.pacedUntil = r.now.Add(paceTick)
	}
	return false
}

// copyset is the same for ensembles with the same members, in any order.
func copyset(e *meta.Ensemble) (sum quorum.NodeID) {
	for _, id := range e.View.Old {
		sum += id
	}
	return sum
}

func newMover(s *meta.State) *mover {
	m := &mover{
		State: s, bounds: boundsOf(s), room: cmp.Or(s.Cluster.MaxMoves, DefaultMaxMoves),
		incoming: map[quorum.NodeID]int{}, led: map[quorum.NodeID]int{}, dead: map[quorum.NodeID]bool{},
	}
	for _, n := range s.Nodes() {
		if !alive(n) && n.State != meta.Removed {
			m.dead[n.ID] = true
		}
	}
	return m
}

func (m *mover) live(list quorum.List) int {
	n := 0
	for _, id := range list {
		n += rank(!m.dead[id])
	}
	return n
}

// viable reports whether a joint view keeps to the zones' bounds, could be installed, and would serve meanwhile. The members that
// stay must be a majority of the new list by themselves, so that losing the new peer stops nothing.
// Failing that, as in the shortest lists, every one of them must be alive.
func (m *mover) viable(old, next quorum.List, answers func(quorum.NodeID) bool) bool {
	added, live := next.Without(old...), m.live
	if 2*m.live(old) <= len(old) {
		live = func(list quorum.List) int { return m.answering(list, answers) }
	}
	staying := live(next) - len(added)
	return m.live(added) == len(added) && 2*live(old) > len(old) &&
		(2*staying > len(next) || live(next) == len(next)) && m.bounds.allow(old, next)
}

// answering is live, plus the members that were declared lost and still answer. They are counted
// on only when there is no other way out.
func (m *mover) answering(list quorum.List, answers func(quorum.NodeID) bool) int {
	n := 0
	for _, member := range list {
		n += rank(!m.dead[member] || !m.Node(member).Down && answers(member))
	}
	return n
}

// listen reports whether the root hears a node. If not, it will watch the node and try again.
func (m *mover) listen(id quorum.NodeID) bool {
	heard := m.hears(id)
	if !heard && !m.unheard.Has(id) {
		m.unheard = append(m.unheard, id)
	}
	return heard
}

// review aborts a change of view that is no longer viable or planned, or else counts it
// against the throttle, and makes it joint if its learner is ready.
func (m *mover) review(e *meta.Ensemble, learned bool) {
	if onCourse(e) && m.viable(e.View.Old, e.View.New, func(quorum.NodeID) bool { return true }) {
		m.count(e.View)
		if learned {
			e = clone(e)
			e.View = e.View.Begin(e.View.New)
			m.changed = append(m.changed, e)
		}
		return
	}
	// Without a majority of the old list nothing would serve after an abort either, and it would make
	// the incoming peer delete what may be the last copy of a write.
	if e.ID != quorum.Root && !m.mostlyRunning(e.View.Old) {
		return
	}
	e = clone(e)
	if e.View = e.View.Abort(); !e.View.Has(e.Preferred) {
		e.Preferred = e.View.Old[0]
	}
	m.changed = append(m.changed, e)
}

// mostlyRunning reports whether most of a list is running. Nodes that die together are not all
// recorded as down by the same decision, so the root listens for any that it has cause to doubt.
func (m *mover) mostlyRunning(list quorum.List) bool {
	running := 0
	for _, id := range list {
		_, suspected := m.watches[id]
		doubted := suspected || m.dead[id]
		running += rank(!m.Node(id).Down && (!doubted || m.listen(id)))
	}
	return 2*running > len(list)
}

// onCourse reports whether a change of view is a step towards the ensemble's target.
func onCourse(e *meta.Ensemble) bool {
	added, dropped := e.View.New.Without(e.View.Old...), e.View.Old.Without(e.View.New...)
	overshoots := len(added) > len(dropped) && len(e.View.New) > len(e.Target)
	return !overshoots && len(added.Without(e.Target...)) == 0 && !slices.ContainsFunc(dropped, e.Target.Has)
}

func (m *mover) count(v quorum.View) {
	m.room--
	for _, id := range v.New.Without(v.Old...) {
		m.incoming[id]++
	}
}

// rescueRoot finishes the root's founding view when a member may never acknowledge it.
// The stable view has the same list and so the same quorums, one of which is committing
// this very decision. The missing member is then replaced like any other.
func (m *mover) rescueRoot(e *meta.Ensemble, h *health) bool {
	missing := func(id quorum.NodeID) bool { return h.verdict(id) >= absent || h.shunned[id] != 0 }
	if e.ID != quorum.Root || !slices.ContainsFunc(e.View.New, missing) {
		return false
	}
	e = clone(e)
	finish(e, e.View.FinishEarly())
	m.changed = append(m.changed, e)
	return true
}

// begin starts the best step that an ensemble can take now, if there is one.
func (m *mover) begin(e *meta.Ensemble) {
	next := m.bestStep(e)
	if next == nil {
		return
	}
	e = clone(e)
	e.View = e.View.AddLearners(next)
	m.count(e.View)
	m.prefer(e)
	m.changed = append(m.changed, e)
}

// bestStep returns the next list, or nil if no step is viable. A step adds at most one peer, and only the last makes the list shorter.
func (m *mover) bestStep(e *meta.Ensemble) (best quorum.List) {
	old := e.View.Old
	ins := e.Target.Without(old...)
	if len(ins) == 0 && m.viable(old, e.Target, m.listen) {
		return e.Target
	}
	bestPrice := 0
	for _, in := range ins {
		if m.incoming[in] >= maxIncoming && e.ID != quorum.Root {
			continue
		}
		outs := old.Without(e.Target...)
		if len(old) < len(e.Target) {
			outs = append(outs, 0)
		}
		for _, out := range outs {
			next := append(old.Without(out), in)
			if len(ins) == 1 && len(e.Target) < len(old) {
				next = e.Target
			}
			if price := m.price(e, next, out); m.viable(old, next, m.listen) && (best == nil || price < bestPrice) {
				best, bestPrice = next, price
			}
		}
	}
	return best
}

// price orders the steps towards a target: replace the dead first, then keep zones apart,
// then spare the leader, so that it hands over once, to a member that stays.
func (m *mover) price(e *meta.Ensemble, next quorum.List, out quorum.NodeID) int {
	return 100*rank(!m.dead[out]) + 2*inZoneOf(m.State, next[len(next)-1], next) + rank(out == e.Preferred)
}

// prefer picks who should lead an ensemble that has begun a step. The preferred leader
// changes if it is the one going or, on the last step, if another member leads clearly
// less. So leaders even out as the moves go, and not in one burst of handovers at the end.
func (m *mover) prefer(e *meta.Ensemble) {
	order := func(id quorum.NodeID) int {
		// The incoming peer can take over only after its copy, too late for a retiring leader.
		late := !e.View.Old.Has(id) && !e.View.New.Has(e.Preferred)
		// While the leaders' zone is down, its members stay preferred. The elections have spread those that stand in for them.
		outside := !m.InLeadersZone(id) || !e.Target.Has(id)
		return rank(outside)<<23 + rank(m.dead[id])<<22 + rank(!e.Target.Has(id))<<21 + rank(late)<<20 + m.led[id]
	}
	best := slices.MinFunc(e.View.New, func(a, b quorum.NodeID) int { return order(a) - order(b) })
	lastStep := e.ID != quorum.Root && e.Target.Same(e.View.New)
	if !e.View.New.Has(e.Preferred) || lastStep && m.led[best]+1 < m.led[e.Preferred] && m.InLeadersZone(best) == m.InLeadersZone(e.Preferred) {
		m.led[e.Preferred]--
		m.led[best]++
		e.Preferred = best
	}
}
