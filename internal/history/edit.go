package history

import (
	"math/bits"
	"strings"
)

// Edit is a command on part of a value. An absent key counts as an empty value.
type Edit struct {
	Kind   EditKind `json:"kind"`
	Offset int      `json:"offset,omitempty"`
	// Text is for Append and SetRange, and must not be empty. Number is for SetBit and AddToByte.
	Text   string `json:"text,omitempty"`
	Number byte   `json:"number,omitempty"`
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
	}
	for _, b := range []byte(value) {
		reply += int64(bits.OnesCount8(b))
	}
	return value, reply
}
