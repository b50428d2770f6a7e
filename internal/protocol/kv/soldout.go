package kv

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
)

// Nobody is told "too few" because of a take that may be undone. So if units came back more often than a take is decided,
// a pool would never be surely empty, and those who get none would wait for ever. While takers wait, units therefore
// come back in bursts, and all who are left over after one are refused together:
//
//   - A taker goes by the time at which its request began, and an approximate read or a change that shows no sums by the horizon. So claims end only when
//     the turn comes of a taker for whom they are due, or somebody else looks.
//   - The leader puts off the requests that would delete or shrink one of the pool's claims, until no taker waits or claims have ended anyway.
//   - It puts off its sweeps too, for as long as takes keep finding too few, unless a subscriber is to hear of a key that is due.
//
// So it is the takers' progress that ends a round, however long a commit takes, and not a timer.

// HasTakers reports whether any request waits for the last units of a pool.
func (q *Queue) HasTakers() bool { return q != nil && q.takers > 0 }

// waitingSince returns when a step's request began or took its place, whichever is earlier, or else the present.
func (tx *Txn) waitingSince() elapsed.Time {
	began := tx.basis.Now.Elapsed - tx.age
	if q := tx.basis.Queue; tx.isStep && !q.isEmpty() && q.places[tx.step.waiterID] != nil {
		return min(began, q.places[tx.step.waiterID].since)
	}
	return began
}

// Began is told how long ago the step's request did, by its sender's clock. That may be fast by a tenth.
func (t Turn) Began(ago time.Duration) {
	const longest = time.Second
	ago = min(max(ago, 0), longest)
	t.age = elapsed.Time((ago - ago/10).Microseconds())
}

// noteFree is told of each claim that a run deletes or shrinks. A request that also takes may be in the line itself, and must not wait for that to end.
func (q *Queue) noteFree(tx *Txn, pool []byte) {
	if l := q.lineAt(pool); l != nil && len(l.of(depleting)) > 0 && !q.isTaker(tx) {
		tx.refills = true
	}
}

func (q *Queue) isTaker(tx *Txn) bool {
	p := q.places[q.orderOf(tx).waiterID]
	return p != nil && p.wants > 0
}

// Refills reports whether the run would give units back to a pool at which takers wait.
func (tx *Txn) Refills() bool { return tx.refills && !tx.blocked && len(tx.changes) > 0 }

// FoundTooFew reports whether the run has asked a pool that POOL.SET made for more than it has free.
func (tx *Txn) FoundTooFew() bool { return tx.foundTooFew }

// isCrowdedOut reports whether a step would be one more taker in a line that is full. Those in line renew their places
// in all their slots, and if there were thousands, that would leave no time for the few who can get units.
func (q *Queue) isCrowdedOut(tx *Txn, needs []need) bool {
	return tx.isStep && q.takers >= basket.LongestLine && q.places[tx.step.waiterID] == nil && slices.ContainsFunc(needs, func(n need) bool {
		l := q.lineAt(n.key)
		return n.shuns&depleting != 0 && l != nil && len(l.of(depleting)) >= basket.LongestLine
	})
}
