package kv

import (
	"math"
	"slices"
)

// A tag is the top of a key's hash.
type tag uint32

const (
	tagBits     = 28
	lastTag tag = 1<<tagBits - 1
)

func tagOf(hash uint64) tag { return tag(hash >> (64 - tagBits)) }

func (t tag) bucket(depth Depth) int { return int(t >> (tagBits - depth)) }

// A slot is a key's tag, and then the place of its record. So slots compare as their tags do.
type slot uint64

// gap is a slot that holds nothing. It is greater than any other.
const gap slot = math.MaxUint64

func slotOf(t tag, at place) slot { return slot(t)<<placeBits | slot(at) }

func (s slot) tag() tag { return tag(s >> placeBits) }

func (s slot) place() place { return place(s) & (1<<placeBits - 1) }

// A page has the slots of one range of tags. Each tag has a home, in proportion to where it is in
// the range, so a search begins at the right cache line, and a change moves only the slots up to the next gap.
type page struct {
	// slots is in the order of the tags. No slot lies before its home, or has a gap between itself and
	// its home. The last is a gap.
	slots []slot
	// scale is the number of homes for each tag, times 2^32.
	scale       uint64
	first, last tag
	// keys counts the slots that are not gaps. The page is rebuilt when that passes most.
	keys, most int32
	// shared is set while another table may be reading slots.
	shared bool
}

// newPage returns a page that is a little over half full, with the slots of some parts, which must be in order.
func newPage(first, last tag, keys int, parts ...[]slot) page {
	const leastHomes = 6
	homes := max(keys*7/4, leastHomes)
	// The slots that are pushed past the last home need room too.
	overflow := 2 + homes/32
	p := page{first: first, last: last, keys: int32(keys), slots: slices.Grow([]slot(nil), homes+overflow)}
	homes = cap(p.slots) - overflow
	p.most, p.scale = int32(homes*5/6), uint64(homes)<<32/(uint64(last-first)+1)
	p.extend()
	next := 0
	for _, part := range parts {
		for _, s := range part {
			if s != gap {
				next = max(next, p.home(s.tag()))
				p.fill(next, s)
				next++
			}
		}
	}
	return p
}

// extend turns the spare capacity of slots into gaps.
func (p *page) extend() {
	spare := p.slots[len(p.slots):cap(p.slots)]
	for i := range spare {
		spare[i] = gap
	}
	p.slots = p.slots[:cap(p.slots)]
}

// fill puts a slot in a gap.
func (p *page) fill(i int, s slot) {
	if p.slots[i] = s; i == len(p.slots)-1 {
		p.slots = slices.Grow(p.slots, 1)
		p.extend()
	}
}

func (p *page) home(t tag) int { return int(uint64(t-p.first) * p.scale >> 32) }

// search returns where the slots of a tag begin, or would. The tag must be in the page's range.
func (p *page) search(t tag) int {
	i, least := p.home(t), slotOf(t, 0)
	for p.slots[i] < least {
		i++
	}
	return i
}

// holds reports whether slot i is that of a key with the given tag.
func (p *page) holds(i int, t tag) bool { return p.slots[i].tag() == t && p.slots[i] != gap }

// between returns the page's slots from one tag to another inclusive, with the gaps among them.
func (p *page) between(from, to tag) []slot {
	slots := p.slots
	if to < p.last {
		slots = slots[:p.search(to+1)]
	}
	return slots[p.search(max(from, p.first)):]
}

// insert puts a slot at i, which must be where it belongs.
func (p *page) insert(i int, s slot) {
	for ; p.slots[i] != gap; i++ {
		p.slots[i], s = s, p.slots[i]
	}
	p.fill(i, s)
	p.keys++
}

func (p *page) delete(i int) {
	for next := p.slots[i+1]; next != gap && p.home(next.tag()) <= i; next = p.slots[i+1] {
		p.slots[i] = next
		i++
	}
	p.slots[i] = gap
	p.keys--
}

// split returns two pages with about half of the keys each. Keys with one tag cannot be parted.
func (p *page) split() []page {
	slots := slices.DeleteFunc(p.slots, func(s slot) bool { return s == gap })
	middle := slots[len(slots)/2].tag()
	low, _ := slices.BinarySearch(slots, slotOf(middle, 0))
	if low == 0 {
		return []page{newPage(p.first, p.last, len(slots), slots)}
	}
	return []page{newPage(p.first, middle-1, low, slots[:low]), newPage(middle, p.last, len(slots)-low, slots[low:])}
}
