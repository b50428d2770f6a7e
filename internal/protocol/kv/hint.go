package kv

import (
	"bytes"

	"github.com/brightgate/tutti/internal/base/prefetch"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Hint says that an ensemble is about to be used, and perhaps for which key.
type Hint struct {
	// key is nil in the hint for a change, which has its hash itself.
	key []byte
	// hash is that of the key, or zero if none is concerned.
	hash     uint64
	Ensemble quorum.EnsembleID
	Write    bool
}

// Hint returns the hint for a key, which must stay unchanged while that is in use.
func (h Hasher) Hint(id quorum.EnsembleID, key []byte, write bool) Hint {
	return Hint{key: key, hash: h.Hash(key), Ensemble: id, Write: write}
}

// HintOf returns the hint for a change. The change keeps its key's hash, so it is only for tables that have this Hasher.
func (h Hasher) HintOf(id quorum.EnsembleID, change *Entry) Hint {
	return Hint{hash: h.hashOnce(change), Ensemble: id, Write: true}
}

// hashAmong returns a key's hash if one of the hints is for that key, and otherwise zero.
func hashAmong(hints []Hint, key []byte) uint64 {
	for i := range hints {
		if hints[i].key != nil && bytes.Equal(hints[i].key, key) {
			return hints[i].hash
		}
	}
	return 0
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
func (t *Table) Prefetch(step Step, h *Hint) {
	if t.keys == 0 || h.hash == 0 {
		return
	}
	const nearSlots = 4
	tag := tagOf(h.hash)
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
