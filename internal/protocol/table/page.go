package table

import (
	"bytes"
	"iter"
	"math/bits"
	"slices"
	"sync"

	"github.com/brightgate/tutti/internal/base/prefetch"
)

// A page holds the entries of one bucket, in two allocations that have no pointers for the collector to follow.
type page struct {
	index
	// Unless it is private, records is only appended to, because readers keep slices of it. When it is full,
	// the live records move to a new one, and the collector frees the old when nobody needs it.
	records []byte
	// live is the bytes of the records that have a slot.
	live int32
	// shared is set while a Snapshot or a fork of the table may be reading slots and large.
	shared bool
	// borrowed is set while records is the memory that the page had when its table was forked.
	borrowed bool
	// private is set if nothing but the page keeps any part of records.
	private bool
	// repeats counts the latest changes that have each replaced the newest record, up to hotRepeats. hot is set if records has a hot key's room.
	repeats uint8
	hot     bool
	// digest is that of all the entries. Finer ones are worked out when a repair asks for them.
	digest Digest
	// soonest is times before which none of the keys is due. Writes lower it, and Expired raises it.
	soonest Times
	// sections is nil until a large page has been searched. It is shared like slots.
	sections *sections
	large    []largeEntry
	// firstFree is one more than the first free place in large, or zero. The digest there names the next in the same way.
	firstFree int
	// footprint is the memory that the page took when its table last counted it.
	footprint int
}

// A largeEntry has its own allocations, so that it is never copied or hashed again.
type largeEntry struct {
	Entry
	digest Digest
}

const largeBytes = 1 << 10

func (e *Entry) isLarge() bool { return len(e.Key)+len(e.Value) > largeBytes }

func (p *page) record(s slot) record { return p.records[s.place():] }

func (p *page) entry(s slot) (e Entry) {
	p.read(s, &e)
	return e
}

func (p *page) read(s slot, into *Entry) {
	if s.isRecord() {
		p.record(s).read(into)
	} else {
		*into = p.large[s.place()].Entry
	}
}

// key, version and timer are cheaper than entry.
func (p *page) key(s slot) []byte {
	if s.isRecord() {
		return p.record(s).key()
	}
	return p.large[s.place()].Key
}

func (p *page) version(s slot) Seq {
	if s.isRecord() {
		return p.record(s).version()
	}
	return p.large[s.place()].Version
}

func (p *page) timer(s slot) Timer {
	if s.isRecord() {
		return p.record(s).timer()
	}
	return p.large[s.place()].Expiry
}

// digestOf returns the digest of the entries of some slots.
func (p *page) digestOf(h *Hasher, slots []slot) (digest Digest) {
	if len(slots) == len(p.slots) {
		return p.digest
	}
	for s := range p.visit(slots, 0) {
		if s.isRecord() {
			digest += p.record(s).digest(h, h.Hash(p.record(s).key()))
		} else {
			digest += p.large[s.place()].digest
		}
	}
	return digest
}

// find returns where a key's slot is, or else where it belongs.
func (p *page) find(t tag, key []byte) (i int, found bool) {
	for i = p.search(t); p.holds(i, t); i++ {
		if bytes.Equal(p.key(p.slots[i]), key) {
			return i, true
		}
	}
	return i, false
}

// visit yields those of some slots that have all the given flags, and no gaps. The records
// of neighbouring slots lie anywhere in the page, so it has several loaded at once.
func (p *page) visit(slots []slot, flags slot) iter.Seq[slot] {
	return func(yield func(slot) bool) {
		var room [32]slot
		for some := range slices.Chunk(slots, len(room)) {
			wanted := room[:0]
			for _, s := range some {
				if s != gap && s&flags == flags {
					wanted = append(wanted, s)
					p.prefetch(s)
				}
			}
			for _, s := range wanted {
				if !yield(s) {
					return
				}
			}
		}
	}
}

// usualRecord is about the size of a seat's record.
const usualRecord = 64

func (p *page) prefetch(s slot) {
	if s.isRecord() {
		prefetch.Next(p.records[:s.place()], usualRecord)
	} else {
		prefetch.Value(&p.large[s.place()])
	}
}

// store keeps a copy of just one record, and returns its place. Old is a gap, or a slot that has just been vacated.
func (p *page) store(r record, old slot, reuse bool) (place int) {
	size := len(r)
	if reuse && p.private && old.isRecord() && size <= p.record(old).head().size() {
		place = old.place()
	} else {
		p.countRepeat(old)
		if size > cap(p.records)-len(p.records) {
			p.makeRoom(size, reuse)
		}
		place = len(p.records)
		p.records = p.records[:place+size]
	}
	copy(p.records[place:], r)
	p.live += int32(size)
	return place
}

// A key that is written hotRepeats times in a row is likely to be a hot one, such as a pool.
const hotRepeats = 8

func (p *page) countRepeat(replaced slot) {
	if p.private || !replaced.isRecord() || len(p.record(replaced)) != p.record(replaced).head().size() {
		p.repeats = 0
	} else {
		p.repeats = min(p.repeats+1, hotRepeats)
	}
}

// makeRoom gives more to a page with a hot key, for whose sake all the others would be copied many times a second.
func (p *page) makeRoom(size int, reuse bool) {
	hot := p.repeats == hotRepeats
	if hot {
		size += int(p.live) / 2
	}
	p.compact(size, reuse)
	p.hot = hot
}

func (p *page) storeLarge(e *Entry, digest Digest) (place int) {
	key, value := slices.Clip(bytes.Clone(e.Key)), slices.Clip(bytes.Clone(e.Value))
	large := largeEntry{Entry{Key: key, Value: value, Version: e.Version, Expiry: e.Expiry, Kind: e.Kind, Guarded: e.Guarded}, digest}
	if p.firstFree == 0 {
		p.large = append(p.large, large)
		return len(p.large) - 1
	}
	place = p.firstFree - 1
	p.firstFree, p.large[place] = int(p.large[place].digest), large
	return place
}

func (p *page) digestAt(s slot, h *Hasher, keyHash uint64) Digest {
	if s.isRecord() {
		return p.record(s).digest(h, keyHash)
	}
	return p.large[s.place()].digest
}

// tidy follows each change, and keeps the page's memory in proportion to what it holds.
func (p *page) tidy(reuse bool) {
	if p.isCrowded() || p.isSparse() {
		p.index = newIndex(p.depth, int(p.keys), p.slots)
	}
	// New memory has up to half as much again, after the allocator's rounding. A small page's size varies more, so it may keep more. So may a hot one.
	if live, has := int(p.live), cap(p.records)-largeBytes; has > 2*live || !p.hot && has > live*13/8+2*largeBytes {
		p.reallocate(0, reuse)
	}
}

// roomFor returns new memory for records. The spare third is the price of copying each byte about three
// times before it dies, and a few records more keep a small page from being copied at every write.
func roomFor(live, more int) []byte {
	return slices.Grow([]byte(nil), live+live/3+max(more, 4*usualRecord))
}

// compact makes room for more bytes of records, in the same memory if that may be reused and is roomy enough.
func (p *page) compact(more int, reuse bool) {
	if !reuse || !p.private || cap(p.records) < int(p.live+p.live/4)+max(more, 2*usualRecord) {
		p.reallocate(more, reuse)
		return
	}
	spare := spareRecords.Get().(*[]byte)
	*spare = p.copyRecords((*spare)[:0], p.slots)
	p.records = append(p.records[:0], *spare...)
	spareRecords.Put(spare)
}

var spareRecords = sync.Pool{New: func() any { return new([]byte) }}

// reallocate moves the live records to new memory, with room for more.
func (p *page) reallocate(more int, private bool) {
	p.records = p.copyRecords(roomFor(int(p.live), more), p.slots)
	p.borrowed, p.private, p.hot = false, private, false
}

// copyRecords appends those of p's records to which some slots lead, and has the slots lead to the copies.
func (p *page) copyRecords(to []byte, slots []slot) []byte {
	prefetch.NextToWrite(slots[:0], len(slots))
	prefetch.Slice(p.records)
	for some := range slices.Chunk(slots, 64) {
		// Where the gaps lie is a matter of chance, so a branch on each slot would often be mispredicted.
		var kept uint64
		for i, s := range some {
			kept |= uint64(^s&largeFlag/largeFlag) << (i % 64)
		}
		for ; kept != 0; kept &= kept - 1 {
			s := &some[bits.TrailingZeros64(kept)]
			r := p.record(*s)
			*s = s.movedTo(len(to))
			to = append(to, r[:r.head().size()]...)
		}
	}
	return to
}

// A portion is some of a page's slots.
type portion struct {
	*page
	slots []slot
}

// gather returns a page with the entries of some portions, which must be in order.
func gather(depth Depth, digest Digest, portions ...portion) page {
	p := page{digest: digest, soonest: NoExpiry}
	var slots []slot
	for _, from := range portions {
		p.soonest = Earliest(p.soonest, from.soonest)
		slots = slices.Grow(slots, len(from.slots))
		for s := range from.visit(from.slots, 0) {
			if s.isRecord() {
				p.live += int32(from.record(s).head().size())
			} else {
				p.large = append(p.large, from.large[s.place()])
				s = s.movedTo(len(p.large) - 1)
			}
			slots = append(slots, s)
		}
	}
	p.records = roomFor(int(p.live), 0)
	rest := slots
	for _, from := range portions {
		keys := countKeys(from.slots)
		p.records = from.copyRecords(p.records, rest[:keys])
		rest = rest[keys:]
	}
	p.index = newIndex(depth, len(slots), slots)
	return p
}
