package kv

import "unsafe"

// Footprint returns about how many bytes of the heap the table takes, spare room included.
func (t *Table) Footprint() int {
	return t.directory.footprint + cap(t.directory.many)*int(unsafe.Sizeof(page{})) + t.largeFootprint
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
