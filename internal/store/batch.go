package store

import (
	"sync"

	"github.com/brightgate/tutti/internal/codec"
)

// Batch is a list of changes, which take effect in order and all together. Its methods
// copy their arguments and do no I/O.
type Batch struct {
	bytes []byte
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
func (b *Batch) Len() int { return len(b.bytes) }

func (b *Batch) add(kind changeKind, key, value []byte) {
	longestValue := maxValueBytes
	if kind != set {
		b.removes = true
		longestValue = maxKeyBytes
	}
	if len(key) > maxKeyBytes || len(value) > longestValue {
		b.oversized = true
	}
	b.bytes = codec.AppendBytes(codec.AppendBytes(append(b.bytes, byte(kind)), key), value)
}

func readChange(r *codec.Reader) change {
	return change{kind: changeKind(r.UintUpTo(int(removeRange))), key: r.Bytes(), value: r.Bytes()}
}
