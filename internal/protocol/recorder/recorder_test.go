package recorder

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/codec/codectest"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// leader is an ensemble that commits each write at once.
type leader struct {
	keys table.Table
	seq  table.Seq
	now  table.Times
	// generation is set by a restore.
	generation uint32
	Recorder
}

var seats = meta.Feed{ID: 8, Name: "seats", Prefixes: []string{"s"}, Keep: time.Hour, MaxMemory: 100_000}

func settings(revision meta.Revision, feeds ...meta.Feed) *meta.Cluster {
	return &meta.Cluster{Revision: revision, Feeds: meta.FeedsOf(feeds)}
}

func newLeader() *leader {
	l := &leader{now: table.Times{Wall: 1e15, Elapsed: 1e6}}
	l.finish(&adoption{settings: settings(5, seats)})
	return l
}

func (l *leader) write(applied []kv.AppliedPart, changes ...table.Entry) {
	l.seq++
	w := Write{Keys: &l.keys, Horizon: l.keys.Horizon(), Seq: l.seq, Now: l.now, Applied: applied, Generation: l.generation, MayDoubt: true}
	for _, e := range l.Record(&w, changes, new(Scratch)) {
		l.keys.Apply(e)
	}
}

func (l *leader) set(key, value string) {
	l.write(nil, table.Entry{Key: []byte(key), Value: []byte(value), Version: l.seq + 1})
}

func (l *leader) run(op kv.Op) {
	tx := new(kv.Txn)
	tx.Begin(kv.Basis{Keys: &l.keys, Settled: true, Committed: l.seq, Next: l.seq + 1, Now: l.now})
	if op.Run(tx); len(tx.Changes()) > 0 {
		l.write(nil, tx.Changes()...)
	}
}

func (l *leader) finish(task Task) {
	for l.run(task); !task.Done(); {
		l.run(task)
	}
}

func (l *leader) entries(from uint64) (all []feed.Entry) {
	r := &Reading{Question: feed.Question{Feed: seats.ID, Bytes: feed.MaxBytes}, Span: feed.Span{From: from, Count: feed.MaxCount}}
	l.run(r)
	r.Keep(true)
	for _, news := range r.Answer.News {
		all = append(all, news.Entries...)
	}
	return all
}

func (l *leader) read(from uint64) (told []string) {
	for _, e := range l.entries(from) {
		told = append(told, strings.Join(strings.Fields(fmt.Sprintf("%v %s %s", e.Cause, e.Value, e.Request)), " "))
	}
	return told
}

// In each case the timers have ended while the key was marked.
func TestAMarkedKeyIsRecordedByItsFate(t *testing.T) {
	key, id := []byte("seat"), []byte("part")
	absent := table.Entry{Key: key}
	hold := table.Entry{Key: key, Value: []byte("hold"), Version: 2, Expiry: table.Duration(2e6)}
	sold := table.Entry{Key: key, Value: []byte("sold"), Version: 3}
	for name, c := range map[string]struct {
		base, intent, result table.Entry
		applied              bool
		want                 []string
	}{
		"confirm applied":  {hold, sold, sold, true, []string{"set sold order"}},
		"confirm released": {hold, sold, absent, false, []string{"expired"}},
		"delete applied":   {hold, absent, absent, true, []string{"deleted order"}},
		"delete released":  {hold, absent, absent, false, []string{"expired"}},
		"hold applied":     {absent, hold, absent, true, []string{"set hold order", "expired"}},
		"hold released":    {absent, hold, absent, false, nil},
		"refund released":  {sold, absent, sold, false, nil},
	} {
		l := newLeader()
		l.write(nil, c.base)
		before := uint64(len(l.read(0)))
		note := basket.PartNote{RequestKey: []byte("order")}.Append(nil)
		part := table.Entry{Key: table.HiddenName(table.PartForm, id), Value: append([]byte{byte(table.PartForm), byte(len(note))}, note...), Version: 3, Kind: table.Marked}
		l.write(nil, table.Mark{Base: c.base, Writer: id, Intent: c.intent}.Entry(3), part)
		l.now.Elapsed = 9e6
		l.write(nil, l.keys.Horizon().Advanced(l.now, l.seq+1))
		l.write(map[bool][]kv.AppliedPart{true: {{ID: id}}}[c.applied], table.Entry{Key: part.Key}, c.result)
		if got := l.read(before); !slices.Equal(got, c.want) {
			t.Errorf("%s: the feed has %q, not %q", name, got, c.want)
		}
	}
}

// applyAt marks a key, and then applies the mark at a position, in a write with some other changes. It returns the new entries.
func (l *leader) applyAt(position table.Seq, m table.Mark, result table.Entry, others ...table.Entry) (told []string) {
	m.Writer = []byte("part")
	l.write(nil, m.Entry(l.seq+1))
	l.seq = 20
	before := uint64(len(l.entries(0)))
	l.write([]kv.AppliedPart{{ID: m.Writer, Position: position}}, append(others, result)...)
	for _, e := range l.entries(before) {
		told = append(told, fmt.Sprintf("%v %s %d", e.Cause, e.Key, e.Version))
	}
	return told
}

func TestARequestIsRecordedWithTheVersionOfItsPosition(t *testing.T) {
	absent := table.Entry{Key: []byte("seat")}
	hold := table.Entry{Key: absent.Key, Value: []byte("hold"), Version: 2, Expiry: table.Duration(2e6)}
	if got := newLeader().applyAt(9, table.Mark{Base: absent, Intent: hold}, absent); !slices.Equal(got, []string{"set seat 9", "expired seat 21"}) {
		t.Errorf("a hold that has ended before its apply is recorded as %q", got)
	}
	if got := newLeader().applyAt(9, table.Mark{Base: hold, Intent: absent}, absent); !slices.Equal(got, []string{"deleted seat 9"}) {
		t.Errorf("a delete is recorded as %q", got)
	}
}

func TestEachTakeGivesItsPoolAnEntry(t *testing.T) {
	for _, ended := range []bool{false, true} {
		l := newLeader()
		l.seq = 10
		l.run(opFunc(func(tx *kv.Txn) {
			kv.Pools{Txn: tx}.Take([]byte("stalls"), []byte("first"), 1, basket.Limit{Capacity: 5}, 0)
		}))
		pool, _ := l.keys.Get([]byte("stalls"))
		claim, _ := l.keys.Get([]byte("first"))
		claim.Key = []byte("second")
		take, want := table.Mark{Base: table.Entry{Key: claim.Key}, Intent: claim}, []string{"set stalls 11", "set second 11"}
		if ended {
			pool, claim = table.Entry{Key: pool.Key}, take.Base
			want = []string{"set stalls 11", "expired stalls 21", "set second 11", "expired second 21"}
		}
		if got := l.applyAt(9, take, claim, pool); !slices.Equal(got, want) {
			t.Errorf("a take that leaves its pool's version is recorded as %q, not %q", got, want)
		}
	}
}

func TestALargeWriteCanBeReadFromAnyEntry(t *testing.T) {
	l := newLeader()
	var changes []table.Entry
	var want []string
	for i := range 100 {
		value := fmt.Sprint(i, strings.Repeat("x", i/90*pageBytes))
		changes, want = append(changes, table.Entry{Key: fmt.Append(nil, "s", i), Value: []byte(value), Version: 2}), append(want, "set "+value)
	}
	l.write(nil, changes...)
	for from := range want {
		if !slices.Equal(l.read(uint64(from)), want[from:]) {
			t.Fatalf("the entries from %d on differ", from)
		}
	}
}

func TestALeaderWithOldMetadataEndsNoFeed(t *testing.T) {
	l := newLeader()
	l.finish(&adoption{settings: settings(4)})
	if l.set("seat", "sold"); len(l.read(0)) != 1 {
		t.Error("settings from before the feed have ended it")
	}
	l.run(&Step{Order: feed.Order{Verb: feed.Create, Feed: seats.Name, Group: "g", Life: feed.Life{Feed: seats.ID}, Cursors: []feed.Cursor{{Next: 1}}}, Ensembles: 1})
	l.finish(&adoption{settings: settings(6)})
	if l.finish(new(erasure)); l.keys.Len() != 1 || l.keys.Records().Feeds != 0 {
		t.Errorf("a removed feed leaves %d entries", l.keys.Len()-1)
	}
}

func TestAFullFeedLosesTheOldestEntriesOnItsNode(t *testing.T) {
	quiet, busy := newLeader(), newLeader()
	fill := func(l *leader, count int, gap time.Duration) {
		for range count {
			l.set("seat", strings.Repeat("x", 100))
			quiet.now.Wall += table.Wall(gap.Microseconds())
			busy.now = quiet.now
		}
	}
	// A node may need several surveys, since an even pace is a poor guess here.
	fill(busy, 1, time.Minute)
	fill(quiet, 200, time.Second)
	fill(busy, 350, time.Millisecond)
	var survey *Survey
	for chores := 1; chores > 0; {
		survey = NewSurvey(settings(5, seats))
		for id, l := range []*leader{quiet, busy} {
			survey.Add(quorum.EnsembleID(id), &l.keys, 1, true, l.seq)
		}
		all, _ := survey.Chores(busy.now.Wall, nil)
		for _, chore := range all {
			[]*leader{quiet, busy}[chore.Ensemble].finish(chore.Task)
		}
		chores = len(all)
	}
	stocks := survey.Stocks[0]
	if total := BytesSince(stocks, 0); total > seats.MaxMemory || total < seats.MaxMemory*3/4 || stocks[1].First != 1 || stocks[0].First == 0 {
		t.Errorf("the shelves are %+v", stocks)
	}
}

func TestAClaimPassesNoEntryOfItsKeyEvenIfTheConsumerHasThat(t *testing.T) {
	l, token := newLeader(), uint64(0)
	order := func(o feed.Order) []feed.Pending {
		token++
		o.Feed, o.Group, o.Token, o.Life = seats.Name, "g", 2*token-1, feed.Life{Feed: seats.ID, Token: 1}
		step := &Step{Order: o, Ensembles: 1}
		l.run(step)
		return step.Result.Entries
	}
	order(feed.Order{Verb: feed.Create})
	order(feed.Order{Verb: feed.Deliver, Consumer: "ann", Entries: []feed.Pending{{ID: feed.NewID(5, 0, 0)}, {ID: feed.NewID(5, 0, 1)}}})
	l.now.Elapsed += 5e6
	claim := feed.Order{Verb: feed.Claim, Consumer: "bob", Selection: feed.Selection{To: feed.LastID, Count: 1, MinIdle: time.Second}}
	if lost, next := order(claim), order(claim); len(lost) != 1 || len(next) != 0 {
		t.Errorf("two claims give %v and %v", lost, next)
	}
}

// FuzzOrders sends any orders to a feed's home, as a user who may only read could.
func FuzzOrders(f *testing.F) {
	life, entries := feed.Life{Feed: seats.ID, Token: 1}, []feed.Pending{{ID: feed.NewID(5, 1, 0), KeyHash: 3}, {ID: feed.NewID(5, 1, 1), KeyHash: 3}}
	var orders []byte
	for token, verb := range []feed.Verb{feed.Look, feed.Create, feed.Deliver, feed.Claim, feed.List, feed.Sum, feed.Acknowledge, feed.Move, feed.Destroy} {
		o := feed.Order{Verb: verb, Feed: seats.Name, Group: "g", Consumer: "c", Life: life, Token: uint64(token), Entries: entries,
			Cursors: []feed.Cursor{{Ensemble: 2, Next: 4}}, Selection: feed.Selection{To: feed.LastID, Count: 1}}
		orders = o.Append(orders)
		f.Add(orders)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		l := newLeader()
		for r := codec.NewReader(input); r.More(); {
			step := &Step{Order: feed.ReadOrder(&r), Ensembles: 3}
			if r.Err() != nil {
				break
			}
			codectest.RoundTrip(t, step.Order, func(o feed.Order, b []byte) []byte { return o.Append(b) }, feed.ReadOrder)
			l.run(step)
			if _, ok := codectest.Decode(t, step.Result.Append(nil), func(s feed.Result, b []byte) []byte { return s.Append(b) }, feed.ReadResult); !ok {
				t.Fatalf("%+v cannot be read", step.Result)
			}
		}
		l.finish(&adoption{settings: settings(6)})
		if l.finish(new(erasure)); l.keys.Len() > 0 {
			t.Errorf("a removed feed leaves %d entries", l.keys.Len())
		}
	})
}
