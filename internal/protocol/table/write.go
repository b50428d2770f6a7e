package table

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/prefetch"
)

// A Write is some changes as records. A leader encodes them once, and those bytes then serve for
// every link, every log and every page.
type Write struct {
	records []byte
	// notes, unless empty, is what a follower checks the records by. It has the digest of the leader's table before the write, and then
	// for each record its key's tag and how much it changed that digest. No disk has them, so a start checks the sum.
	notes []byte
	// packed, unless empty, is the form that pack.go describes. Digest is that of the leader's table afterwards.
	packed []byte
	digest Digest
}

const (
	digestBytes = 8
	noteBytes   = tagBits/8 + digestBytes
	// packedTag stands in place of the length of the notes, which is never zero.
	packedTag = 0
)

// Make applies some changes, each to a different key, and has w hold them in the memory that it had.
func (w *Write) Make(t *Table, changes []Entry) {
	size := 0
	for i := range changes {
		size += RecordOverhead + len(changes[i].Key) + len(changes[i].Value)
	}
	// Growing step by step would copy a large write several times, under a lane's lock.
	records, notes := slices.Grow(w.records[:0], size), codec.AppendFixed(w.notes[:0], t.digest)
	for i := range changes {
		e, at, before := &changes[i], len(records), t.digest
		hash := t.hasher.hashOnce(e)
		if records = e.AppendRecord(records); e.isLarge() {
			t.putLarge(e, hash)
		} else {
			t.put(records[at:], hash, false)
		}
		notes = appendNote(notes, hash, t.digest-before)
	}
	if w.records, w.notes = records, notes; w.IsPacked() {
		w.digest = t.digest
	}
}

func appendNote(notes []byte, hash uint64, difference Digest) []byte {
	return codec.AppendFixed(binary.LittleEndian.AppendUint32(notes, uint32(tagOf(hash))), difference)
}

func (w *Write) note(i int) (tag, Digest) {
	note := w.notes[digestBytes+i*noteBytes:][:noteBytes]
	return tag(binary.LittleEndian.Uint32(note)), Digest(binary.LittleEndian.Uint64(note[tagBits/8:]))
}

// Clear follows the use of a write that has been made. It lets go of the memory of an unusually large one.
func (w *Write) Clear() {
	const worthKeeping = 1 << 20
	if w.DropPacked(); cap(w.records) > worthKeeping {
		*w = Write{}
	}
}

// DropPacked leaves a write that has been made only its whole form.
func (w *Write) DropPacked() { w.packed = w.packed[:0] }

// Records returns what ReadRecords takes.
func (w *Write) Records() []byte { return w.records }

// Append encodes a write that has been made.
func (w *Write) Append(b []byte) []byte {
	if w.IsPacked() {
		return codec.AppendBytes(codec.AppendFixed(append(b, packedTag), w.digest), w.packed)
	}
	return codec.AppendBytes(codec.AppendBytes(b, w.notes), w.records)
}

// Read decodes what Append wrote. The write then points into the input.
func (w *Write) Read(r *codec.Reader) {
	if r.Skip(packedTag) {
		*w = Write{digest: Digest(r.Fixed()), packed: r.Bytes()}
		r.Require(w.IsPacked())
		return
	}
	notes := r.Bytes()
	count := w.ReadRecords(r, r.Bytes())
	if r.Require(len(notes) == digestBytes+count*noteBytes); r.Err() == nil {
		w.notes = notes
	}
}

// ReadRecords makes w point to some records that have just been read from r, unless they are malformed. It returns their number.
func (w *Write) ReadRecords(r *codec.Reader, records []byte) (count int) {
	w.records, w.notes, w.packed = nil, nil, nil
	for at := 0; at < len(records); count++ {
		size := record(records[at:]).checkedSize()
		if r.Require(size > 0); size == 0 {
			return 0
		}
		at += size
	}
	w.records = records
	return count
}

func (w *Write) all() iter.Seq2[int, record] {
	return func(yield func(int, record) bool) {
		for i, rest := 0, record(w.records); len(rest) > 0 && yield(i, rest); i++ {
			if h := rest.head(); h.isLarge() {
				rest = rest[rest.largeSize():]
			} else {
				rest = rest[h.size():]
			}
		}
	}
}

// Changes decodes the write. The result points into its records.
func (w *Write) Changes() (changes []Entry) {
	for i, r := range w.all() {
		changes = append(changes, Entry{})
		r.read(&changes[i])
	}
	return changes
}

// Agrees reports whether a write would make this table equal to its leader's. It would not if the two differed
// before, or if a record has been damaged since the leader hashed it.
func (t *Table) Agrees(w *Write) bool {
	if !w.beginsAt(t) {
		return false
	}
	for i, r := range w.all() {
		w.prefetchRest(t, i)
		var e Entry
		r.read(&e)
		hash := t.hasher.Hash(e.Key)
		tag, difference := w.note(i)
		if !e.Deletes() {
			difference -= t.hasher.digest(&e, hash)
		}
		if tag != tagOf(hash) || difference+t.digestOfKey(e.Key, hash) != 0 {
			return false
		}
	}
	return true
}

func (w *Write) beginsAt(t *Table) bool {
	return len(w.notes) > 0 && Digest(binary.LittleEndian.Uint64(w.notes)) == t.digest
}

// digestOfKey returns zero for an absent key.
func (t *Table) digestOfKey(key []byte, hash uint64) Digest {
	if t.keys > 0 {
		p := t.directory.pageOf(tagOf(hash))
		if i, found := p.find(tagOf(hash), key); found {
			return p.digestAt(p.slots[i], &t.hasher, hash)
		}
	}
	return 0
}

// ApplyWrite is Apply for each change of a write. It reuses the memory that the table has taken in earlier calls
// since the last of Lend, and so needs no more unless the table grows. No entry that has been read from the table
// in that time may still be in use.
func (t *Table) ApplyWrite(w *Write) {
	// The notes are true only of a table that is like the leader's. Any other must keep a digest that a repair can work with.
	noted := w.beginsAt(t)
	for i, r := range w.all() {
		switch {
		case r.head().isLarge():
			var e Entry
			r.read(&e)
			t.putLarge(&e, t.hasher.Hash(e.Key))
		case noted:
			tag, difference := w.note(i)
			p, at, found := t.locate(tag, r.key())
			t.putAt(p, at, found, r, tag, difference, true)
		default:
			t.put(r, t.hasher.Hash(r.key()), true)
		}
	}
}

// Lend makes the entries that are read from the table before the next ApplyWrite stay valid for ever.
func (t *Table) Lend() {
	pages := t.directory.pages()
	for i := range pages {
		pages[i].private = false
	}
}

// AppendRecords appends a bucket's entries in a table, as Write.ReadRecords takes them.
func (b Bucket) AppendRecords(records []byte, t *Table) []byte {
	for p, slots := range t.directory.between(b.tags()) {
		prefetch.Slice(slots)
		for s := range p.visit(slots, 0) {
			if s.isRecord() {
				r := p.record(s)
				records = append(records, r[:r.head().size()]...)
			} else {
				records = p.large[s.place()].AppendRecord(records)
			}
		}
	}
	return records
}
