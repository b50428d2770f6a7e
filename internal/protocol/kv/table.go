package kv

import (
	"bytes"
	"iter"
	"math"
	"math/bits"
	"slices"
)

// A table gains a page when its pages hold more than splitKeys on average, and loses one
// below mergeKeys. No call does more than rebuild a page or two.
const (
	splitKeys = 128
	mergeKeys = 48
	maxPages  = 1 << 24
)

// Table is one peer's keys. It is split into buckets, each with a digest, so that two
// peers can find what differs without reading what does not. The zero Table is empty, and has
// the zero Hasher.
// Methods that change nothing may run concurrently.
//
// It grows by linear hashing, on the hash's top bits so that every page and every bucket is
// a range of tags. Page i holds the tags that begin with the bits of i, reversed.
type Table struct {
	hasher Hasher
	pages  []page // none if there are no keys
	keys   int
	bytes  int
	digest Digest
	// reserved is the sum of the entries' allowances.
	reserved int
	// footprint is the sum of the pages' footprints, and of what large entries take.
	footprint int
	copied    int
	// soonest, here and in pages and parts, is times before which none of their keys is due.
	// Writes lower it, and Expired raises it.
	soonest Times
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
	_, e, ok := t.pageOf(tag).find(tag, key)
	return e, ok
}

// Apply sets or deletes one key. It copies what it keeps.
func (t *Table) Apply(change Entry) {
	if t.pages == nil {
		t.pages, t.soonest = []page{newPage(0, 0, 0)}, NoExpiry
	}
	hash := t.hasher.Hash(change.Key)
	tag := tagOf(hash)
	p := t.pageOf(tag)
	p.unshare()
	borrowed := p.borrowed
	i, old, found := p.find(tag, change.Key)
	if found {
		digest := p.digest(t.hasher, p.slots[i], old, hash)
		p.vacate(i, digest)
		t.count(old, digest, -1)
	} else {
		p.slots = slices.Insert(p.slots, i, slot{tag, vacant})
	}
	if change.Deletes() {
		p.slots = slices.Delete(p.slots, i, i+1)
	} else {
		if change.isLarge() {
			change.Key, change.Value = slices.Clip(bytes.Clone(change.Key)), slices.Clip(bytes.Clone(change.Value))
		}
		digest := t.hasher.digest(change, hash)
		p.fill(i, change, digest)
		t.count(change, digest, +1)
		t.soonest = Earliest(t.soonest, p.soonest)
	}
	p.trim()
	t.recount(p)
	if borrowed && !p.borrowed {
		t.copied += p.footprint
	}
	t.resize()
}

// All yields every entry, in an order that depends only on the table's history.
func (t *Table) All() iter.Seq[Entry] { return t.In(Bucket{}) }

// Scan visits at least limit entries, if there are that many, starting at a cursor below
// 2^MaxDepth. It returns the next cursor, or zero at the end. A key that stays in the table
// is visited at least once by a scan from zero to zero, whatever else changes.
func (t *Table) Scan(cursor, limit int, visit func(Entry)) (next int) {
	if cursor >= MaxDepth.Buckets() {
		return 0
	}
	t.walk(tag(cursor)<<(tagBits-MaxDepth), math.MaxUint32, func(at tag, e Entry) bool {
		if limit <= 0 && at.bucket(MaxDepth) != cursor {
			next = at.bucket(MaxDepth)
			return false
		}
		visit(e)
		cursor, limit = at.bucket(MaxDepth), limit-1
		return true
	})
	return next
}

// NextExpiry returns times before which no key is due. While a clock has any timer, keys that are
// gone may hold its time back until Expired has next come to its end.
func (t *Table) NextExpiry() Times {
	next := NoExpiry
	if t.dates > 0 {
		next.Wall = t.soonest.Wall
	}
	if t.durations > 0 {
		next.Elapsed = t.soonest.Elapsed
	}
	return next
}

// HasDurations reports whether any stored key's timer is on the elapsed clock.
func (t *Table) HasDurations() bool { return t.durations > 0 }

// One call of Expired stops after reading this many entries, or passing this many pages.
const (
	expiredEntries = 256
	expiredPages   = 1024
)

// Expired visits some of the entries that are due by now, and returns the cursor from
// which to go on, or zero at the end. A pass from zero to zero visits them all, unless the table
// shrinks meanwhile; NextExpiry then shows that some are left. The caller must delete
// every key that is visited. A call counts as a change of the table.
func (t *Table) Expired(now Times, cursor int, visit func(Entry)) (next int) {
	if !now.Reaches(t.NextExpiry()) {
		return 0
	}
	read := 0
	for i := cursor; i < len(t.pages); i++ {
		if read >= expiredEntries || i-cursor >= expiredPages {
			return i
		}
		if p := &t.pages[i]; now.Reaches(p.soonest) {
			read += p.expired(now, visit)
		}
	}
	t.soonest = NoExpiry
	for i := range t.pages {
		t.soonest = Earliest(t.soonest, t.pages[i].soonest)
	}
	return 0
}

func (t *Table) count(e Entry, digest Digest, sign int) {
	t.digest += digest * Digest(sign)
	t.keys += sign
	if e.Expiry.IsDuration() {
		t.durations += sign
	} else if e.Expiry != 0 {
		t.dates += sign
	}
	if e.isLarge() {
		t.footprint += sign * (allocated(len(e.Key)) + allocated(len(e.Value)))
	}
	t.bytes += sign * (len(e.Key) + len(e.Value))
	t.reserved += sign * (e.ConfirmAllowance() + e.ShortAllowance())
}

func (t *Table) pageOf(at tag) *page {
	mask := 1<<bits.Len(uint(len(t.pages)-1)) - 1
	i := int(bits.Reverse32(uint32(at))) & mask
	if i >= len(t.pages) {
		i = sibling(i)
	}
	return &t.pages[i]
}

// sibling returns the page from which page i is split.
func sibling(i int) int { return i &^ (1 << (bits.Len(uint(i)) - 1)) }

// walk visits the entries from one tag to another inclusive, in order, until visit says no.
func (t *Table) walk(from, to tag, visit func(tag, Entry) bool) {
	for t.keys > 0 {
		p := t.pageOf(from)
		for _, s := range p.between(from, to) {
			if !visit(s.tag, p.entry(s)) {
				return
			}
		}
		if from = from.last(p.depth); from >= to {
			return
		}
		from++
	}
}

func (t *Table) resize() {
	switch n := len(t.pages); {
	case t.keys == 0:
		t.pages = nil
		t.footprint = 0
	case t.keys > n*splitKeys && n < maxPages:
		low, high := t.pages[sibling(n)].split(t.hasher)
		t.footprint -= t.pages[sibling(n)].footprint
		t.recount(&low)
		t.recount(&high)
		t.pages[sibling(n)] = low
		t.pages = append(t.pages, high)
	case t.keys < n*mergeKeys && n > 1:
		low := &t.pages[sibling(n-1)]
		t.footprint -= low.footprint + t.pages[n-1].footprint
		*low = merge(t.hasher, low, &t.pages[n-1])
		t.recount(low)
		if t.pages = slices.Delete(t.pages, n-1, n); 4*n < cap(t.pages) {
			t.pages = slices.Clone(t.pages)
		}
	}
}
