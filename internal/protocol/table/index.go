package table

import (
	"math"
	"math/bits"
	"slices"
)

// A tag is the top of a key's hash.
type tag uint32

const (
	tagBits     = 32
	lastTag tag = math.MaxUint32
)

func tagOf(hash uint64) tag { return tag(hash >> (64 - tagBits)) }

func (t tag) bucket(depth Depth) int { return int(t >> (tagBits - depth)) }

// last returns the last tag of t's bucket.
func (t tag) last(depth Depth) tag { return t | lastTag>>depth }

// A slot is a key's tag, two flags, and the place of its entry in its page. So slots compare as their tags do.
type slot uint64

const (
	// timedFlag lets the search for what is due pass over entries that have no timer.
	timedFlag slot = 1 << 31
	// largeFlag says that the place is an index of the page's large entries, and not an offset in its records.
	largeFlag slot = 1 << 30
	// gap is a slot that holds nothing. It is greater than any other.
	gap slot = math.MaxUint64
)

func (t tag) slot() slot { return slot(t) << 32 }

func (s slot) tag() tag { return tag(s >> 32) }

func (s slot) place() int { return int(s & (largeFlag - 1)) }

func (s slot) movedTo(place int) slot { return s&^(largeFlag-1) | slot(place) }

// below returns 1 if the slot comes before those of a tag, and otherwise 0.
func (s slot) below(t tag) int {
	_, borrow := bits.Sub64(uint64(s), uint64(t.slot()), 0)
	return int(borrow)
}

// isRecord is false for a gap too.
func (s slot) isRecord() bool { return s&largeFlag == 0 }

// An index has the slots of one bucket. Each tag has a home, in proportion to where it lies in the
// bucket, so a search begins in the right cache line, and a change moves only the slots up to the next gap.
type index struct {
	// slots is in the order of the tags. No slot lies before its home, or has a gap between its
	// home and itself. The last is a gap.
	slots []slot
	homes int32
	// keys counts the slots that are not gaps.
	keys  int32
	depth Depth
}

// newIndex returns an index that is a little over half full, with so many keys' slots, which must be in order.
func newIndex(depth Depth, keys int, parts ...[]slot) index {
	const leastHomes = 6
	homes := max(keys*8/5, leastHomes)
	// The slots that are pushed past the last home need room too.
	overflow := 2 + min(homes/16, 16)
	x := index{keys: int32(keys), depth: depth}
	x.extend(homes + overflow)
	x.homes = int32(len(x.slots) - overflow)
	next := 0
	for _, part := range parts {
		for _, s := range part {
			if s != gap {
				next = max(next, x.home(s.tag()))
				x.fill(next, s)
				next++
			}
		}
	}
	return x
}

// isCrowded and isSparse say when an index should be made anew. Their margins keep
// a few keys that come and go from having that done each time.
func (x *index) isCrowded() bool { return x.keys*8 > x.homes*7 }

func (x *index) isSparse() bool { return (x.keys+8)*3 < x.homes }

// extend adds at least so many gaps.
func (x *index) extend(gaps int) {
	slots := slices.Grow(x.slots, gaps)
	slots = slots[:cap(slots)]
	for i := len(x.slots); i < len(slots); i++ {
		slots[i] = gap
	}
	x.slots = slots
}

// fill puts a slot in a gap.
func (x *index) fill(i int, s slot) {
	if x.slots[i] = s; i == len(x.slots)-1 {
		x.extend(1)
	}
}

func (x *index) home(t tag) int {
	return int(uint64(t<<(x.depth%tagBits)) * uint64(x.homes) >> tagBits)
}

// search returns where the slots of a tag begin, or would. The tag must be in the bucket.
func (x *index) search(t tag) int {
	const longRun = 16
	home := x.home(t)
	if near := x.slots[home:]; len(near) >= 4 && near[3] >= t.slot() {
		// Where a search ends is a matter of chance, so counting is quicker than branching.
		return home + near[0].below(t) + near[1].below(t) + near[2].below(t)
	}
	for i := home; i < home+longRun; i++ {
		if x.slots[i] >= t.slot() {
			return i
		}
	}
	// Keys that come in the order of their tags make long runs. Nothing after a gap is before t, so gaps do not mislead a bisection.
	i, _ := slices.BinarySearch(x.slots[home:], t.slot())
	return home + i
}

// holds reports whether slot i is that of a key with the given tag.
func (x *index) holds(i int, t tag) bool { return x.slots[i].tag() == t && x.slots[i] != gap }

// between returns the slots from one tag, which must be in the bucket, to another inclusive, with the gaps among them.
func (x *index) between(from, to tag) []slot {
	if to >= from.last(x.depth) {
		return x.slots[x.search(from):]
	}
	return x.slots[x.search(from):x.search(to+1)]
}

// replace puts a slot at i in place of an old one. Either may be a gap, for none.
func (x *index) replace(i int, old, s slot) {
	switch {
	case old == gap && s == gap:
	case old == gap:
		x.insert(i, s)
	case s == gap:
		x.delete(i)
	default:
		x.slots[i] = s
	}
}

// insert puts a slot at i, which must be where it belongs.
func (x *index) insert(i int, s slot) {
	for ; x.slots[i] != gap; i++ {
		x.slots[i], s = s, x.slots[i]
	}
	x.fill(i, s)
	x.keys++
}

func (x *index) delete(i int) {
	for next := x.slots[i+1]; next != gap && x.home(next.tag()) <= i; next = x.slots[i+1] {
		x.slots[i] = next
		i++
	}
	x.slots[i] = gap
	x.keys--
}

func countKeys(slots []slot) (keys int) {
	for _, s := range slots {
		if s != gap {
			keys++
		}
	}
	return keys
}
