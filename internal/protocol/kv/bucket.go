package kv

import "iter"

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
		first, last := b.tags()
		t.walk(first, last, func(_ tag, e Entry) bool { return yield(e) })
	}
}

// LenOf returns the number of keys in a bucket.
func (t *Table) LenOf(b Bucket) (keys int) {
	_, last := b.tags()
	for from, p := range t.pagesOf(b) {
		if b.Depth <= p.depth {
			keys += len(p.slots)
		} else {
			keys += len(p.between(from, last))
		}
	}
	return keys
}

// DigestOf returns the digest of a bucket's entries. It reads none of them unless the bucket is
// finer than the parts of its page.
func (t *Table) DigestOf(b Bucket) (digest Digest) {
	_, last := b.tags()
	for from, p := range t.pagesOf(b) {
		if b.Depth > p.depth+partBits {
			for _, s := range p.between(from, last) {
				e := p.entry(s)
				digest += p.digest(t.hasher, s, e, t.hasher.Hash(e.Key))
			}
			continue
		}
		firstPart := (from << p.depth).bucket(partBits)
		parts := (p.depth + partBits - max(b.Depth, p.depth)).Buckets()
		for _, part := range p.parts[firstPart : firstPart+parts] {
			digest += part.digest
		}
	}
	return digest
}

// pagesOf yields each page that overlaps a bucket, after the first tag that they share.
func (t *Table) pagesOf(b Bucket) iter.Seq2[tag, *page] {
	return func(yield func(tag, *page) bool) {
		from, last := b.tags()
		for t.keys > 0 {
			p := t.pageOf(from)
			end := from.last(p.depth)
			if !yield(from, p) || end >= last {
				return
			}
			from = end + 1
		}
	}
}
