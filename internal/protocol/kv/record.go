package kv

import (
	"encoding/binary"
	"math/bits"
)

// A record is an entry as a chunk holds it, and may be followed by any other bytes. It has, in order:
//
//	4 bytes    the lengths of the key and of the value, and the record's number in its chunk
//	1 byte     how many bytes the version and the timer take
//	0 to 16    the version and the timer
//	8 bytes    the entry's digest, so that it is worked out only once
//	the rest   the key, the value, and padding to a multiple of recordAlignment
//
// The top four bits of the first word are zero, and are free to tell other kinds of entries from keys.
type record []byte

const (
	lengthBits      = 11
	lengthMask      = 1<<lengthBits - 1
	recordAlignment = 4
	numbersAt       = 5
	digestBytes     = 8
)

func widthOf(n uint64) int { return (bits.Len64(n) + 7) / 8 }

// folded is small if t is near zero on either side.
func (t Timer) folded() uint64 { return uint64(t<<1 ^ t>>63) }

func aligned(n int) int { return (n + recordAlignment - 1) &^ (recordAlignment - 1) }

func recordSize(e *Entry) int {
	return aligned(numbersAt + widthOf(uint64(e.Version)) + widthOf(e.Expiry.folded()) + digestBytes + len(e.Key) + len(e.Value))
}

// write fills in a record, whose number is then zero. The entry must not be large.
func (r record) write(e *Entry, digest Digest) {
	version, timer := uint64(e.Version), e.Expiry.folded()
	binary.LittleEndian.PutUint32(r, uint32(len(e.Key)|len(e.Value)<<lengthBits))
	r[numbersAt-1] = byte(widthOf(version) | widthOf(timer)<<4)
	// Each number is written, and read, as a whole word that runs over into what follows it.
	r = r[numbersAt:]
	binary.LittleEndian.PutUint64(r, version)
	r = r[widthOf(version):]
	binary.LittleEndian.PutUint64(r, timer)
	r = r[widthOf(timer):]
	binary.LittleEndian.PutUint64(r, uint64(digest))
	copy(r[digestBytes:], e.Key)
	copy(r[digestBytes+len(e.Key):], e.Value)
}

func (r record) head() int { return int(binary.LittleEndian.Uint32(r)) }

func (r record) number() int { return r.head() >> (2 * lengthBits) % chunkRecords }

func (r record) setNumber(n int) {
	binary.LittleEndian.PutUint32(r, uint32(r.head()&^((chunkRecords-1)<<(2*lengthBits))|n<<(2*lengthBits)))
}

func (r record) widths() (version, timer int) {
	return int(r[numbersAt-1] & 15), int(r[numbersAt-1] >> 4)
}

func (r record) keyAt() int {
	version, timer := r.widths()
	return numbersAt + version + timer + digestBytes
}

func (r record) size() int {
	head := r.head()
	return aligned(r.keyAt() + head&lengthMask + head>>lengthBits&lengthMask)
}

func (r record) key() []byte {
	from := r.keyAt()
	to := from + r.head()&lengthMask
	return r[from:to:to]
}

func (r record) digest() Digest { return Digest(binary.LittleEndian.Uint64(r[r.keyAt()-digestBytes:])) }

func (r record) word(at, width int) uint64 {
	return binary.LittleEndian.Uint64(r[at:]) & (1<<uint(8*width) - 1)
}

func (r record) timer() Timer {
	version, timer := r.widths()
	folded := r.word(numbersAt+version, timer)
	return Timer(folded>>1) ^ -Timer(folded&1)
}

func (r record) entry() Entry {
	version, _ := r.widths()
	head, keyAt := r.head(), r.keyAt()
	valueAt := keyAt + head&lengthMask
	end := valueAt + head>>lengthBits&lengthMask
	return Entry{Key: r[keyAt:valueAt:valueAt], Value: r[valueAt:end:end], Version: Seq(r.word(numbersAt, version)), Expiry: r.timer()}
}
