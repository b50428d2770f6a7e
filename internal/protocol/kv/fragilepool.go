package kv

import (
	"github.com/brightgate/tutti/internal/protocol/table"
)

// IsFragilePool reports whether a stored entry is a pool that ends with its last claim, and has claims that are marked.
func IsFragilePool(e table.Entry) bool { return new(pool).readIfFragile(e) }

// readIfFragile reads the sums from any entry of a pool's key, and reports whether that is such a pool.
func (p *pool) readIfFragile(e table.Entry) bool {
	if e = e.Unmarked(); e.IsPool() {
		p.readSums(e)
	}
	return !p.lasting && p.isUndecided()
}

// Hangs reports whether a stored entry is a pool that has only marked claims, and so exists just while one of those does.
func (ps Pools) Hangs(e table.Entry) (capacity int64, hangs bool) {
	var p pool
	if p.readIfFragile(e) && p.sold == 0 {
		p.read(ps.Txn, e.Unmarked())
	}
	return p.capacity, p.mayBeAbsent()
}
