package store

import (
	"sync"

	"github.com/brightgate/tutti/internal/base/codec"
)

// Batch is a list of changes, which take effect in order and all together. Its methods
// copy their arguments and do no I/O.
type Batch struct {
	// A batch grows large when the disk is slow, and its caller holds a lock while adding to it. So it
	// never moves what it has: earlier holds pieces that are full, and bytes the one that is filling.
	earlier      [][]byte
	earlierBytes int
	bytes        []byte
	// removes is set if any change is not a set, and oversized if any is beyond the limits.
	removes, oversized bool
}

// Commit refuses a batch that is beyond these limits, before it writes any of it. They keep the
// 32-bit lengths and offsets in frames, in checkpoints and in Pebble from overflowing.
const (
	maxKeyBytes   = 64 << 10
	maxValueBytes = 64 << 20
	maxBatchBytes = 1 << 30
)

type changeKind uint8

const (
	set changeKind = iota
	remove
	removeRange
)

// change is one change of a batch. In a removeRange, value is the end of the range.
type change struct {
	kind       changeKind
	key, value []byte
}

var batches = sync.Pool{New: func() any { return new(Batch) }}

// NewBatch returns an empty batch.
func (s *Store) NewBatch() *Batch { return batches.Get().(*Batch) }

func (b *Batch) recycle() {
	if cap(b.bytes) <= 1<<20 {
		*b = Batch{bytes: b.bytes[:0]}
		batches.Put(b)
	}
}

// Set gives a key a value.
func (b *Batch) Set(key, value []byte) { b.add(set, key, value) }

// Delete removes a key.
func (b *Batch) Delete(key []byte) { b.add(remove, key, nil) }

// DeleteRange removes every key at or after from and before to.
func (b *Batch) DeleteRange(from, to []byte) { b.add(removeRange, from, to) }

// Len returns the size of the batch in bytes, which is zero if it has no changes.
func (b *Batch) Len() int { return b.earlierBytes + len(b.bytes) }

// pieceBytes is about how large a piece of a batch gets.
const pieceBytes = 768 << 10

// join puts the whole batch in bytes.
func (b *Batch) join() {
	if len(b.earlier) > 0 {
		whole := make([]byte, 0, b.Len())
		for _, piece := range append(b.earlier, b.bytes) {
			whole = appendGently(whole, piece)
		}
		b.bytes = whole
		b.earlier = nil
		b.earlierBytes = 0
	}
}

func (b *Batch) add(kind changeKind, key, value []byte) {
	longestValue := maxValueBytes
	if kind != set {
		b.removes = true
		longestValue = maxKeyBytes
	}
	if len(key) > maxKeyBytes || len(value) > longestValue {
		b.oversized = true
	}
	if len(b.bytes) >= pieceBytes {
		b.earlier = append(b.earlier, b.bytes)
		b.earlierBytes += len(b.bytes)
		b.bytes = make([]byte, 0, pieceBytes+pieceBytes/8)
	}
	b.bytes = codec.AppendBytes(codec.AppendBytes(append(b.bytes, byte(kind)), key), value)
}

func readChange(r *codec.Reader) change {
	return change{kind: changeKind(r.UintUpTo(int(removeRange))), key: r.Bytes(), value: r.Bytes()}
}
