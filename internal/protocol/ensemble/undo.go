package ensemble

import (
	"slices"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// undo remembers what a leader's uncommitted writes replaced, so that a read can be answered from
// the committed state instead of waiting for them. Replies leave a connection in order, so one read
// that waits holds up all behind it, and on a popular row that would be most of the time.
//
// A read may pass a write only while the write's client cannot have been told of a timeout. From
// then on it must wait, or it could show a timed-out write absent that a later read shows present.
type undo struct {
	replaced []table.Entry // oldest first; a key that was absent has version zero
	writes   []undoWrite
	// skipped is the last write that was not recorded, for lack of room.
	skipped table.Seq
}

type undoWrite struct {
	seq      table.Seq
	keys     int
	passable mono.Time // until
}

// maxUndoKeys keeps the search short. Beyond it, reads wait.
const maxUndoKeys = 64

// record must come before the write is applied to keys.
func (u *undo) record(keys *table.Table, seq table.Seq, changes []table.Entry, passable mono.Time) {
	if len(u.replaced)+len(changes) > maxUndoKeys {
		u.skipped = seq
		return
	}
	u.writes = append(u.writes, undoWrite{seq, len(changes), passable})
	for i := range changes {
		u.replaced = append(u.replaced, table.Entry{})
		// An absent key is the request's, and is not read after the request has timed out.
		keys.Before(&changes[i], &u.replaced[len(u.replaced)-1])
	}
}

func (u *undo) forget(committed table.Seq) {
	writes, keys := 0, 0
	for ; writes < len(u.writes) && u.writes[writes].seq <= committed; writes++ {
		keys += u.writes[writes].keys
	}
	u.writes, u.replaced = slices.Delete(u.writes, 0, writes), slices.Delete(u.replaced, 0, keys)
}

// passable returns what every uncommitted write replaced, or nil if a read may not pass them all.
func (u *undo) passable(now mono.Time, committed table.Seq) []table.Entry {
	if u.skipped > committed || slices.ContainsFunc(u.writes, func(w undoWrite) bool { return now >= w.passable }) {
		return nil
	}
	return u.replaced
}
