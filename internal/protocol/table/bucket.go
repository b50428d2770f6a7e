package table

import (
	"iter"
)

// Bucket is the keys whose hashes begin with Index, taken as a number of Depth bits. The zero
// Bucket is all the keys.
type Bucket struct {
	Depth Depth
	Index int
}

// FinestDepth is the greatest Depth of a Bucket.
const FinestDepth Depth = tagBits

// tags returns the first and last tags of the bucket.
func (b Bucket) tags() (first, last tag) {
	first = tag(b.Index) << (tagBits - b.Depth)
	return first, first.last(b.Depth)
}

// In yields the entries of one bucket. The table must not change meanwhile.
func (t *Table) In(b Bucket) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for p, s := range t.walk(b.tags()) {
			if !yield(p.entry(s)) {
				return
			}
		}
	}
}

// LenOf returns the number of keys in a bucket.
func (t *Table) LenOf(b Bucket) (keys int) {
	for p, slots := range t.directory.between(b.tags()) {
		if len(slots) == len(p.slots) {
			keys += int(p.keys)
		} else {
			keys += countKeys(slots)
		}
	}
	return keys
}

// LargeIn returns how many of a bucket's entries are large, and their size.
func (t *Table) LargeIn(b Bucket) (keys, bytes int) {
	for p, slots := range t.directory.between(b.tags()) {
		for i := 0; i < len(slots) && len(p.large) > 0; i++ {
			if s := slots[i]; s != gap && !s.isRecord() {
				e := &p.large[s.place()]
				keys, bytes = keys+1, bytes+len(e.Key)+len(e.Value)
			}
		}
	}
	return keys, bytes
}

// DigestOf returns the digest of a bucket's entries.
func (t *Table) DigestOf(b Bucket) (digest Digest) {
	for p, slots := range t.directory.between(b.tags()) {
		digest += p.digestOf(&t.hasher, slots)
	}
	return digest
}

// WorkOf returns how many entries DigestOf reads. That is none unless the bucket is finer than a page, which has a few thousand at most.
func (t *Table) WorkOf(b Bucket) int {
	if first, _ := b.tags(); b.Depth <= t.directory.pageOf(first).depth {
		return 0
	}
	return t.LenOf(b)
}

// walk yields the page and the slot of each key from one tag to another inclusive, in order.
func (t *Table) walk(from, to tag) iter.Seq2[*page, slot] {
	return func(yield func(*page, slot) bool) {
		for p, slots := range t.directory.between(from, to) {
			for s := range p.visit(slots, 0) {
				if !yield(p, s) {
					return
				}
			}
		}
	}
}

// A Tag is the top of a key's hash. Two keys seldom have the same.
type Tag = tag

// Sift calls inside with each of a bucket's entries whose version is after one seq and no later than another, until that
// returns false. It calls outside with the tags of the others, in rising order. Nothing is hashed.
func (b Bucket) Sift(t *Table, after, upTo Seq, inside func(Entry) bool, outside func(Tag)) {
	for p, s := range t.walk(b.tags()) {
		if version := p.version(s); version <= after || version > upTo {
			outside(s.tag())
		} else if !inside(p.entry(s)) {
			return
		}
	}
}

// Without yields those of a bucket's entries that have none of some tags, which are in rising order. It reads no other.
func (b Bucket) Without(t *Table, tags []Tag) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		rest := tags
		for p, slots := range t.directory.between(b.tags()) {
			for _, s := range slots {
				if s == gap {
					continue
				}
				for len(rest) > 0 && rest[0] < s.tag() {
					rest = rest[1:]
				}
				if (len(rest) == 0 || rest[0] != s.tag()) && !yield(p.entry(s)) {
					return
				}
			}
		}
	}
}
