package kv

import (
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A watch may end at another leader than it began at, which may date an absent key's last delete less exactly. So the stamp of
// such a key names a write as of which it was absent, and any leader that knows of no later delete accepts it.

// absentStamp is set in the Stamp of an absent key, and the rest of that is a seq. A pool's may have it too.
const absentStamp = 1 << 63

// Watch returns the stamp that Untouched takes.
func (tx *Txn) Watch(key []byte) table.Seq {
	stamp := tx.Stamp(key)
	if showsAbsent(tx, key, stamp) {
		return max(stamp, absentStamp|tx.basis.Committed)
	}
	return stamp
}

// Untouched is false if the key has been written since Watch or Stamp returned then. For an absent key it may also be false needlessly.
func (tx *Txn) Untouched(key []byte, then table.Seq) bool {
	now := tx.Stamp(key)
	return now == then || now < then && then < absentStamp|tx.basis.Next && showsAbsent(tx, key, now)
}

func showsAbsent(tx *Txn, key []byte, stamp table.Seq) bool {
	if stamp&absentStamp == 0 {
		return false
	}
	e, present := tx.Get(key)
	return !present && e.Kind != table.Pooled
}
