package history

import (
	"math/bits"
	"strings"
)

// Edit is a command on part of a value. An absent key counts as an empty value.
type Edit struct {
	Kind   EditKind `json:"kind"`
	Offset int      `json:"offset,omitempty"`
	// Text is for Append and SetRange, and must not be empty. Number is for SetBit, AddToByte and FindBit.
	Text   string `json:"text,omitempty"`
	Number byte   `json:"number,omitempty"`
	// Bytes is how many FindBit searches, from the byte at Offset. Zero means that the request names no end.
	Bytes int `json:"bytes,omitempty"`
	// Reply is the integer that a Done request was answered.
	Reply int64 `json:"reply"`
}

// EditKind names the command.
type EditKind string

// AddToByte is BITFIELD's INCRBY on an unsigned byte, by a Number that is not zero.
const (
	Append    EditKind = "APPEND"
	SetRange  EditKind = "SETRANGE"
	SetBit    EditKind = "SETBIT"
	AddToByte EditKind = "BITFIELD"
	GetBit    EditKind = "GETBIT"
	CountBits EditKind = "BITCOUNT"
	FindBit   EditKind = "BITPOS"
)

// apply returns what the edit makes of a value, and what it should be answered.
func (e *Edit) apply(value string) (edited string, reply int64) {
	padded := func(length int) []byte { return []byte(value + strings.Repeat("\x00", max(length-len(value), 0))) }
	switch e.Kind {
	case Append:
		return value + e.Text, int64(len(value) + len(e.Text))
	case SetRange:
		b := padded(e.Offset + len(e.Text))
		copy(b[e.Offset:], e.Text)
		return string(b), int64(len(b))
	case AddToByte:
		b := padded(e.Offset + 1)
		b[e.Offset] += e.Number
		return string(b), int64(b[e.Offset])
	case SetBit, GetBit:
		at, shift := e.Offset/8, 7-e.Offset%8
		b := padded(at + 1)
		old := b[at] >> shift & 1
		b[at] ^= (old ^ e.Number) << shift
		return string(b), int64(old)
	case FindBit:
		return value, e.findBit(value)
	}
	for _, b := range []byte(value) {
		reply += int64(bits.OnesCount8(b))
	}
	return value, reply
}

// findBit follows Redis, for which an absent key is all zeroes, and so is whatever follows a value
// unless the request names an end.
func (e *Edit) findBit(value string) int64 {
	const none = -1
	if value == "" && e.Number == 0 {
		return 0
	}
	end := len(value)
	if e.Bytes > 0 {
		end = min(end, e.Offset+e.Bytes)
	}
	for at := 8 * e.Offset; at < 8*end; at++ {
		if value[at/8]>>(7-at%8)&1 == e.Number {
			return int64(at)
		}
	}
	runsOffTheEnd := e.Bytes == 0 && e.Offset < len(value)
	if runsOffTheEnd && e.Number == 0 {
		return int64(8 * len(value))
	}
	return none
}

// Combination is BITOP. An absent source counts as an empty value, and a short one is padded with zeroes.
type Combination struct {
	// Operator is AND, OR, XOR or NOT.
	Operator string `json:"operator"`
	// Sources are keys of the same Op, and may include the destination.
	Sources []string `json:"sources"`
	// Reply is the length that a Done request was answered.
	Reply int64 `json:"reply"`
}

func (c *Combination) apply(sources []string) string {
	longest := 0
	for _, source := range sources {
		longest = max(longest, len(source))
	}
	result := make([]byte, longest)
	for i, source := range sources {
		for at, b := range []byte(source + strings.Repeat("\x00", longest-len(source))) {
			switch {
			case c.Operator == "NOT":
				result[at] = ^b
			case i == 0, c.Operator == "OR":
				result[at] |= b
			case c.Operator == "AND":
				result[at] &= b
			default:
				result[at] ^= b
			}
		}
	}
	return string(result)
}
