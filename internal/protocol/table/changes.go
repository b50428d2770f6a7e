package table

import (
	"iter"
	"unsafe"

	"github.com/brightgate/tutti/internal/protocol/elapsed"
)

// ChangesSince yields, for each key that differs in an earlier snapshot, its entry there and its entry in s. Where it
// is absent, that has only the key. Both must have one Hasher, unless the earlier is the zero Snapshot.
// It reads no page whose digest is the same in both. Versions would not do: a release gives a key its old one back.
func (s Snapshot) ChangesSince(earlier Snapshot) iter.Seq2[Entry, Entry] {
	return func(yield func(was, is Entry) bool) {
		var before, after directory
		before.setPages(earlier.pages)
		after.setPages(s.pages)
		for from, to := tag(0), tag(0); to != lastTag; from = to + 1 {
			old, now := before.pageOf(from), after.pageOf(from)
			to = from.last(max(old.depth, now.depth))
			if old.digest == now.digest {
				continue
			}
			for is, was := range now.unlike(old, from, to) {
				if !yield(was, is) {
					return
				}
			}
			for was, is := range old.unlike(now, from, to) {
				if is.Deletes() && !yield(was, is) {
					return
				}
			}
		}
	}
}

// unlike yields p's entries between two tags that the other page has not, each with what that has for its key.
// Both pages must be shared.
func (p *page) unlike(other *page, from, to tag) iter.Seq2[Entry, Entry] {
	return func(yield func(own, others Entry) bool) {
		if p.keys == 0 {
			return
		}
		// Shared records are never overwritten, so equal slots then lead to one record, which need not be read.
		sameRecords := unsafe.SliceData(p.records) == unsafe.SliceData(other.records)
		for _, s := range p.between(from, to) {
			if s == gap || sameRecords && s.isRecord() && other.slots[other.search(s.tag())] == s {
				continue
			}
			var own, others Entry
			p.read(s, &own)
			if others.Key = own.Key; other.keys > 0 {
				if i, found := other.find(s.tag(), own.Key); found {
					other.read(other.slots[i], &others)
				}
			}
			if !own.Equal(others) && !yield(own, others) {
				return
			}
		}
	}
}

// Elapsed returns the reading from which Portable counts durations, or zero if no entry can have one.
func (s Snapshot) Elapsed() elapsed.Time {
	if !s.timed {
		return 0
	}
	return s.now.Elapsed
}
