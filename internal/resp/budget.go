package resp

import "sync/atomic"

// allowance is what a connection may hold without borrowing, for each of four purposes: its
// input, its backlog of replies, its transaction, and any one reply. Ordinary requests fit in it,
// so they are served however much other clients hoard.
const allowance = 16 << 10

// budget is the memory that connections borrow beyond their allowances.
type budget struct {
	limit int64
	lent  atomic.Int64
}

// scarce reports whether so much is lent that idle borrowers must give it back at once.
func (b *budget) scarce() bool { return b.lent.Load() > b.limit/2 }

// loan is what has been borrowed for one purpose. The zero loan owes nothing.
type loan int64

// cover makes l just enough to hold size bytes, and reports whether the budget allowed it.
// Shrinking always succeeds.
func (b *budget) cover(l *loan, size int) bool {
	more := int64(max(size-allowance, 0)) - int64(*l)
	if more == 0 {
		return true
	}
	if b.lent.Add(more) > b.limit && more > 0 {
		b.lent.Add(-more)
		return false
	}
	*l += loan(more)
	return true
}
