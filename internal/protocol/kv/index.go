package kv

import (
	"iter"
	"slices"
	"unsafe"
)

// A page that must grow is split instead if it has more than splitKeys, and two neighbours are merged
// if they have fewer than mergeKeys. No change does more than rebuild a page or two.
const (
	splitKeys = 4096
	mergeKeys = 1024
)

// An index finds the places of a table's records by their tags. The zero index has no pages, and may not be searched.
type index struct {
	// only is the page of a table that needs no more. It lies here to save a cache miss.
	only [1]page
	// many is empty, or else divides all the tags in order.
	many []page
	// footprint is the memory that the pages' slots take.
	footprint int
	// copied is the memory that pages have taken because they were shared.
	copied int
}

const slotBytes = int(unsafe.Sizeof(slot(0)))

func (x *index) pages() []page {
	if len(x.many) > 0 {
		return x.many
	}
	return x.only[:]
}

// numberOf returns which of the pages has a tag.
func (x *index) numberOf(t tag) (n int) {
	for span := len(x.many); span > 1; span -= span / 2 {
		// This is a bisection without branches, which would be guessed wrongly half of the time.
		n += span / 2 & ^int(int32(t-x.many[n+span/2].first)>>31)
	}
	return n
}

func (x *index) pageOf(t tag) *page {
	if len(x.many) == 0 {
		return &x.only[0]
	}
	return &x.many[x.numberOf(t)]
}

// own must come before each change of a page.
func (x *index) own(p *page) {
	if p.shared {
		p.slots, p.shared = slices.Clone(p.slots)[:len(p.slots):len(p.slots)], false
		x.copied += len(p.slots) * slotBytes
	}
}

// insert puts a slot at i in a page, which is then no longer valid.
func (x *index) insert(p *page, i int, s slot) {
	x.own(p)
	before := len(p.slots)
	p.insert(i, s)
	x.footprint += (len(p.slots) - before) * slotBytes
	switch {
	case p.keys <= p.most:
	case p.keys > splitKeys:
		x.replace(x.numberOf(p.first), 1, p.split()...)
	default:
		x.rebuild(x.numberOf(p.first), 1)
	}
}

// delete takes slot i out of a page, which is then no longer valid.
func (x *index) delete(p *page, i int) {
	x.own(p)
	p.delete(i)
	if p.keys < mergeKeys && len(x.many) > 0 {
		n := x.numberOf(p.first)
		for low := max(n-1, 0); low <= min(n, len(x.many)-2); low++ {
			if x.many[low].keys+x.many[low+1].keys < mergeKeys {
				x.rebuild(low, 2)
				return
			}
		}
	}
	// The margin keeps a few keys that come and go from rebuilding their page each time.
	const margin = 8
	if p.keys+margin < p.most*2/5 {
		x.rebuild(x.numberOf(p.first), 1)
	}
}

// move notes that a record has a new place.
func (x *index) move(t tag, from, to place) {
	p := x.pageOf(t)
	x.own(p)
	slots := p.slots[p.home(t):]
	slots[slices.Index(slots, slotOf(t, from))] = slotOf(t, to)
}

// rebuild makes one page, of the right size, out of one or two.
func (x *index) rebuild(n, count int) {
	low, high := &x.pages()[n], &x.pages()[n+count-1]
	if count == 1 {
		x.replace(n, 1, newPage(low.first, low.last, int(low.keys), low.slots))
	} else {
		x.replace(n, 2, newPage(low.first, high.last, int(low.keys+high.keys), low.slots, high.slots))
	}
}

// replace puts fresh pages in the place of some that follow each other.
func (x *index) replace(n, count int, fresh ...page) {
	for _, p := range x.pages()[n : n+count] {
		x.footprint -= len(p.slots) * slotBytes
	}
	for _, p := range fresh {
		x.footprint += len(p.slots) * slotBytes
	}
	if pages := slices.Replace(x.pages(), n, n+count, fresh...); len(pages) == 1 {
		x.only[0], x.many = pages[0], nil
	} else {
		x.only[0], x.many = page{}, pages
	}
}

// share returns an index with the same slots. Each of the two copies a page before it changes it.
func (x *index) share() index {
	pages := x.pages()
	for i := range pages {
		pages[i].shared = true
	}
	twin := *x
	twin.many = slices.Clone(x.many)
	return twin
}

// between yields the slots from one tag to another inclusive, in order, and with the gaps among them.
func (x *index) between(from, to tag) iter.Seq[[]slot] {
	return func(yield func([]slot) bool) {
		pages := x.pages()
		for n := x.numberOf(from); n < len(pages) && pages[n].first <= to && len(pages[n].slots) > 0; n++ {
			if !yield(pages[n].between(from, to)) {
				return
			}
		}
	}
}
