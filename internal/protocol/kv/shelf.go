package kv

import (
	"iter"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/brightgate/tutti/internal/base/invariant"
)

// A shelf holds the chunks whose ids differ only in their last bits. It is the unit in which a
// table shares with its snapshots, and in which it skips timers that are not due.
type shelf struct {
	chunks []chunk
	// soonest is no later than that of any chunk.
	soonest Times
	// used has a bit for each of the chunks that is in use. The others are zero.
	used uint32
	// borrowed has a bit for each chunk that the table had when it was forked.
	borrowed uint32
	// shared is set while a Snapshot or another table may be reading chunks.
	shared bool
}

const shelfChunks = 32

// shelves is all the chunks of a table, or of a snapshot.
type shelves []shelf

func (all shelves) chunk(id chunkID) *chunk {
	return &all[uint32(id)/shelfChunks].chunks[uint32(id)%shelfChunks]
}

// chunks yields the chunks that are in use.
func (all shelves) chunks() iter.Seq[*chunk] {
	return func(yield func(*chunk) bool) {
		for i := range all {
			for used := all[i].used; used != 0; used &= used - 1 {
				if !yield(&all[i].chunks[bits.TrailingZeros32(used)]) {
					return
				}
			}
		}
	}
}

// share returns all the chunks as they are now, for good.
func (all shelves) share() shelves {
	for i := range all {
		all[i].shared = true
	}
	return slices.Clone(all)
}

// shareDue is share for the shelves that may have entries that are due by now. Ids mean nothing in what it returns.
func (all shelves) shareDue(now Times) (due shelves) {
	for i := range all {
		if now.Reaches(all[i].soonest) {
			all[i].shared = true
			due = append(due, all[i])
		}
	}
	return due
}

// A stack is the shelves of a table. It gives out the lowest ids first, so that they stay few.
type stack struct {
	shelves
	// full is a number of shelves, from the first, that have no room.
	full int
	// footprint is the memory that the shelves refer to.
	footprint int
}

const (
	shelfSize = int(unsafe.Sizeof(shelf{}))
	chunkSize = int(unsafe.Sizeof(chunk{}))
)

// change returns a chunk that may be changed, and its shelf. Both are valid until the next put or take.
func (st *stack) change(id chunkID) (*shelf, *chunk) {
	s := &st.shelves[uint32(id)/shelfChunks]
	if s.shared {
		st.reallocate(s, len(s.chunks))
	}
	return s, &s.chunks[uint32(id)%shelfChunks]
}

func (st *stack) reallocate(s *shelf, count int) {
	chunks := slices.Grow([]chunk(nil), count)
	chunks = chunks[:min(cap(chunks), shelfChunks)]
	copy(chunks, s.chunks)
	st.footprint += (cap(chunks) - cap(s.chunks)) * chunkSize
	s.chunks, s.shared = chunks, false
}

// put gives an id to a chunk that has no timers yet.
func (st *stack) put(c chunk) chunkID {
	for st.full < len(st.shelves) && st.shelves[st.full].used == math.MaxUint32 {
		st.full++
	}
	if st.full == len(st.shelves) {
		st.shelves = append(st.shelves, shelf{soonest: NoExpiry})
	}
	s := &st.shelves[st.full]
	n := bits.TrailingZeros32(^s.used)
	if n == len(s.chunks) {
		st.reallocate(s, min(n+n/2+1, shelfChunks))
	}
	id := chunkID(st.full*shelfChunks + n)
	invariant.Check(id < maxChunks, "one ensemble holds less than 64 GiB")
	_, room := st.change(id)
	*room = c
	room.soonest = NoExpiry
	s.used |= 1 << n
	st.footprint += c.footprint()
	return id
}

// take lets go of a chunk, and reports whether it was borrowed.
func (st *stack) take(id chunkID) (borrowed bool) {
	s, c := st.change(id)
	bit := uint32(1) << (id % shelfChunks)
	borrowed = s.borrowed&bit != 0
	st.footprint -= c.footprint()
	*c, s.used, s.borrowed = chunk{}, s.used&^bit, s.borrowed&^bit
	st.full = min(st.full, int(id/shelfChunks))
	if s.used == 0 {
		st.footprint -= cap(s.chunks) * chunkSize
		*s = shelf{soonest: NoExpiry}
		for len(st.shelves) > st.full && st.shelves[len(st.shelves)-1].used == 0 {
			st.shelves = st.shelves[:len(st.shelves)-1]
		}
		if 4*len(st.shelves) < cap(st.shelves) {
			st.shelves = slices.Clone(st.shelves)
		}
	}
	return borrowed
}
