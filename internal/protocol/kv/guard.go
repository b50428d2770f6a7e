package kv

import (
	"bytes"
	"errors"

	"github.com/brightgate/tutti/internal/protocol/table"
)

// A guarded key changes only on the terms that its writer has shown, so no late or repeated blind write can undo a sale.
// It stays guarded until it is deleted or ends. Writer.write is where that is enforced.

// Terms is what a request has checked before it writes.
type Terms uint8

const (
	// Blind terms change no guarded key. They are those of Txn.Set, Txn.Replace and Txn.Delete.
	Blind Terms = iota
	// Retiming is for a write that takes a timer away, or changes one that runs. It is enough for a claim, whose sale it cannot undo.
	Retiming
	// Accompanying is for a request that is Conditional for another key. It is enough for a claim, which an order changes beside its seats.
	Accompanying
	// Conditional is for a request that has named the version of this very key, or its value unless it is a claim.
	Conditional
)

// The first word of these errors is their code.
var (
	errGuardedKey = errors.New("GUARDED the key is guarded, so nothing was changed; use CAS.SET or CAS.DEL with its version, SET IFEQ or DELIFEQ " +
		"with its value, or a CAS.DO that has IFEQ or IFVER on this very key")
	errGuardedClaim = errors.New("GUARDED the key is a claim, so nothing was changed; use PERSIST, PEXPIRE with XX, CAS.DEL with its version, " +
		"or a CAS.DO that has IFEQ or a nonzero IFVER on a key that it writes; IFEQ on a claim does not count, since a sale leaves its value as it is")
)

// Writer is a transaction's view for writing on some terms.
type Writer struct {
	tx    *Txn
	terms Terms
}

// On returns the Writer for some terms.
func (tx *Txn) On(terms Terms) Writer { return Writer{tx, terms} }

// TermsByValue returns those that a request earns by naming a key's value. A claim has the same value when held and when
// sold, so a request that was made for the hold would pass that check after the sale.
func (tx *Txn) TermsByValue(key []byte) Terms {
	if e, _ := tx.protected(key); e.Form() == table.ClaimForm {
		return Blind
	}
	return Conditional
}

// Set writes a key. The slices must stay unchanged until the request finishes.
func (w Writer) Set(key, value []byte, expiry table.Timer) {
	w.write(table.Entry{Key: key, Value: value, Version: w.tx.basis.Next, Expiry: expiry})
}

// Replace is Set with the timer of old, which is what Get returned for the key.
func (w Writer) Replace(key, value []byte, old table.Entry) {
	if old.Kind != table.Plain && !bytes.Equal(key, old.Key) {
		w.tx.refuse(errUnmovable)
	}
	w.Set(key, value, old.Expiry)
}

// Delete removes a key, and reports whether it was there.
func (w Writer) Delete(key []byte) bool {
	_, present := w.tx.Get(key)
	if present {
		w.write(table.Entry{Key: key})
	}
	return present
}

// Guard makes a key guarded, if the transaction has just set it and it is Plain.
func (tx *Txn) Guard(key []byte) {
	if i := tx.find(key); i >= 0 && isUnguarded(tx.changes[i]) {
		tx.changes[i].Guarded = true
	}
}

// isUnguarded reports whether e is a client's string that a blind write may change.
func isUnguarded(e table.Entry) bool { return !e.Deletes() && !isProtected(&e) }

// GuardPage is the Op that guards one page of the keys with a prefix. It changes no value, timer or version, so no client can
// tell, and it waits for no mark. A request that has marked a key was under way before, and so counts as the earlier of the two.
type GuardPage struct {
	Prefix []byte
	// Cursor is that of table.Scan.
	Cursor int
	GuardProgress
}

// GuardProgress is the result of a GuardPage.
type GuardProgress struct {
	// Next is the cursor of the next page, unless Done. It is the same one if its keys were too large for one write.
	Next int
	Done bool
	// Guarded counts the keys that had no guard before.
	Guarded int
}

// Run implements Op.
func (g *GuardPage) Run(tx *Txn) {
	const keysPerPage, bytesPerWrite = 256, 256 << 10
	tx.depends, g.Guarded = tx.basis.Next-1, 0
	size, overflows := 0, false
	g.Next = tx.basis.Keys.Scan(g.Cursor, keysPerPage, func(e table.Entry) {
		if !bytes.HasPrefix(e.Key, g.Prefix) || table.IsReserved(e.Key) || tx.basis.Horizon.Ends(e) {
			return
		}
		if e, changed := withGuard(e); changed && size < bytesPerWrite {
			tx.change(e)
			size, g.Guarded = size+len(e.Key)+len(e.Value), g.Guarded+1
		} else if changed {
			overflows = true
		}
	})
	if g.Done = g.Next == 0 && !overflows; overflows {
		g.Next = g.Cursor
	}
}

// withGuard returns a stored entry with a guard on whatever string its key holds or may come to hold, or false if that needs no change.
func withGuard(e table.Entry) (_ table.Entry, changed bool) {
	if !e.IsMark() {
		changed = isUnguarded(e)
		e.Guarded = e.Guarded || changed
		return e, changed
	}
	m := table.ReadMark(e)
	var base, intent bool
	m.Base, base = withGuard(m.Base)
	m.Intent, intent = withGuard(m.Intent)
	return m.Entry(e.Version), base || intent
}
