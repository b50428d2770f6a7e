package wallclock

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Question asks a node what it knows of the time. The answer repeats it, so the asker need
// remember nothing.
type Question struct {
	Boot quorum.Boot
	// Sent is on the asker's steady clock.
	Sent time.Duration
	// Roster is the digest of the asker's roster.
	Roster uint64
	// borrows is set if the asker has borrowed lists, so that even a tally that outvoted nobody is news to it.
	borrows bool
}

// Answer is what a node knew of the time, at the moment when it answered.
type Answer struct {
	Question
	// withoutLost, truth and censusAge are zero unless knows is set.
	knows, withoutLost bool
	truth              interval
	censusAge          time.Duration
	// samples has one place for each member of the roster.
	samples []quoted
	// memory is nil unless it is worth telling.
	memory *quotedMemory
}

// quotedMemory is a memory in an answer.
type quotedMemory struct {
	// All but the borrowed lists and their age is zero unless carries is set.
	carries, sameRoster bool
	bounds              interval
	tallyAge            time.Duration
	Outvoted
	counted     marks
	borrowed    Lists
	borrowedAge time.Duration
}

// marks is some members of a roster, with a bit for each member in turn.
type marks []byte

// mark returns the marks of those of some nodes, which are ordered by id, that are members.
func (r Roster) mark(nodes quorum.List) marks {
	m := make(marks, (len(r.members)+7)/8)
	for i, id := range r.members {
		if among(nodes, id) {
			m[i/8] |= 1 << (i % 8)
		}
	}
	return m
}

// marked is the reverse of mark.
func (r Roster) marked(m marks) (nodes quorum.List) {
	for i, id := range r.members {
		if i/8 < len(m) && m[i/8]&(1<<(i%8)) != 0 {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

// borrowsBit is clear in every digest of a roster, and carries Question.borrows in its place.
const borrowsBit = 1

// These bits start a quotedMemory.
const (
	carriesBit = 1 << iota
	sameRosterBit
	borrowedBit
)

func bitIf(set bool, bit uint64) uint64 {
	if set {
		return bit
	}
	return 0
}

// knowsWithoutLost is sent in place of knows.
const knowsWithoutLost = 2

// ageUnit is the precision with which the ends of a sample's stretch are sent.
const ageUnit = 16 * time.Millisecond

// quoted is a sample in an answer, rounded so that it claims no more than the sample does. It is
// zero if there is no sample.
type quoted struct {
	// earliest and width are in milliseconds. They bound what the clock would show now.
	earliest, width int64
	// The stretch ended age ago, and had lasted for length. Both are in ageUnits.
	age, length int64
}

func quote(s sample, steady time.Duration) quoted {
	shows := s.shifted(steady)
	q := quoted{earliest: shows.earliest.Milliseconds(), age: int64((steady - s.to + ageUnit - 1) / ageUnit)}
	q.width = shows.latest.Milliseconds() + 1 - q.earliest
	q.length = int64((steady-s.from)/ageUnit) - q.age
	if q.length <= 0 {
		return quoted{}
	}
	return q
}

func (q quoted) interval() interval {
	return interval{time.Duration(q.earliest) * time.Millisecond, time.Duration(q.earliest+q.width) * time.Millisecond}
}

// ended and began return how long ago the stretch did.
func (q quoted) ended() time.Duration { return time.Duration(q.age) * ageUnit }
func (q quoted) began() time.Duration { return time.Duration(q.age+q.length) * ageUnit }

// Append encodes q.
func (q Question) Append(b []byte) []byte {
	return codec.AppendFixed(codec.AppendInt(codec.AppendFixed(b, q.Boot), q.Sent), q.Roster|bitIf(q.borrows, borrowsBit))
}

// ReadQuestion decodes what Question.Append wrote.
func ReadQuestion(r *codec.Reader) Question {
	boot, sent, word := quorum.Boot(r.Fixed()), time.Duration(r.Int()), r.Fixed()
	return Question{Boot: boot, Sent: sent, Roster: word &^ borrowsBit, borrows: word&borrowsBit != 0}
}

// Append encodes a. Most samples have nearly the same time and length as the one before, so only
// the differences are sent.
func (a *Answer) Append(b []byte) []byte {
	var knows uint64
	if a.withoutLost {
		knows = knowsWithoutLost
	} else if a.knows {
		knows = 1
	}
	b = codec.AppendUint(a.Question.Append(b), knows)
	b = codec.AppendInt(codec.AppendInt(b, a.truth.earliest), a.truth.width())
	b = codec.AppendUint(codec.AppendInt(b, a.censusAge), len(a.samples))
	var last quoted
	for _, q := range a.samples {
		b = codec.AppendUint(b, uint64(q.width))
		if q.width != 0 {
			b = codec.AppendUint(b, uint64(q.age))
			b = codec.AppendInt(b, q.earliest-last.earliest)
			b = codec.AppendInt(b, q.length-last.length)
			last = q
		}
	}
	b = codec.AppendBool(b, a.memory != nil)
	if m := a.memory; m != nil {
		b = codec.AppendUint(b, bitIf(m.carries, carriesBit)|bitIf(m.sameRoster, sameRosterBit)|bitIf(len(m.borrowed) > 0, borrowedBit))
		b = codec.AppendInt(codec.AppendInt(b, m.bounds.earliest), m.bounds.width())
		b = m.Outvoted.Append(codec.AppendInt(b, m.tallyAge))
		b = codec.AppendBytes(b, m.counted)
		if len(m.borrowed) > 0 {
			b = codec.AppendInt(m.borrowed.Append(b), m.borrowedAge)
		}
	}
	return b
}

// ReadAnswer decodes what Answer.Append wrote.
func ReadAnswer(r *codec.Reader) *Answer {
	a := &Answer{Question: ReadQuestion(r)}
	knows := r.UintUpTo(knowsWithoutLost)
	a.knows, a.withoutLost = knows > 0, knows == knowsWithoutLost
	a.truth.earliest = time.Duration(r.Int())
	a.truth.latest = a.truth.earliest + time.Duration(r.Int())
	a.censusAge = time.Duration(r.Int())
	a.samples = make([]quoted, r.UintUpTo(min(r.Len(), meta.MaxNodes)))
	var last quoted
	for i := range a.samples {
		if width := int64(r.Uint()); width != 0 {
			last = quoted{width: width, age: int64(r.Uint()), earliest: last.earliest + r.Int(), length: last.length + r.Int()}
			a.samples[i] = last
		}
	}
	if r.Bool() {
		bits := r.UintUpTo(carriesBit | sameRosterBit | borrowedBit)
		m := &quotedMemory{carries: bits&carriesBit != 0, sameRoster: bits&sameRosterBit != 0}
		m.bounds.earliest = time.Duration(r.Int())
		m.bounds.latest = m.bounds.earliest + time.Duration(r.Int())
		m.tallyAge = time.Duration(r.Int())
		m.Outvoted = ReadOutvoted(r)
		m.counted = slices.Clone(r.Bytes())
		if bits&borrowedBit != 0 {
			m.borrowed = ReadLists(r)
		}
		if len(m.borrowed) > 0 {
			m.borrowedAge = time.Duration(r.Int())
		}
		a.memory = m
	}
	return a
}
