package store

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
)

// sorted is one change in a checkpoint's image. It holds no pointer, so sorting is cheap.
type sorted struct {
	head     uint64 // the part of the key that is being sorted on
	at       uint32 // where the change starts, which is also its age
	keyBytes uint32
}

func (c sorted) key(image []byte) []byte {
	start := c.at + 2 // after its kind, and the first byte of the key's length
	for n := c.keyBytes; n >= 0x80; n >>= 7 {
		start++
	}
	return image[start : start+c.keyBytes]
}

func (c sorted) change(image []byte) change {
	r := codec.NewReader(image[c.at:])
	return readChange(&r)
}

// headBytes is how much of a key a head holds. Its last byte says how many are the key's own, or
// one more if the key goes on. So heads are ordered as their keys are.
const headBytes = 7

func headOf(rest []byte) uint64 {
	if len(rest) > headBytes {
		return binary.BigEndian.Uint64(rest)&^0xff | (headBytes + 1)
	}
	head := [8]byte{headBytes: byte(len(rest))}
	copy(head[:], rest)
	return binary.BigEndian.Uint64(head[:])
}

// index returns the changes in an image, which is a log's batches end to end:
// those of single keys oldest first, and those of ranges in the order of their starts.
func index(image []byte, pace *pacer) (points, ranges []sorted, err error) {
	const usualChangeBytes = 40
	points = make([]sorted, 0, len(image)/usualChangeBytes)
	r := codec.NewReader(image)
	for r.More() {
		at := len(image) - r.Len()
		change := readChange(&r)
		c := sorted{headOf(change.key), uint32(at), uint32(len(change.key))}
		if change.kind != removeRange {
			points = append(points, c)
		} else if bytes.Compare(change.key, change.value) < 0 {
			ranges = append(ranges, c)
		}
		if len(points)%256 == 0 {
			pace.breathe()
		}
	}
	if err := r.Err(); err != nil {
		return nil, nil, err
	}
	slices.SortFunc(ranges, func(a, b sorted) int { return bytes.Compare(a.key(image), b.key(image)) })
	return points, ranges, nil
}

// lastOfEachKey yields the newest of each key's changes, in the order of the keys.
//
// Keys share long prefixes, and comparing two means two misses of the cache. So it sorts on heads
// alone, and goes back to the image only for the next heads of those that tie.
func lastOfEachKey(image []byte, points []sorted, pace *pacer) iter.Seq[sorted] {
	return func(yield func(sorted) bool) {
		scratch, yielded := make([]sorted, len(points)), 0
		var visit func(group []sorted, depth int) bool
		visit = func(group []sorted, depth int) bool {
			sortByHead(group, scratch, pace)
			for n := 1; len(group) > 0; group, n = group[n:], 1 {
				for n < len(group) && group[n].head == group[0].head {
					n++
				}
				if n > 1 && byte(group[0].head) > headBytes {
					for i := range n {
						group[i].head = headOf(group[i].key(image)[depth+headBytes:])
					}
					if !visit(group[:n], depth+headBytes) {
						return false
					}
				} else if !yield(group[n-1]) {
					return false
				} else if yielded++; yielded%64 == 0 {
					pace.breathe()
				}
			}
			return true
		}
		visit(points, 0)
	}
}

// sortByHead keeps changes with equal heads in their order.
func sortByHead(group, scratch []sorted, pace *pacer) {
	const few = 48
	if len(group) <= few {
		for i, c := range group {
			for ; i > 0 && group[i-1].head > c.head; i-- {
				group[i] = group[i-1]
			}
			group[i] = c
		}
		return
	}
	var differing uint64
	for _, c := range group {
		differing |= c.head ^ group[0].head
	}
	from, to := group, scratch[:len(group)]
	for shift := 0; shift < 64; shift += 8 {
		if byte(differing>>shift) != 0 {
			spread(from, to, shift)
			from, to = to, from
			pace.breathe()
		}
	}
	copy(group, from)
}

// spread is one pass of a radix sort.
func spread(from, to []sorted, shift int) {
	var next [256]uint32
	for _, c := range from {
		next[byte(c.head>>shift)]++
	}
	var sum uint32
	for digit, count := range next {
		next[digit], sum = sum, sum+count
	}
	for _, c := range from {
		digit := byte(c.head >> shift)
		to[next[digit]] = c
		next[digit]++
	}
}
