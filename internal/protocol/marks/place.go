package marks

import (
	"slices"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

func (ps Parts) announce(part []byte, committed bool) (placed bool) {
	return ps.Basis().Audience != nil && ps.Basis().Audience.Settles(part, committed)
}

// WritesWatched reports whether any of the keys that Mark was given is to change, and a subscriber follows either that
// or a pool that may come or go with it.
func (ps Parts) WritesWatched(keys [][]byte) bool {
	return ps.Basis().Audience != nil && slices.ContainsFunc(keys, func(key []byte) bool {
		changed := ps.Changed(key)
		if changed == nil || !changed.IsMark() {
			return false
		}
		m := table.ReadMark(*changed)
		return m.IsWritten() && (ps.Basis().Audience.Watches(changed.Key) || ps.keepsWatchedPool(m.Base) || ps.keepsWatchedPool(m.Intent))
	})
}

func (ps Parts) keepsWatchedPool(e table.Entry) bool {
	c := table.ReadClaim(e)
	if c.Amount == 0 || !ps.Basis().Audience.Watches(c.Pool) {
		return false
	}
	stored, _ := ps.Load(c.Pool)
	return kv.IsFragilePool(stored)
}

// Place gives a part's intents the version of this write, and reports whether it could. It must be called only while
// all the parts of the request have their marks, and before that is decided. Nobody can then see any of its keys
// change, so the request may be taken to have happened at this very write, if it happens at all.
func (ps Parts) Place(id []byte) bool {
	part, exists := ps.Load(table.HiddenName(table.PartForm, id))
	if !exists {
		return false
	}
	part.Version = ps.Basis().Next
	placed := []table.Entry{part}
	for _, key := range table.KeysOfPart(part) {
		marked, _ := ps.Load(key)
		m := table.ReadMark(marked)
		if ps.Basis().Horizon.Ends(m.Base) {
			return false // It is too late for the request to take effect.
		}
		// A later version would put an intent that has ended beyond the horizon again.
		if m.IsWritten() && !m.Intent.Deletes() && !ps.Basis().Horizon.Ends(m.Intent) {
			m.Intent.Version = ps.Basis().Next
			placed = append(placed, m.Entry(ps.Basis().Next))
		}
	}
	if len(ps.Changes()) > 0 && bytesOf(ps.Changes())+bytesOf(placed) > table.MaxWriteBytes {
		return false
	}
	ps.Urge(kv.Settling)
	for _, e := range placed {
		ps.Change(e)
	}
	return true
}

func bytesOf(entries []table.Entry) (n int) {
	for i := range entries {
		n += table.RecordOverhead + len(entries[i].Key) + len(entries[i].Value)
	}
	return n
}
