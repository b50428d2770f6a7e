package kv

import (
	"bytes"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
)

// Hash places a key in its bucket. It is part of the wire format.
func Hash(key []byte) uint64 { return xxh3.Hash(key) }

// Digest summarises a set of entries: it is the sum of their hashes, so it can be kept up
// to date write by write. Equal digests are taken to mean equal sets.
type Digest uint64

// Digest returns the digest of the set that holds only e.
func (e Entry) Digest() Digest {
	const odd = 0x9e3779b97f4a7c15
	seed := (Hash(e.Key)^uint64(e.Version))*odd ^ bits.RotateLeft64(uint64(e.Expiry)*odd, 32)
	return Digest(xxh3.HashSeed(e.Value, seed))
}

// Depth says how finely keys are split for comparison: into 2^Depth buckets, by the top
// bits of their hashes.
type Depth uint8

// MaxDepth keeps a table's digests within 512 KiB.
const MaxDepth Depth = 16

// Buckets returns the number of buckets at this depth.
func (d Depth) Buckets() int { return 1 << d }

// Bucket returns the bucket of a key.
func (d Depth) Bucket(key []byte) int { return int(Hash(key) >> (64 - d)) }

// A bucket is the unit of repair, so it is kept to about this size.
const (
	bucketKeys  = 16
	bucketBytes = 16 << 10
)

// Table is one peer's keys. It is split into buckets, each with a digest, so that two
// peers can find what differs without reading what does not. The zero Table is empty.
// Methods that change nothing may run concurrently.
type Table struct {
	buckets []bucket
	depth   Depth
	keys    int
	bytes   int
	digest  Digest
}

type bucket struct {
	entries []Entry
	digest  Digest
}

// Len returns the number of keys.
func (t *Table) Len() int { return t.keys }

// Bytes returns the size of all keys and values.
func (t *Table) Bytes() int { return t.bytes }

// Digest returns the digest of the whole table.
func (t *Table) Digest() Digest { return t.digest }

// Depth returns the finest depth at which Digests may be called.
func (t *Table) Depth() Depth { return t.depth }

// Get returns a key's entry, whose slices stay valid for ever.
func (t *Table) Get(key []byte) (Entry, bool) {
	if t.keys == 0 {
		return Entry{}, false
	}
	b := &t.buckets[t.depth.Bucket(key)]
	if i := b.find(key); i >= 0 {
		return b.entries[i], true
	}
	return Entry{}, false
}

// Apply sets or deletes one key. It copies what it keeps.
func (t *Table) Apply(change Entry) {
	t.Deepen(0)
	b := &t.buckets[t.depth.Bucket(change.Key)]
	if i := b.find(change.Key); i >= 0 {
		t.count(b, b.entries[i], -1)
		b.entries = slices.Delete(b.entries, i, i+1)
	}
	if change.Deletes() {
		return
	}
	change.Key, change.Value = bytes.Clone(change.Key), bytes.Clone(change.Value)
	b.entries = append(b.entries, change)
	t.count(b, change, +1)
	if t.depth < MaxDepth && max(t.keys/bucketKeys, t.bytes/bucketBytes) > len(t.buckets) {
		t.Deepen(t.depth + 1)
	}
}

// Deepen splits the table at least to the given depth.
func (t *Table) Deepen(depth Depth) {
	if t.buckets != nil && depth <= t.depth {
		return
	}
	split := make([]bucket, depth.Buckets())
	for e := range t.All() {
		b := &split[depth.Bucket(e.Key)]
		b.entries = append(b.entries, e)
		b.digest += e.Digest()
	}
	t.buckets, t.depth = split, depth
}

// Digests returns the digest of each bucket at a depth no finer than the table's.
func (t *Table) Digests(depth Depth) []Digest {
	digests := make([]Digest, depth.Buckets())
	for i := range t.buckets {
		digests[i>>(t.depth-depth)] += t.buckets[i].digest
	}
	return digests
}

// Bucket yields the entries of one bucket at a depth no finer than the table's. The table
// must not change meanwhile.
func (t *Table) Bucket(depth Depth, index int) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		shift := t.depth - depth
		for i := index << shift; i < min((index+1)<<shift, len(t.buckets)); i++ {
			for _, e := range t.buckets[i].entries {
				if !yield(e) {
					return
				}
			}
		}
	}
}

// All yields every entry, in an order that depends only on the table's history.
func (t *Table) All() iter.Seq[Entry] { return t.Bucket(0, 0) }

// Scan visits at least limit entries, if there are that many, starting at a cursor below
// 2^MaxDepth. It returns the next cursor, or zero at the end. A key that stays in the table
// is visited at least once by a scan from zero to zero, whatever else changes.
func (t *Table) Scan(cursor, limit int, visit func(Entry)) int {
	shift := MaxDepth - t.depth
	for i := cursor >> shift; i < len(t.buckets); i++ {
		for e := range t.Bucket(t.depth, i) {
			visit(e)
			limit--
		}
		if limit <= 0 {
			return (i + 1) << shift % MaxDepth.Buckets()
		}
	}
	return 0
}

// NextExpiry returns a time before which no key expires.
func (t *Table) NextExpiry() Wall {
	next := Wall(math.MaxInt64)
	for e := range t.All() {
		if e.Expiry != 0 {
			next = min(next, e.Expiry)
		}
	}
	return next
}

// Expired yields the entries whose expiry is at or before now. It counts as a change of the
// table, which must not otherwise change meanwhile.
func (t *Table) Expired(now Wall) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for e := range t.All() {
			if e.Expiry != 0 && e.Expiry <= now && !yield(e) {
				return
			}
		}
	}
}

func (t *Table) count(b *bucket, e Entry, sign int) {
	d := e.Digest() * Digest(sign)
	b.digest += d
	t.digest += d
	t.keys += sign
	t.bytes += sign * (len(e.Key) + len(e.Value))
}

func (b *bucket) find(key []byte) int {
	return slices.IndexFunc(b.entries, func(e Entry) bool { return bytes.Equal(e.Key, key) })
}
