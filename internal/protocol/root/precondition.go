package root

import (
	"errors"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

var (
	// ErrOvertaken is final for one copy of a command. A sender that is still waiting reads the revision again, and sends another.
	ErrOvertaken = errors.New("the cluster has changed since the command was sent; run it again")
	// ErrSuperseded refuses a repeat that may undo a later command.
	ErrSuperseded = errors.New("the command may have been carried out already, and what it concerns has changed since, perhaps by another operator's order. " +
		"So it was not carried out again: check how things stand, and run it again if you still want it")
)

// A Precondition keeps one copy of a command from undoing a later command. A copy can wait for any time in a paused node, or
// behind a cut, while its sender repeats it elsewhere and goes on to others.
//
// It goes by revisions. Those of the ensembles' records rise with every election, so two others stand in for them:
//
//   - Every command that has one writes the root's record, even if it changes nothing.
//   - One that changes where peers or leaders are to be also writes the settings.
type Precondition struct {
	// Nodes is those that the command names.
	Nodes []string
	// Seen is the revision that the sender had when it sent this copy. Zero refuses nothing.
	Seen meta.Revision
	// Since is, for a repeat, the Seen of the first copy that may have been carried out. Otherwise it is zero.
	Since meta.Revision
}

// Around returns the command with its precondition.
func (f Precondition) Around(decide Command) Command {
	return func(s *meta.State) ([]meta.Record, error) {
		own := s.Ensemble(quorum.Root)
		// A name may have passed to another machine.
		hasChanged := func(name string) bool {
			owner := named(s, name)
			return owner != nil && owner.State < meta.Lost && owner.Revision > f.Seen
		}
		if f.Seen != 0 && (own.Revision > f.Seen || slices.ContainsFunc(f.Nodes, hasChanged)) {
			return nil, ErrOvertaken
		}
		records, err := decide(s)
		if err != nil {
			return nil, err
		}
		if f.Since != 0 && f.mayUndo(s, records) {
			return nil, ErrSuperseded
		}
		if changesPlan(s, records) {
			records = including(records, clone(s.Cluster))
		}
		return including(records, clone(own)), nil
	}
}

// mayUndo reports whether a repeat would change something that has been written since its first copy was sent.
func (f Precondition) mayUndo(s *meta.State, records []meta.Record) bool {
	changes := func(rec meta.Record) bool {
		settings, ok := rec.(*meta.Cluster)
		return !ok || *settings != *s.Cluster
	}
	switch {
	case !slices.ContainsFunc(records, changes):
		return false
	case s.Cluster.Revision > f.Since && (len(f.Nodes) == 0 || changesPlan(s, records)):
		return true
	}
	return slices.ContainsFunc(s.Nodes(), func(n *meta.Node) bool { return slices.Contains(f.Nodes, n.Name) && n.Revision > f.Since })
}

func changesPlan(s *meta.State, records []meta.Record) bool {
	return choosesLeaders(s, records) || slices.ContainsFunc(records, func(rec meta.Record) bool {
		e, ok := rec.(*meta.Ensemble)
		return ok && !e.Target.Same(s.Ensemble(e.ID).Target)
	})
}

func choosesLeaders(s *meta.State, records []meta.Record) bool {
	return slices.ContainsFunc(records, func(rec meta.Record) bool {
		e, ok := rec.(*meta.Ensemble)
		return ok && s.Ensemble(e.ID) != nil && e.Preferred != s.Ensemble(e.ID).Preferred
	})
}

// including adds a record unless one has its key.
func including(records []meta.Record, rec meta.Record) []meta.Record {
	if slices.ContainsFunc(records, func(other meta.Record) bool { return slices.Equal(other.Key(), rec.Key()) }) {
		return records
	}
	return append(records, rec)
}
