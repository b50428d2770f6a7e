package quota

import (
	"math"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Figures are those of one node in a round, or the sums of all.
type Figures struct {
	// Revision is as in Book.
	Revision, Round uint64
	// Nodes counts those that lead any of the Ensembles. Counting is set if one of them has not counted all its keys yet.
	Nodes, Ensembles int
	Counting         bool
	// accounts has one for each of the Book's.
	accounts []figure
}

// A figure's rates are in thousandths of a write a second.
type figure struct{ memory, wanted, taken int64 }

const thousandths = 1000

// Question asks a node for its Figures, and tells it the Sums of the round before.
type Question struct {
	Round uint64
	Sums  Figures
	// Whole is set if their memory is to be believed.
	Whole bool
}

// Answer takes in a question. It returns false if the asker has another list of users.
func (b *Book) Answer(q *Question, now mono.Time) (own Figures, ok bool) {
	if q.Sums.Revision != b.Revision || len(q.Sums.accounts) != len(b.accounts) {
		return own, false
	}
	own = Figures{Revision: b.Revision, Round: q.Round, Ensembles: int(b.led.Load())}
	if own.Ensembles > 0 {
		own.Nodes, own.Counting = 1, b.Counting()
	}
	// Sums of any other round may be long out of date, as those of a root's leader that has been paused.
	current := q.Sums.Round == b.answered && q.Sums.Nodes > 0
	for i, a := range b.accounts {
		sums, r := q.Sums.accounts[i], &a.rate
		if current && q.Whole {
			a.inAll, a.grownThen, a.doubtUntil = sums.memory, a.grownAsked, 0
		}
		if current {
			r.wantedElsewhere, r.inAll = max(float64(sums.wanted)/thousandths-r.wanted, 0), float64(sums.taken)/thousandths
		}
		a.grownAsked = a.sum.grown()
		r.measure(now.Sub(b.answeredAt))
		r.divide(q.Sums.Nodes, now)
		own.accounts = append(own.accounts, figure{a.sum.led.load().all(), int64(r.wanted * thousandths), int64(r.taken * thousandths)})
	}
	b.answered, b.answeredAt = q.Round, now
	return own, true
}

// Poll is the root's leader's side. It asks all nodes at once, so that their figures are of about one instant.
type Poll struct {
	sums    Figures
	askedAt mono.Time
	asked   int
	awaited map[quorum.NodeID]bool
	// wholeAt is when the sums last had every ensemble once, or the poll began.
	wholeAt mono.Time
}

const (
	// A round lasts for shortestRound, or for roundPerNode for each node. It waits for a silent node for longestWait more.
	shortestRound, roundPerNode, longestWait = 100 * time.Millisecond, 2500 * time.Microsecond, time.Second
	// An election or a handover can leave an ensemble out of the sums, or have it there twice. They are believed all the same
	// after doubtFor, since an ensemble may be down for good.
	doubtFor = 3 * time.Second
)

// Due returns when the next round begins.
func (p *Poll) Due() mono.Time {
	length := max(shortestRound, time.Duration(p.asked)*roundPerNode)
	if len(p.awaited) > 0 {
		length += longestWait
	}
	return p.askedAt.Add(length)
}

// Ask begins a round in a cluster of so many ensembles, and returns what the nodes are to be sent.
func (p *Poll) Ask(b *Book, nodes []quorum.NodeID, ensembles int, now mono.Time) Question {
	blank := Figures{Revision: b.Revision, accounts: make([]figure, len(b.accounts))}
	q := Question{Round: uint64(now), Sums: p.sums}
	if p.sums.Revision != b.Revision || p.sums.accounts == nil {
		q.Sums, p.wholeAt = blank, now
	}
	if q.Sums.Ensembles == ensembles {
		p.wholeAt = now
	}
	q.Whole = !q.Sums.Counting && q.Sums.Nodes > 0 && (q.Sums.Ensembles == ensembles || now.Sub(p.wholeAt) >= doubtFor)

	p.sums, p.askedAt, p.asked, p.awaited = blank, now, len(nodes), map[quorum.NodeID]bool{}
	p.sums.Round, p.sums.accounts = q.Round, slices.Clone(blank.accounts)
	for _, id := range nodes {
		p.awaited[id] = true
	}
	return q
}

// Hear takes in a node's answer.
func (p *Poll) Hear(from quorum.NodeID, f *Figures) {
	s := &p.sums
	if !p.awaited[from] || f.Round != s.Round || f.Revision != s.Revision || len(f.accounts) != len(s.accounts) {
		return
	}
	delete(p.awaited, from)
	s.Nodes, s.Ensembles, s.Counting = s.Nodes+f.Nodes, s.Ensembles+f.Ensembles, s.Counting || f.Counting
	for i, more := range f.accounts {
		sum := &s.accounts[i]
		*sum = figure{sum.memory + more.memory, sum.wanted + more.wanted, sum.taken + more.taken}
	}
}

// Append encodes f.
func (f *Figures) Append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendUint(b, f.Revision), f.Round)
	b = codec.AppendBool(codec.AppendUint(codec.AppendUint(b, f.Nodes), f.Ensembles), f.Counting)
	b = codec.AppendUint(b, len(f.accounts))
	for _, a := range f.accounts {
		b = codec.AppendInt(codec.AppendInt(codec.AppendInt(b, a.memory), a.wanted), a.taken)
	}
	return b
}

// ReadFigures decodes what Figures.Append wrote.
func ReadFigures(r *codec.Reader) Figures {
	const smallestFigure = 3
	f := Figures{Revision: r.Uint(), Round: r.Uint(), Nodes: r.UintUpTo(math.MaxInt32), Ensembles: r.UintUpTo(math.MaxInt32), Counting: r.Bool()}
	f.accounts = make([]figure, r.Count(smallestFigure))
	for i := range f.accounts {
		f.accounts[i] = figure{r.Int(), r.Int(), r.Int()}
	}
	return f
}

// Append encodes q.
func (q *Question) Append(b []byte) []byte {
	return codec.AppendBool(q.Sums.Append(codec.AppendUint(b, q.Round)), q.Whole)
}

// ReadQuestion decodes what Question.Append wrote.
func ReadQuestion(r *codec.Reader) Question { return Question{r.Uint(), ReadFigures(r), r.Bool()} }
