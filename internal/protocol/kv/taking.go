package kv

import (
	"bytes"

	"github.com/brightgate/tutti/internal/protocol/table"
)

// A pool that OF has made ends with its last claim. An undecided take has voted on how long its pool would last, so
// nothing may bring that end forward until the take is settled.

// LastsByItsClaims reports whether a key is such a pool, unless a take with the given capacity would make it again just the same.
func (ps Pools) LastsByItsClaims(key []byte, capacity int64) bool {
	var p pool
	e, _ := ps.load(key)
	if e = e.Unmarked(); !e.IsPool() {
		return false
	}
	p.readSums(e)
	return !p.lasting && p.capacity != capacity
}

// mayStrand reports whether a change ends a claim sooner, while its pool has undecided takes.
func (ps Pools) mayStrand(old, e table.Entry) bool {
	c := table.ReadClaim(old)
	if c.Amount == 0 || bytes.Equal(c.Pool, table.ReadClaim(e).Pool) && e.Expiry.Due().Elapsed >= old.Expiry.Due().Elapsed {
		return false
	}
	var p pool
	return p.openAsOf(ps.Txn, c.Pool, lastAdvance) && p.taking > 0
}

// outlast blocks the transaction, unless the pool of a claim that has been taken off its sums lasts as long as that would have.
func (ps Pools) outlast(claim table.Entry) {
	var p pool
	if p.openAsOf(ps.Txn, table.ReadClaim(claim).Pool, lastAdvance) && p.lastsUntil() < claim.Expiry.Due().Elapsed {
		ps.block(p.key, anyMark)
	}
}

// CountMarks brings the pools' sums in line with the marks of a new part.
func (ps Pools) CountMarks(marks []table.Mark) {
	var shortened []table.Entry
	for i := range marks {
		if m := &marks[i]; m.IsWritten() && ps.mayStrand(m.Base, m.Intent) {
			shortened = append(shortened, m.Base)
		}
	}
	for i := range marks {
		if m := &marks[i]; m.Checks <= 1 && (m.Base.Kind == table.Pooled || m.Intent.Kind == table.Pooled) {
			ps.Recount(m.Base, m.Entry(ps.basis.Next))
		}
	}
	for _, claim := range shortened {
		ps.outlast(claim)
	}
}

// ReliedOn returns the timer of the pool from which a counted mark takes, if any. A pool without a firm claim is
// made by the take, or kept by a claim of the same part.
func (ps Pools) ReliedOn(m table.Mark) table.Timer {
	var p pool
	if m.Takes() && p.openAsOf(ps.Txn, table.ReadClaim(m.Intent).Pool, lastAdvance) && p.firm() > 0 && p.lastsUntil() != neverDue {
		return table.DueAt(p.lastsUntil())
	}
	return 0
}

// NoteTake gives a new version to the pool from which a mark takes, when that is applied. A take with a position has
// happened there, and so before any that has given the pool a higher version.
func (ps Pools) NoteTake(m table.Mark, position table.Seq) {
	var p pool
	if !m.Takes() || !p.openAsOf(ps.Txn, table.ReadClaim(m.Intent).Pool, lastAdvance) {
		return
	}
	if position != 0 {
		p.version = max(p.version, position)
	} else {
		p.version = ps.Version()
	}
	p.save()
}

// noteRetake is told of each new claim. A mark tells a take from a change of timer by its two values, which does not
// work if the claim equals one that its request has just deleted.
func (ps Pools) noteRetake(key, value []byte) {
	if !ps.isStep || ps.find(key) < 0 {
		return
	}
	if stored, _ := ps.basis.get(key, 0); bytes.Equal(stored.Value, value) {
		note(&ps.retaken, key, true)
	}
}
