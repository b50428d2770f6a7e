package root

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

var (
	// ErrRetired refuses a node whose id has been removed or declared lost.
	ErrRetired = errors.New("it can never return; to use the machine again, start it with an empty data directory")
	// ErrNoSuchNode refuses a command that names a node which the cluster has never had.
	ErrNoSuchNode = errors.New("no such node; tutti status lists them")

	errAnonymous = errors.New("a node needs an id and a name")
	errFounding  = fmt.Errorf("the ensembles are still being founded: %w", ErrBusy)
)

// named returns the latest holder of a name, or nil. At most one is neither lost nor removed.
func named(s *meta.State, name string) *meta.Node {
	var found *meta.Node
	for _, n := range s.Nodes() {
		if n.Name == name && (found == nil || n.State < found.State) {
			found = n
		}
	}
	return found
}

// onNode makes a command of a decision about the node with the given name.
func onNode(name string, decide func(*meta.State, *meta.Node) ([]meta.Record, error)) Command {
	return func(s *meta.State) ([]meta.Record, error) {
		n := named(s, name)
		if n == nil {
			return nil, fmt.Errorf("%s: %w", name, ErrNoSuchNode)
		}
		return decide(s, n)
	}
}

func retired(n *meta.Node) error {
	return fmt.Errorf("node %s (id %s) is %s: %w", n.Name, n.ID, n.State, ErrRetired)
}

// Join adds a node, or updates the zone and the client and HTTP addresses of a known one.
// A new id under a known name is that machine back with an empty disk: the old id is lost,
// and the new one inherits its peers or, if it was being drained or removed, that state.
func Join(joiner meta.Node) Command {
	return func(s *meta.State) ([]meta.Record, error) {
		// The joiner has no say in its state or its conditions.
		n := &meta.Node{ID: joiner.ID, Name: joiner.Name, Zone: joiner.Zone, Room: joiner.Room, Versions: joiner.Versions,
			ClientAddr: joiner.ClientAddr, PeerAddr: joiner.PeerAddr, HTTPAddr: joiner.HTTPAddr}
		known := s.Node(n.ID)
		switch {
		case n.ID == 0 || n.Name == "":
			return nil, errAnonymous
		case known != nil:
			return rejoin(known, n)
		case len(s.Nodes()) >= meta.MaxNodes:
			return nil, fmt.Errorf("the cluster has had %d nodes, which is the most it can record", meta.MaxNodes)
		}
		if err := n.Versions.Check(s.Cluster.Required); err != nil {
			return nil, err
		}
		n.Versions.Stamp = s.Cluster.Required // A newcomer stamps its directory before it saves anything.
		return append(takeName(s, n), n), nil
	}
}

// takeName gives a new node the state that the former holders of its name have left to it, and
// returns the changes to their records.
func takeName(s *meta.State, n *meta.Node) []meta.Record {
	var records []meta.Record
	for _, before := range s.Nodes() {
		if before.Name != n.Name {
			continue
		}
		former := before
		if former.State < meta.Lost {
			former = withState(former, meta.Lost)
		}
		n.State = max(n.State, former.ReplacementState)
		// The new node carries a drain from here on. It cannot carry a removal, since it holds
		// nothing and is removed at once; that stays with the lost node until its peers have moved.
		if former.ReplacementState == meta.Draining {
			former = withReplacementState(former, meta.Active)
		}
		if former.Displaced {
			former = clone(former)
			n.Displaced, former.Displaced = true, false
		}
		if former != before {
			records = append(records, former)
		}
	}
	return records
}

func rejoin(known, n *meta.Node) ([]meta.Record, error) {
	if known.State >= meta.Lost {
		return nil, retired(known)
	}
	if known.Name != n.Name || known.PeerAddr != n.PeerAddr {
		return nil, fmt.Errorf("this data directory belongs to node %s at %s, and a copy of it must not run; start with an empty one", known.Name, known.PeerAddr)
	}
	moved := clone(known)
	if moved.Zone, moved.ClientAddr, moved.HTTPAddr = n.Zone, n.ClientAddr, n.HTTPAddr; *moved == *known {
		return nil, nil
	}
	return []meta.Record{moved}, nil
}

// Drain moves every peer off a node, which stays in the cluster.
func Drain(name string) Command { return retire(name, meta.Draining) }

// Remove drains some nodes and then takes them out of the cluster for good. If it must refuse one, they all stay.
func Remove(names ...string) Command {
	return func(s *meta.State) ([]meta.Record, error) {
		if len(names) == 0 {
			return nil, ErrNoSuchNode
		}
		d := &draft{State: s}
		for i, name := range names {
			records, err := retire(name, meta.Leaving)(d.State)
			if err != nil && i > 0 {
				err = fmt.Errorf("no node is removed: after %s, %w", strings.Join(names[:i], ", "), err)
			}
			if err != nil {
				return nil, err
			}
			d.put(records...)
		}
		return d.changes(), nil
	}
}

func retire(name string, state meta.NodeState) Command {
	return onNode(name, func(s *meta.State, n *meta.Node) ([]meta.Record, error) {
		current, changed := n.State, withState(n, state)
		if n.State == meta.Lost {
			// Its peers are moving already, but a replacement must not take them back.
			current, changed = n.ReplacementState, withReplacementState(n, state)
		}
		if current >= state {
			return nil, nil
		}
		others, needed := 0, 0
		for _, other := range s.Nodes() {
			others += rank(other.State == meta.Active && other != n)
		}
		for e := range s.Ensembles() {
			needed = max(needed, len(destination(e)))
		}
		if others < needed {
			return nil, fmt.Errorf("without %s there would be %d active nodes, and each ensemble has %d peers; join another node first", name, others, needed)
		}
		d := &draft{State: s}
		d.put(changed)
		if err := checkZone(d.State, s.Cluster.Zoning, n.Zone); err != nil && n.State == meta.Active {
			return nil, fmt.Errorf("without %s, %w; join another node there first, or change that setting", name, err)
		}
		if n.State == meta.Active {
			if err := cmp.Or(checkZonesWithout(s, d.State, n), lacksRoomToReplace(d.State, fleet(d.State, nil), departed(d.State))); err != nil {
				return nil, fmt.Errorf("%s stays, because %w", name, err)
			}
		}
		if throttleHasLapsed(s) {
			c := clone(s.Cluster)
			c.MaxMoves = 0
			return []meta.Record{changed, c}, nil
		}
		return []meta.Record{changed}, nil
	})
}

// departed lists the nodes that are not active.
func departed(s *meta.State) (ids quorum.List) {
	for _, n := range s.Nodes() {
		if n.State != meta.Active && n.State != meta.Removed {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// Undrain calls off a drain or a removal. The node keeps the peers that it still has, and
// the next rebalance gives it more.
func Undrain(name string) Command {
	return onNode(name, func(s *meta.State, n *meta.Node) ([]meta.Record, error) {
		var records []meta.Record
		for _, former := range s.Nodes() {
			if former.Name == name && former.ReplacementState != meta.Active {
				records = append(records, withReplacementState(former, meta.Active))
			}
		}
		if n.State >= meta.Lost && len(records) == 0 {
			return nil, retired(n)
		}
		if n.State >= meta.Lost || n.State == meta.Active {
			return records, nil
		}
		leaves := func(e *meta.Ensemble) bool { return e.View.Old.Has(n.ID) && !e.Target.Has(n.ID) }
		records = append(records, dropTargets(s, leaves)...)
		return append(records, withState(n, meta.Active)), nil
	})
}

// CancelMoves abandons a rebalance where it stands. Moves that a drain, a loss or healing
// calls for are planned again.
func CancelMoves() Command {
	return func(s *meta.State) ([]meta.Record, error) {
		records := dropTargets(s, func(*meta.Ensemble) bool { return true })
		for _, n := range s.Nodes() {
			if n.Awaited {
				n = clone(n)
				n.Awaited, records = false, append(records, n)
			}
		}
		return records, nil
	}
}

func dropTargets(s *meta.State, of func(*meta.Ensemble) bool) []meta.Record {
	var records []meta.Record
	for e := range s.Ensembles() {
		if len(e.Target) > 0 && of(e) {
			records = append(records, withTarget(e, nil))
		}
	}
	return records
}

// Rebalance evens out peers and leaders, with at most maxMoves ensembles changing their
// views at once; zero picks the default. It starts from where the present plan will end, so
// repeating it changes nothing but the throttle. A node that is set aside gets its share when it is back.
func Rebalance(maxMoves int) Command {
	return func(s *meta.State) ([]meta.Record, error) {
		if maxMoves < 0 || maxMoves > slot.Count {
			return nil, fmt.Errorf("the number of moves at once must be from 1 to %d, or 0 for the default", slot.Count)
		}
		records, err := rebalance(s)
		if err != nil {
			return nil, err
		}
		if s.Cluster.MaxMoves != maxMoves {
			c := clone(s.Cluster)
			c.MaxMoves, records = maxMoves, append(records, c)
		}
		return records, nil
	}
}

func rebalance(s *meta.State) ([]meta.Record, error) {
	if s.Ensemble(0) == nil || anyFounding(s) {
		return nil, errFounding
	}
	f := fleet(s, nil)
	lists := f.Rebalance(destinations(s))
	records := retarget(s, f.Spread(destination(s.Ensemble(quorum.Root))), lists)
	if !anyMoving(s) && len(records) == 0 {
		records = evenLeaders(s)
	}
	return append(records, await(s, f.Owed(lists))...), nil
}

// throttleHasLapsed reports whether MaxMoves is left from a rebalance that has ended. The next command that moves peers clears it.
// The root never changes a setting by itself, since whoever follows a rebalance would take that for another operator's order.
func throttleHasLapsed(s *meta.State) bool {
	return s.Cluster.MaxMoves != 0 && !anyMoving(s) && len(awaited(s)) == 0
}

func anyMoving(s *meta.State) bool {
	for e := range s.Ensembles() {
		if !settled(e) {
			return true
		}
	}
	return false
}

// await returns the records that make a rebalance go on when one of some nodes is back.
func await(s *meta.State, ids quorum.List) (records []meta.Record) {
	for _, id := range ids {
		if n := clone(s.Node(id)); !n.Awaited {
			n.Awaited, records = true, append(records, n)
		}
	}
	return records
}

// Prefer makes a node the preferred leader of count ensembles, or of all that it is a
// member of if that is fewer. It keeps them however hot they are, until the next rebalance or change of members evens leaders out again.
func Prefer(name string, count int) Command {
	return onNode(name, func(s *meta.State, n *meta.Node) ([]meta.Record, error) {
		if n.State != meta.Active {
			return nil, fmt.Errorf("node %s is %s, and only an active node can be given leaders", name, n.State)
		}
		if zone := s.Cluster.LeadersIn; zone != "" && n.Zone != zone {
			return nil, fmt.Errorf("leaders are to be in zone %s, and node %s is not; to end that first: tutti set --leaders-in ''", zone, name)
		}
		if ids := awaited(s); len(ids) > 0 {
			return nil, fmt.Errorf("a rebalance goes on when node %s is back, and would undo this; to end it first: tutti rebalance --cancel", s.Node(ids[0]).Name)
		}
		var others []*meta.Ensemble
		wanted := count
		for e := range s.Ensembles() {
			switch {
			case !settled(e):
				return nil, fmt.Errorf("ensembles are moving: %w", ErrBusy)
			case e.ID == quorum.Root:
			case e.Preferred == n.ID:
				wanted--
			case e.View.Has(n.ID):
				others = append(others, e)
			}
		}
		var records []meta.Record
		for _, e := range others[:max(0, min(wanted, len(others)))] {
			e = clone(e)
			e.Preferred, records = n.ID, append(records, e)
		}
		if !n.Gathers {
			n = clone(n)
			n.Gathers, records = true, append(records, n)
		}
		return records, nil
	})
}

// SetHealAfter sets how long a node may be down before its peers are replaced; zero is for ever.
func SetHealAfter(d time.Duration) Command {
	return func(s *meta.State) ([]meta.Record, error) {
		if d < 0 {
			return nil, errors.New("the time before healing cannot be negative; 0 turns healing off")
		}
		if s.Cluster.HealAfter == d {
			return nil, nil
		}
		c := clone(s.Cluster)
		c.HealAfter = d
		return []meta.Record{c}, nil
	}
}

// SetResumeAfter sets how long a restarted ensemble waits for its last peer. Zero is for ever,
// and is only in force after ConfirmResumeOff.
func SetResumeAfter(d time.Duration) Command {
	return func(s *meta.State) ([]meta.Record, error) {
		nodes := 0
		for _, n := range s.Nodes() {
			if n.State < meta.Lost {
				nodes++
			}
		}
		if err := checkResumeAfter(d, min(s.Cluster.Peers, nodes)); err != nil {
			return nil, err
		}
		if s.Cluster.ResumeAfter == d {
			return nil, nil
		}
		c := clone(s.Cluster)
		c.ResumeAfter = d
		c.ResumeTurningOff = d == 0
		return []meta.Record{c}, nil
	}
}

// SetResumeWithMajority says whether a majority of restarted peers may elect. No is only in force after ConfirmResumeOff.
func SetResumeWithMajority(on bool) Command {
	return func(s *meta.State) ([]meta.Record, error) {
		if s.Cluster.ResumeWithMajority == on {
			return nil, nil
		}
		c := clone(s.Cluster)
		c.ResumeWithMajority, c.MajorityTurningOff = on, !on
		return []meta.Record{c}, nil
	}
}

// ConfirmResumeOff clears ResumeTurningOff and MajorityTurningOff. The caller has seen that every node that is not lost
// has the cluster's record as it was at the given revision.
func ConfirmResumeOff(seen meta.Revision) Command {
	return func(s *meta.State) ([]meta.Record, error) {
		if !s.Cluster.ResumeTurningOff && !s.Cluster.MajorityTurningOff || s.Cluster.Revision > seen {
			return nil, nil
		}
		c := clone(s.Cluster)
		c.ResumeTurningOff, c.MajorityTurningOff = false, false
		return []meta.Record{c}, nil
	}
}

// checkResumeAfter refuses a setting that could have no effect. Safety does not rest on it, since
// elections look at the length of each list.
func checkResumeAfter(d time.Duration, peers int) error {
	if d < 0 {
		return errors.New("the time before resuming cannot be negative; 0 waits for ever")
	}
	if d > 0 && peers < quorum.MinToExcuse {
		return fmt.Errorf("--resume-after needs %d peers in each ensemble, and this cluster has %d: without one of them, a single old disk could lose writes",
			quorum.MinToExcuse, peers)
	}
	return nil
}
