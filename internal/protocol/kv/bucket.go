package kv

import (
	"iter"
	"slices"

	"github.com/brightgate/tutti/internal/base/prefetch"
)

// Bucket is the keys whose hashes begin with Index, taken as a number of Depth bits. The zero
// Bucket is all the keys.
type Bucket struct {
	Depth Depth
	Index int
}

// FinestDepth is the greatest Depth of a Bucket.
const FinestDepth Depth = tagBits

// tags returns the first and last tags of the bucket.
func (b Bucket) tags() (first, last tag) {
	first = tag(b.Index) << (tagBits - b.Depth)
	return first, first | lastTag>>b.Depth
}

// In yields the entries of one bucket. The table must not change meanwhile.
func (t *Table) In(b Bucket) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for s, c := range t.walk(b.tags()) {
			if !yield(c.entry(s.place())) {
				return
			}
		}
	}
}

// LenOf returns the number of keys in a bucket. It reads their slots, but not their entries.
func (t *Table) LenOf(b Bucket) (keys int) {
	for slots := range t.index.between(b.tags()) {
		for _, s := range slots {
			if s != gap {
				keys++
			}
		}
	}
	return keys
}

// DigestOf returns the digest of a bucket's entries. It reads each of them: only repairs ask,
// so writes do not pay for keeping the answer.
func (t *Table) DigestOf(b Bucket) (digest Digest) {
	for s, c := range t.walk(b.tags()) {
		digest += c.digest(s.place())
	}
	return digest
}

// walk yields the slot and the chunk of each key from one tag to another inclusive, in order.
func (t *Table) walk(from, to tag) iter.Seq2[slot, *chunk] {
	// The records of neighbouring slots lie anywhere, so this many are loaded at once.
	const stride = 32
	return func(yield func(slot, *chunk) bool) {
		for slots := range t.index.between(from, to) {
			for some := range slices.Chunk(slots, stride) {
				var room [stride]slot
				keys := room[:0]
				for _, s := range some {
					if s != gap {
						keys = append(keys, s)
					}
				}
				for _, s := range keys {
					prefetch.Next(t.heap.chunk(s.place().chunk()).records[:s.place().offset()], 1)
				}
				for _, s := range keys {
					if !yield(s, t.heap.chunk(s.place().chunk())) {
						return
					}
				}
			}
		}
	}
}
