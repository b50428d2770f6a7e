package watch

import (
	"cmp"
	"maps"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A take gives its pool the version of its position, but the table has that only once it is settled. So the pool is
// sent with the claim, and is left out of later writes in which the table is only catching up.

// takenPools has, by their keys, the pools with such takes under way at the write up to which a backlog has been sent.
type takenPools map[string]*takenPool

type takenPool struct {
	takes int
	// highest is the highest version that has been sent since they began.
	highest table.Seq
}

// takeNews is what one write adds to that. Shown, unless nil, is the pool as a take that belongs there leaves it.
type takeNews struct {
	takes int
	shown *table.Entry
}

// countTake notes a take that has applied.
func (k settledKey) countTake(settling *heldWrite) {
	place, pool := k.takePlace(), string(k.Taken.Key)
	if k.positioned {
		shown := *k.Taken
		shown.Version = k.position
		place.newsOf(pool).shown = &shown
		place.newsOf(pool).takes++
		settling.newsOf(pool).takes--
	}
}

// correct takes in the next write, after hanging.correct has.
func (ts takenPools) correct(w *heldWrite, h hanging) {
	v := revision{entries: w.entries}
	for _, key := range slices.Sorted(maps.Keys(w.pools)) {
		news := w.pools[key]
		if ts[key] == nil && news.takes > 0 {
			ts[key] = new(takenPool)
		}
		if p := ts[key]; p != nil {
			p.takes += news.takes
		}
		if hasEnded := h[key].turn != nil && h[key].sent == 0; news.shown != nil && !hasEnded {
			v.replace(*news.shown)
		}
	}
	if w.entries = v.result(); len(ts) == 0 {
		return
	}
	var kept []byte
	for r := codec.NewReader(w.entries); r.More(); {
		e := table.ReadEntry(&r)
		if p := ts[string(e.Key)]; p == nil || p.isNews(&e) {
			kept = e.Append(kept)
		}
	}
	w.entries = kept
	for key := range w.pools {
		p, hung := ts[key], h[key]
		if p != nil && hung.sent != 0 {
			hung.sent = cmp.Or(p.highest, hung.sent)
			h[key] = hung
		}
		if p != nil && p.takes == 0 {
			delete(ts, key)
		}
	}
}

// isNews keeps the version of the pool's next entry from falling, and reports whether subscribers lack that entry.
func (p *takenPool) isNews(e *table.Entry) bool {
	if e.Deletes() {
		return true
	}
	isNews := e.Version > p.highest
	p.highest = max(p.highest, e.Version)
	e.Version = p.highest
	return isNews
}
