package feed

import (
	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/slot"
)

// QuestionCommand, with a Question, replies with an Answer. It goes to the leader of the first span's ensemble.
const QuestionCommand = "tutti.entries"

const (
	// MaxCount bounds the entries that one command handles.
	MaxCount = 10_000
	// MaxBytes is the size at which a reply takes no further entry.
	MaxBytes = 8 << 20
)

// A Question asks one node about all the ensembles that it is thought to lead.
type Question struct {
	Feed uint64
	// Bytes is the size at which the answer is to take no further entry.
	Bytes int
	// Sure has the node check its lease of each ensemble that has no news. That takes it many times as long.
	Sure  bool
	Spans []Span
}

// A Span asks for some of an ensemble's entries. With a Count of zero, it only asks whether From is still the next number, and First the oldest.
type Span struct {
	Ensemble    int
	First, From uint64
	Count       int
}

// Append encodes q.
func (q *Question) Append(b []byte) []byte {
	return appendList(codec.AppendBool(codec.AppendUint(codec.AppendUint(b, q.Feed), q.Bytes), q.Sure), q.Spans, func(s Span, b []byte) []byte {
		return codec.AppendUint(codec.AppendUint(codec.AppendUint(codec.AppendUint(b, s.Ensemble), s.First), s.From), s.Count)
	})
}

// ReadQuestion decodes what Question.Append wrote.
func ReadQuestion(r *codec.Reader) Question {
	q := Question{Feed: r.Uint(), Bytes: r.UintUpTo(MaxBytes), Sure: r.Bool()}
	q.Spans = readList(r, slot.Count, func(r *codec.Reader) Span {
		return Span{r.UintUpTo(slot.Count - 1), r.Uint(), r.Uint(), r.UintUpTo(MaxCount)}
	})
	r.Require(len(q.Spans) > 0)
	return q
}

// An Answer has news of each span, in order, unless its First and its From are the ensemble's ends.
type Answer struct {
	// Generation is the latest among the ensembles that were read.
	Generation uint32
	News       []News
}

// News is how one ensemble's committed entries stand.
type News struct {
	Ensemble int
	// Served is false, and the rest zero, unless the node leads the ensemble, and that records the feed.
	Served bool
	// First is one above the number of the last entry that has been trimmed, and Next one above that of the newest.
	First, Next uint64
	// Entries are the next from the span's From on. There are none if that is before First.
	Entries []Entry
}

// Append encodes a.
func (a *Answer) Append(b []byte) []byte {
	return appendList(codec.AppendUint(b, a.Generation), a.News, func(n News, b []byte) []byte {
		b = codec.AppendUint(codec.AppendUint(codec.AppendBool(codec.AppendUint(b, n.Ensemble), n.Served), n.First), n.Next)
		var request []byte
		return appendList(b, n.Entries, func(e Entry, b []byte) []byte {
			b, request = e.Append(e.ID.append(b), request), e.Request
			return b
		})
	})
}

// ReadAnswer decodes what Answer.Append wrote.
func ReadAnswer(r *codec.Reader) Answer {
	return Answer{uint32(r.Uint()), readList(r, slot.Count, func(r *codec.Reader) News {
		var e Entry
		return News{r.UintUpTo(slot.Count - 1), r.Bool(), r.Uint(), r.Uint(), readList(r, MaxCount, func(r *codec.Reader) Entry {
			e.ID = readID(r)
			e.Read(r)
			return e
		})}
	})}
}
