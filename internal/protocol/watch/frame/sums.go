package frame

import (
	"bytes"

	"github.com/brightgate/tutti/internal/base/codec"
)

// A pool's sums change without its version, so they travel as an entry of their own, under a name that no client may use.
// That entry comes no later than the write with the pool's first, and is deleted once the pool is no longer stored. In each
// write it follows the key's own.
const sumsPrefix = "\x00tutti\x01\x00"

// SumsKey returns the key of that entry.
func SumsKey(pool []byte) []byte { return append([]byte(sumsPrefix), pool...) }

// Subject returns the client's key that an entry tells of, and whether it has the sums of that.
func Subject(key []byte) (_ []byte, isSums bool) { return bytes.CutPrefix(key, []byte(sumsPrefix)) }

// Sums is how a key stands. It is zero unless a pool is stored there, though that may have ended or not have begun.
type Sums struct {
	IsPool     bool
	Held, Sold int64
}

// Append encodes the value of a pool's entry.
func (s Sums) Append(b []byte) []byte { return codec.AppendInt(codec.AppendInt(b, s.Held), s.Sold) }

// Sums decodes the entry, if it has those of a pool.
func (e Entry) Sums() (pool []byte, s Sums, isSums bool) {
	if pool, isSums = Subject(e.Key); isSums {
		r := codec.NewReader(e.Value)
		s = Sums{e.Version != 0, r.Int(), r.Int()}
	}
	return pool, s, isSums
}
