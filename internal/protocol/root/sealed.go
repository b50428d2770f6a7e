package root

import (
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// NoteAllSealed records that every member of one of the root's stable views has been sealed. From then on an empty founder is
// a lost disk, like any other empty peer; see quorum.View.FinishEarly.
func NoteAllSealed(under quorum.Version) Command {
	return func(s *meta.State) ([]meta.Record, error) {
		e := clone(s.Ensemble(quorum.Root))
		if e.View.Version != under {
			return nil, nil
		}
		e.View.Version, e.View.Unsealed = under+1, 0
		return []meta.Record{e}, nil
	}
}
