package table

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
)

// A packed write leaves out what a follower has already, if that is in step: the keys in its table, their old values, and
// whatever the write repeats. Most of the bytes of a request across slots are like that. It has the number of its changes,
// then all their keys, and then all the rest of each:
//
//	key      zero and the tag of a key in the table, or else one and the pieces
//	rest     zero for a delete; or else the kind and the guard, how far the version is below the write's, the timer and the pieces
//	pieces   any number of these, and zero: twice a length, and those bytes; or one more than that, a source and a place in it
//
// The first source is the key's old value, the second is hiddenPrefix, and the keys follow. A key can use only earlier ones.
//
// Nothing searches a client's keys or values. A field is left out only if the whole of it equals a source, so the length of
// a message lets nobody guess a secret bit by bit, as it would with a compressor.
const (
	oldSource, hiddenSource, firstKeySource = 0, 1, 2
	// keySources is how many of a write's keys are sources.
	keySources = 8
	// mostPackedBytes bounds a packed write's keys and values.
	mostPackedBytes = 64 << 10
	// attemptBytes is how much of the id of a part, a commit or a remnant they all share.
	attemptBytes = 16
	// shortestCopy is the fewest bytes that are worth a reference.
	shortestCopy = 5
)

// Packing is the memory for packing and unpacking writes, one at a time.
type Packing struct {
	// olds has what each change replaces.
	olds     []Entry
	unpacked Write
	bytes    []byte
	sources  [firstKeySource + keySources][]byte
}

// Pack gives w a second form, if that is likely to be much shorter. It must come just before Make.
func (u *Packing) Pack(t *Table, w *Write, changes []Entry, seq Seq) {
	size, plain := 0, t.records.Marked == 0
	for i := range changes {
		size += len(changes[i].Key) + len(changes[i].Value)
		plain = plain && changes[i].Kind == Plain
	}
	if plain || size > mostPackedBytes {
		return
	}
	p := packer{out: codec.AppendUint(w.packed[:0], len(changes))}
	u.olds = slices.Grow(u.olds[:0], len(changes))[:len(changes)]
	for i := range changes {
		e, old := &changes[i], &u.olds[i]
		if t.Before(e, old); !old.Deletes() && t.onlyKeyWith(tagOf(e.hash)) != nil {
			p.out = binary.LittleEndian.AppendUint32(append(p.out, 0), uint32(tagOf(e.hash)))
		} else {
			p.out, p.rest = append(p.out, 1), e.Key
			if IsReserved(e.Key) && !IsHorizon(e.Key) {
				p.copy(e.Key[:len(hiddenPrefix)], hiddenSource, 0)
				p.field(attemptIn(e.Key))
			}
			p.end()
		}
		p.keys = changes[:min(i+1, keySources)]
	}
	for i := range changes {
		e := &changes[i]
		if e.Deletes() {
			p.out = append(p.out, 0)
			continue
		}
		p.out = append(p.out, 1|byte(withFlags(0, e.Kind, e.Guarded)/guardedBit)<<1)
		p.out = codec.AppendInt(codec.AppendInt(p.out, int64(seq-e.Version)), e.Expiry)
		p.rest, p.old = e.Value, u.olds[i]
		p.value(e)
		p.end()
	}
	clear(u.olds)
	w.packed = p.out
}

// onlyKeyWith returns nil unless just one key has a tag.
func (t *Table) onlyKeyWith(at tag) []byte {
	if t.keys == 0 {
		return nil
	}
	p := t.directory.pageOf(at)
	if i := p.search(at); p.holds(i, at) && !p.holds(i+1, at) {
		return p.key(p.slots[i])
	}
	return nil
}

// attemptIn returns the attempt's id in the name of a part, a commit or a remnant, and nil for any other key.
func attemptIn(key []byte) []byte {
	if len(key) <= len(hiddenPrefix)+attemptBytes || !IsReserved(key) {
		return nil
	}
	if f := Form(key[len(hiddenPrefix)]); f != PartForm && f != CommitForm && f != RemnantForm {
		return nil
	}
	return HiddenID(key)[:attemptBytes]
}

// packer writes pieces.
type packer struct {
	out []byte
	// rest is what remains of the key or the value in hand.
	rest []byte
	old  Entry
	keys []Entry
}

// value is given the change in hand, or an entry under its mark.
func (p *packer) value(e *Entry) {
	switch f := e.Form(); {
	case p.field(e.Value):
	case e.IsMark():
		m := ReadMark(*e)
		p.value(&m.Base)
		p.field(m.Writer[:min(len(m.Writer), attemptBytes)])
		p.value(&m.Intent)
	case f == ClaimForm:
		p.field(ReadClaim(*e).Pool)
	case f == PartForm:
		p.field(attemptIn(e.Key))
		for key := range KeysOfPart(*e) {
			p.field(key)
		}
	case f == CommitForm, f == RemnantForm:
		p.field(attemptIn(e.Key))
	case e.IsPool() && p.old.IsPool(), f == NodeForm:
		p.numbers(e.Value)
	}
}

// field leaves out the next field of the rest if it can, and reports whether it has.
func (p *packer) field(b []byte) bool {
	if len(b) < shortestCopy {
		return false
	}
	if bytes.Equal(b, p.old.Value) {
		return p.copy(b, oldSource, 0)
	}
	if p.old.IsMark() {
		if m := ReadMark(p.old); bytes.Equal(b, m.Intent.Value) || bytes.Equal(b, m.Base.Value) {
			return p.copy(b, oldSource, bytes.Index(p.old.Value, b))
		}
	}
	for i := range p.keys {
		if key := p.keys[i].Key; bytes.Equal(b, key) {
			return p.copy(b, firstKeySource+i, 0)
		} else if len(b) == attemptBytes && bytes.Equal(b, attemptIn(key)) {
			return p.copy(b, firstKeySource+i, len(hiddenPrefix)+1)
		}
	}
	return false
}

// numbers is for the value of a pool or of one of its nodes. Those have only sums and times, of which a write changes a few.
func (p *packer) numbers(b []byte) {
	for old, skipped := p.old.Value, 0; len(b) >= shortestCopy; {
		at := bytes.Index(old[skipped:], b[:shortestCopy])
		if at < 0 {
			b = b[1:]
			continue
		}
		at, n := at+skipped, shortestCopy
		for n < len(b) && at+n < len(old) && b[n] == old[at+n] {
			n++
		}
		p.copy(b[:n], oldSource, at)
		b, skipped = b[n:], at+n
	}
}

// copy writes the rest up to where that has some bytes, and then a reference to those.
func (p *packer) copy(b []byte, source, at int) (found bool) {
	before, after, found := bytes.Cut(p.rest, b)
	if found {
		p.literal(before)
		p.out, p.rest = codec.AppendUint(append(codec.AppendUint(p.out, 2*len(b)+1), byte(source)), at), after
	}
	return found
}

func (p *packer) literal(b []byte) {
	if len(b) > 0 {
		p.out = append(codec.AppendUint(p.out, 2*len(b)), b...)
	}
}

func (p *packer) end() {
	p.literal(p.rest)
	p.out = append(p.out, 0)
}

// IsPacked reports whether w has that form. A write that has been read then has no other.
func (w *Write) IsPacked() bool { return len(w.packed) > 0 }

// Unpack is Table.Agrees for a packed write. If that reports true, w is as the leader made it, until the next call.
func (u *Packing) Unpack(t *Table, w *Write, seq Seq) bool {
	r, made := codec.NewReader(w.packed), &u.unpacked
	count, digest := r.Count(2), t.digest
	u.bytes, u.sources = u.bytes[:0], [len(u.sources)][]byte{hiddenSource: hiddenPrefixBytes}
	made.records, made.notes = made.records[:0], codec.AppendFixed(made.notes[:0], digest)
	olds := u.olds[:0]
	for i := 0; i < count && r.More(); i++ {
		var e Entry
		if r.Bool() {
			e.Key = u.pieces(&r)
		} else if at := r.Take(tagBits / 8); at != nil {
			e.Key = t.onlyKeyWith(tag(binary.LittleEndian.Uint32(at)))
			r.Require(e.Key != nil)
		}
		olds = append(olds, Entry{})
		if t.Before(&e, &olds[i]); i < keySources {
			u.sources[firstKeySource+i] = e.Key
		}
	}
	for i := range olds {
		old := &olds[i]
		e, difference := Entry{Key: old.Key}, Digest(0)
		if flags := r.UintUpTo(0xf); flags != 0 {
			u.sources[oldSource] = old.Value
			e.setVersionAndFlags(uint64(flags>>1) * guardedBit)
			e.Version, e.Expiry, e.Value = seq-Seq(r.Int()), Timer(r.Int()), u.pieces(&r)
			r.Require(!e.Deletes())
			difference = t.hasher.digest(&e, old.hash)
		}
		if r.Require(e.Version < guardedBit && e.Fits()); r.Err() != nil {
			break
		}
		if old.isLarge() {
			difference -= t.digestOfKey(old.Key, old.hash)
		} else if !old.Deletes() {
			difference -= t.hasher.digest(old, old.hash)
		}
		digest += difference
		made.records, made.notes = e.AppendRecord(made.records), appendNote(made.notes, old.hash, difference)
	}
	u.olds = slices.Delete(olds, 0, len(olds))
	if r.Finish() != nil || digest != w.digest {
		return false
	}
	*w = Write{records: made.records, notes: made.notes}
	return true
}

var hiddenPrefixBytes = []byte(hiddenPrefix)

func (u *Packing) pieces(r *codec.Reader) []byte {
	start := len(u.bytes)
	for n := r.UintUpTo(2*mostPackedBytes + 1); n != 0; n = r.UintUpTo(2*mostPackedBytes + 1) {
		var piece []byte
		if n%2 == 0 {
			piece = r.Take(n / 2)
		} else {
			piece = u.sources[r.UintUpTo(len(u.sources)-1)]
			piece = piece[r.UintUpTo(len(piece)):]
		}
		if r.Require(n/2 <= len(piece) && len(u.bytes)+n/2 <= mostPackedBytes); r.Err() == nil {
			u.bytes = append(u.bytes, piece[:n/2]...)
		}
	}
	return u.bytes[start:]
}
