package table

import "github.com/brightgate/tutti/internal/base/codec"

// A sale must be able to finish on a full cluster, though what replaces a hold may be a little longer
// than the hold. So a key is counted from the start with all that it may yet gain.
const (
	// ConfirmBytes is how much longer a value may get in the write that takes its timer away.
	ConfirmBytes = 256
	// ReplyBytes is for the reply that a confirm or a release may save. What the value does not gain is for that too.
	ReplyBytes = 128
	// ShortValueBytes is the length to which any value may grow, such as a counter's.
	ShortValueBytes = 64
)

// unreservedBit is set in the expiry of a key that got its timer when there was no room to reserve
// ConfirmBytes. Otherwise timers could be set and taken away in turn, to grow a value without end.
const unreservedBit = 2

// ConfirmAllowance returns how much longer e's value may get when it loses its timer.
func (e *Entry) ConfirmAllowance() int { return e.Expiry.confirmAllowance() }

func (t Timer) confirmAllowance() int {
	if t == 0 || t.bits()&unreservedBit != 0 {
		return 0
	}
	return ConfirmBytes
}

// HoldAllowance returns all the room that is reserved for the request that will take e's timer away, or delete it.
func (e *Entry) HoldAllowance() int { return e.Expiry.holdAllowance() + e.Reserve() }

func (t Timer) holdAllowance() int {
	if t.confirmAllowance() == 0 {
		return 0
	}
	return ConfirmBytes + ReplyBytes
}

// Reserve returns the part of that which the hold has asked for with RESERVE.
func (e *Entry) Reserve() int { return reserveIn(e.Kind, e.Value) }

func reserveIn(kind Kind, value []byte) int {
	if kind.formOf(value) != ReservingForm {
		return 0
	}
	r := codec.NewReader(value[1:])
	return int(r.Uint())
}

// SetReserve gives one to a client's string, unless that has no timer or the bytes are zero.
func (e *Entry) SetReserve(bytes int) {
	if bytes > 0 && e.Expiry != 0 {
		shown, _ := e.Shown()
		value := codec.AppendUint(append(make([]byte, 0, wordBytes+len(shown.Value)), byte(ReservingForm)), bytes)
		e.Kind, e.Value = Pooled, append(value, shown.Value...)
	}
}

// isClients reports whether e is a client's string or claim.
func (e *Entry) isClients() bool {
	return !e.Deletes() && (e.Kind == Plain || e.Form() == ClaimForm || e.Form() == ReservingForm)
}

// IsHold reports whether e is a client's key or claim that has a timer.
func (e *Entry) IsHold() bool { return e.Expiry != 0 && e.isClients() }

// EndsHold reports whether a change confirms or releases a hold.
func EndsHold(old, change *Entry) bool {
	return old.IsHold() && (change.Deletes() || change.Expiry == 0)
}

// Frees returns for how large a Charge a change of a client's key or claim makes room. That is negative if it takes room.
func Frees(old, change *Entry) int64 { return old.weight() - change.weight() }

func (e *Entry) weight() int64 {
	if !e.isClients() {
		return 0
	}
	return charge(len(e.Key)+e.HoldAllowance(), len(e.Value))
}

// ConfirmsUnreserved reports whether a change confirms a hold for which nothing is reserved, with no longer a value than the
// shortest hold could get. A bound on what it adds would let a value grow by that much with each new timer.
func ConfirmsUnreserved(old, change *Entry) bool {
	return old.IsHold() && old.ConfirmAllowance() == 0 && !change.Deletes() && change.Expiry == 0 && len(change.Value) <= ShortValueBytes+ConfirmBytes
}

// ForgoConfirmAllowance leaves the timer as it is, but reserves nothing for it. A mark's timer is that of its intent.
func (e *Entry) ForgoConfirmAllowance() {
	if e.IsMark() {
		if m := ReadMark(*e); m.Intent.ConfirmAllowance() > 0 {
			m.Intent.ForgoConfirmAllowance()
			*e = m.Entry(e.Version)
		}
	} else if e.ConfirmAllowance() > 0 {
		e.Expiry ^= unreservedBit
	}
}

// shortAllowance returns how much longer a value may get because it is short.
func shortAllowance(valueBytes int) int { return max(ShortValueBytes-valueBytes, 0) }

// Reserved returns how many bytes the values may gain even on a full cluster.
func (t *Table) Reserved() int { return t.reserved + t.undecided.reserved }

// Closes reports whether a change deletes a stored key, takes its timer away, or shrinks a claim.
func Closes(old, change *Entry) bool {
	if change.Form() == ClaimForm && ReadClaim(*change).Amount < ReadClaim(*old).Amount {
		return true
	}
	return !old.Deletes() && (change.Deletes() || old.Expiry != 0 && change.Expiry == 0)
}
