package kv

import (
	"cmp"

	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// EndsUpTo returns how far the horizon may advance.
func (b *Basis) EndsUpTo() table.Times { return b.Keys.EndsUpTo(b.Now) }

// holdsBack reports whether a timer is due, but may not end yet.
func (b *Basis) holdsBack(t table.Timer) bool {
	return b.Now.Reaches(t.Due()) && !b.EndsUpTo().Reaches(t.Due())
}

// Advance returns the change that, as part of the next write, ends every key that is due.
func (b *Basis) Advance() table.Entry { return b.Horizon.Advanced(b.EndsUpTo(), b.Next) }

// After returns a timer that lasts for so many microseconds. Unless that is positive, it has no time left.
func (tx *Txn) After(microseconds int64) table.Timer {
	if microseconds <= 0 {
		return table.Duration(0)
	}
	now := int64(tx.basis.Now.Elapsed)
	return table.Duration(elapsed.Time(now + min(microseconds, table.LatestEnd-now)))
}

// Left returns how many microseconds a timer has to go. It may be negative for a key that is still present.
func (tx *Txn) Left(t table.Timer) int64 {
	tx.showedClock = true
	tx.needsWall = tx.needsWall || !t.IsDuration()
	return t.Left(tx.basis.Now)
}

// EndsAt is Timer.EndsAt for the present.
func (tx *Txn) EndsAt(t table.Timer) table.Wall {
	tx.needsWall = tx.needsWall || t.IsDuration()
	return t.EndsAt(tx.basis.Now)
}

// Compare orders two timers by when they end. It needs the time of day only if they are on different clocks.
func (tx *Txn) Compare(a, b table.Timer) int {
	tx.showedClock = true
	if a.IsDuration() == b.IsDuration() {
		return cmp.Compare(a.End(), b.End())
	}
	return cmp.Compare(tx.Left(a), tx.Left(b))
}
