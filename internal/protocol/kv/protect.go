package kv

import (
	"bytes"
	"errors"

	"github.com/brightgate/tutti/internal/protocol/table"
)

// This file is the one place that keeps commands from damaging the entries that are guarded, or are not Plain.
// Get, Set and Delete come here, so a command needs to know nothing of them.

var (
	errReplyKey  = errors.New("the key holds a request's saved reply, which nothing can change or delete before it ends")
	errPoolKey   = errors.New("the key is a pool; set its capacity with POOL.SET")
	errPoolInUse = errors.New("the pool has claims; delete those first")
	errClaimKey  = errors.New("the key is a claim, whose amount only RESIZE can change, as a clause of CAS.DO")
	errClaimDate = errors.New("a claim ends after a duration, and not at a date; use PEXPIRE")
	errUnmovable = errors.New("a pool, a claim or a saved reply cannot be renamed or copied")
)

func (tx *Txn) refuse(why error) {
	if tx.refusal == nil {
		tx.refusal = why
	}
}

// TakeRefusal returns the first thing that the transaction has refused to do since the last call, or nil. The caller
// must then roll back all that belongs with it.
func (tx *Txn) TakeRefusal() (why error) {
	if tx.refusal != nil {
		why, tx.refusal = tx.refusal, nil
	}
	return why
}

// show is Get or GetValue for an entry that is not Plain.
func (tx *Txn) show(e table.Entry, withVersion bool) (table.Entry, bool) {
	if e.IsMark() {
		m := table.ReadMark(e)
		if e = m.Base; m.IsWritten() {
			tx.block(e.Key, writing)
		} else if e.Expiry != 0 && tx.ended(e) {
			tx.block(e.Key, marking) // Its checks may yet commit, and until then it must not be seen to end.
		}
	}
	if e.IsPool() {
		var p pool
		if p.read(tx, e); p.mayBeAbsent() {
			tx.block(e.Key, anyMark)
		} else if withVersion && p.taking > 0 {
			tx.block(e.Key, taking) // A take that has committed has changed the pool's version.
		}
	}
	return e.Shown()
}

// isProtected is false for an absent key, and for one that any write may replace unseen.
func isProtected(e *table.Entry) bool { return e.Kind != table.Plain || e.Guarded }

// protected returns the entry that a write of a key would replace, if that isProtected.
func (tx *Txn) protected(key []byte) (table.Entry, bool) {
	if i := tx.find(key); i >= 0 {
		return tx.changes[i], isProtected(&tx.changes[i])
	}
	if tx.draft != nil {
		return tx.draft.fetchProtected(key)
	}
	var e table.Entry
	if tx.basis.read(key, table.HashAmong(tx.Hints, key), &e) && isProtected(&e) {
		present := tx.use(key, &e, true)
		return e, present
	}
	return table.Entry{}, false
}

// write is Set and Delete.
func (w Writer) write(e table.Entry) {
	tx := w.tx
	old, found := tx.protected(e.Key)
	switch {
	case !tx.mayChange(e.Key):
	case !found:
		tx.change(e)
	case old.Guarded && w.terms < Conditional:
		tx.refuse(errGuardedKey)
	case old.Guarded:
		e.Guarded = !e.Deletes()
		e.SetReserve(old.Reserve())
		tx.change(e)
	case old.IsMark():
		tx.block(e.Key, marking)
	case old.IsPool():
		var p pool
		switch p.read(tx, old); {
		case p.mayBeAbsent() || e.Deletes() && p.firm() == 0 && p.isUndecided():
			tx.block(e.Key, anyMark)
		case !e.Deletes():
			tx.refuse(errPoolKey)
		case p.firm() > 0:
			tx.refuse(errPoolInUse)
		default:
			tx.change(e)
		}
	case old.Form() != table.ClaimForm:
		tx.refuse(errReplyKey)
	case !(Pools{tx}).reaches(table.ReadClaim(old).Pool):
		tx.refuse(errOthersPool)
	case w.terms < Retiming:
		tx.refuse(errGuardedClaim)
	case e.Deletes():
		Pools{tx}.replace(old, e)
	case !bytes.Equal(e.Value, table.ReadClaim(old).Text):
		tx.refuse(errClaimKey)
	case e.Expiry != 0 && !e.Expiry.IsDuration():
		tx.refuse(errClaimDate)
	default:
		e.Value, e.Kind = old.Value, table.Pooled
		Pools{tx}.replace(old, e)
	}
}

// Savepoint is how far a transaction's changes had got. The zero Savepoint is before the first.
type Savepoint struct{ changes, overwritten int }

// overwrite is a change that a later one of the same key has replaced.
type overwrite struct {
	at  int
	old table.Entry
}

// Save returns a point to roll back to.
func (tx *Txn) Save() Savepoint { return Savepoint{len(tx.changes), len(tx.overwritten)} }

// RollBack drops the changes made since a savepoint. What was read since then still counts, so an
// error that tells of it is checked, and waits for commits, like any other result.
func (tx *Txn) RollBack(to Savepoint) {
	for i := len(tx.overwritten) - 1; i >= to.overwritten; i-- {
		tx.changes[tx.overwritten[i].at] = tx.overwritten[i].old
	}
	for _, dropped := range tx.changes[to.changes:] {
		delete(tx.index, string(dropped.Key))
	}
	clear(tx.changes[to.changes:])
	tx.changes, tx.overwritten = tx.changes[:to.changes], tx.overwritten[:to.overwritten]
	if tx.advances {
		tx.advances = false
		tx.advance()
	}
}

// MadeRecords is false if all the changes are Plain.
func (tx *Txn) MadeRecords() bool { return tx.madeRecords }
