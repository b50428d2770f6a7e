package kv

import (
	"bytes"

	"github.com/brightgate/tutti/internal/protocol/compat"
)

// A pool that OF has made ends with its last claim. An undecided take has voted on how long its pool would last, so
// nothing may bring that end forward until the take is settled.

// mayStrand reports whether a change ends a claim sooner, while its pool has undecided takes.
func (ps Pools) mayStrand(old, e Entry) bool {
	c := readClaim(old)
	if c.amount == 0 || bytes.Equal(c.pool, readClaim(e).pool) && e.Expiry.Due().Elapsed >= old.Expiry.Due().Elapsed {
		return false
	}
	var p pool
	return p.open(ps.Txn, c.pool) && p.taking > 0
}

// outlast blocks the transaction, unless the pool of a claim that has been taken off its sums lasts as long as that would have.
func (ps Pools) outlast(claim Entry) {
	var p pool
	if p.open(ps.Txn, readClaim(claim).pool) && p.lastsUntil() < claim.Expiry.Due().Elapsed {
		ps.block(p.key, anyMark)
	}
}

// countMarks brings the pools' sums in line with the marks of a new part.
func (ps Pools) countMarks(marks []mark) {
	var shortened []Entry
	for i := range marks {
		if m := &marks[i]; m.isWritten() && ps.mayStrand(m.base, m.intent) {
			shortened = append(shortened, m.base)
		}
	}
	for i := range marks {
		if m := &marks[i]; m.guards <= 1 && (m.base.Kind == Pooled || m.intent.Kind == Pooled) {
			ps.recount(m.base, m.entry(ps.basis.Next))
		}
	}
	for _, claim := range shortened {
		ps.outlast(claim)
	}
}

// reliedOn returns the timer of the pool from which a counted mark takes, if any. A pool without a firm claim is
// made by the take, or kept by a claim of the same part.
func (ps Pools) reliedOn(m mark) Timer {
	var p pool
	if m.takes() && p.open(ps.Txn, readClaim(m.intent).pool) && p.firm() > 0 && p.lastsUntil() != neverDue {
		return dueAt(p.lastsUntil())
	}
	return 0
}

// noteTake gives a new version to the pool from which a mark takes, when that is applied. A take that was placed has
// happened at its place, and so before any that has given the pool a higher one.
func (ps Pools) noteTake(m mark, placed bool) {
	var p pool
	if !m.takes() || !p.open(ps.Txn, readClaim(m.intent).pool) {
		return
	}
	if placed {
		p.version = max(p.version, m.intent.Version)
	} else {
		p.version = ps.Version()
	}
	p.save()
}

// noteRetake is told of each new claim. A mark tells a take from a change of timer by its two values, which does not
// work if the claim equals one that its request has just deleted.
func (ps Pools) noteRetake(key, value []byte) {
	if !ps.isStep || ps.find(key) < 0 || ps.basis.Formats < compat.Second {
		return
	}
	if stored, _ := ps.basis.get(key, 0); bytes.Equal(stored.Value, value) {
		if ps.retaken == nil {
			ps.retaken = map[string]bool{}
		}
		ps.retaken[string(key)] = true
	}
}
