package kv

import (
	"time"

	"github.com/brightgate/tutti/internal/protocol/elapsed"
)

// Nobody is told "too few" because of a take that may be undone. So if units came back more often than a take is decided,
// a pool would never be surely empty, and those who get none would wait for ever. While takers wait, units therefore
// come back in bursts, and all who are left over after one are refused together:
//
//   - A taker goes by the time at which it began to wait, and a change that shows no sums by the horizon. So claims end only when
//     the turn comes of a taker for whom they are due, or somebody else looks.
//   - The leader puts off its sweeps, and the requests that would delete one of the pool's claims, for at most BurstGap.

// BurstGap is about twice as long as it takes for a release to be applied, and then the take of its units.
func (q *Queue) BurstGap() time.Duration {
	return min(max(16*q.SyncTime, 30*time.Millisecond), 150*time.Millisecond)
}

// HasTakers reports whether any request waits for the last units of a pool.
func (q *Queue) HasTakers() bool { return q != nil && q.takers > 0 }

// waitingSince returns when a step's request took its place, or else the present.
func (tx *Txn) waitingSince() elapsed.Time {
	if q := tx.basis.Queue; tx.isStep && !q.isEmpty() && q.places[tx.step.waiterID] != nil {
		return q.places[tx.step.waiterID].since
	}
	return tx.basis.Now.Elapsed
}

// noteFree is told of each claim that a run deletes.
func (q *Queue) noteFree(tx *Txn, pool []byte) {
	if l := q.lineAt(pool); l != nil && len(l.of(depleting)) > 0 {
		tx.refills = true
	}
}

// Refills reports whether the run would give units back to a pool at which takers wait.
func (tx *Txn) Refills() bool { return tx.refills && !tx.blocked && len(tx.changes) > 0 }
