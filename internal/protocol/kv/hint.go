package kv

import (
	"github.com/brightgate/tutti/internal/base/prefetch"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Hint says that an ensemble is about to be used. It affects nothing but speed.
type Hint struct {
	// Key is the hash of a key, or zero if none is concerned.
	Key      uint64
	Ensemble quorum.EnsembleID
	Write    bool
}

// HintsPerRequest is how many keys of one request are worth a hint.
const HintsPerRequest = 4

// Step is one link in the chain of pointers that leads to a key. A step reads what the one before
// it prefetched, so taking each for many keys before the next lets all their waits overlap.
type Step uint8

const (
	ToSlot Step = iota
	ToChunk
	ToRecord
	Steps
)

// Prefetch takes one step towards a key.
func (t *Table) Prefetch(step Step, h Hint) {
	if t.keys == 0 || h.Key == 0 {
		return
	}
	const nearSlots, usualRecord = 3, 72
	tag := tagOf(h.Key)
	p := t.index.pageOf(tag)
	if step == ToSlot {
		prefetch.Next(p.slots[:p.home(tag)], nearSlots)
		prefetch.Next(t.heap.shelves[:0], min(len(t.heap.shelves), 4))
		return
	}
	if i := p.search(tag); p.holds(i, tag) {
		at := p.slots[i].place()
		if c := t.heap.chunk(at.chunk()); step == ToChunk {
			prefetch.Value(c)
		} else if c.large != nil {
			prefetch.Value(c.large)
		} else {
			prefetch.Next(c.records[:at.offset()], usualRecord)
		}
	}
	if !h.Write {
		return
	}
	for _, open := range t.heap.open {
		if !open.exists {
			continue
		}
		if c := t.heap.chunk(open.id); step == ToChunk {
			prefetch.Value(c)
		} else {
			prefetch.Next(c.records, 2*usualRecord)
		}
	}
}
