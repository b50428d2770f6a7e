package root

import (
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// StillUnsealed returns the founders that may never have been sealed, given the members that are not in step with the root's leader.
func StillUnsealed(v quorum.View, behind quorum.List) (unsealed quorum.Set) {
	for i, id := range v.Old {
		if v.Unsealed.Has(i) && behind.Has(id) {
			unsealed = unsealed.With(i)
		}
	}
	return unsealed
}

// NoteSealed records that all the other members of one of the root's stable views have been sealed. From then on, one of those
// that is empty is a lost disk, like any other empty peer; see quorum.View.FinishEarly.
func NoteSealed(under quorum.Version, unsealed quorum.Set) Command {
	return func(s *meta.State) ([]meta.Record, error) {
		e := clone(s.Ensemble(quorum.Root))
		if e.View.Version != under {
			return nil, nil
		}
		e.View.Version, e.View.Unsealed = under+1, unsealed
		return []meta.Record{e}, nil
	}
}
