package table

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A record is an entry as a page holds it, and may be followed by any other bytes. A write has the same
// bytes on the wire and on disk, so its followers only copy them. A record has, in order:
//
//	4 bytes    the lengths of the key and of the value, how many bytes the version and the timer take, the guard and the kind
//	0 to 16    the version and the timer
//	the rest   the key and the value, and padding if they are shorter than a word together
//
// No page has the record of a large entry. Elsewhere its value's length is given as longValue, and the true
// one is in the four bytes after the key.
type record []byte

const (
	lengthBits, lengthMask = 11, 1<<11 - 1
	widthBits, widthMask   = 4, 1<<4 - 1
	kindAt                 = 2 * (lengthBits + widthBits)
	numbersAt              = 4
	// A version takes at most seven bytes, which leaves the top bit of its width for the guard.
	versionWidthMask = widthMask >> 1
	guardedFlag      = (versionWidthMask + 1) << (2 * lengthBits)
	// Each number is written and read as a whole word, which runs over into what follows it in the record.
	wordBytes = 8

	longValue, longLengthBytes = lengthMask, 4
	// RecordOverhead is the most that a record takes beyond its key and value.
	RecordOverhead = numbersAt + 3*wordBytes
)

func widthOf(n uint64) int { return (bits.Len64(n) + 7) / 8 }

// folded is small if t is near zero on either side.
func (t Timer) folded() uint64 { return uint64(t<<1 ^ t>>63) }

// AppendRecord encodes e as Write.ReadRecords takes it.
func (e *Entry) AppendRecord(b []byte) []byte {
	version, timer := uint64(e.Version), e.Expiry.folded()
	valueLength := len(e.Value)
	if e.isLarge() {
		valueLength = longValue
	}
	widths := widthOf(version) | widthOf(timer)<<widthBits
	h := head(len(e.Key)|valueLength<<lengthBits|widths<<(2*lengthBits)) | head(e.Kind)<<kindAt
	if e.Guarded {
		h |= guardedFlag
	}

	b = slices.Grow(b, RecordOverhead+len(e.Key)+len(e.Value))
	r := b[len(b):cap(b)]
	binary.LittleEndian.PutUint32(r, uint32(h))
	binary.LittleEndian.PutUint64(r[numbersAt:], version)
	binary.LittleEndian.PutUint64(r[numbersAt+widthOf(version):], timer)
	end := h.keyAt()
	binary.LittleEndian.PutUint64(r[end:], 0)
	if end += copy(r[end:], e.Key); e.isLarge() {
		binary.LittleEndian.PutUint32(r[end:], uint32(len(e.Value)))
		end += longLengthBytes
	}
	end += copy(r[end:], e.Value)
	return b[:len(b)+max(end, h.keyAt()+wordBytes)]
}

// A head is the first word of a record.
type head uint32

func (r record) head() head { return head(binary.LittleEndian.Uint32(r)) }

func (h head) keyLength() int { return int(h & lengthMask) }

func (h head) valueLength() int { return int(h >> lengthBits & lengthMask) }

func (h head) versionWidth() int { return int(h >> (2 * lengthBits) & versionWidthMask) }

func (h head) timerWidth() int { return int(h >> (2*lengthBits + widthBits) & widthMask) }

func (h head) kind() Kind { return Kind(h >> kindAt) }

func (h head) guarded() bool { return h&guardedFlag != 0 }
func (h head) isLarge() bool { return h.valueLength() == longValue }

func (h head) keyAt() int { return numbersAt + h.versionWidth() + h.timerWidth() }

func (h head) valueAt() int { return h.keyAt() + h.keyLength() }

// end and size are only for a record that is not large.
func (h head) end() int { return h.valueAt() + h.valueLength() }

func (h head) size() int { return h.keyAt() + max(h.keyLength()+h.valueLength(), wordBytes) }

func (r record) key() []byte {
	h := r.head()
	return r[h.keyAt():h.valueAt()]
}

func (r record) number(at, width int) uint64 {
	return binary.LittleEndian.Uint64(r[at:]) & (1<<uint(8*width) - 1)
}

func (r record) version() Seq { return Seq(r.number(numbersAt, r.head().versionWidth())) }

func (r record) timer() Timer {
	h := r.head()
	return unfold(r.number(numbersAt+h.versionWidth(), h.timerWidth()))
}

func unfold(folded uint64) Timer { return Timer(folded>>1) ^ -Timer(folded&1) }

// read decodes a record into e, which then points into it. An Entry that is returned is copied several times
// over, and that takes longer than decoding it.
func (r record) read(e *Entry) {
	h := r.head()
	valueAt, end := h.valueAt(), h.end()
	e.Key = r[h.keyAt():valueAt:valueAt]
	if h.isLarge() {
		valueAt, end = valueAt+longLengthBytes, r.largeSize()
	}
	e.Value = r[valueAt:end:end]
	e.Version, e.Expiry = r.version(), unfold(r.number(numbersAt+h.versionWidth(), h.timerWidth()))
	e.Kind, e.Guarded, e.hash = h.kind(), h.guarded(), 0
}

func (r record) largeSize() int {
	lengthAt := r.head().valueAt()
	return lengthAt + longLengthBytes + int(binary.LittleEndian.Uint32(r[lengthAt:]))
}

// checkedSize returns the size of the record at the start of some input, or zero if there is none or it breaks a limit.
func (r record) checkedSize() (size int) {
	if len(r) < numbersAt {
		return 0
	}
	switch h := r.head(); {
	case h.timerWidth() > wordBytes:
	case h.keyLength()+h.valueLength() <= largeBytes:
		size = h.size()
	case !h.isLarge() || len(r) < h.valueAt()+longLengthBytes:
	default:
		if length := binary.LittleEndian.Uint32(r[h.valueAt():]); h.kind().fits(h.versionWidth() == 0, h.keyLength(), uint64(length)) && h.keyLength()+int(length) > largeBytes {
			size = r.largeSize()
		}
	}
	if size > len(r) {
		return 0
	}
	return size
}
