package kv

import (
	"slices"

	"github.com/brightgate/tutti/internal/protocol/table"
)

// A hold can reserve room for its payment. Its nodes count those bytes as used from then on, so the write that ends the hold may add
// as many on a full cluster. Across slots the room is freed on some nodes and needed on others, which lend it from their margins.

// Reserve gives that room to a key, if the transaction has just set it, guarded it and given it a timer.
func (tx *Txn) Reserve(key []byte, bytes int) {
	if i := tx.find(key); i >= 0 && tx.changes[i].Guarded {
		e := tx.changes[i]
		e.SetReserve(bytes)
		tx.change(e)
	}
}

// SettleUp is for a write that marks keys, given the bytes that the other parts of its request have to spare. It returns how
// many this one has, or less than zero if it uses some of theirs.
func (tx *Txn) SettleUp(credit int) (spare int) {
	var g table.Growth
	reserves := func(change table.Entry) bool {
		old := change.Unmarked()
		return old.Reserve() > 0
	}
	if credit > 0 || slices.ContainsFunc(tx.changes, reserves) {
		g = table.GrowthOf(tx.basis.Keys, tx.changes)
	}
	if tx.isPaidFor = g.Bytes() > 0 && g.Bytes() <= credit; tx.isPaidFor {
		return -g.Bytes()
	}
	return max(min(-g.Bytes(), g.Freed), 0)
}

// IsPaidFor reports whether SettleUp has found the write within its credit.
func (tx *Txn) IsPaidFor() bool { return tx.isPaidFor }
