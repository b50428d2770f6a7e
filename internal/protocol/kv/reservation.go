package kv

import "bytes"

// Reserve has the next Mark treat an absent key as written, so that nobody can read it. The id of that part, and of no other, must end with a zero.
func (ps Parts) Reserve(key []byte) { ps.change(Entry{Key: key}) }

// IsReservation reports whether the entry is such a part, or its mark.
func (e *Entry) IsReservation() bool {
	if e.isAbsentMark() {
		return bytes.HasSuffix(readMark(*e).writer, []byte{0})
	}
	return e.form() == partForm && bytes.HasSuffix(e.Key, []byte{0})
}

// Redeem releases a part, and reports whether it was there. Unlike Settle, it leaves the rest of the write under every limit.
func (ps Parts) Redeem(id []byte) bool {
	_, exists := ps.load(hiddenName(partForm, id))
	if urgency := ps.urgency; exists {
		ps.Settle(id, false)
		ps.urgency = urgency
	}
	return exists
}
