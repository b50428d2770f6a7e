package kv

// NextExpiry returns times before which no key is due. While a clock has any timer, keys that are
// gone may hold its time back until Expired has next come to its end.
func (t *Table) NextExpiry() Times {
	next := NoExpiry
	if t.dates > 0 {
		next.Wall = t.heap.soonest.Wall
	}
	if t.durations > 0 {
		next.Elapsed = t.heap.soonest.Elapsed
	}
	return next
}

// HasDurations reports whether any stored key's timer is on the elapsed clock.
func (t *Table) HasDurations() bool { return t.durations > 0 }

// expiredWork is how many entries one call of Expired reads, give or take a chunk. Passing a shelf counts as one.
const expiredWork = 256

// Expired visits some of the entries that are due by now, and returns the cursor from
// which to go on, or zero at the end. A pass from zero to zero visits them all, unless the table
// changes meanwhile; NextExpiry then shows that some are left. The caller must delete
// every key that is visited. A call counts as a change of the table.
func (t *Table) Expired(now Times, cursor int, visit func(Entry)) (next int) {
	if !now.Reaches(t.NextExpiry()) {
		return 0
	}
	h, work := &t.heap, 0
	for i := cursor / shelfChunks; i < len(h.shelves); i++ {
		cursor = max(cursor, i*shelfChunks)
		if work++; work > expiredWork {
			return cursor
		}
		s := &h.shelves[i]
		if !now.Reaches(s.soonest) {
			continue
		}
		soonest := NoExpiry
		for n := range s.chunks {
			if s.used>>n&1 == 0 {
				continue
			}
			if id := i*shelfChunks + n; id >= cursor && now.Reaches(s.chunks[n].soonest) {
				if work > expiredWork {
					return id
				}
				_, c := h.change(chunkID(id))
				work += c.expired(now, visit)
			}
			soonest = Earliest(soonest, s.chunks[n].soonest)
		}
		s.soonest = soonest
	}
	h.soonest = NoExpiry
	for i := range h.shelves {
		h.soonest = Earliest(h.soonest, h.shelves[i].soonest)
	}
	return 0
}

// expired is Table.Expired for one chunk. It returns how many entries it read, or one if there were none.
func (c *chunk) expired(now Times, visit func(Entry)) (read int) {
	c.soonest = NoExpiry
	for e := range c.entries {
		read++
		if due := e.Expiry.Due(); now.Reaches(due) {
			visit(e)
		} else {
			c.soonest = Earliest(c.soonest, due)
		}
	}
	return max(read, 1)
}
