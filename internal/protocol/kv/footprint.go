package kv

import "unsafe"

// Footprint returns about how many bytes of the heap the table takes, spare room included.
func (t *Table) Footprint() int {
	return t.footprint + cap(t.pages)*int(unsafe.Sizeof(page{}))
}

// recount must follow each change of a page.
func (t *Table) recount(p *page) {
	footprint := cap(p.records) + cap(p.slots)*int(unsafe.Sizeof(slot{})) +
		cap(p.large)*int(unsafe.Sizeof(largeEntry{})) + int(unsafe.Sizeof(*p.parts))
	t.footprint += footprint - p.footprint
	p.footprint = footprint
}

// allocated returns about how much Go sets aside when asked for n bytes: whole pages of 8 KiB
// above 32 KiB, and below that the next of some sizes that are about an eighth apart.
func allocated(n int) int {
	const pageBytes = 8 << 10
	if n > 4*pageBytes {
		return (n + pageBytes - 1) / pageBytes * pageBytes
	}
	return n + n/16 + 8
}
