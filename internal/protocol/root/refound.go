package root

import (
	"errors"
	"fmt"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// A lost root is replaced in two steps. A Refounding shuts out all that the old root decided and no survivor has heard of.
// Only then can a Census find out for good which views the survivors hold, and so which ensembles may have gone on without them.

// Refounding is the first step.
type Refounding struct {
	// Members are the peers of the new root.
	Members quorum.List
	// Held has the survivors' views. That of the root may come from an earlier Refounding, whose node did not outlive it.
	Held Held
	// KeepPasswords is the operator's word that no password has been revoked without the survivors' hearing of it.
	KeepPasswords bool
}

// Begin returns all the metadata of the new era, given the nodes that are known to be lost and the Unix second.
func (r Refounding) Begin(s *meta.State, lost quorum.List, now uint32) meta.Delta {
	// The root commits so seldom that a whole generation is well clear of what no survivor heard of.
	generation := max(now, r.Held.Record(s, quorum.Root).View.Generation+1, uint32(s.Revision/meta.FirstRevision(1))+2)
	era := quorum.Era(generation)
	d := meta.Delta{To: meta.FirstRevision(era)}
	for _, rec := range s.Since(0).Records {
		switch old := rec.(type) {
		case *meta.Node:
			if lost.Has(old.ID) && old.State < meta.Lost {
				rec = withState(old, meta.Lost)
			}
		case *meta.Ensemble:
			if old.ID == quorum.Root {
				rec = &meta.Ensemble{ID: quorum.Root, Leader: old.Leader, Preferred: r.Members[0],
					View: quorum.View{Version: era.FirstVersion(), New: r.Members, Generation: generation}}
			}
		case *meta.Users:
			if !r.KeepPasswords {
				rec = withoutPasswords(old)
			}
		}
		d.Records = append(d.Records, meta.Reissue(rec, d.To))
	}
	return d
}

func withoutPasswords(users *meta.Users) *meta.Users {
	users = users.Copy()
	for i := range users.All {
		users.All[i].Passwords = nil
	}
	return users
}

// Held has the latest views that peers hold. A view travels with its ensemble's messages too, so it can outlive all
// the nodes that had it by gossip.
type Held map[quorum.EnsembleID]quorum.View

// Add takes in what one node's peers hold beyond its metadata.
func (h Held) Add(ahead ...*meta.Ensemble) {
	for _, e := range ahead {
		if e.View.Version > h[e.ID].Version {
			h[e.ID] = e.View
		}
	}
}

// Record returns a copy of an ensemble's record, with the latest view. If nobody has heard of its founding, that has no members.
func (h Held) Record(s *meta.State, id quorum.EnsembleID) *meta.Ensemble {
	e := founded(id, nil, 0, s.Cluster.Generation)
	if known := s.Ensemble(id); known != nil {
		e = clone(known)
	}
	if v, held := h[id]; held && (v.Version > e.View.Version || len(e.View.Members()) == 0) {
		e.Closed = e.Closed || v.Generation > e.View.Generation
		if e.View, e.Target = v, nil; !v.Has(e.Preferred) {
			e.Preferred = v.Members()[0]
		}
	}
	// Nor has anybody heard whether a restored one was opened.
	e.Closed = e.Closed || s.Ensemble(id) == nil && e.View.Generation > 0
	return e
}

// InDoubt reports whether an ensemble may have committed a write that no survivor has, given the latest view that any of them holds.
//
// A list gives way to another only once a majority of it has acknowledged the joint view. So if most of the old list survives, the old
// root got no further than to the end of the joint view that they hold. A majority of the new list could then commit alone. A founding
// view can give way to any other, with nobody's consent.
func InDoubt(v quorum.View, survives func(quorum.NodeID) bool) bool {
	gone := func(list quorum.List) int { return len(slices.DeleteFunc(slices.Clone(list), survives)) }
	return v.Founding() || 2*gone(v.Old) >= len(v.Old) || v.Joint() && 2*gone(v.New) > len(v.New)
}

// Census is what the nodes have reported, each after it had entered the era.
type Census struct {
	Era       quorum.Era
	Survivors quorum.List
	Held      Held
	// OldDisks has the nodes whose disks are known to be old. It counts even if no census is due.
	OldDisks quorum.List
}

var errAwaitsCensus = errors.New("the root has been founded again, but the recovery has not been finished: tutti recover --accept-data-loss")

// AcceptLoss is the function of that name, and also the second step if that is due. In one commit it gives up the ensembles that are in
// doubt, all of which the operator must have been shown, and takes the views of the others into the era.
func (c Census) AcceptLoss(ids []quorum.EnsembleID, now uint32, spared ...quorum.NodeID) Command {
	return func(s *meta.State) ([]meta.Record, error) {
		if !s.AwaitsCensus() {
			return giveUp(ids, nil, now, spared, c.OldDisks)(s)
		}
		missing := func(n *meta.Node) bool { return n.State < meta.Lost && !c.Survivors.Has(n.ID) }
		if c.Era != s.Era() || slices.ContainsFunc(s.Nodes(), missing) {
			return nil, fmt.Errorf("not every node has told the new root which views it holds: %w", ErrBusy)
		}
		d, inDoubt := &draft{State: s}, map[quorum.EnsembleID]bool{}
		d.put(c.carryOver(s)...)
		for e := range d.Ensembles() {
			inDoubt[e.ID] = e.ID != quorum.Root && InDoubt(e.View, c.Survivors.Without(c.OldDisks...).Has)
			if inDoubt[e.ID] && !slices.Contains(ids, e.ID) {
				return nil, fmt.Errorf("ensemble %d may have lost writes too, and was not listed; %w", e.ID, errAwaitsCensus)
			}
		}
		records, err := giveUp(ids, inDoubt, now, slices.Concat(c.Survivors, spared), c.OldDisks)(d.State)
		if err != nil {
			return nil, err
		}
		d.put(records...)
		return d.changes(), nil
	}
}

// carryOver returns each ensemble's latest view as its first of the era, and a record for each node that only those views name.
func (c Census) carryOver(s *meta.State) (records []meta.Record) {
	var strangers quorum.List
	for id := range quorum.EnsembleID(s.Cluster.Ensembles) {
		e := c.Held.Record(s, id)
		e.View.Version = c.Era.FirstVersion()
		records = append(records, e)
		for _, member := range e.View.Members() {
			if s.Node(member) == nil && !strangers.Has(member) {
				strangers, records = append(strangers, member), append(records, meta.Stranger(member))
			}
		}
	}
	return records
}

// isOfEarlierEra reports whether a record would change an ensemble without a Census.
func (d *draft) isOfEarlierEra(rec meta.Record) bool {
	e, ok := rec.(*meta.Ensemble)
	return ok && e.View.Version.Era() < d.Era()
}
