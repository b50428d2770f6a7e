package kv

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
)

// A tag is the top of a key's hash.
type tag uint32

const tagBits = 32

func tagOf(hash uint64) tag { return tag(hash >> (64 - tagBits)) }

func (t tag) bucket(depth Depth) int { return int(t >> (tagBits - depth)) }

// last returns the last tag of t's bucket.
func (t tag) last(depth Depth) tag { return t | math.MaxUint32>>depth }

// A page holds the entries of one bucket at its own depth, in a few allocations that have no
// pointers for the collector to follow.
type page struct {
	slots []slot // ordered by tag
	// records is only ever appended to, because readers keep slices of it. When it is full,
	// the live records move to a new one, and the collector frees the old when nobody needs it.
	records []byte
	first   tag
	depth   Depth
	live    int // bytes of records that have a slot
	soonest Times
	parts   *[1 << partBits]part
	large   []largeEntry
	// footprint is the memory that the page took when its table last counted it.
	footprint int
	// shared is set while a Snapshot or a fork of the table may be reading slots, parts and large.
	shared bool
	// borrowed is set while records is the memory that the page had when its table was forked.
	borrowed bool
}

// A slot locates an entry: in records or, if at is negative, in large[^at].
type slot struct {
	tag tag
	at  int32
}

// vacant marks a slot that is about to be filled or deleted.
const vacant = math.MinInt32

// A record is its own length and then Entry.Append.
const (
	lengthBytes = 2
	// recordExtra is the most that a record needs beyond its key and value.
	recordExtra = lengthBytes + 2*binary.MaxVarintLen16 + 2*binary.MaxVarintLen64
)

// A largeEntry has its own allocation, so that it is never copied or hashed again.
type largeEntry struct {
	Entry
	digest Digest
}

const largeBytes = 1 << 10

func (e Entry) isLarge() bool { return len(e.Key)+len(e.Value) > largeBytes }

// A part summarises one of the buckets into which partBits more bits divide a page. That is
// as fine as a repair looks, unless the values are large or the other table is bigger.
type part struct {
	digest  Digest
	soonest Times
}

const partBits = 4

func newPage(first tag, depth Depth, recordBytes int) page {
	p := page{first: first, depth: depth, soonest: NoExpiry, parts: new([1 << partBits]part)}
	for i := range p.parts {
		p.parts[i].soonest = NoExpiry
	}
	p.compact(recordBytes)
	return p
}

func (p *page) partOf(t tag) *part { return &p.parts[(t << p.depth).bucket(partBits)] }

func (p *page) firstOfPart(i int) tag { return p.first | tag(i)<<(tagBits-partBits-p.depth) }

// guess lands within a few slots of t, which must be in the page, since tags are spread evenly.
func (p *page) guess(t tag) int { return int(uint64(t<<p.depth) * uint64(len(p.slots)) >> tagBits) }

// search returns the first slot at or after t, which must be in the page.
func (p *page) search(t tag) int {
	i := p.guess(t)
	for i > 0 && p.slots[i-1].tag >= t {
		i--
	}
	for i < len(p.slots) && p.slots[i].tag < t {
		i++
	}
	return i
}

// between returns the slots from one tag, which must be in the page, to another inclusive.
func (p *page) between(from, to tag) []slot {
	if to >= p.first.last(p.depth) {
		return p.slots[p.search(from):]
	}
	return p.slots[p.search(from):p.search(to+1)]
}

// find returns a key's slot and entry, or else where its slot belongs.
func (p *page) find(t tag, key []byte) (int, Entry, bool) {
	i := p.search(t)
	for ; i < len(p.slots) && p.slots[i].tag == t; i++ {
		if e := p.entry(p.slots[i]); bytes.Equal(e.Key, key) {
			return i, e, true
		}
	}
	return i, Entry{}, false
}

func (p *page) record(s slot) []byte {
	b := p.records[s.at:]
	return b[:binary.LittleEndian.Uint16(b)]
}

func (p *page) entry(s slot) Entry {
	if s.at < 0 {
		return p.large[^s.at].Entry
	}
	r := codec.NewReader(p.record(s)[lengthBytes:])
	return ReadEntry(&r)
}

// digest returns the digest of e, the entry of slot s.
func (p *page) digest(h Hasher, s slot, e Entry, keyHash uint64) Digest {
	if s.at < 0 {
		return p.large[^s.at].digest
	}
	return h.digest(e, keyHash)
}

// fill puts an entry in vacant slot i. It keeps the slices of a large one.
func (p *page) fill(i int, e Entry, digest Digest) {
	s := &p.slots[i]
	if e.isLarge() {
		s.at = ^p.keepLarge(largeEntry{e, digest})
	} else {
		if room := len(e.Key) + len(e.Value) + recordExtra; room > cap(p.records)-len(p.records) {
			p.compact(room)
		}
		at := len(p.records)
		p.records = e.Append(p.records[:at+lengthBytes])
		binary.LittleEndian.PutUint16(p.records[at:], uint16(len(p.records)-at))
		p.live += len(p.records) - at
		s.at = int32(at)
	}
	part := p.partOf(s.tag)
	part.digest += digest
	if e.Expiry != 0 {
		due := e.Expiry.Due()
		part.soonest, p.soonest = Earliest(part.soonest, due), Earliest(p.soonest, due)
	}
}

func (p *page) keepLarge(e largeEntry) int32 {
	i := slices.IndexFunc(p.large, func(e largeEntry) bool { return e.Deletes() })
	if i < 0 {
		i, p.large = len(p.large), append(p.large, e)
	}
	p.large[i] = e
	return int32(i)
}

func (p *page) vacate(i int, digest Digest) {
	s := p.slots[i]
	if s.at < 0 {
		p.large[^s.at] = largeEntry{}
	} else {
		p.live -= len(p.record(s))
	}
	p.partOf(s.tag).digest -= digest
	p.slots[i].at = vacant
}

// trim gives memory back after deletes.
func (p *page) trim() {
	if cap(p.records) > 2*p.live+largeBytes {
		p.compact(0)
	}
}

// compact moves the live records to new memory, with room for more. The spare third is the
// price of copying each byte about three times before it dies.
func (p *page) compact(more int) {
	fresh := slices.Grow([]byte(nil), p.live+p.live/3+more)
	for i, s := range p.slots {
		if s.at >= 0 {
			p.slots[i].at = int32(len(fresh))
			fresh = append(fresh, p.record(s)...)
		}
	}
	p.records, p.borrowed = fresh, false
}

func (p *page) split(h Hasher) (low, high page) {
	middle := p.first.last(p.depth+1) + 1
	room := p.live * 2 / 3
	low, high = newPage(p.first, p.depth+1, room), newPage(middle, p.depth+1, room)
	i := p.search(middle)
	low.take(h, p, p.slots[:i])
	high.take(h, p, p.slots[i:])
	return low, high
}

func merge(h Hasher, low, high *page) page {
	p := newPage(low.first, low.depth-1, low.live+high.live+recordExtra)
	p.take(h, low, low.slots)
	p.take(h, high, high.slots)
	return p
}

// take adds entries of another page, whose tags must come after all of p's.
func (p *page) take(h Hasher, from *page, slots []slot) {
	p.slots = slices.Grow(p.slots, len(slots))
	for _, s := range slots {
		e := from.entry(s)
		p.slots = append(p.slots, slot{s.tag, vacant})
		p.fill(len(p.slots)-1, e, from.digest(h, s, e, h.Hash(e.Key)))
	}
}

// expired is Table.Expired for one page. It reads only the parts that may have something to
// visit, and returns how many entries that was.
func (p *page) expired(now Times, visit func(Entry)) (read int) {
	p.unshare()
	p.soonest = NoExpiry
	for i := range p.parts {
		part := &p.parts[i]
		if now.Reaches(part.soonest) {
			part.soonest = NoExpiry
			first := p.firstOfPart(i)
			for _, s := range p.between(first, first.last(p.depth+partBits)) {
				read++
				e := p.entry(s)
				if due := e.Expiry.Due(); now.Reaches(due) {
					visit(e)
				} else {
					part.soonest = Earliest(part.soonest, due)
				}
			}
		}
		p.soonest = Earliest(p.soonest, part.soonest)
	}
	return read
}
