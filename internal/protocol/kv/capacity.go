package kv

import (
	"bytes"
	"cmp"

	"github.com/brightgate/tutti/internal/protocol/table"
)

// Each take changes its pool's version, but not the capacity that the key shows. So a read that shows no version need
// neither wait for takes nor notice them.

// GetValue is Get for a caller that uses the version only to tell whether the key is present.
func (tx *Txn) GetValue(key []byte) (e table.Entry, present bool) {
	if present = tx.read(key, &e); e.Kind != table.Plain {
		return tx.show(e, false)
	}
	return e, present
}

// ValueStamp returns a number that differs between two transactions if what GetValue finds has changed between
// them, even if it has changed back.
func (tx *Txn) ValueStamp(key []byte) table.Seq {
	e, present := tx.GetValue(key)
	if !present {
		return tx.stamp(key, tx.basis.Queue.lineAt(key))
	}
	if e.Kind == table.Pooled {
		stored, _ := tx.load(key)
		if stored = stored.Unmarked(); stored.IsPool() {
			// A resize raises both beyond every earlier version. Takes raise only one, and other pools only the other.
			return min(e.Version, cmp.Or(tx.basis.LastResize, e.Version))
		}
	}
	return e.Version
}

// Resizes reports whether a change that IsShownPool gives its key another capacity, or one where it may have had none.
func (b Basis) Resizes(change table.Entry) bool {
	old, _ := b.get(change.Key, 0)
	if old = old.Unmarked(); !old.IsShownPool() {
		return true
	}
	var p pool
	// The ledger seldom matters, and a Txn for each write would be two fifths of all that a busy pool's leader allocates.
	if p.readSums(old); !p.lasting && p.sold == 0 {
		p.read(&Txn{basis: b}, old)
	}
	was, is := old.Fields(), change.Fields()
	return !p.lasting && p.firm() == 0 || !bytes.Equal(was.Bytes(), is.Bytes())
}
