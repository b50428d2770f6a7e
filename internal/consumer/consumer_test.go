package consumer

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/feed"
)

// oneNode has ensembles that each keep the same number of entries, and a home that delivers whatever is next.
type oneNode struct {
	ensembles, entries, entryBytes int
	roundTrip, perByte             time.Duration

	// pending is what a claim gets. A group of the feed "frozen" gets no answer from its home once isFrozen is set.
	pending  []feed.Pending
	isFrozen bool

	mu   sync.Mutex
	next map[int]uint64
	// freeAt is when the link has sent all its answers. Sent counts their bytes, sending those that are under way, and mostSending is its peak.
	freeAt                     time.Time
	sent, sending, mostSending int
}

func (n *oneNode) Ensembles() int             { return n.ensembles }
func (n *oneNode) LeaderNumber(int) int       { return 0 }
func (n *oneNode) AwaitSpans(context.Context) {}

func (n *oneNode) Ask(ctx context.Context, _ int, command string, message []byte) (reply []byte, _ error) {
	n.mu.Lock()
	if r := codec.NewReader(message); command == feed.QuestionCommand {
		reply = n.answer(feed.ReadQuestion(&r)).Append(nil)
	} else if o := feed.ReadOrder(&r); o.Feed != "frozen" || !n.isFrozen {
		reply = n.carryOut(o).Append(nil)
	} else {
		n.mu.Unlock()
		<-ctx.Done()
		return nil, ctx.Err()
	}
	n.sent += len(reply)
	n.freeAt = time.Now().Add(max(time.Until(n.freeAt), 0) + n.perByte*time.Duration(len(reply)))
	n.sending += len(reply)
	n.mostSending = max(n.mostSending, n.sending)
	takes := time.Until(n.freeAt) + n.roundTrip
	n.mu.Unlock()
	wait.For(ctx, takes)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.sending -= len(reply)
	return reply, ctx.Err()
}

func (n *oneNode) answer(q feed.Question) *feed.Answer {
	a, value := new(feed.Answer), make([]byte, n.entryBytes)
	for _, s := range q.Spans {
		news := feed.News{Ensemble: s.Ensemble, Served: true, Next: uint64(n.entries)}
		for i := s.From; i < min(s.From+uint64(s.Count), news.Next) && q.Bytes > 0; i, q.Bytes = i+1, q.Bytes-len(value) {
			news.Entries = append(news.Entries, feed.Entry{ID: feed.NewID(1, s.Ensemble, i), Change: feed.Change{Value: value}})
		}
		a.News = append(a.News, news)
	}
	return a
}

func (n *oneNode) carryOut(o feed.Order) *feed.Result {
	r := new(feed.Result)
	if o.Verb == feed.Claim {
		r.Entries = n.pending[:min(o.Count, len(n.pending))]
	}
	for _, p := range o.Entries {
		if ensemble := p.ID.Ensemble(); p.ID.Number() == n.next[ensemble] {
			n.next[ensemble]++
			r.Entries = append(r.Entries, p)
		}
	}
	for _, c := range o.Cursors {
		r.Cursors = append(r.Cursors, feed.Cursor{Ensemble: c.Ensemble, Next: n.next[c.Ensemble], Unacknowledged: n.next[c.Ensemble]})
	}
	return r
}

func (n *oneNode) group() *Group {
	n.next = map[int]uint64{}
	return new(Groups).Get(n, "f", "g")
}

func TestAConsumerWhoseBatchIsTooMuchForItsLinkGetsSmallerOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const at30Mbit = 267 * time.Nanosecond
		g, got := (&oneNode{ensembles: 4, entries: 250, entryBytes: 16_000, perByte: at30Mbit}).group(), 0
		for began := time.Now(); got < 1000; {
			entries, err := g.Read(t.Context(), Request{Consumer: "c", Count: 500})
			if got += len(entries); time.Since(began) > 15*time.Second {
				t.Fatalf("it has %d entries, and the last error is %v", got, err)
			}
		}
		time.Sleep(time.Minute)
	})
}

func TestHundredsOfConsumersFetchLittleAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &oneNode{ensembles: 8, entries: 500, entryBytes: 16_000, roundTrip: time.Millisecond}
		g := n.group()
		var readers sync.WaitGroup
		for range 100 {
			readers.Go(func() {
				if _, err := g.Read(t.Context(), Request{Consumer: "c", Count: feed.MaxCount}); err != nil {
					t.Error(err)
				}
			})
		}
		readers.Wait()
		if time.Sleep(time.Minute); n.mostSending > 5*feed.MaxBytes || n.next[0] != 500 {
			t.Errorf("%d bytes were fetched at once, and the group is at %v", n.mostSending, n.next)
		}
	})
}

func TestAFarFeedIsFoundEmptyBesideConsumersThatWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := (&oneNode{ensembles: 8, roundTrip: 45 * time.Millisecond}).group()
		ctx, stop := context.WithCancel(t.Context())
		for range 48 {
			go func() { _, _ = g.Read(ctx, Request{Consumer: "waits", Count: 10, Block: time.Hour}) }()
			time.Sleep(time.Millisecond)
		}
		for range 20 {
			began := time.Now()
			if _, err := g.Read(ctx, Request{Consumer: "c", Count: 10}); err != nil || time.Since(began) > patience/2 {
				t.Errorf("a read ends with %v after %v", err, time.Since(began))
			}
		}
		stop()
		time.Sleep(time.Minute)
	})
}

func TestConsumersWhoseHomeIsFrozenHoldUpNoOtherFeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, groups := &oneNode{ensembles: 4, entries: 10_000, entryBytes: 16_000, next: map[int]uint64{}}, new(Groups)
		read := func(feedName string) error {
			began := time.Now()
			_, err := groups.Get(n, feedName, "g").Read(t.Context(), Request{Consumer: "c", Count: 500})
			if took := time.Since(began); took > 2*patience || err == nil && took > pollEvery {
				t.Errorf("a read of %s takes %v", feedName, took)
			}
			return err
		}
		err := read("frozen")
		synctest.Wait()
		n.isFrozen = true
		for range 100 {
			go func() { _ = read("frozen") }()
		}
		synctest.Wait()
		if err = errors.Join(err, read("sound")); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Minute)
	})
}

func TestAClaimOnASlowLinkAnswersSoonAndFetchesFewEntriesTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const at20Mbit = 400 * time.Nanosecond
		n := &oneNode{ensembles: 16, entries: 32, entryBytes: 16_000, perByte: at20Mbit}
		for i := range n.ensembles * n.entries {
			n.pending = append(n.pending, feed.Pending{ID: feed.NewID(1, i%n.ensembles, uint64(i/n.ensembles))})
		}
		for g, first := n.group(), time.Now(); len(n.pending) > 0; {
			began := time.Now()
			entries, _, err := g.Claim(t.Context(), Claim{Consumer: "c", Selection: feed.Selection{To: feed.LastID, Count: 500}})
			if n.pending = n.pending[len(entries):]; time.Since(began) > 3*patience || time.Since(first) > 15*time.Second {
				t.Fatalf("a claim has %d entries after %v, with %d left and the error %v", len(entries), time.Since(began), len(n.pending), err)
			}
		}
		if time.Sleep(time.Minute); n.sent > 3*feed.MaxBytes {
			t.Errorf("the link has carried %d bytes", n.sent)
		}
	})
}
