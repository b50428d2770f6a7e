package marks

import (
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// mostLockedBytes bounds the keys and the new values of a kv.LockedPart.
const mostLockedBytes = 4 << 10

// AttemptOf returns an attempt as the tickets know it. One whose reply is away has tickets in two slots, which may share an ensemble.
func AttemptOf(a basket.Attempt) kv.Attempt {
	return kv.Attempt{Request: a.Request() + uint64(a.Home), Try: a.Try()}
}

// lock makes a kv.LockedPart of some planned marks, and reports whether it could. Where room is short, it is the marks that claim it.
func (ps Parts) lock(p basket.Part, marks []table.Mark) bool {
	if !ps.MayLock(AttemptOf(p.Attempt)) || ps.IsShortOfRoom() {
		return false
	}
	size := 0
	for i := range marks {
		m := &marks[i]
		if size += len(m.Base.Key) + len(m.Intent.Value); !isLockable(m) || size > mostLockedBytes || ps.HasLock(m.Base.Key) {
			return false
		}
	}
	part, copies := &kv.LockedPart{Number: p.Number, Changes: make([]table.Entry, len(marks)), Found: make([]kv.Found, len(marks))}, make([]byte, 0, size)
	keep := func(b []byte) []byte {
		copies = append(copies, b...)
		return copies[len(copies)-len(b) : len(copies) : len(copies)]
	}
	for i := range marks {
		change := marks[i].Intent
		change.Key, change.Value = keep(change.Key), keep(change.Value)
		part.Changes[i], part.Found[i] = change, kv.Found{Version: marks[i].Base.Version, Guarded: marks[i].Base.Guarded}
	}
	ps.Lock(AttemptOf(p.Attempt), part)
	return true
}

// isLockable is false for whatever only a mark can do. Checks share their keys, and claims their pools. A mark keeps the horizon
// before its key's date, and can spend on other parts what its key has reserved.
func isLockable(m *table.Mark) bool {
	return m.IsWritten() && m.Base.Kind == table.Plain && m.Intent.Kind == table.Plain &&
		m.Due().Wall == table.NoExpiry.Wall && m.Base.Reserve() == 0
}
