package table

import (
	"encoding/binary"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/prefetch"
)

// A Backlog is writes that a follower has saved, and has yet to apply to its table.
type Backlog struct {
	joined Write
	// digest is what the table's will then be, unless there are none.
	digest Digest
}

// Bytes returns the size of the records.
func (b *Backlog) Bytes() int { return len(b.joined.records) }

// Digest returns that of a table with its backlog.
func (b *Backlog) Digest(t *Table) Digest {
	if len(b.joined.notes) == 0 {
		return t.digest
	}
	return b.digest
}

// Agrees is Table.Agrees, without the search for damaged keys.
func (b *Backlog) Agrees(t *Table, w *Write) bool {
	return Digest(binary.LittleEndian.Uint64(w.notes)) == b.Digest(t) && w.isIntact()
}

// Add takes a write that Agrees.
func (b *Backlog) Add(t *Table, w *Write) {
	if len(b.joined.notes) == 0 {
		b.digest, b.joined.notes = t.digest, codec.AppendFixed(b.joined.notes, t.digest)
	}
	for i := range w.noted() {
		b.digest += w.note(i).difference()
	}
	b.joined.records = append(b.joined.records, w.records...)
	b.joined.notes = append(b.joined.notes, w.notes[digestBytes:len(w.notes)-checksumBytes]...)
}

// Prefetch prepares for Add.
func (b *Backlog) Prefetch(w *Write) {
	prefetch.NextToWrite(b.joined.records, len(w.records))
	prefetch.NextToWrite(b.joined.notes, len(w.notes))
}

// ApplyTo empties the backlog.
func (b *Backlog) ApplyTo(t *Table) {
	w := &b.joined
	if len(w.notes) == 0 {
		return
	}
	prefetch.Value(t)
	prefetch.Slice(w.notes)
	prefetch.Slice(w.records)
	w.notes = codec.AppendFixed(w.notes, uint64(0))
	for step := FromPeer; step <= Last; step++ {
		w.prefetch(step, t, 0, w.noted())
	}
	t.ApplyWrite(w)
	w.records, w.notes = w.records[:0], w.notes[:0]
}
