package kv

import (
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Restore writes a Settled entry, unless its key is present. The ensemble must have been founded since the backup.
// A pool's sums are made afresh from its claims, which may come before it or after.
func (tx *Txn) Restore(e table.Entry) {
	if (Raw{tx}).PassClosures(); e.OfJobs() {
		closures := ReadClosures(e)
		for i := range closures.List {
			closures.List[i].Generation = tx.basis.Generation // Their stages are true of what is restored.
		}
		Raw{tx}.SetClosures(closures)
	}
	if _, shown := e.Shown(); !shown || e.IsMark() || table.IsReserved(e.Key) {
		return
	}
	if e.IsPool() {
		if capacity, lasting := CapacityOf(e); lasting {
			Pools{tx}.SetCapacity(e.Key, capacity)
		}
		return
	}
	if _, present := tx.Get(e.Key); present {
		return
	}
	// The other keys of its hold may have come in an earlier batch, and have ended since.
	if tx.basis.Horizon.Ends(table.Entry{Expiry: e.Expiry}) {
		tx.depends = max(tx.depends, tx.basis.Horizon.Seq)
		return
	}
	if e.Version = tx.basis.Next; e.Form() == table.ClaimForm {
		Pools{tx}.replace(table.Entry{}, e)
	} else {
		tx.change(e)
	}
}

// CapacityOf returns that of a stored pool. Unless the pool is lasting, a take has made it, and it ends with its last claim.
func CapacityOf(e table.Entry) (capacity int64, lasting bool) {
	var p pool
	p.readSums(e)
	return p.capacity, p.lasting
}

// IsMadeByATake reports whether an entry is a pool that is not lasting. Its claims say all about it.
func IsMadeByATake(e table.Entry) bool {
	if !e.IsPool() {
		return false
	}
	_, lasting := CapacityOf(e)
	return !lasting
}
