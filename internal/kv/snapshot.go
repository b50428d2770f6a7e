package kv

import (
	"iter"
	"slices"
)

// Snapshot is a table as it was at one instant. It may be read on any goroutine, without a
// lock, while the table goes on changing.
type Snapshot struct {
	hasher Hasher
	pages  []page
	digest Digest
}

// Snapshot counts as a change of the table. It copies no entry: a page's records are never
// overwritten, and the page copies its slots before it next changes them.
func (t *Table) Snapshot() Snapshot {
	for i := range t.pages {
		t.pages[i].shared = true
	}
	return Snapshot{t.hasher, slices.Clone(t.pages), t.digest}
}

// Snapshot returns all the keys, expired ones too, without this transaction's own changes.
// The transaction has then read everything, so its result waits for every write so far.
func (tx *Txn) Snapshot() Snapshot {
	tx.depends = tx.basis.Next - 1
	return tx.basis.Keys.Snapshot()
}

// Digest returns the digest that the table had.
func (s Snapshot) Digest() Digest { return s.digest }

// Hasher returns the Hasher of that digest.
func (s Snapshot) Hasher() Hasher { return s.hasher }

// All yields every entry.
func (s Snapshot) All() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for i := range s.pages {
			for _, slot := range s.pages[i].slots {
				if !yield(s.pages[i].entry(slot)) {
					return
				}
			}
		}
	}
}

func (p *page) unshare() {
	if p.shared {
		p.slots, p.large, p.shared = slices.Clone(p.slots), slices.Clone(p.large), false
	}
}
