package sim

import (
	"bytes"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// This file checks that what the root has decided stays decided. A new root lacks the decisions that
// no survivor has heard of, so a disaster that strikes a busy cluster clears the wishes.

// decisions is what the checkers know of the root's work.
type decisions struct {
	// meanings is what each version of a view was when it was first seen.
	meanings map[viewID]quorum.View
	// wishes is what commands have asked of each record, by its key.
	wishes map[string]*wishes
	// acknowledged is the highest revision that an acknowledged command is known to have written.
	acknowledged meta.Revision
}

type viewID struct {
	ensemble quorum.EnsembleID
	version  quorum.Version
}

// wishes is the versions of one record that commands have returned, in the order in which they ran.
type wishes struct {
	records []meta.Record
	// granted is the first of them that no acknowledged command has replaced, and since the
	// revision at which that one was acknowledged. since is zero until one is.
	granted int
	since   meta.Revision
}

// checkMeaning checks a view that a node holds, in its metadata or in a peer.
func (w *world) checkMeaning(n *node, id quorum.EnsembleID, v quorum.View) {
	first, seen := w.meanings[viewID{id, v.Version}]
	if !seen {
		w.meanings[viewID{id, v.Version}] = v
	} else if !bytes.Equal(first.Append(nil), v.Append(nil)) {
		w.fail("one version has two views: %v has %d of ensemble %d, which was %d", n, v, id, first)
	}
}

// submit gives a node a command, and holds the root to its answer.
func (n *node) submit(cmd root.Command, done func(error)) {
	w := n.w
	var (
		basis  meta.Revision
		wanted []meta.Record
	)
	run := func(s *meta.State) (_ []meta.Record, err error) {
		w.require(s.Revision >= w.acknowledged || s.Era() < w.latest.Era(), "command undone: %v decides at revision %d, after %d was acknowledged", n, s.Revision, w.acknowledged)
		if wanted, err = cmd(s); err != nil {
			return nil, err
		}
		basis = s.Revision
		for _, rec := range wanted {
			key := string(rec.Key())
			if w.wishes[key] == nil {
				w.wishes[key] = new(wishes)
			}
			w.wishes[key].records = append(w.wishes[key].records, rec)
		}
		return wanted, nil
	}
	n.later(0, func() {
		n.core.Command(run, func(err error) {
			if err == nil {
				w.checkGranted(n, basis, wanted)
			}
			done(err)
		})
	})
}

// checkGranted checks that an acknowledged command has been committed.
func (w *world) checkGranted(n *node, basis meta.Revision, wanted []meta.Record) {
	written := n.core.Meta().Since(basis).Records
	for _, rec := range wanted {
		i := slices.IndexFunc(written, func(o meta.Record) bool { return bytes.Equal(o.Key(), rec.Key()) })
		w.require(i >= 0, "not committed: %v acknowledges %+v", n, rec)
		all := w.wishes[string(rec.Key())]
		all.granted, all.since = max(all.granted, slices.Index(all.records, rec)), max(all.since, meta.RevisionOf(written[i]))
		w.acknowledged = max(w.acknowledged, all.since)
		w.reach("command acknowledged")
		w.checkNotUndone(n, written[i])
	}
}

// checkNotUndone checks that a record keeps what the last acknowledged command asked of it, or
// what a command that ran after that one did.
func (w *world) checkNotUndone(n *node, rec meta.Record) {
	all := w.wishes[string(rec.Key())]
	if all == nil || all.since == 0 || meta.RevisionOf(rec) < max(all.since, meta.FirstRevision(w.latest.Era())) {
		return
	}
	if !slices.ContainsFunc(all.records[all.granted:], func(wish meta.Record) bool { return fulfils(rec, wish) }) {
		w.fail("command undone: %v has %+v, after %+v was acknowledged", n, rec, all.records[all.granted])
	}
}

// fulfils reports whether a record is what a command asked for, or what the root may make of that
// by itself: it moves views on, plans, finds nodes down or lost, and removes those that are done.
func fulfils(rec, wish meta.Record) bool {
	switch rec := rec.(type) {
	case *meta.Users:
		return bytes.Equal(meta.AppendRecord(nil, rec, 0), meta.AppendRecord(nil, wish, 0))
	case *meta.Cluster:
		want := *wish.(*meta.Cluster)
		want.Revision = rec.Revision
		want.Version = max(want.Version, rec.Version)
		return *rec == want
	case *meta.Node:
		want := *wish.(*meta.Node)
		want.Revision = rec.Revision
		want.Down = rec.Down
		want.Overfull = rec.Overfull
		want.Shunned = rec.Shunned
		want.Awaited = rec.Awaited
		want.Aside = rec.Aside
		want.Displaced = rec.Displaced
		want.Gathers = want.Gathers && rec.Gathers
		want.Room = rec.Room
		want.Versions = rec.Versions
		if rec.State >= meta.Lost {
			// A drain or a removal outlives the loss of its node, and a removal ends when it is done.
			if want.State < meta.Lost {
				want.ReplacementState = want.State
			}
			removalIsDone := rec.State == meta.Removed && want.ReplacementState == meta.Leaving
			if removalIsDone {
				want.ReplacementState = meta.Active
			}
			want.State = max(want.State, rec.State)
		}
		return *rec == want
	}
	return rec.(*meta.Ensemble).View.Version >= wish.(*meta.Ensemble).View.Version
}
