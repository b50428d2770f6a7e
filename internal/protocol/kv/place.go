package kv

import "slices"

// Audience is an ensemble's subscribers.
type Audience interface {
	// Watches reports whether any of them follows a key. Only progress rests on its answer.
	Watches(key []byte) bool
	// Settles is told the fate of a part, which the changes do not show if its keys have ended. The write may yet be dropped.
	// It reports whether they have seen the part placed. Any other counts as if it had not been.
	Settles(part []byte, committed bool) (placed bool)
}

func (ps Parts) announce(part []byte, committed bool) (placed bool) {
	return ps.Basis().Audience != nil && ps.Basis().Audience.Settles(part, committed)
}

// WritesWatched reports whether any of the keys that Mark was given is to change, and a subscriber follows either that
// or a pool that may come or go with it.
func (ps Parts) WritesWatched(keys [][]byte) bool {
	return ps.Basis().Audience != nil && slices.ContainsFunc(keys, func(key []byte) bool {
		changed := ps.Changed(key)
		if changed == nil || !changed.isMark() {
			return false
		}
		m := readMark(*changed)
		return m.isWritten() && (ps.Basis().Audience.Watches(changed.Key) || ps.keepsWatchedPool(m.base) || ps.keepsWatchedPool(m.intent))
	})
}

func (ps Parts) keepsWatchedPool(e Entry) bool {
	c := readClaim(e)
	if c.amount == 0 || !ps.Basis().Audience.Watches(c.pool) {
		return false
	}
	stored, _ := ps.Load(c.pool)
	return IsFragilePool(stored)
}

// Place gives a part's intents the version of this write, and reports whether it could. It must be called only while
// all the parts of the request have their marks, and before that is decided. Nobody can then see any of its keys
// change, so the request may be taken to have happened at this very write, if it happens at all.
func (ps Parts) Place(id []byte) bool {
	part, exists := ps.Load(hiddenName(partForm, id))
	if !exists {
		return false
	}
	part.Version = ps.Basis().Next
	placed := []Entry{part}
	for _, key := range keysOfPart(part) {
		marked, _ := ps.Load(key)
		m := readMark(marked)
		if ps.Basis().Horizon.Ends(m.base) {
			return false // It is too late for the request to take effect.
		}
		// A later version would put an intent that has ended beyond the horizon again.
		if m.isWritten() && !m.intent.Deletes() && !ps.Basis().Horizon.Ends(m.intent) {
			m.intent.Version = ps.Basis().Next
			placed = append(placed, m.entry(ps.Basis().Next))
		}
	}
	if len(ps.Changes()) > 0 && bytesOf(ps.Changes())+bytesOf(placed) > MaxWriteBytes {
		return false
	}
	ps.Urge(Settling)
	for _, e := range placed {
		ps.Change(e)
	}
	return true
}

func bytesOf(entries []Entry) (n int) {
	for i := range entries {
		n += recordOverhead + len(entries[i].Key) + len(entries[i].Value)
	}
	return n
}
