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
	ToPage Step = iota
	ToSlot
	ToRecord
	Steps
)

// Prefetch takes one step towards a key.
func (t *Table) Prefetch(step Step, h Hint) {
	if t.keys == 0 || h.Key == 0 {
		return
	}
	const nearSlots = 4
	tag := tagOf(h.Key)
	switch p := t.directory.pageOf(tag); step {
	case ToPage:
		if len(t.directory.many) > 0 {
			prefetch.Value(p)
		}
	case ToSlot:
		prefetch.Next(p.slots[:p.home(tag)], nearSlots)
		if h.Write {
			prefetch.Next(p.records, 2*usualRecord)
		}
	case ToRecord:
		if i := p.search(tag); p.holds(i, tag) {
			p.prefetch(p.slots[i])
		}
	}
}
