package table

import "iter"

// NextExpiry returns times before which no key is due. While a clock has any timer, keys that are
// gone may hold its time back until Expired has next come to its end.
func (t *Table) NextExpiry() Times {
	next := NoExpiry
	if t.dates > 0 {
		next.Wall = t.soonest.Wall
	}
	if t.durations > 0 {
		next.Elapsed = t.soonest.Elapsed
	}
	return next
}

// HasDurations reports whether any stored key's timer is on the elapsed clock, or will be if its mark is applied.
func (t *Table) HasDurations() bool { return t.durations > 0 || t.undecided.durations > 0 }

// HasDates reports whether any stored key's timer goes by the time of day.
func (t *Table) HasDates() bool { return t.dates > 0 }

// One call of Expired stops after reading this many entries, or passing this many pages.
const (
	expiredEntries = 256
	expiredPages   = 1024
)

// Expired visits some of the entries that are due by now, and returns the cursor from
// which to go on, or zero at the end. A pass from zero to zero visits them all, unless the table
// shrinks meanwhile; NextExpiry then shows that some are left. The caller must delete
// every key that is visited. A call counts as a change of the table.
func (t *Table) Expired(now Times, cursor int, visit func(Entry)) (next int) {
	if !now.Reaches(t.NextExpiry()) {
		return 0
	}
	pages, read := t.directory.pages(), 0
	// The cursor is one more than the page, since the first may be left unfinished.
	for i := max(cursor-1, 0); i < len(pages); {
		switch p := &pages[i]; {
		case i-cursor >= expiredPages:
			return i + 1
		case !now.Reaches(p.soonest):
			i++
		case read >= expiredEntries:
			return i + 1
		default:
			read += p.expired(now, expiredEntries-read, visit)
		}
	}
	t.soonest = NoExpiry
	for i := range pages {
		t.soonest = Earliest(t.soonest, pages[i].soonest)
	}
	return 0
}

// Due yields the entries that are due by now. Unlike Expired it changes nothing, and so may read the same pages in vain each time.
func (t *Table) Due(now Times) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		pages := t.directory.pages()
		for i := range pages {
			p := &pages[i]
			if !now.Reaches(p.soonest) {
				continue
			}
			for slot := range p.visit(p.slots, timedFlag) {
				if now.Reaches(p.timer(slot).Due()) && !yield(p.entry(slot)) {
					return
				}
			}
		}
	}
}
