package recorder

import (
	"iter"
	"slices"

	"github.com/brightgate/tutti/internal/base/codec"
)

// A shelf stores its entries by their indexes, which count from zero and have no gaps. Readers see their numbers, which are
// the indexes until the first leap. A restore, a loss of data or the removal of a feed forgets numbers that readers have seen.
// So the next entry's leaps to the time of day, which no earlier number has overtaken.

// numbersPerMillisecond is more entries than an ensemble records for long. It keeps both parts of an id below 2^63 until the year 2109.
const numbersPerMillisecond = 128

// leaps is an encoded list of indexes that rise, each with what is added to it and to the later ones.
type leaps []byte

func (l leaps) all() iter.Seq2[uint64, uint64] {
	return func(yield func(at, lift uint64) bool) {
		for r := codec.NewReader(l); r.More() && yield(r.Uint(), r.Uint()); {
		}
	}
}

// number returns that of the entry with an index.
func (l leaps) number(index uint64) uint64 { return l.position(index+1) - 1 }

// position returns where a reader stands that has had the entries before an index: just after the last one's number.
// So a leap moves no reader, and belongs to the entry that follows it.
func (l leaps) position(index uint64) uint64 {
	position := index
	for at, lift := range l.all() {
		if at < index {
			position = index + lift
		}
	}
	return position
}

// index returns that of the first entry whose number is not below a position.
func (l leaps) index(position uint64) uint64 {
	index := position
	for at, lift := range l.all() {
		if index > at {
			index = max(position, at+lift) - lift
		}
	}
	return index
}

// leapTo sees that the next entry's number is not below that of a time, in Unix milliseconds.
func (s *Shelf) leapTo(time uint64) {
	if least := time * numbersPerMillisecond; s.leaps.number(s.Next) < least {
		s.leaps = codec.AppendUint(codec.AppendUint(slices.Clip(s.leaps), s.Next), least-s.Next)
	}
}
