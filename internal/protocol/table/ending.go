package table

import (
	"iter"
	"unsafe"
)

// Ending is the keys that one advance of the horizon ended, still to be worked out. There may be any
// number of them, so they are not looked for under a lock. A nil Ending has no keys.
type Ending struct {
	before *Horizon
	// doubtful has the pages that may hold such keys, and the horizon after the advance.
	doubtful Snapshot
}

// Ending returns the stored keys that have ended under one horizon, and had not under an earlier
// one. Like Snapshot, it counts as a change of the table.
func (t *Table) Ending(before, after *Horizon) *Ending {
	latest := after.Reach()
	if !latest.Reaches(t.NextExpiry()) {
		return nil
	}
	return &Ending{before: before, doubtful: Snapshot{pages: t.directory.shareDue(latest), horizon: after}}
}

// Size is about how much memory e takes, beyond what it shares with its table.
func (e *Ending) Size() int {
	if e == nil {
		return 0
	}
	return len(e.doubtful.pages) * int(unsafe.Sizeof(page{}))
}

// Searched is what the search of one Ending leaves for that of the same table's next. When a million
// keys end at once they stay stored for seconds, and each later advance would read them all again.
// The zero Searched knows nothing.
type Searched struct {
	// soonest is the first timer in each page that had not ended. A page that is shared copies its slots
	// before it changes, so their address stands for its contents.
	soonest map[*slot]Times
}

// fewPages is how many pages are quicker to search again than to remember.
const fewPages = 4

// Visit may be called on any goroutine, without a lock. It visits each key once.
func (e *Ending) Visit(searched *Searched, visit func(key []byte)) {
	if e == nil {
		return
	}
	known := searched.soonest
	searched.soonest = nil
	if len(e.doubtful.pages) > fewPages {
		searched.soonest = make(map[*slot]Times, len(e.doubtful.pages))
	}
	latest := e.doubtful.horizon.Reach()
	for i := range e.doubtful.pages {
		p := &e.doubtful.pages[i]
		soonest := known[&p.slots[0]]
		if latest.Reaches(soonest) {
			soonest = e.search(p, visit)
		}
		if searched.soonest != nil {
			searched.soonest[&p.slots[0]] = soonest
		}
	}
}

// search returns the first timer in the page that has still not ended.
func (e *Ending) search(p *page, visit func(key []byte)) Times {
	if p.sections == nil {
		return e.searchSlots(p, p.slots, visit)
	}
	soonest := NoExpiry
	for i, due := range p.sections {
		if e.doubtful.horizon.Reach().Reaches(due) {
			due = e.searchSlots(p, p.section(i), visit)
		}
		soonest = Earliest(soonest, due)
	}
	return soonest
}

func (e *Ending) searchSlots(p *page, slots []slot, visit func(key []byte)) Times {
	soonest := NoExpiry
	for slot := range p.visit(slots, timedFlag) {
		entry := p.entry(slot)
		switch {
		case !e.doubtful.horizon.Ends(entry):
			soonest = Earliest(soonest, entry.Expiry.Due())
		case !e.before.Ends(entry) && entry.Form() < Unseen:
			visit(entry.Key)
		}
	}
	return soonest
}

// WithPrefix is All for the entries whose names start with prefix.
func (s Snapshot) WithPrefix(prefix string) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for i := range s.pages {
			p := &s.pages[i]
			for slot := range p.visit(p.slots, 0) {
				key := p.key(slot)
				if len(key) < len(prefix) || string(key[:len(prefix)]) != prefix {
					continue
				}
				if !yield(p.entry(slot)) {
					return
				}
			}
		}
	}
}
