package kv

import (
	"slices"

	"github.com/brightgate/tutti/internal/protocol/table"
)

// A LockedPart is a part in its own home's ensemble. It needs no marks: its ticket locks its keys and keeps their changes, which the
// write that stores the decision makes. Whatever loses them loses the ticket too.
type LockedPart struct {
	// Number is that of its prepare.
	Number uint64
	// Changes must share no memory with the request. Found has one for each.
	Changes []table.Entry
	Found   []Found
}

// Found is enough to tell whether a locked key has ended, or has been given a guard. Nothing else can happen to it.
type Found struct {
	Version table.Seq
	Guarded bool
}

func (p *LockedPart) bytes() (n int64) {
	for i := range p.Changes {
		n += int64(bytesPerTicket + 2*len(p.Changes[i].Key) + len(p.Changes[i].Value))
	}
	return n
}

// ticketOf returns an attempt's, unless that is spent or has gone. The Tickets may be nil.
func (ts *Tickets) ticketOf(a Attempt) *ticket {
	if ts == nil {
		return nil
	}
	if t := ts.byRequest[a.Request]; t != nil && t.Attempt == a && t.spentAt == 0 {
		return t
	}
	return nil
}

// partOf returns the part of that number, or nil. The ticket may be nil.
func (t *ticket) partOf(number uint64) *LockedPart {
	for i := 0; t != nil && i < len(t.parts); i++ {
		if t.parts[i].Number == number {
			return t.parts[i]
		}
	}
	return nil
}

// MayLock reports whether an attempt has its ticket in this ensemble, and there is memory for a part of it.
func (r Raw) MayLock(a Attempt) bool {
	ts := r.basis.Tickets
	return ts.ticketOf(a) != nil && (ts.Bytes == nil || ts.Bytes.Load() < mostTicketBytes/2)
}

// HasLock reports whether any ticket has a key, even one whose write the transaction can see.
func (r Raw) HasLock(key []byte) bool { return r.basis.Tickets.Locks(key, r.basis.Committed) }

// Lock gives a part to an attempt that MayLock. No key of it may have a lock or a mark.
func (r Raw) Lock(a Attempt, p *LockedPart) {
	r.ticketing = ticketing{act: locksPart, attempt: a, part: p}
}

// Unlock takes a part away, if it is locked.
func (tx *Txn) Unlock(a Attempt, number uint64) {
	if p := tx.basis.Tickets.ticketOf(a).partOf(number); p != nil {
		tx.ticketing = ticketing{act: unlocksPart, attempt: a, part: p}
	}
}

// IsIntact reports whether the attempt has a part locked, whose keys are as they were found.
func (h Home) IsIntact(number uint64) bool {
	p := h.basis.Tickets.ticketOf(h.attempt).partOf(number)
	for i := 0; p != nil && i < len(p.Changes); i++ {
		if e, _ := h.load(p.Changes[i].Key); (Found{e.Version, e.Guarded}) != p.Found[i] {
			return false
		}
	}
	return p != nil
}

// Apply makes the changes of a part that IsIntact.
func (h Home) Apply(number uint64) {
	for _, change := range h.basis.Tickets.ticketOf(h.attempt).partOf(number).Changes {
		if !change.Deletes() {
			change.Version = h.basis.Next
		}
		h.change(change)
	}
}

func (ts *Tickets) lockPart(t *ticket, p *LockedPart) {
	for i := range p.Changes {
		ts.locks[string(p.Changes[i].Key)] = t
	}
	t.parts = append(t.parts, p)
	ts.count(p.bytes())
}

func (ts *Tickets) unlockPart(t *ticket, p *LockedPart) {
	for i := range p.Changes {
		if key := p.Changes[i].Key; ts.locks[string(key)] == t {
			delete(ts.locks, string(key))
		}
	}
	t.parts = slices.DeleteFunc(t.parts, func(other *LockedPart) bool { return other == p })
	ts.count(-p.bytes())
}
