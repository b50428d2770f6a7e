package kv

import (
	"iter"
	"unsafe"

	"github.com/brightgate/tutti/internal/base/prefetch"
)

// A place is where an entry is kept: the id of its chunk, and then where its record begins.
type place uint64

type chunkID int32

const (
	placeBits  = 64 - tagBits
	offsetBits = 10
	// chunkBytes is the offset before which every record begins.
	chunkBytes = recordAlignment << offsetBits
	// chunkRecords is the most that a chunk holds, so that one word can say which are live.
	chunkRecords = 64
	// maxChunks is enough for at least 64 GiB in one table. It keeps any slot from looking like a gap.
	maxChunks = 1<<(placeBits-offsetBits) - 1
)

func placeOf(id chunkID, offset int) place {
	return place(id)<<offsetBits | place(offset/recordAlignment)
}

func (at place) chunk() chunkID { return chunkID(at >> offsetBits) }

func (at place) offset() int { return int(at&(1<<offsetBits-1)) * recordAlignment }

// A chunk holds entries that were written one after another, or else one large entry. It takes one cache line.
type chunk struct {
	// records is only ever appended to, and is never used again, because readers keep slices of it.
	records []byte
	large   *largeEntry
	// live has a bit for each record, by its number, which is set until the key is overwritten or deleted.
	live uint64
	// soonest is times before which none of the entries is due. Writes lower it, and Expired raises it.
	soonest Times
	// deadBytes is the size of the records that are not live.
	deadBytes int32
	count     uint8
}

// A largeEntry has its own allocations, so that it is never copied again.
type largeEntry struct {
	Entry
	digest Digest
}

const largeBytes = 1 << 10

func (e *Entry) isLarge() bool { return len(e.Key)+len(e.Value) > largeBytes }

func (c *chunk) record(at place) record { return c.records[at.offset():] }

func (c *chunk) entry(at place) Entry {
	if c.large != nil {
		return c.large.Entry
	}
	return c.record(at).entry()
}

func (c *chunk) key(at place) []byte {
	if c.large != nil {
		return c.large.Key
	}
	return c.record(at).key()
}

func (c *chunk) digest(at place) Digest {
	if c.large != nil {
		return c.large.digest
	}
	return c.record(at).digest()
}

func (c *chunk) fits(size int) bool {
	return c.count < chunkRecords && len(c.records) < chunkBytes && size <= cap(c.records)-len(c.records)
}

// liveRecords yields each live record, after its offset.
func (c *chunk) liveRecords() iter.Seq2[int, record] {
	return func(yield func(int, record) bool) {
		// Each record says where the next begins, so they would be loaded one at a time.
		prefetch.Slice(c.records)
		for offset, live := 0, c.live; live != 0; live >>= 1 {
			r := record(c.records[offset:])
			if r = r[:r.size()]; live&1 != 0 && !yield(offset, r) {
				return
			}
			offset += len(r)
		}
	}
}

// entries yields the live entries.
func (c *chunk) entries(yield func(Entry) bool) {
	if c.large != nil {
		yield(c.large.Entry)
		return
	}
	for _, r := range c.liveRecords() {
		if !yield(r.entry()) {
			return
		}
	}
}

// footprint is the memory that the chunk refers to.
func (c *chunk) footprint() int {
	if c.large != nil {
		return allocated(int(unsafe.Sizeof(*c.large))) + allocated(len(c.large.Key)) + allocated(len(c.large.Value))
	}
	return cap(c.records)
}
