package root

import (
	"errors"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// FinishRestore records that a backup has been loaded in full. Every ensemble stays closed until Open.
func FinishRestore(backup uint64) Command {
	return func(s *meta.State) ([]meta.Record, error) {
		switch s.Cluster.Restoring {
		case 0:
			return nil, nil
		case backup:
			c := clone(s.Cluster)
			c.Restoring = 0
			// An earlier release may have begun the restore, and founded them open.
			return append(setClosed(s, true, func(*meta.Ensemble) bool { return true }), c), nil
		}
		return nil, errors.New("the cluster is restoring another backup")
	}
}

// Open lets clients use the closed ensembles. It leaves out those of a later generation than the operator has seen,
// so that a late copy of the command opens nothing, and those that are being founded, which may lose more yet.
func Open(seen uint32) Command {
	return func(s *meta.State) ([]meta.Record, error) {
		if s.Cluster.Restoring != 0 {
			return nil, errors.New("the backup has not been loaded in full: if `tutti restore` has stopped, run it again")
		}
		if s.AwaitsCensus() {
			return nil, errAwaitsCensus
		}
		return setClosed(s, false, func(e *meta.Ensemble) bool {
			return e.View.Generation <= max(seen, s.Cluster.Generation) && !e.View.Founding()
		}), nil
	}
}

func setClosed(s *meta.State, closed bool, of func(*meta.Ensemble) bool) (records []meta.Record) {
	for e := range s.Ensembles() {
		if e.ID != quorum.Root && e.Closed != closed && of(e) {
			e = clone(e)
			e.Closed = closed
			records = append(records, e)
		}
	}
	return records
}
