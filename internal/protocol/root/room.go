package root

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/placement"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

const (
	// plannedFill is how much of its limit a plan may give a node, which leaves the rest for the sale to go on.
	plannedFill = 0.9
	// A fleet that is fuller than that must still be able to replace a node, so there the mean is the bound, with fillSlack.
	fillSlack = 0.02
)

// rooms estimates what the nodes can take. Slots are dealt by a hash, so a peer that moves counts as one of the mean size.
type rooms struct {
	held          map[quorum.NodeID]int
	perPeer, fill float64
	// reserved is what feeds take on each node.
	reserved int64
}

func roomsOf(s *meta.State) rooms {
	r := rooms{held: map[quorum.NodeID]int{}, reserved: s.Cluster.Feeds.Reserved()}
	if !slices.ContainsFunc(s.Nodes(), func(n *meta.Node) bool { return n.Room.IsMeasured() }) {
		return r
	}
	for e := range s.Ensembles() {
		for _, id := range e.View.Old {
			r.held[id] += rank(e.ID != quorum.Root)
		}
	}
	var peers, used, limit float64
	for _, n := range s.Nodes() {
		if r.held[n.ID] > 0 && n.Room.Limit > 0 && n.Room.IsMeasured() {
			peers, used, limit = peers+float64(r.held[n.ID]), used+r.used(n), limit+r.limit(n)
		}
	}
	if used > 0 {
		r.perPeer, r.fill = used/peers, max(plannedFill, used/limit+fillSlack)
	}
	return r
}

// used takes the peers of a node that has yet to report them for ones of the mean size. Otherwise each new plan would give it all its room again.
func (r rooms) used(n *meta.Node) float64 {
	return float64(r.held[n.ID]) * cmp.Or(float64(n.Room.PerPeer), r.perPeer)
}

func (r rooms) limit(n *meta.Node) float64 { return float64(max(n.Room.Limit-r.reserved, 1)) }

// of returns how many peers a node can hold, or nil if no limit is known.
func (r rooms) of(n *meta.Node) *int {
	if r.perPeer == 0 || n.Room.Limit <= 0 {
		return nil
	}
	return new(max(0, r.held[n.ID]+int((r.fill*r.limit(n)-r.used(n))/r.perPeer)))
}

// isSmaller reports whether what has been planned for one limit may not fit another.
func isSmaller(room, than meta.Room) bool {
	return float64(room.Limit) < plannedFill*float64(than.Limit)
}

// roomOfSmallerHeirs returns how many more peers they can be given. An heir of the same size holds whatever the lost node did.
func roomOfSmallerHeirs(s *meta.State, heirs map[quorum.NodeID]quorum.NodeID) map[quorum.NodeID]int {
	spare := map[quorum.NodeID]int{}
	for lost, id := range heirs {
		if heir := s.Node(id); isSmaller(heir.Room, s.Node(lost).Room) {
			if room := roomsOf(s).of(heir); room != nil {
				spare[id] = *room - len(slices.DeleteFunc(destinations(s), func(list quorum.List) bool { return !list.Has(id) }))
			}
		}
	}
	return spare
}

// lacksRoom fails, with the figures, if a plan would leave more undone than it would with room for anything.
func lacksRoom(s *meta.State, f placement.Fleet, plan func(placement.Fleet, []quorum.List) []quorum.List, undone func(quorum.List) int) error {
	r := roomsOf(s)
	if r.perPeer == 0 || s.Ensemble(0) == nil {
		return nil
	}
	lists, short := destinations(s), 0
	limited, planned := plan(f, lists), map[quorum.NodeID]int{}
	for i, list := range plan(f.Unlimited(), lists) {
		short += undone(limited[i]) - undone(list)
		for _, id := range list {
			planned[id]++
		}
	}
	if short <= 0 {
		return nil
	}
	needs := func(n *meta.Node) float64 { return r.used(n) + float64(planned[n.ID]-r.held[n.ID])*r.perPeer }
	fill := func(n *meta.Node) float64 {
		if n.Room.Limit <= 0 || planned[n.ID] <= r.held[n.ID] {
			return 0
		}
		return needs(n) / float64(n.Room.Limit)
	}
	worst := slices.MaxFunc(s.Nodes(), func(a, b *meta.Node) int { return cmp.Compare(fill(a), fill(b)) })
	return fmt.Errorf("there is no room for %d of the peers: node %s would need about %s of its %s, and no plan fills a node beyond %.0f%%; "+
		"add nodes, delete keys, or give the nodes more memory or disk", short, worst.Name, size(needs(worst)), size(float64(worst.Room.Limit)), 100*r.fill)
}

func size(bytes float64) string { return fmt.Sprintf("%.0f MiB", bytes/(1<<20)) }

// lacksRoomToReplace fails if the peers of some nodes cannot all be given to others for want of room.
func lacksRoomToReplace(s *meta.State, f placement.Fleet, ids quorum.List) error {
	return lacksRoom(s, f, placement.Fleet.Repair, func(list quorum.List) int { return len(list) - len(list.Without(ids...)) })
}

// HealingLacksRoom says why the peers of the nodes that are down, lost or leaving cannot all be replaced, if that is for want of room.
func HealingLacksRoom(s *meta.State) error { return healing(s, lacksRoomToReplace) }

func healing(s *meta.State, lacks func(*meta.State, placement.Fleet, quorum.List) error) error {
	h := health{watches: map[quorum.NodeID]watch{}}
	var ids quorum.List
	for _, n := range s.Nodes() {
		if heals := n.Down && s.Cluster.HealAfter > 0; n.State != meta.Removed && (heals || n.State != meta.Active) {
			h.watches[n.ID], ids = watch{verdict: healed}, append(ids, n.ID)
		}
	}
	if len(ids) == 0 || s.Ensemble(0) == nil || s.AwaitsCensus() || anyFounding(s) {
		return nil
	}
	return lacks(s, fleet(s, &h), ids)
}

// CheckRestore fails if the founders of a genesis have no room for keys of which one copy needs so many bytes. It goes by
// overfills, and not by plannedFill, since the backup of a full cluster must fit nodes like its own.
func CheckRestore(genesis meta.Delta, bytes int64, overfills func(needed, limit int64) bool) error {
	s, _ := new(meta.State).Merge(genesis)
	held := map[quorum.NodeID]int{}
	for _, list := range fleet(s, nil).Found(s.Cluster.Ensembles) {
		for _, id := range list {
			held[id]++
		}
	}
	for _, n := range s.Nodes() {
		if needs := float64(bytes) * float64(held[n.ID]) / float64(s.Cluster.Ensembles); n.Room.Limit > 0 && overfills(int64(needs), n.Room.Limit) {
			return fmt.Errorf("no cluster was created, because the backup does not fit: node %s would need at least %s, and its --memory-limit is %s; raise that, or start more nodes",
				n.Name, size(needs), size(float64(n.Room.Limit)))
		}
	}
	return nil
}

// recordSizes records the room that nodes have reported.
func (r *Root) recordSizes(d *draft) {
	var changed []meta.Record
	for _, id := range sortedKeys(r.rooms) {
		if n := d.Node(id); n != nil && n.Room != r.rooms[id] {
			if isSmaller(r.rooms[id], n.Room) {
				r.shrunk, r.mustPlan = append(r.shrunk, id), true
			}
			n = clone(n)
			n.Room, changed = r.rooms[id], append(changed, n)
		}
	}
	clear(r.rooms)
	d.put(changed...)
	// A plan may have stopped short of replacing some node.
	r.mustPlan = r.mustPlan || len(changed) > 0 && slices.ContainsFunc(d.Nodes(), func(n *meta.Node) bool {
		return n.State != meta.Removed && (n.Down || n.State != meta.Active)
	})
}
