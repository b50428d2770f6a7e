package table

import (
	"iter"
	"slices"
)

// Snapshot is a table as it was at one instant. It may be read on any goroutine, without a
// lock, while the table goes on changing.
type Snapshot struct {
	hasher  Hasher
	pages   []page
	digest  Digest
	horizon *Horizon
	// now is zero unless a leader took the snapshot, with SnapshotAt.
	now Times
	// timed is set if an entry may have a duration.
	timed bool
}

// Snapshot counts as a change of the table. It copies no entry: a shared page's records are never
// overwritten, and the page copies its slots before it next changes them.
func (t *Table) Snapshot() Snapshot {
	return Snapshot{hasher: t.hasher, pages: t.directory.share(), digest: t.digest, horizon: t.Horizon()}
}

// SnapshotAt is Snapshot together with a leader's clocks.
func (t *Table) SnapshotAt(now Times) Snapshot {
	s := t.Snapshot()
	s.now, s.timed = now, t.HasDurations()
	return s
}

// Under returns the snapshot with a later horizon.
func (s Snapshot) Under(h *Horizon) Snapshot {
	s.horizon = h
	return s
}

// Frozen returns a copy of the table that may only be read. Like Snapshot, it counts as a change of t.
func (t *Table) Frozen() *Table {
	pages := t.directory.share()
	frozen := *t
	frozen.directory.setPages(pages)
	return &frozen
}

// Keys returns a table in which to look the entries up, and nothing else, together with the horizon.
func (s Snapshot) Keys() (*Table, *Horizon) {
	t := &Table{hasher: s.hasher}
	for i := range s.pages {
		t.keys += len(s.pages[i].slots)
	}
	t.directory.setPages(s.pages)
	return t, s.horizon
}

// Digest returns the digest that the table had.
func (s Snapshot) Digest() Digest { return s.digest }

// Hasher returns the Hasher of that digest.
func (s Snapshot) Hasher() Hasher { return s.hasher }

// Present reports whether one of the entries is a key that clients could see.
func (s Snapshot) Present(e Entry) bool {
	return e.Form() < Unseen && !s.horizon.Ends(e) && !IsHorizon(e.Key)
}

// All yields every entry that was stored, Present or not.
func (s Snapshot) All() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for i := range s.pages {
			p := &s.pages[i]
			for slot := range p.visit(p.slots, 0) {
				if !yield(p.entry(slot)) {
					return
				}
			}
		}
	}
}

// Census is the number of keys that were present at one instant, still to be worked out. Any number
// of keys may have ended and not be swept yet, so they are not counted under a lock.
type Census struct {
	stored int
	// doubtful has the pages that may hold keys that have ended.
	doubtful Snapshot
}

// Census counts the keys that are present under a horizon. Like Snapshot, it counts as a change of the table.
func (t *Table) Census(h *Horizon) Census {
	c := Census{stored: t.ClientKeys(), doubtful: Snapshot{horizon: h}}
	if latest := c.doubtful.horizon.Reach(); latest.Reaches(t.NextExpiry()) {
		c.doubtful.pages = t.directory.shareDue(latest)
	}
	return c
}

// Known reports whether Count has no keys to look at.
func (c Census) Known() bool { return len(c.doubtful.pages) == 0 }

// Count may be called on any goroutine, without a lock.
func (c Census) Count() int {
	count := c.stored
	for e := range c.doubtful.All() {
		if c.doubtful.horizon.Ends(e) && e.Form() < Unseen {
			count--
		}
	}
	return count
}

// Fork returns a table with the same entries, after which the two change independently. It counts
// as a change of t. Like Snapshot it copies no entry, only a few words for each page.
func (t *Table) Fork() *Table {
	t.copied = 0
	fork, forked, kept := *t, t.directory.share(), t.directory.pages()
	// Only one of the two may append to a page's records. The fork is expected to change more, so it
	// gets the spare room, and t moves the records before it adds one.
	for i := range kept {
		kept[i].borrowed, forked[i].borrowed = true, true
		kept[i].records = slices.Clip(kept[i].records)
	}
	fork.directory.setPages(forked)
	fork.owners, fork.tally = t.owners.Clone(), t.tally.Clone()
	return &fork
}

// Copied returns about how much memory the table has taken since a Fork for pages that it used to share.
// That leaves out large entries, which are never copied.
func (t *Table) Copied() int { return t.copied }

func (p *page) share() { p.shared, p.private = true, false }

func (p *page) unshare() {
	p.slots = slices.Clone(p.slots)
	p.large = slices.Clone(p.large)
	p.sections, p.shared = p.sections.clone(), false
}
