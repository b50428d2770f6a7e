package table

import (
	"iter"
	"math/bits"
	"slices"
	"unsafe"
)

// A table gains a page when its pages hold more than splitKeys on average, and loses one
// below mergeKeys. No call does more than rebuild a page or two. Pages are large because the collector
// waits for memory several times for each, and clients wait for the collector.
const (
	splitKeys = 2048
	mergeKeys = 768
	// An entry counts as a key for each heavyBytes that it has, up to heaviest, so that long values do not make a page slow to copy.
	heavyBytes, heaviest = 96, 6
	maxPages             = 1 << 24
)

// A directory is the pages of a table. It grows by linear hashing, on the hash's top bits so that every
// page and every bucket is a range of tags. Page i holds the tags that begin with the bits of i, reversed.
type directory struct {
	// many is empty while there is only one page, which then lies here to save a cache miss.
	many []page
	only [1]page
	// footprint is the sum of the pages' footprints.
	footprint int
}

func (d *directory) pages() []page {
	if len(d.many) > 0 {
		return d.many
	}
	return d.only[:]
}

func (d *directory) setPages(pages []page) {
	if len(pages) == 1 {
		d.only[0], d.many = pages[0], nil
	} else {
		d.only[0], d.many = page{}, pages
	}
}

func (d *directory) pageOf(at tag) *page {
	if len(d.many) == 0 {
		return &d.only[0]
	}
	mask := 1<<bits.Len(uint(len(d.many)-1)) - 1
	i := int(bits.Reverse32(uint32(at))) & mask
	if i >= len(d.many) {
		i &= mask >> 1
	}
	return &d.many[i]
}

// sibling returns the page from which page i is split.
func sibling(i int) int { return i &^ (1 << (bits.Len(uint(i)) - 1)) }

// between yields each page that has tags from one to another inclusive, in order, and its slots for those.
func (d *directory) between(from, to tag) iter.Seq2[*page, []slot] {
	return func(yield func(*page, []slot) bool) {
		for p := d.pageOf(from); len(p.slots) > 0; p = d.pageOf(from) {
			end := from.last(p.depth)
			if !yield(p, p.between(from, to)) || end >= to {
				return
			}
			from = end + 1
		}
	}
}

// resize adds or removes a page, if that suits the number of keys better.
func (d *directory) resize(h *Hasher, keys, bytes int) {
	keys = min(max(keys, bytes/heavyBytes), heaviest*keys)
	if n := max(len(d.many), 1); keys > n*splitKeys && n < maxPages {
		d.split(h)
	} else if keys < n*mergeKeys && n > 1 {
		d.merge()
	}
}

func (d *directory) split(h *Hasher) {
	pages := d.pages()
	old := &pages[sibling(len(pages))]
	middle := old.search(tag(bits.Reverse32(uint32(len(pages)))))
	lowDigest := old.digestOf(h, old.slots[:middle])
	low := gather(old.depth+1, lowDigest, portion{old, old.slots[:middle]})
	high := gather(old.depth+1, old.digest-lowDigest, portion{old, old.slots[middle:]})
	d.footprint -= old.footprint
	d.recount(&low)
	d.recount(&high)
	*old = low
	d.setPages(append(pages, high))
}

func (d *directory) merge() {
	n := len(d.many)
	low, high := &d.many[sibling(n-1)], &d.many[n-1]
	d.footprint -= low.footprint + high.footprint
	*low = gather(low.depth-1, low.digest+high.digest, portion{low, low.slots}, portion{high, high.slots})
	d.recount(low)
	pages := slices.Delete(d.many, n-1, n)
	if 4*n < cap(pages) {
		pages = slices.Clone(pages)
	}
	d.setPages(pages)
}

// recount must follow each change of a page.
func (d *directory) recount(p *page) {
	footprint := cap(p.records) + cap(p.slots)*int(unsafe.Sizeof(gap)) + cap(p.large)*int(unsafe.Sizeof(largeEntry{}))
	d.footprint += footprint - p.footprint
	p.footprint = footprint
}

// share returns the pages as they are now, for good.
func (d *directory) share() []page {
	pages := d.pages()
	for i := range pages {
		pages[i].share()
	}
	return slices.Clone(pages)
}

// shareDue is share for the pages that may have keys that are due by now.
func (d *directory) shareDue(now Times) (due []page) {
	pages := d.pages()
	for i := range pages {
		if p := &pages[i]; now.Reaches(p.soonest) {
			p.share()
			due = append(due, *p)
		}
	}
	return due
}
