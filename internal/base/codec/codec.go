// Package codec holds the primitives from which every wire and disk format is built.
//
// Encoders append to a slice. A Reader remembers its first error and returns zeroes from
// then on, so a decoder reads all its fields and checks once at the end.
package codec

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

// ErrMalformed reports input that no encoder could have produced.
var ErrMalformed = errors.New("malformed or truncated record")

// AppendUint appends a number that is usually small.
func AppendUint[T ~uint64 | ~uint32 | ~uint8 | ~int](b []byte, v T) []byte {
	return binary.AppendUvarint(b, uint64(v))
}

// AppendInt appends a number that may be negative.
func AppendInt[T ~int64 | ~int32](b []byte, v T) []byte { return binary.AppendVarint(b, int64(v)) }

// AppendFixed appends a number whose bits are all significant, such as a random id.
func AppendFixed[T ~uint64](b []byte, v T) []byte {
	return binary.LittleEndian.AppendUint64(b, uint64(v))
}

// AppendBytes appends a length and then the bytes.
func AppendBytes[T ~[]byte | ~string](b []byte, v T) []byte {
	return append(AppendUint(b, len(v)), v...)
}

// AppendBool appends one byte.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// Reader decodes what the Append functions encode. It never allocates or panics.
type Reader struct {
	rest []byte
	bad  bool
}

// NewReader returns a Reader of b.
func NewReader(b []byte) Reader { return Reader{rest: b} }

// Require marks the input as malformed unless ok.
func (r *Reader) Require(ok bool) {
	if !ok {
		r.rest, r.bad = nil, true
	}
}

// More reports whether there is input left and all has been well so far.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Len returns how much input is left.
func (r *Reader) Len() int { return len(r.rest) }

// Err reports whether any read has failed.
func (r *Reader) Err() error {
	if r.bad {
		return ErrMalformed
	}
	return nil
}

// Finish is Err for a caller that expects to have read everything.
func (r *Reader) Finish() error {
	r.Require(!r.More())
	return r.Err()
}

// Uint reads what AppendUint wrote.
func (r *Reader) Uint() uint64 {
	if len(r.rest) > 0 && r.rest[0] < 0x80 {
		v := r.rest[0]
		r.rest = r.rest[1:]
		return uint64(v)
	}
	if len(r.rest) >= 8 {
		// A loop would mispredict its end. The first byte without its top bit is the last.
		word := binary.LittleEndian.Uint64(r.rest)
		if ends := ^word & 0x8080808080808080; ends != 0 {
			r.rest = r.rest[bits.TrailingZeros64(ends)/8+1:]
			return squeeze(word & (ends ^ (ends - 1)))
		}
	}
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.Require(false)
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// squeeze joins the low seven bits of each byte.
func squeeze(word uint64) uint64 {
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x000000000fffffff | word&0x0fffffff00000000>>4
}

// UintUpTo is Uint for a number that must not exceed limit.
func (r *Reader) UintUpTo(limit int) int {
	v := r.Uint()
	if r.Require(v <= uint64(limit)); r.bad {
		return 0
	}
	return int(v)
}

// Count reads the length of a list whose items take at least itemBytes each. The result
// is safe to allocate: it is bounded by the input that remains.
func (r *Reader) Count(itemBytes int) int { return r.UintUpTo(len(r.rest) / itemBytes) }

// Int reads what AppendInt wrote.
func (r *Reader) Int() int64 {
	v := r.Uint()
	return int64(v>>1) ^ -int64(v&1)
}

// Fixed reads what AppendFixed wrote.
func (r *Reader) Fixed() uint64 {
	if b := r.Take(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Take(1); b != nil {
		return b[0]
	}
	return 0
}

// Skip reads one byte if it is the given one, and reports whether it was.
func (r *Reader) Skip(b byte) bool {
	if len(r.rest) == 0 || r.rest[0] != b {
		return false
	}
	r.rest = r.rest[1:]
	return true
}

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool { return r.UintUpTo(1) == 1 }

// Bytes reads what AppendBytes wrote. The result aliases the input.
func (r *Reader) Bytes() []byte {
	if b := r.rest; len(b) > 0 && b[0] < 0x80 && int(b[0]) < len(b) {
		end := 1 + int(b[0])
		r.rest = b[end:]
		return b[1:end:end]
	}
	return r.Take(r.Count(1))
}

// Rest reads all that is left. The result aliases the input.
func (r *Reader) Rest() []byte { return r.Take(len(r.rest)) }

// Text is Bytes, copied into a string.
func (r *Reader) Text() string { return string(r.Bytes()) }

// Take reads so many bytes. The result aliases the input.
func (r *Reader) Take(n int) []byte {
	if r.Require(n <= len(r.rest)); r.bad {
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}
