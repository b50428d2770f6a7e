package ensemble

import (
	"bytes"
	"maps"
	"slices"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// undo remembers what a leader's uncommitted writes replaced, so that a read can be answered from
// the committed state instead of waiting for them. On a popular row it would wait most of the time.
//
// A read may pass a write only while the write's client cannot have been told of a timeout. From
// then on it must wait, or it could show a timed-out write absent that a later read shows present.
type undo struct {
	replaced []table.Entry // oldest first; a key that was absent has version zero
	writes   []undoWrite
	// skipped is the last write that was not recorded, for lack of room.
	skipped table.Seq
	// deletes has the hashes of the keys that such writes have deleted, each with the last seq that did. It is nil
	// once skipped is committed. Those that are committed before then are dropped when it has grown to pruneAt.
	deletes map[uint64]table.Seq
	pruneAt int
}

type undoWrite struct {
	seq      table.Seq
	keys     int
	passable mono.Time // until
}

// maxUndoKeys keeps the search short. Beyond it, reads of the keys that are changing wait.
const maxUndoKeys = 64

// record must come before the write is applied to keys.
func (u *undo) record(keys *table.Table, seq table.Seq, changes []table.Entry, passable mono.Time) {
	if len(u.replaced)+len(changes) > maxUndoKeys {
		u.skip(keys, seq, changes)
		return
	}
	u.writes = append(u.writes, undoWrite{seq, len(changes), passable})
	for i := range changes {
		u.replaced = append(u.replaced, table.Entry{})
		// An absent key is the request's, and is not read after the request has timed out.
		keys.Before(&changes[i], &u.replaced[len(u.replaced)-1])
	}
}

func (u *undo) skip(keys *table.Table, seq table.Seq, changes []table.Entry) {
	u.skipped = seq
	for i := range changes {
		if changes[i].Deletes() {
			if u.deletes == nil {
				u.deletes, u.pruneAt = map[uint64]table.Seq{}, maxUndoKeys
			}
			u.deletes[keys.Hasher().Hash(changes[i].Key)] = seq
		}
	}
}

// MayHaveDeleted implements kv.Uncommitted.
func (u *undo) MayHaveDeleted(b *kv.Basis, key []byte) bool {
	for i := range u.replaced {
		if old := &u.replaced[i]; !old.Deletes() && bytes.Equal(old.Key, key) {
			return true
		}
	}
	return u.deletes != nil && u.deletes[b.Keys.Hasher().Hash(key)] > b.Committed
}

func (u *undo) forget(committed table.Seq) {
	if committed >= u.skipped {
		u.deletes = nil
	} else if len(u.deletes) >= u.pruneAt {
		maps.DeleteFunc(u.deletes, func(_ uint64, seq table.Seq) bool { return seq <= committed })
		u.pruneAt = 2*len(u.deletes) + maxUndoKeys
	}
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
