// Package table holds one peer's keys in memory, and defines the forms in which entries are stored and sent.
package table

import (
	"bytes"

	"github.com/brightgate/tutti/internal/base/codec"
)

// Limits on what a client may store.
const (
	MaxKeyBytes   = 1 << 10
	MaxValueBytes = 1 << 20
	// MaxWriteBytes bounds the keys and values of one atomic write.
	MaxWriteBytes = 8 << 20
)

// Seq numbers an ensemble's writes. A key's version is the seq of the write that set it.
type Seq uint64

// FirstSeq returns the least seq of a generation, which is zero or the
// Unix second in which it began. No ensemble makes 2^20 writes a second, so a new generation's
// seqs are above all that any cluster has used, even one of which nothing is left; and they
// stay below 2^53.
func FirstSeq(generation uint32) Seq { return Seq(generation) << 21 }

// StartSeq returns the seq just before the first write of a generation, given the cluster's random id. Wrong clocks can give
// two clusters the same generation, or ones that overlap. A version that a key had in one then matches in the other with a
// chance of at most 2^-20, whatever the clocks did. A larger offset would overtake clocks that are right.
func StartSeq(generation uint32, cluster uint64) Seq {
	if generation == 0 {
		return 0
	}
	return FirstSeq(generation) + Seq(cluster%(1<<20))
}

// Entry is one key as it is stored. Its slices are never modified.
type Entry struct {
	Key, Value []byte
	Version    Seq
	Expiry     Timer
	Kind       Kind
	// Guarded is set if only a conditional request may change the key. Only a client's string that is present has it: a claim
	// is guarded by its form, and a mark's base and intent each have their own.
	Guarded bool
	// hash is that of Key, or zero if it has yet to be worked out. Only a change on its way to a table has one,
	// so that all the steps of a write share it. Its Key must then stay as it is.
	hash uint64
}

// Append encodes e.
func (e Entry) Append(b []byte) []byte {
	b = codec.AppendBytes(codec.AppendBytes(b, e.Key), e.Value)
	return codec.AppendInt(codec.AppendUint(b, e.versionAndFlags()), e.Expiry)
}

// ReadEntry decodes what Entry.Append wrote. The result aliases the input.
func ReadEntry(r *codec.Reader) (e Entry) {
	e.Read(r)
	return e
}

// Read is ReadEntry in place.
func (e *Entry) Read(r *codec.Reader) {
	e.Key, e.Value = r.Bytes(), r.Bytes()
	e.setVersionAndFlags(r.Uint())
	e.Expiry, e.hash = Timer(r.Int()), 0
}

// Equal reports whether two entries are the same in every field.
func (e Entry) Equal(o Entry) bool {
	return e.Version == o.Version && e.Expiry == o.Expiry && e.Kind == o.Kind && e.Guarded == o.Guarded && bytes.Equal(e.Key, o.Key) && bytes.Equal(e.Value, o.Value)
}

// Deletes reports whether e, as one change of a write, removes its key: version zero means
// absent.
func (e Entry) Deletes() bool { return e.Version == 0 }
