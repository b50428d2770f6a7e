package table

import (
	"github.com/brightgate/tutti/internal/base/prefetch"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Hint says that an ensemble is about to be used, and perhaps for which key.
type Hint struct {
	key []byte
	// hash is that of the key, or zero if none is concerned.
	hash     uint64
	Ensemble quorum.EnsembleID
	Write    bool
}

// Hint returns the hint for a key, which must stay unchanged while that is in use.
func (h Hasher) Hint(id quorum.EnsembleID, key []byte, write bool) Hint {
	return Hint{key: key, hash: h.Hash(key), Ensemble: id, Write: write}
}

// HashAmong returns a key's hash if one of the hints is for that very slice, and otherwise zero.
func HashAmong(hints []Hint, key []byte) uint64 {
	for i := range hints {
		if len(key) > 0 && len(key) == len(hints[i].key) && &key[0] == &hints[i].key[0] {
			return hints[i].hash
		}
	}
	return 0
}

// TakeHashes spares hashing the keys of some changes again, where the hints have them.
func TakeHashes(changes []Entry, hints []Hint) {
	for i := range changes {
		changes[i].hash = HashAmong(hints, changes[i].Key)
	}
}

// AppendMovedHints appends those hints whose keys are among some slices, for the copies of those.
func AppendMovedHints(to, hints []Hint, originals, copies [][]byte) []Hint {
	for i := 0; i < len(originals) && len(hints) > 0; i++ {
		if HashAmong(hints[:1], originals[i]) != 0 {
			to, hints = append(to, hints[0]), hints[1:]
			to[len(to)-1].key = copies[i]
		}
	}
	return to
}

// HintsPerRequest is how many keys of one request are worth a hint.
const HintsPerRequest = 8

// Step is one link in the chain of pointers that leads from a peer to a key. A step reads what the one before
// it prefetched, so taking each for many keys before the next lets all their waits overlap.
type Step uint8

const (
	// ToPeer reads nothing, and so needs no lock.
	ToPeer Step = iota
	FromPeer
	Onward
	// Last is needed only by tables of several pages.
	Last
)

// Prefetch takes one step towards a key, and reports whether it needs another.
func (t *Table) Prefetch(step Step, h *Hint) (more bool) {
	// Unless nil is ruled out, the compiler checks for it by reading what is about to be prefetched, and that waits for memory.
	if t == nil {
		return false
	}
	if step == ToPeer {
		prefetch.Range(&t.keys, &t.directory.only[0].records)
		return true
	}
	if t.keys == 0 || h.hash == 0 {
		return false
	}
	if h.Write {
		t.prefetchTally(step)
	}
	return t.directory.prefetch(step, tagOf(h.hash), h.Write, 3*usualRecord)
}

// Prefetch is Table.Prefetch for the first keys of a write that has been read, from the step FromPeer on.
func (w *Write) Prefetch(step Step, t *Table) {
	t.prefetchTally(step)
	w.prefetch(step, t, 0, HintsPerRequest)
}

// prefetchRest is called before each key is applied. It loads those of a long write, such as a sweep, several at a time.
func (w *Write) prefetchRest(t *Table, next int) {
	const together = 32
	for step := FromPeer; next%together == HintsPerRequest && step <= Last; step++ {
		w.prefetch(step, t, next, next+together)
	}
}

func (w *Write) prefetch(step Step, t *Table, from, to int) {
	if t.keys == 0 || step == Last && len(t.directory.many) == 0 {
		return
	}
	appended := min(len(w.records), HintsPerRequest*usualRecord)
	for i := from; i < min(len(w.notes)/noteBytes, to); i++ {
		tag, _ := w.note(i)
		if len(t.directory.many) > 0 {
			appended = usualRecord
		}
		t.directory.prefetch(step, tag, true, appended)
		appended = 0
	}
}

// prefetch takes one step towards a tag, and towards room for so many bytes in its page.
func (d *directory) prefetch(step Step, t tag, write bool, appended int) (more bool) {
	if len(d.many) == 0 {
		step++ // The page came with the peer.
	}
	switch p := d.pageOf(t); {
	case p == nil: // for the same reason
	case step == FromPeer && write:
		prefetch.ToWrite(p, p)
	case step == FromPeer:
		p.prefetchIndex()
	case step == Onward && write:
		prefetch.NextToWrite(p.slots[:p.home(t)], nearSlots)
		if appended > 0 {
			prefetch.NextToWrite(p.records, appended)
		}
	case step == Onward:
		p.prefetchHome(t)
	case step == Last:
		if s := p.slots[p.search(t)]; s.tag() == t && p.private && s.isRecord() {
			prefetch.NextToWrite(p.records[:s.place()], usualRecord)
		} else if s.tag() == t && s != gap {
			p.prefetch(s)
		}
	}
	return step < Last
}

func (p *page) prefetchIndex() {
	if p != nil { // or the compiler would read *p
		prefetch.Range(&p.slots, &p.records)
	}
}

// nearSlots is how far from its home most searches and changes end.
const nearSlots = 4

func (x *index) prefetchHome(t tag) {
	prefetch.Next(x.slots[:x.home(t)], nearSlots)
}

// PrefetchDigest prepares for a call of Digest.
func (t *Table) PrefetchDigest() { prefetch.Value(&t.digest) }
