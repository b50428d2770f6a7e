package root

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/placement"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Genesis returns the records that init hands to every founding node: the settings, the
// nodes, and the root's first view. The order of the nodes does not matter. c.Required is the least version that will do.
func Genesis(c meta.Cluster, nodes []*meta.Node) (meta.Delta, error) {
	switch {
	case c.ID == 0:
		return meta.Delta{}, errors.New("the cluster needs an id")
	case c.Ensembles < 1 || c.Ensembles > slot.Count:
		return meta.Delta{}, fmt.Errorf("the number of ensembles must be from 1 to %d", slot.Count)
	case c.Peers < 1 || c.Peers > quorum.MaxPeers:
		return meta.Delta{}, fmt.Errorf("the number of peers must be from 1 to %d", quorum.MaxPeers)
	case c.Lease <= 0 || c.HealAfter < 0:
		return meta.Delta{}, errors.New("the lease must be positive, and the time before healing not negative")
	case len(nodes) < 1 || len(nodes) > meta.MaxNodes:
		return meta.Delta{}, fmt.Errorf("a cluster needs from 1 to %d nodes", meta.MaxNodes)
	}
	if err := checkResumeAfter(c.ResumeAfter, min(c.Peers, len(nodes))); err != nil {
		return meta.Delta{}, err
	}
	version, err := foundingVersion(c, nodes)
	if err != nil {
		return meta.Delta{}, err
	}
	c.Revision, c.Version, c.Required = 0, version, version
	records := []meta.Record{&c}
	names, ids := map[string]bool{}, map[quorum.NodeID]bool{}
	for _, n := range nodes {
		if n.ID == 0 || n.Name == "" {
			return meta.Delta{}, errAnonymous
		}
		if names[n.Name] || ids[n.ID] {
			return meta.Delta{}, fmt.Errorf("two nodes have the name or the id of %s; give each its own name and data directory", n.Name)
		}
		names[n.Name], ids[n.ID] = true, true
		n = withState(n, meta.Active)
		n.Revision, n.Down, n.Versions.Stamp = 0, false, version
		records = append(records, n)
	}
	s, _ := new(meta.State).Merge(meta.Delta{Records: records})
	if err := checkZoning(s, c.Zoning); err != nil {
		return meta.Delta{}, fmt.Errorf("%w. To leave the choice of zones to the cluster, give --peers-in '' --leaders-in ''", err)
	}
	first := fleet(s, nil).Spread(nil)
	s, _ = s.Merge(meta.Delta{Records: []meta.Record{founded(quorum.Root, first, first[0], 0)}})
	return s.Since(0), nil
}

func founded(id quorum.EnsembleID, list quorum.List, preferred quorum.NodeID, generation uint32) *meta.Ensemble {
	return &meta.Ensemble{ID: id, View: quorum.View{Version: 1, New: list, Generation: generation}, Preferred: preferred}
}

// fleet describes the nodes to the planner. Without h, none is being healed, and overfull nodes are
// open, because an operator's rebalance must be able to take peers off them. Any move that it
// plans onto one is called off by the fixer.
func fleet(s *meta.State, h *health) placement.Fleet {
	f := placement.Fleet{Peers: s.Cluster.Peers, Zoning: s.Cluster.Zoning}
	rooms, givenUp := roomsOf(s), ""
	if h != nil {
		givenUp = GivenUpZone(s)
		f.LostZone = cmp.Or(h.lostQuota(s), givenUp)
	}
	for _, n := range s.Nodes() {
		role := placement.Open
		switch {
		case n.State == meta.Removed:
			continue
		case h != nil && h.bequests[n.ID] != 0:
			role = placement.Fixed
		case n.State == meta.Active && h != nil && h.verdict(n.ID) == healed:
			role = placement.Away
		case n.State == meta.Lost || h != nil && h.verdict(n.ID) == healed:
			role = placement.Gone
		case n.State != meta.Active:
			role = placement.Leaving
		case n.Down || h != nil && (n.Overfull || h.shunned[n.ID] != 0):
			role = placement.Fixed
		case givenUp != "" && n.Zone == givenUp:
			role = placement.Fixed // Or the few that are left there would get the peers of all.
		}
		f.Nodes = append(f.Nodes, placement.Node{ID: n.ID, Zone: n.Zone, Role: role, Slow: n.Aside, Room: rooms.of(n), Holds: n.State != meta.Active && holdsAny(s, n.ID)})
	}
	return f
}

// destinations returns the planned list of each ensemble but the root.
func destinations(s *meta.State) []quorum.List {
	lists := make([]quorum.List, 0, s.Cluster.Ensembles)
	for e := range s.Ensembles() {
		if e.ID != quorum.Root {
			lists = append(lists, destination(e))
		}
	}
	return lists
}

// plan brings every target into line with the nodes' states.
func (r *Root) plan(d *draft) {
	f := fleet(d.State, &r.health)
	if d.Ensemble(0) == nil {
		found(d, f)
		return
	}
	fix := newFixer(d.State, &r.health)
	for _, id := range r.shrunk {
		fix.unfit[id] = r.health.verdict(id) // The moves onto it are called off, and planned afresh.
	}
	r.shrunk = nil
	rootList := f.Spread(fix.list(d.Ensemble(quorum.Root)))
	lists := make([]quorum.List, d.Cluster.Ensembles)
	for i := range lists {
		lists[i] = fix.list(d.Ensemble(quorum.EnsembleID(i)))
	}
	shortenSalvaged(d.State, f, lists)
	resumes := r.interrupted.update(r.now, d.State, &r.health, fix.missed)
	returned := r.health.returned(d.State)
	keepPeersOf(d.State, returned, lists)
	switch {
	case fix.unbalanced || resumes || len(returned) > 0:
		lists = f.Rebalance(lists)
		r.interrupted.add(r.now, f.Owed(lists))
	case fix.repairable:
		lists = f.Repair(lists)
	}
	fix.keepFoundingListsWhole(r.now, lists)
	d.put(retarget(d.State, rootList, lists)...)
	d.put(resettled(d.State, returned)...)
	r.mustEven = r.mustEven || fix.leaderLeaving
}

// shortenSalvaged takes the lists that have kept every copy after a loss back to the usual length.
func shortenSalvaged(s *meta.State, f placement.Fleet, lists []quorum.List) {
	for i, list := range f.Shorten(lists) {
		if s.Ensemble(quorum.EnsembleID(i)).View.Generation != s.Cluster.Generation {
			lists[i] = list
		}
	}
}

// keepFoundingListsWhole gives missing founders back the places that no other node has taken. Their ensembles then
// wait, since a shorter list would confirm writes on fewer disks than the operator has asked for. Nor does a list
// grow before it is founded, since it would then wait for more founders than there need ever be at once.
func (fix *fixer) keepFoundingListsWhole(now mono.Time, lists []quorum.List) {
	for i, planned := range lists {
		e := fix.s.Ensemble(quorum.EnsembleID(i))
		if !e.View.Founding() || Salvaging(fix.s, e) {
			continue
		}
		awaited := e.View.New
		if now >= fix.health.blameFrom {
			awaited = awaited.Without(fix.obstructing[e.ID]...)
		}
		lists[i] = cutDown(fillUp(planned, awaited), e.View.New)
	}
}

// fillUp returns a list that has been made as long as another, with members of that.
func fillUp(list, from quorum.List) quorum.List {
	return slices.Concat(list, from.Without(list...))[:max(len(list), len(from))]
}

// cutDown returns a list that is no longer than another. It keeps all the members that they share.
func cutDown(list, to quorum.List) quorum.List {
	added := list.Without(to...)
	return list.Without(added[:max(0, len(list)-len(to))]...)
}

// resumeWithin is how soon a node must be back for a rebalance to go on by itself. Data should not start
// to move long after anybody has asked for that.
const resumeWithin = 10 * time.Minute

// interruption is the nodes that a rebalance waits for. Their records say so too, but not since when.
type interruption struct {
	missed quorum.List
	until  mono.Time
}

// add waits for some more nodes, and starts the wait again if there are any.
func (i *interruption) add(now mono.Time, missed quorum.List) {
	if len(missed) > 0 {
		i.missed = append(i.missed, missed.Without(i.missed...)...)
		i.until = now.Add(resumeWithin)
	}
}

// awaited returns the nodes whose records say that a rebalance waits for them.
func awaited(s *meta.State) (ids quorum.List) {
	for _, n := range s.Nodes() {
		if n.Awaited {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

func (i *interruption) lapsed(now mono.Time) bool { return len(i.missed) > 0 && now >= i.until }

// update takes the nodes for which moves have just been called off, and reports whether one is back.
func (i *interruption) update(now mono.Time, s *meta.State, h *health, missed quorum.List) (resumes bool) {
	// These were noted by the last term, or by Rebalance.
	noted := awaited(s).Without(i.missed...)
	if i.lapsed(now) {
		i.missed = nil
	}
	// CancelMoves takes the notes off their records.
	i.missed = slices.DeleteFunc(i.missed, func(id quorum.NodeID) bool { return !s.Node(id).Awaited })
	i.add(now, noted)
	i.add(now, missed)
	i.missed = slices.DeleteFunc(i.missed, func(id quorum.NodeID) bool {
		// A machine that comes back with an empty disk has a new id.
		n := named(s, s.Node(id).Name)
		if mayReturn(n, h) || n.Aside && open(n) {
			return false
		}
		resumes = resumes || open(n)
		return true
	})
	return resumes
}

// mayReturn reports whether a fault keeps a node from taking peers. Being overfull is not one, since the
// moves may have caused that, and would again.
func mayReturn(n *meta.Node, h *health) bool {
	return n.Down || h.shunned[n.ID] != 0 || n.State >= meta.Lost
}

func found(d *draft, f placement.Fleet) {
	lists := f.Found(d.Cluster.Ensembles)
	// Nodes may have failed or joined by now. The root's list is as long as it was at init.
	whole := destination(d.Ensemble(quorum.Root))
	for i := range lists {
		lists[i] = cutDown(fillUp(lists[i], whole), whole)
	}
	records := make([]meta.Record, len(lists))
	for i, preferred := range f.Leaders(lists, nil) {
		e := founded(quorum.EnsembleID(i), lists[i], preferred, d.Cluster.Generation)
		e.Closed = d.Cluster.Restoring != 0
		records[i] = e
	}
	d.put(records...)
}

// retarget returns the records that head each ensemble for its new list.
func retarget(s *meta.State, rootList quorum.List, lists []quorum.List) []meta.Record {
	var records []meta.Record
	bounds := boundsOf(s)
	for e := range s.Ensembles() {
		list := rootList
		if e.ID != quorum.Root {
			list = lists[e.ID]
		}
		if !e.View.Founding() {
			list = bounds.trim(e, replaceBeforeGrowing(s, e, list))
		} else if Salvaging(s, e) {
			list = keepCopies(e.View.New, list)
		}
		switch {
		case len(list) == 0 || list.Same(destination(e)):
		case !e.View.Founding():
			records = append(records, withTarget(e, list))
		case e.ID != quorum.Root:
			records = append(records, refound(e, list, e.View.Generation))
		}
	}
	return records
}

// keepCopies returns a founding list that has all the holders, and is filled up from the planned one.
// After a loss any of them may have the last copy of a write, which it would delete if it were left
// out. So only AcceptLoss leaves one out, and those that are to move do so once the ensemble serves.
func keepCopies(holders, planned quorum.List) quorum.List {
	list := fillUp(holders, planned)
	return list[:min(len(list), quorum.MaxPeers)]
}

// replaceBeforeGrowing gives lost members' places to the nodes that would have lengthened a
// short list. Adding to a list with a dead member would leave those that stay without a majority.
func replaceBeforeGrowing(s *meta.State, e *meta.Ensemble, list quorum.List) quorum.List {
	lost := list.Without(survivors(s, list)...)
	return list.Without(lost[:max(0, min(len(lost), len(list)-len(e.View.Old)))]...)
}

// refound gives an ensemble a new founding view. Between two founding views nothing has
// to be carried over, because no client is served under either.
func refound(e *meta.Ensemble, list quorum.List, generation uint32) *meta.Ensemble {
	e = clone(e)
	e.Closed = e.Closed || generation > e.View.Generation
	e.View, e.Target = quorum.View{Version: e.View.Version + 1, New: list, Generation: generation}, nil
	if !list.Has(e.Preferred) {
		e.Preferred = list[int(e.ID)%len(list)]
	}
	return e
}

// fixer takes out of planned lists the nodes that the plan can no longer count on, and
// notes how much work that leaves for the planner.
type fixer struct {
	s      *meta.State
	bounds zoneBounds
	// unfit is the nodes that may not be added to a list, and heirs the nodes that came
	// back empty under the names of lost ones.
	unfit        map[quorum.NodeID]verdict
	heirs        map[quorum.NodeID]quorum.NodeID
	open, active int
	health       *health

	repairable, unbalanced, leaderLeaving bool
	// missed has the nodes that were to get peers by a rebalance or from a lost node, and may yet take them.
	missed quorum.List
	// heirsRoom has how many more peers an heir can take, if it is smaller than the node that it replaces.
	heirsRoom map[quorum.NodeID]int
	// absentHeirs is like heirs, for those that a fault keeps from taking peers.
	absentHeirs map[quorum.NodeID]quorum.NodeID
	// rezoned has the lost nodes whose names have passed to nodes in other zones, where their peers may not fit.
	rezoned quorum.List
	// obstructing has the founders that have been taken out of each list for holding it up, although they run.
	obstructing map[quorum.EnsembleID]quorum.List
}

func newFixer(s *meta.State, h *health) *fixer {
	fix := &fixer{s: s, bounds: boundsOf(s), health: h, unfit: map[quorum.NodeID]verdict{}, heirs: map[quorum.NodeID]quorum.NodeID{},
		absentHeirs: map[quorum.NodeID]quorum.NodeID{}, obstructing: map[quorum.EnsembleID]quorum.List{}}
	for _, n := range s.Nodes() {
		fix.active += rank(n.State == meta.Active)
		if open(n) && h.shunned[n.ID] == 0 {
			fix.open++
		} else if v := h.verdict(n.ID); n.State != meta.Removed && (n.State != meta.Active || v >= absent || n.Overfull || h.shunned[n.ID] != 0) {
			fix.unfit[n.ID] = v
		}
		if n.State != meta.Lost {
			continue
		}
		switch heir := named(s, n.Name); {
		case heir.State == meta.Active && mayReturn(heir, h):
			fix.absentHeirs[n.ID] = heir.ID
		case standsIn(s, heir) && !mayReturn(heir, h) && !heir.Overfull:
			fix.heirs[n.ID] = heir.ID
		case !open(heir):
		case heir.Zone == n.Zone:
			fix.heirs[n.ID] = heir.ID
		case h.bequests[n.ID] == 0:
			fix.rezoned = append(fix.rezoned, n.ID)
		}
	}
	for _, heir := range fix.heirs {
		delete(fix.unfit, heir)
	}
	fix.heirsRoom = roomOfSmallerHeirs(s, fix.heirs)
	return fix
}

// standsIn reports whether a node that is to go must first take the peers of a lost one of its name, since too few others remain.
func standsIn(s *meta.State, heir *meta.Node) bool {
	active, succeeds := 0, false
	for _, n := range s.Nodes() {
		active += rank(n.State == meta.Active)
		succeeds = succeeds || n.State == meta.Lost && n.Name == heir.Name
	}
	return (heir.State == meta.Draining || heir.State == meta.Leaving) && succeeds && active < s.Cluster.Peers
}

// inherit returns the list with each lost node's place given to its heir.
func (fix *fixer) inherit(list quorum.List) quorum.List {
	for i, id := range list {
		if heir, ok := fix.heirs[id]; ok && !list.Has(heir) {
			if room, limited := fix.heirsRoom[heir]; limited && room <= 0 {
				continue
			} else if limited {
				fix.heirsRoom[heir]--
			}
			list = slices.Clone(list)
			list[i] = heir
		}
	}
	return list
}

func (fix *fixer) list(e *meta.Ensemble) quorum.List {
	// The bounds may have changed since the target was planned. A member that thereby keeps its seat needs another taker.
	list := fix.inherit(fix.bounds.trim(e, destination(e)))
	for _, id := range list {
		v, unfit := fix.unfit[id]
		if !unfit {
			continue
		}
		n := fix.s.Node(id)
		fix.repairable = fix.repairable || n.State != meta.Active || v == healed
		fix.unbalanced = fix.unbalanced || fix.rezoned.Has(id)
		fix.leaderLeaving = fix.leaderLeaving || n.State != meta.Active && e.Preferred == id
		switch {
		case e.View.Founding():
			// A founding view cannot be aborted and needs all its members, so others take the places
			// of the missing. After a loss, though, a down member may hold the last copy.
			// One that only holds the view up is left out while most of a whole list remains.
			holdsUp := fix.health.stalled[e.ID] && fix.health.shunned[id] != 0 && 2*(len(list)-1) > min(fix.s.Cluster.Peers, fix.active)
			if n.State == meta.Lost || (v >= absent || holdsUp) && e.View.Generation == fix.s.Cluster.Generation {
				if list = list.Without(id); alive(n) {
					fix.obstructing[e.ID] = append(fix.obstructing[e.ID], id)
				}
			}
		case open(n) && e.View.Has(id) && !fix.health.stalled[e.ID]:
			// The node is only shunned, and this copy may well get through.
		case !e.View.Old.Has(id):
			list = fix.callOff(e, list, id)
		case n.State == meta.Lost && fix.open < len(list):
			// There are too few nodes to replace everyone, so a member that works stays instead.
			if working := survivors(fix.s, e.View.Old.Without(list...)); len(working) > 0 {
				list = append(list.Without(id), working[0])
			}
		}
	}
	for _, id := range list {
		if heir, absent := fix.absentHeirs[id]; absent {
			fix.miss(heir)
		}
	}
	fix.repairable = fix.repairable || len(list) < fix.s.Cluster.Peers && fix.open > 0
	return list
}

func (fix *fixer) miss(id quorum.NodeID) {
	if !fix.missed.Has(id) {
		fix.missed = append(fix.missed, id)
	}
}

// callOff takes an incoming node out of a planned list, and keeps a member that was to go.
func (fix *fixer) callOff(e *meta.Ensemble, list quorum.List, id quorum.NodeID) quorum.List {
	outgoing := e.View.Old.Without(list...)
	if list = list.Without(id); len(list) >= len(e.View.Old) {
		return list
	}
	zone := fix.s.Node(id).Zone
	kept := slices.MinFunc(outgoing, func(a, b quorum.NodeID) int {
		return keepOrder(fix.s.Node(a), zone) - keepOrder(fix.s.Node(b), zone)
	})
	fix.repairable = true
	// A healthy member was going only to even out the fleet, which is now to be done afresh.
	if e.ID != quorum.Root && open(fix.s.Node(kept)) {
		fix.unbalanced = true
		if mayReturn(fix.s.Node(id), fix.health) {
			fix.miss(id)
		}
	}
	return append(list, kept)
}

// keepOrder puts healthy nodes first and, among them, those in the given zone.
func keepOrder(n *meta.Node, zone string) int {
	return 2*rank(!open(n)) + rank(n.Zone != zone)
}

func rank(b bool) int {
	if b {
		return 1
	}
	return 0
}

// evenLeaders returns the records that spread the preferred leaders evenly. No ensemble
// may have a target, since a preferred leader must be a member already.
func evenLeaders(s *meta.State) []meta.Record {
	lists := destinations(s)
	current := make([]quorum.NodeID, len(lists))
	for i := range current {
		current[i] = s.Ensemble(quorum.EnsembleID(i)).Preferred
	}
	f := fleet(s, nil)
	var records []meta.Record
	prefer := func(e *meta.Ensemble, id quorum.NodeID) {
		if e.Preferred != id {
			e = clone(e)
			e.Preferred, records = id, append(records, e)
		}
	}
	root := s.Ensemble(quorum.Root)
	prefer(root, f.Leaders([]quorum.List{destination(root)}, []quorum.NodeID{root.Preferred})[0])
	for i, id := range f.Leaders(lists, current) {
		prefer(s.Ensemble(quorum.EnsembleID(i)), id)
	}
	for _, n := range s.Nodes() {
		if n.Gathers {
			n = clone(n)
			n.Gathers, records = false, append(records, n)
		}
	}
	return records
}
