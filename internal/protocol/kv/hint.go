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
	const nearSlots, usualRecord = 6, 80
	tag := tagOf(h.Key)
	switch p := t.pageOf(tag); step {
	case ToPage:
		prefetch.Value(p)
	case ToSlot:
		i := p.guess(tag)
		from, to := max(i-nearSlots, 0), min(i+nearSlots, len(p.slots))
		if h.Write {
			to = len(p.slots) // they move if the key comes or goes
			prefetch.Value(p.partOf(tag))
			prefetch.Next(p.records, usualRecord)
		}
		prefetch.Slice(p.slots[from:to])
	case ToRecord:
		if i := p.search(tag); i < len(p.slots) && p.slots[i].tag == tag && p.slots[i].at >= 0 {
			prefetch.Next(p.records[:p.slots[i].at], usualRecord)
		}
	}
}
