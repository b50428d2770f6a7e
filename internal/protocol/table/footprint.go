package table

import (
	"unsafe"
)

// Footprint returns about how many bytes of the heap the table takes, spare room included.
func (t *Table) Footprint() int {
	return t.directory.footprint + cap(t.directory.many)*int(unsafe.Sizeof(page{})) + t.largeFootprint
}

// Needs returns about the Footprint at which the table settles when its keys are overwritten again and again. It depends
// only on the sizes of the keys and values. So overwrites leave it as it is, and every delete lowers it.
func (t *Table) Needs() int {
	const spareOfOnePage = 5 * usualRecord
	return t.needs + min(t.keys, 1)*spareOfOnePage
}

// LeastNeeds returns the least that Needs comes to for so many keys, given the bytes in them and their values together.
// It allows for no spare room, since large values have none.
func LeastNeeds(keys, bytes int) int { return keys*needsOf(0, 0) + bytes }

// Needs returns what e adds to those of a table.
func (e *Entry) Needs() int64 { return int64(needsOf(len(e.Key), len(e.Value))) }

func needsOf(keyBytes, valueBytes int) int {
	// perKey is for its numbers, its slot and its share of a page.
	const perKey = 26
	if keyBytes+valueBytes > largeBytes {
		return allocated(keyBytes) + allocated(valueBytes) + int(unsafe.Sizeof(largeEntry{})) + perKey
	}
	// That is the spare third of roomFor, and the allocator's rounding.
	return (keyBytes+valueBytes)*7/5 + perKey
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
