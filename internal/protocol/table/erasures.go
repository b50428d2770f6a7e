package table

import (
	"github.com/zeebo/xxh3"
)

// Erasures remembers the seq of the last delete in each of a few classes of keys. With no
// tombstones, this is how a leader knows that a key's absence is not committed yet.
type Erasures [64]Seq

// Of returns the seq at or after the last delete of key. The classes need no secret: there
// are so few that keys share one all the time.
func (e *Erasures) Of(key []byte) *Seq { return &e[xxh3.Hash(key)%uint64(len(e))] }
