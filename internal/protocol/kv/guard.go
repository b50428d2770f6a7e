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
	// Conditional is for a request that has named the version or the value of a key that it writes.
	Conditional
)

// The first word of these errors is their code.
var (
	errGuardedKey = errors.New("GUARDED the key is guarded, so nothing was changed; use CAS.SET or CAS.DEL with its version, SET IFEQ or DELIFEQ " +
		"with its value, or a CAS.DO that has IFEQ or a nonzero IFVER on a key that it writes")
	errGuardedClaim = errors.New("GUARDED the key is a claim, so nothing was changed; use PERSIST, PEXPIRE with XX, CAS.DEL with its version, " +
		"or a CAS.DO that has IFEQ or a nonzero IFVER on a key that it writes")
)

// Writer is a transaction's view for writing on some terms.
type Writer struct {
	tx    *Txn
	terms Terms
}

// On returns the Writer for some terms.
func (tx *Txn) On(terms Terms) Writer { return Writer{tx, terms} }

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
