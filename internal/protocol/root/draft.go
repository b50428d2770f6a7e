package root

import (
	"slices"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// draftRevision is above every real revision, so that a draft's records replace committed ones.
const draftRevision meta.Revision = 1 << 62

// draft is the committed state with the changes of one decision laid over it.
type draft struct {
	*meta.State
	written []meta.Record
}

// put takes over fresh copies of records. It copies the state's index, so callers collect
// their changes and put them together.
func (d *draft) put(records ...meta.Record) {
	for _, rec := range records {
		at := draftRevision + meta.Revision(len(d.written))
		switch rec := rec.(type) {
		case *meta.Users:
			rec.Revision = at
		case *meta.Cluster:
			rec.Revision = at
		case *meta.Node:
			rec.Revision = at
		case *meta.Ensemble:
			rec.Revision = at
		}
		d.written = append(d.written, rec)
	}
	d.State, _ = d.Merge(meta.Delta{Records: records})
}

// changes returns the last version of each record that was put. It ends the draft.
func (d *draft) changes() []meta.Record {
	return slices.DeleteFunc(d.written, func(rec meta.Record) bool {
		switch rec := rec.(type) {
		case *meta.Node:
			return rec != d.Node(rec.ID)
		case *meta.Ensemble:
			return rec != d.Ensemble(rec.ID)
		case *meta.Users:
			return rec != d.Users
		}
		return rec != d.Cluster
	})
}

func clone[T any](rec *T) *T {
	c := *rec
	return &c
}

func withState(n *meta.Node, state meta.NodeState) *meta.Node {
	n = clone(n)
	switch {
	case state == meta.Lost:
		n.ReplacementState = n.State
	case state == meta.Removed && n.ReplacementState == meta.Leaving:
		// The removal is complete, so the name is free for a new machine.
		n.ReplacementState = meta.Active
	}
	n.State = state
	return n
}

func withReplacementState(n *meta.Node, state meta.NodeState) *meta.Node {
	n = clone(n)
	n.ReplacementState = state
	return n
}

// withTarget returns a copy of e that is headed for the given list.
func withTarget(e *meta.Ensemble, list quorum.List) *meta.Ensemble {
	e = clone(e)
	if e.Target = list; !hasSteps(e) {
		e.Target = nil
	}
	return e
}

// hasSteps reports whether an ensemble has a target that it has yet to reach.
func hasSteps(e *meta.Ensemble) bool { return len(e.Target) > 0 && !e.Target.Same(e.View.Old) }

// destination returns the list that an ensemble will have when the plan is done.
func destination(e *meta.Ensemble) quorum.List {
	switch {
	case e.View.Founding():
		return e.View.New
	case len(e.Target) > 0:
		return e.Target
	}
	return e.View.Old
}

func settled(e *meta.Ensemble) bool { return !e.View.Changing() && len(e.Target) == 0 }

// alive reports whether a node can be expected to answer.
func alive(n *meta.Node) bool { return !n.Down && n.State < meta.Lost }

// open reports whether a node may be given a peer.
func open(n *meta.Node) bool { return !n.Down && !n.Overfull && n.State == meta.Active }
