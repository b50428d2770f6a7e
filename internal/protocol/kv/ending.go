package kv

import "iter"

// Ending is the keys that one advance of the horizon ended, still to be worked out. There may be any
// number of them, so they are not looked for under a lock. A nil Ending has no keys.
type Ending struct {
	before *Horizon
	// doubtful has the shelves that may hold such keys, and the horizon after the advance.
	doubtful Snapshot
}

// Ending returns the stored keys that have ended under one horizon, and had not under an earlier
// one. Like Snapshot, it counts as a change of the table.
func (t *Table) Ending(before, after *Horizon) *Ending {
	latest := after.latest()
	if !latest.Reaches(t.NextExpiry()) {
		return nil
	}
	return &Ending{before: before, doubtful: Snapshot{shelves: t.heap.shareDue(latest), horizon: after}}
}

// Size is about how much memory e takes, beyond what it shares with its table.
func (e *Ending) Size() int {
	if e == nil {
		return 0
	}
	return len(e.doubtful.shelves) * shelfSize
}

// Searched is what the search of one Ending leaves for that of the same table's next. When a million
// keys end at once they stay stored for seconds, and each later advance would read them all again.
// The zero Searched knows nothing.
type Searched struct {
	// soonest is the first timer in each chunk that had not ended.
	soonest map[contents]Times
}

// contents is equal for two chunks only if they have the same entries.
type contents struct {
	records *byte
	live    uint64
}

// Visit may be called on any goroutine, without a lock. It visits each key once.
func (e *Ending) Visit(searched *Searched, visit func(key []byte)) {
	if e == nil {
		return
	}
	known := searched.soonest
	searched.soonest = nil
	// A single shelf is quicker to search again than to remember.
	if len(e.doubtful.shelves) > 1 {
		searched.soonest = make(map[contents]Times, len(known))
	}
	latest := e.doubtful.horizon.latest()
	for c := range e.doubtful.shelves.chunks() {
		switch {
		case !latest.Reaches(c.soonest):
		case c.large != nil || searched.soonest == nil:
			e.search(c, visit)
		default:
			id := contents{&c.records[0], c.live}
			if searched.soonest[id] = known[id]; latest.Reaches(known[id]) {
				searched.soonest[id] = e.search(c, visit)
			}
		}
	}
}

// search returns the first timer in the chunk that has still not ended.
func (e *Ending) search(c *chunk, visit func(key []byte)) Times {
	soonest := NoExpiry
	for entry := range c.entries {
		if !e.doubtful.horizon.Ends(entry) {
			soonest = Earliest(soonest, entry.Expiry.Due())
		} else if !e.before.Ends(entry) {
			visit(entry.Key)
		}
	}
	return soonest
}

// WithPrefix yields the keys that were present, and whose names start with prefix.
func (s Snapshot) WithPrefix(prefix string) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for e := range s.All() {
			if len(e.Key) < len(prefix) || string(e.Key[:len(prefix)]) != prefix {
				continue
			}
			if s.Present(e) && !yield(e) {
				return
			}
		}
	}
}
