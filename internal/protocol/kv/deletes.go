package kv

import (
	"github.com/zeebo/xxh3"
)

// Deletes remembers which keys a leader has last deleted, so that a Draft can tell whether an absent key was there at its
// start. Erasures alone would suspect every key while many end. It takes no memory before the first draft, and may be nil.
type Deletes struct {
	hashes *[rememberedDeletes]uint32
	count  int
}

const rememberedDeletes = 512

func hashOfDelete(key []byte) uint32 { return uint32(xxh3.Hash(key) >> 32) }

// Note follows every delete.
func (d *Deletes) Note(key []byte) {
	if d.hashes != nil {
		d.hashes[d.count%rememberedDeletes] = hashOfDelete(key)
		d.count++
	}
}

// begin returns a position for mayInclude.
func (d *Deletes) begin() int {
	if d == nil {
		return 0
	}
	if d.hashes == nil {
		d.hashes = new([rememberedDeletes]uint32)
	}
	return d.count
}

// mayInclude is false only if the key has not been deleted since a position.
func (d *Deletes) mayInclude(key []byte, since int) bool {
	if d == nil || d.count-since > rememberedDeletes {
		return true
	}
	hash := hashOfDelete(key)
	for i := since; i < d.count; i++ {
		if d.hashes[i%rememberedDeletes] == hash {
			return true
		}
	}
	return false
}
