package watch

import (
	"cmp"
	"maps"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// A placed take gives its pool the version of its place, but the table has that only once it is settled. So the pool is
// sent with the claim, and is left out of later writes in which the table is only catching up.

// takenPools has, by their keys, the pools with such takes under way at the write up to which a backlog has been sent.
type takenPools map[string]*takenPool

type takenPool struct {
	takes int
	// highest is the highest version that has been sent since they began.
	highest table.Seq
	// shownAt is the last write with which one of them is sent. EndsAt, unless zero, is the one to which a delete has been put off.
	shownAt, endsAt table.Seq
}

// takeNews is what one write adds to that. Shown, unless nil, is the pool as a take that belongs there leaves it.
type takeNews struct {
	takes   int
	shownAt table.Seq
	shown   *table.Entry
}

// countTake notes a placed take that has applied.
func (k settledKey) countTake(settling *heldWrite) {
	pool := string(k.Taken.Key)
	first := k.from.newsOf(pool)
	first.takes, first.shownAt = first.takes+1, max(first.shownAt, k.takePlace().seq)
	settling.newsOf(pool).takes--
	if k.placed {
		k.place.newsOf(pool).shown = k.Taken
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
			p.takes, p.shownAt = p.takes+news.takes, max(p.shownAt, news.shownAt)
			if p.endsAt == w.seq {
				v.before = table.Entry{Key: []byte(key)}.Append(v.before)
			}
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
		if p := ts[string(e.Key)]; p == nil || p.isNews(&e, w) {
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
func (p *takenPool) isNews(e *table.Entry, w *heldWrite) bool {
	switch p.endsAt = 0; {
	case !e.Deletes():
		isNews := e.Version > p.highest
		p.highest = max(p.highest, e.Version)
		e.Version = p.highest
		return isNews
	case p.shownAt > w.seq:
		// A delete has its message's version, which would be above that take's.
		p.endsAt, w.until = p.shownAt, max(w.until, p.shownAt)
		return false
	}
	return true
}
