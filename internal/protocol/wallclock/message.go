package wallclock

import (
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
}

// Answer is what a node knew of the time, at the moment when it answered.
type Answer struct {
	Question
	// truth and censusAge are zero unless knows is set.
	knows     bool
	truth     interval
	censusAge time.Duration
	// samples has one place for each member of the roster.
	samples []quoted
}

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
	return codec.AppendFixed(codec.AppendInt(codec.AppendFixed(b, q.Boot), q.Sent), q.Roster)
}

// ReadQuestion decodes what Question.Append wrote.
func ReadQuestion(r *codec.Reader) Question {
	return Question{Boot: quorum.Boot(r.Fixed()), Sent: time.Duration(r.Int()), Roster: r.Fixed()}
}

// Append encodes a. Most samples have nearly the same time and length as the one before, so only
// the differences are sent.
func (a *Answer) Append(b []byte) []byte {
	b = codec.AppendBool(a.Question.Append(b), a.knows)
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
	return b
}

// ReadAnswer decodes what Answer.Append wrote.
func ReadAnswer(r *codec.Reader) *Answer {
	a := &Answer{Question: ReadQuestion(r)}
	a.knows = r.Bool()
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
	return a
}
