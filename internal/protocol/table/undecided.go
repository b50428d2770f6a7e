package table

import "bytes"

// A mark's entry has no timer, and shows its key as it was. This file is how everything that works on many keys at once
// learns what the marks hide: pools ask the mark, and expiry, the feed and the budgets ask the table.

// Due returns the first time at which the key may end, whichever way its requests are decided.
func (m Mark) Due() Times { return Earliest(m.Base.Expiry.Due(), m.Intent.Expiry.Due()) }

// ChangesValue reports whether the intent does more than change the key's timer.
func (m Mark) ChangesValue() bool {
	return m.IsWritten() && (m.Retakes || m.Base.Kind != m.Intent.Kind || !bytes.Equal(m.Base.Value, m.Intent.Value))
}

// Takes reports whether the intent is a new claim.
func (m Mark) Takes() bool { return m.Intent.Form() == ClaimForm && m.ChangesValue() }

// undecided sums up a table's parts and marks. It follows from the entries, so every peer has it.
type undecided struct {
	parts int32
	// durations counts the marks that are due on the elapsed clock.
	durations int32
	// reserved is the room for the confirms of marked keys.
	reserved int
	// dates has when each mark is due by the time of day.
	dates *dateTree
}

// count adds an entry, or takes it off.
func (u *undecided) count(sign int, e Entry) {
	if e.Form() == PartForm {
		u.parts += int32(sign)
	}
	if !e.IsMark() {
		return
	}
	m := ReadMark(e)
	u.reserved += sign * max(m.Base.HoldAllowance(), m.Intent.HoldAllowance())
	due := m.Due()
	if due.Elapsed != NoExpiry.Elapsed {
		u.durations += int32(sign)
	}
	if due.Wall != NoExpiry.Wall {
		u.dates = u.dates.add(markedDate{due.Wall, m.DecidedBy}, sign)
	}
}

// HasParts reports whether any key is marked. The keys as they are Shown may then be a state that never held, since the
// request may have taken effect before the latest writes, and a marked key does not end with the others of its timer.
func (t *Table) HasParts() bool { return t.undecided.parts > 0 }
