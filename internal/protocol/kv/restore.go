package kv

// Portable returns an entry of the snapshot as a backup stores it, or false if a restore has no need of it or it has no
// time left. A duration is counted from a reading of zero. So it suits the clock of any ensemble that is founded later,
// and keys that end together still do, however many writes it takes to restore them.
func (s Snapshot) Portable(e Entry) (_ Entry, live bool) {
	switch {
	case e.form() == commitForm:
		return e, true
	case e.isMark():
		m := readMark(e)
		if !m.isWritten() {
			return s.Portable(m.base)
		}
		for _, inner := range []*Entry{&m.base, &m.intent} {
			if *inner, live = s.Portable(*inner); !live {
				*inner = Entry{Key: e.Key}
			}
		}
		m.markNotes = markNotes{} // A backup's format has none.
		return m.entry(e.Version), true
	case e.Deletes() || !s.Present(e):
		return e, false
	case !e.Expiry.IsDuration():
		return e, true
	}
	e.ChargeReply(e.form().purpose(), 0) // A backup's format has no owners.
	left := e.Expiry.left(s.now)
	e.Expiry = newTimer(left, e.Expiry.bits()&flagBits)
	return e, left > 0
}

// Settled returns an entry of a backup as it is to be restored, or false if it is not. Committed says whether
// the same backup has a commit that lists a part.
func (e Entry) Settled(committed func(part []byte) bool) (Entry, bool) {
	if e.isMark() {
		m := readMark(e)
		if e = m.base; m.isWritten() && committed(m.writer) {
			e = m.intent
		}
	}
	_, shown := e.Shown()
	return e, shown
}

// Restore writes a Settled entry, unless its key is present. The ensemble must have been founded since the backup.
// A pool's sums are made afresh from its claims, which may come before it or after.
func (tx *Txn) Restore(e Entry) {
	if _, shown := e.Shown(); !shown || e.isMark() || IsReserved(e.Key) {
		return
	}
	if e.isPool() {
		r := e.fields()
		r.Bytes()
		if _, capacity, lasting := r.Uint(), r.Int(), r.Bool(); lasting {
			Pools{tx}.SetCapacity(e.Key, capacity)
		}
		return
	}
	if _, present := tx.Get(e.Key); present {
		return
	}
	// The other keys of its hold may have come in an earlier batch, and have ended since.
	if tx.basis.Horizon.Ends(Entry{Expiry: e.Expiry}) {
		tx.depends = max(tx.depends, tx.basis.Horizon.Seq)
		return
	}
	if e.Version = tx.basis.Next; e.form() == claimForm {
		Pools{tx}.replace(Entry{}, e)
	} else {
		tx.change(e)
	}
}
