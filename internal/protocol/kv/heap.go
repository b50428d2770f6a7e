package kv

import (
	"bytes"
	"math/bits"
	"slices"
)

// A heap holds a table's entries, in the order in which they were written. A record is appended to one of two
// open chunks, and is never changed. When too many have died, the live ones of the emptiest chunk are appended again.
type heap struct {
	stack
	// open has the chunks that take entries without a timer and with one. Keeping them apart keeps
	// sold seats out of the way of holds, which soon die, and of the search for what is due.
	open [2]openChunk
	// recordBytes is the size of all records, and deadBytes that of those which are not live.
	recordBytes, deadBytes int
	// soonest is no later than that of any shelf.
	soonest Times
	// copied is the memory of the borrowed chunks that the heap has let go, apart from large entries.
	copied int
	// inspected is the shelf in which wasteful last looked.
	inspected int
}

// An openChunk is kept even if none of its records is live.
type openChunk struct {
	id     chunkID
	exists bool
}

func (h *heap) isOpen(id chunkID) bool { return slices.Contains(h.open[:], openChunk{id, true}) }

// add stores a copy of an entry.
func (h *heap) add(e *Entry, digest Digest) place {
	if e.isLarge() {
		large := &largeEntry{Entry{slices.Clip(bytes.Clone(e.Key)), slices.Clip(bytes.Clone(e.Value)), e.Version, e.Expiry}, digest}
		id := h.put(chunk{large: large, live: 1})
		s, c := h.change(id)
		h.noteTimer(s, c, e.Expiry)
		return placeOf(id, 0)
	}
	at, r, number := h.allot(recordSize(e), e.Expiry)
	r.write(e, digest)
	r.setNumber(number)
	return at
}

// addAgain stores a copy of a record.
func (h *heap) addAgain(old record) place {
	at, r, number := h.allot(len(old), old.timer())
	copy(r, old)
	r.setNumber(number)
	return at
}

// allot makes room for a live record.
func (h *heap) allot(size int, timer Timer) (_ place, _ record, number int) {
	open := &h.open[0]
	if timer != 0 {
		open = &h.open[1]
	}
	if !open.exists || !h.chunk(open.id).fits(size) {
		h.close(open)
		*open = openChunk{h.put(chunk{records: slices.Grow([]byte(nil), h.nextChunkBytes(size))}), true}
	}
	s, c := h.change(open.id)
	offset, number := len(c.records), int(c.count)
	c.records = c.records[:offset+size]
	c.live |= 1 << number
	c.count++
	h.recordBytes += size
	h.noteTimer(s, c, timer)
	return placeOf(open.id, offset), c.records[offset:], number
}

// nextChunkBytes suits a chunk to its first record, and keeps the room in open chunks to a small part of the table.
func (h *heap) nextChunkBytes(size int) int {
	const leastBytes, share = 256, 8
	wanted := min(max((h.recordBytes-h.deadBytes)/share, leastBytes), chunkBytes)
	return size * min(max(wanted/size, 1), chunkRecords)
}

func (h *heap) noteTimer(s *shelf, c *chunk, timer Timer) {
	if timer != 0 {
		due := timer.Due()
		c.soonest, s.soonest, h.soonest = Earliest(c.soonest, due), Earliest(s.soonest, due), Earliest(h.soonest, due)
	}
}

func (h *heap) close(open *openChunk) {
	if open.exists && h.chunk(open.id).live == 0 {
		h.release(open.id)
	}
	open.exists = false
}

// remove lets an entry die.
func (h *heap) remove(at place) {
	_, c := h.change(at.chunk())
	if c.large != nil {
		h.take(at.chunk())
		return
	}
	r := c.record(at)
	size := r.size()
	c.live &^= 1 << r.number()
	c.deadBytes += int32(size)
	h.deadBytes += size
	if c.live == 0 && !h.isOpen(at.chunk()) {
		h.release(at.chunk())
	}
}

// release lets go of a chunk of records, which may be open.
func (h *heap) release(id chunkID) {
	c := *h.chunk(id)
	h.recordBytes -= len(c.records)
	h.deadBytes -= int(c.deadBytes)
	if h.take(id) {
		h.copied += c.footprint()
	}
}

// One byte in wasteShare may be dead, and wasteBytes more. A smaller share would save memory, and move more records.
const wasteShare, wasteBytes = 5, 512

func (h *heap) isWasteful() bool { return (h.deadBytes-wasteBytes)*wasteShare > h.recordBytes }

// emptiest closes and returns the chunk with the greatest share of dead bytes on the next shelf, unless that is less than is allowed.
func (h *heap) emptiest() (best chunkID, found bool) {
	h.inspected = (h.inspected + 1) % len(h.shelves)
	s := &h.shelves[h.inspected]
	dead, all := 1, wasteShare
	for used := s.used; used != 0; used &= used - 1 {
		n := bits.TrailingZeros32(used)
		if c := &s.chunks[n]; int(c.deadBytes)*all > dead*len(c.records) {
			best, found = chunkID(h.inspected*shelfChunks+n), true
			dead, all = int(c.deadBytes), len(c.records)
		}
	}
	if i := slices.Index(h.open[:], openChunk{best, true}); found && i >= 0 {
		h.open[i].exists = false
	}
	return best, found
}

// fork returns a heap with the same entries. It gets the room in the open chunks, since only one
// of the two may append to them, and a fork is expected to change more.
func (h *heap) fork() heap {
	h.copied = 0
	for i := range h.shelves {
		h.shelves[i].borrowed = h.shelves[i].used
	}
	twin := *h
	twin.shelves = h.share()
	for i := range h.open {
		h.close(&h.open[i])
	}
	return twin
}
