package table

// Portable returns an entry of the snapshot as a backup stores it, or false if a restore has no need of it or it has no
// time left. A duration is counted from a reading of zero. So it suits the clock of any ensemble that is founded later,
// and keys that end together still do, however many writes it takes to restore them.
func (s Snapshot) Portable(e Entry) (_ Entry, live bool) {
	switch {
	case e.Form() == CommitForm || e.OfFeeds():
		return e, true
	case e.OfJobs():
		r := e.Fields()
		r.Uint()
		return e, r.More() // A number is all that it has unless it lists a job.
	case e.IsMark():
		m := ReadMark(e)
		if !m.IsWritten() {
			return s.Portable(m.Base)
		}
		for _, inner := range []*Entry{&m.Base, &m.Intent} {
			if *inner, live = s.Portable(*inner); !live {
				*inner = Entry{Key: e.Key}
			}
		}
		m.MarkNotes = MarkNotes{} // A backup's format has none.
		return m.Entry(e.Version), true
	case e.Deletes() || !s.Present(e):
		return e, false
	case !e.Expiry.IsDuration():
		return e, true
	}
	e.ChargeReply(e.Form().purpose(), 0) // A backup's format has no owners.
	left := e.Expiry.Left(s.now)
	e.Expiry = newTimer(left, e.Expiry.bits()&flagBits)
	return e, left > 0
}

// Settled returns an entry of a backup as it is to be restored, or false if it is not. Committed says whether
// the same backup has a commit that lists a part.
func (e Entry) Settled(committed func(part []byte) bool) (Entry, bool) {
	if e.IsMark() {
		m := ReadMark(e)
		if e = m.Base; m.IsWritten() && committed(m.Writer) {
			e = m.Intent
		}
	}
	_, shown := e.Shown()
	return e, shown
}
