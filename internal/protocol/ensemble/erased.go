package ensemble

import (
	"github.com/brightgate/tutti/internal/protocol/table"
)

// erased dates the deletes among the writes that a peer has applied without a gap, so that it can tell as the next leader
// whether an absent key has come and gone. It names the state that it describes, and so needs no word of a repair or a restart.
type erased struct {
	upTo Mark
	// since is the seq up to which any write may have deleted any key.
	since table.Seq
	// erasures is nil until it is needed.
	erasures *table.Erasures
}

// reach forgets everything, unless the record ends at the given state.
func (e *erased) reach(m Mark) {
	if e.upTo != m {
		*e = erased{upTo: m, since: m.Seq}
	}
}

// follow takes a write that a follower applies.
func (e *erased) follow(m *WriteMessage) {
	e.reach(Mark{m.Epoch, m.Seq - 1})
	for key := range m.Write.Deleted() {
		*e.all().Of(key) = m.Seq
	}
	e.upTo.Seq = m.Seq
}

// inherit takes the state that a new leader has chosen, and the mark under which it seals that.
func (e *erased) inherit(chosen, sealed Mark) {
	if e.reach(chosen); chosen.Seq != sealed.Seq {
		e.reach(sealed) // Writes have been given up.
	}
	e.upTo = sealed
}

func (e *erased) all() *table.Erasures {
	if e.erasures == nil {
		e.erasures = new(table.Erasures)
		for i := range e.erasures {
			e.erasures[i] = e.since
		}
	}
	return e.erasures
}
