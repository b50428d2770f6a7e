package kv

import "slices"

// Audience says whether any subscriber follows a key. Only progress rests on its answer.
type Audience interface{ Watches(key []byte) bool }

// WritesWatched reports whether any of the keys that Mark was given is to change, and is followed by a subscriber.
func (ps Parts) WritesWatched(keys [][]byte) bool {
	return ps.basis.Audience != nil && slices.ContainsFunc(keys, func(key []byte) bool {
		at := ps.find(key)
		return at >= 0 && ps.changes[at].isMark() && readMark(ps.changes[at]).isWritten() && ps.basis.Audience.Watches(ps.changes[at].Key)
	})
}

// Place gives a part's intents the version of this write, and reports whether it could. It must be called only while
// all the parts of the request have their marks, and before that is decided. Nobody can then see any of its keys
// change, so the request may be taken to have happened at this very write, if it happens at all.
func (ps Parts) Place(id []byte) bool {
	part, exists := ps.load(hiddenName(partForm, id))
	if !exists {
		return false
	}
	part.Version = ps.basis.Next
	placed := []Entry{part}
	for _, key := range keysOfPart(part) {
		marked, _ := ps.load(key)
		m := readMark(marked)
		if ps.basis.Horizon.Ends(m.intent) {
			return false // A later version would put it beyond the horizon again.
		}
		if m.isWritten() && !m.intent.Deletes() {
			m.intent.Version = ps.basis.Next
			placed = append(placed, m.entry(ps.basis.Next))
		}
	}
	if len(ps.changes) > 0 && bytesOf(ps.changes)+bytesOf(placed) > MaxWriteBytes {
		return false
	}
	ps.Urge(Settling)
	for _, e := range placed {
		ps.change(e)
	}
	return true
}

func bytesOf(entries []Entry) (n int) {
	for i := range entries {
		n += recordOverhead + len(entries[i].Key) + len(entries[i].Value)
	}
	return n
}
