package kv

import (
	"bytes"
	"iter"

	"github.com/brightgate/tutti/internal/base/prefetch"
)

// Table is one peer's keys. It is split into buckets, each with a digest, so that two
// peers can find what differs without sending what does not. The zero Table is empty, and has
// the zero Hasher.
// Methods that change nothing may run concurrently.
//
// Its heap holds the entries, and its index finds them by their hashes. A write changes one slot and
// appends one record, and the collector has one pointer to follow for dozens of keys.
type Table struct {
	index  index
	heap   heap
	hasher Hasher
	keys   int
	bytes  int
	digest Digest
	// reserved is the sum of the entries' allowances.
	reserved int
	// durations and dates count the timers on each clock.
	durations, dates int
}

// NewTable returns an empty table.
func NewTable(h Hasher) Table { return Table{hasher: h} }

// Hasher returns what the table hashes its keys and entries with.
func (t *Table) Hasher() Hasher { return t.hasher }

// Len returns the number of keys.
func (t *Table) Len() int { return t.keys }

// Bytes returns the size of all keys and values.
func (t *Table) Bytes() int { return t.bytes }

// Digest returns the digest of the whole table.
func (t *Table) Digest() Digest { return t.digest }

// Get returns a key's entry, whose slices stay valid for ever.
func (t *Table) Get(key []byte) (Entry, bool) {
	if t.keys == 0 {
		return Entry{}, false
	}
	tag := tagOf(t.hasher.Hash(key))
	p := t.index.pageOf(tag)
	if i, c := t.find(p, tag, key); c != nil {
		return c.entry(p.slots[i].place()), true
	}
	return Entry{}, false
}

// find returns a key's slot and chunk, or else where its slot belongs and nil.
func (t *Table) find(p *page, tag tag, key []byte) (int, *chunk) {
	i := p.search(tag)
	for ; p.holds(i, tag); i++ {
		at := p.slots[i].place()
		if c := t.heap.chunk(at.chunk()); bytes.Equal(c.key(at), key) {
			return i, c
		}
	}
	return i, nil
}

// Apply sets or deletes one key. It copies what it keeps.
func (t *Table) Apply(change Entry) {
	if t.keys == 0 {
		t.index.replace(0, 1, newPage(0, lastTag, 0))
		t.heap.soonest = NoExpiry
	}
	hash := t.hasher.Hash(change.Key)
	tag := tagOf(hash)
	p := t.index.pageOf(tag)
	i, c := t.find(p, tag, change.Key)
	if c != nil {
		at := p.slots[i].place()
		old := c.entry(at)
		t.count(&old, c.digest(at), -1)
		t.heap.remove(at)
	}
	if !change.Deletes() {
		digest := t.hasher.digest(change, hash)
		t.count(&change, digest, +1)
		if s := slotOf(tag, t.heap.add(&change, digest)); c == nil {
			t.index.insert(p, i, s)
		} else {
			t.index.own(p)
			p.slots[i] = s
		}
	} else if c != nil {
		t.index.delete(p, i)
	}
	if t.keys == 0 {
		t.index, t.heap = index{copied: t.index.copied}, heap{copied: t.heap.copied}
	} else if t.heap.isWasteful() {
		t.clean()
	}
}

func (t *Table) count(e *Entry, digest Digest, sign int) {
	t.digest += digest * Digest(sign)
	t.keys += sign
	if e.Expiry.IsDuration() {
		t.durations += sign
	} else if e.Expiry != 0 {
		t.dates += sign
	}
	t.bytes += sign * (len(e.Key) + len(e.Value))
	t.reserved += sign * (e.ConfirmAllowance() + e.ShortAllowance())
}

// clean frees at most one chunk, by moving its live records.
func (t *Table) clean() {
	id, found := t.heap.emptiest()
	if !found {
		return
	}
	c := *t.heap.chunk(id)
	var room [chunkRecords]slot
	moving := room[:0]
	for offset, r := range c.liveRecords() {
		tag := tagOf(t.hasher.Hash(r.key()))
		p := t.index.pageOf(tag)
		prefetch.Value(&p.slots[p.home(tag)])
		moving = append(moving, slotOf(tag, placeOf(id, offset)))
	}
	for _, s := range moving {
		r := c.record(s.place())
		t.index.move(s.tag(), s.place(), t.heap.addAgain(r[:r.size()]))
	}
	t.heap.release(id)
}

// All yields every entry, in an order that depends only on the table's history. The table must not change meanwhile.
func (t *Table) All() iter.Seq[Entry] { return Snapshot{shelves: t.heap.shelves}.All() }

// Scan visits at least limit entries, if there are that many, starting at a cursor below
// 2^MaxDepth. It returns the next cursor, or zero at the end. A key that stays in the table
// is visited at least once by a scan from zero to zero, whatever else changes.
func (t *Table) Scan(cursor, limit int, visit func(Entry)) (next int) {
	if cursor >= MaxDepth.Buckets() {
		return 0
	}
	for s, c := range t.walk(tag(cursor)<<(tagBits-MaxDepth), lastTag) {
		bucket := s.tag().bucket(MaxDepth)
		if limit <= 0 && bucket != cursor {
			return bucket
		}
		visit(c.entry(s.place()))
		cursor, limit = bucket, limit-1
	}
	return 0
}
