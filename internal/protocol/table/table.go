package table

import (
	"bytes"
	"iter"

	"github.com/brightgate/tutti/internal/protocol/quota"
	"github.com/brightgate/tutti/internal/protocol/room"
)

// Table is one peer's keys. It is split into buckets, each with a digest, so that two
// peers can find what differs without sending what does not. The zero Table is empty, and has
// the zero Hasher.
// Methods that change nothing may run concurrently.
//
// A key is two cache misses away in a table of one page, and three in a larger one: its page, its
// slot and its record. A write changes that slot, and appends a record to the page.
type Table struct {
	// A read uses only what lies from keys to the records of the directory's own page.
	keys   int
	hasher Hasher
	// directory is zero if there are no keys.
	directory directory
	bytes     int
	digest    Digest
	records   Records
	undecided undecided
	// reserved is the sum of the entries' allowances.
	reserved int
	// durations and dates count the timers on each clock.
	durations, dates int
	// soonest is no later than that of any page.
	soonest Times
	// largeFootprint is the memory that large entries take.
	largeFootprint int
	copied         int
	// needs is the sum of the entries' needsOf.
	needs  int
	owners *room.Owners
	tally  *quota.Tally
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

// Get returns a key's entry, whose slices stay valid for ever. ApplyWrite has the one exception.
func (t *Table) Get(key []byte) (e Entry, found bool) {
	found = t.get(key, 0, &e)
	return e, found
}

// Before reads the entry that a change would replace. If there is none, that has the change's key and version zero.
// Both keep the key's hash, so they are then only for tables that have this one's Hasher.
func (t *Table) Before(change, into *Entry) {
	if !t.get(change.Key, t.hasher.hashOnce(change), into) {
		*into = Entry{}
		into.Key = change.Key
	}
	into.hash = change.hash
}

// get takes the key's hash, or zero.
func (t *Table) get(key []byte, hash uint64, into *Entry) bool {
	if t.keys == 0 {
		return false
	}
	if hash == 0 {
		hash = t.hasher.Hash(key)
	}
	tag := tagOf(hash)
	p := t.directory.pageOf(tag)
	i, found := p.find(tag, key)
	if found {
		p.read(p.slots[i], into)
	}
	return found
}

// All yields every entry, in an order that depends only on the table's history. The table must not change meanwhile.
func (t *Table) All() iter.Seq[Entry] { return Snapshot{pages: t.directory.pages()}.All() }

// Scan visits at least limit entries, if there are that many, starting at a cursor below
// 2^MaxDepth. It returns the next cursor, or zero at the end. A key that stays in the table
// is visited at least once by a scan from zero to zero, whatever else changes.
func (t *Table) Scan(cursor, limit int, visit func(Entry)) (next int) {
	if cursor >= MaxDepth.Buckets() {
		return 0
	}
	for p, s := range t.walk(tag(cursor)<<(tagBits-MaxDepth), lastTag) {
		bucket := s.tag().bucket(MaxDepth)
		if limit <= 0 && bucket != cursor {
			return bucket
		}
		visit(p.entry(s))
		cursor, limit = bucket, limit-1
	}
	return 0
}

// Read is Get in place, for the table as it was before some writes, which replaced the given entries, oldest first. The hash may be zero.
func (t *Table) Read(key []byte, hash uint64, replaced []Entry, into *Entry) bool {
	for i := range replaced {
		if old := &replaced[i]; (hash == old.hash || hash == 0 || old.hash == 0) && bytes.Equal(old.Key, key) {
			*into = *old
			into.hash = 0
			return !old.Deletes()
		}
	}
	return t.get(key, hash, into)
}
