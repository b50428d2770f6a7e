package kv

import (
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Snapshot returns the leader's keys together with its clocks. It writes nothing, so keys whose time is up may be Present.
func (b Basis) Snapshot() table.Snapshot { return b.Keys.SnapshotAt(b.Now) }

// Snapshot returns the table, without this transaction's own changes.
func (tx *Txn) Snapshot() table.Snapshot { return tx.basis.Snapshot().Under(tx.readEverything()) }

// Freeze returns a basis for reading the keys as they are now, later and without a lock. What is read
// from it may be shown once this transaction's result may.
func (tx *Txn) Freeze() Basis {
	b, frozen, horizon := &tx.basis, tx.basis.detached(), tx.readEverything()
	tx.readsEverything = false // The copy has the marks and the locks, which block whoever meets them.
	if b.Queue.waitsForMarks(tx) {
		tx.errand = peeks // A run on the copy would be blocked, so the request is not done.
	}
	frozen.Keys, frozen.Tickets = b.Keys.Frozen(), b.Tickets.frozen()
	frozen.Settled, frozen.Committed, frozen.Horizon, frozen.CommittedHorizon = true, b.Next-1, horizon, horizon
	return frozen
}

// readEverything makes the result wait for every write so far, and returns the horizon that goes
// with the keys. It advances the horizon if the time of any key may be up.
func (tx *Txn) readEverything() *table.Horizon {
	b := &tx.basis
	tx.depends, tx.readsEverything = b.Next-1, true
	tx.needsWall = tx.needsWall || b.Keys.HasDates()
	if !b.Now.Reaches(b.Keys.NextExpiry()) {
		return b.Horizon
	}
	tx.advance()
	return table.ReadHorizon(b.Advance())
}

// Census counts the keys that are present, without this transaction's own changes.
func (tx *Txn) Census() table.Census { return tx.basis.Keys.Census(tx.readEverything()) }
