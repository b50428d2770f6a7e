package watch

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/watch/frame"
)

// leader stands in for one, and commits each write at once.
type leader struct {
	hub  *Hub
	feed *Feed
	keys table.Table
	seq  table.Seq
}

func newLeader() *leader {
	hub := NewHub(func() {})
	return &leader{hub: hub, feed: hub.NewFeed(0)}
}

func (l *leader) admit(q *Query) {
	l.feed.Admit(q, &l.keys, nil, l.seq, table.Times{})
	l.feed.Commit(l.seq)
}

func (l *leader) write(key string, size int) (taken bool) {
	l.seq++
	change := table.Entry{Key: []byte(key), Value: make([]byte, size), Version: l.seq}
	w := Write{Seq: l.seq, Changes: []table.Entry{change}, Keys: &l.keys}
	l.feed.Before(&w)
	l.keys.Apply(change)
	l.feed.After(&w, nil, 1)
	return l.feed.Commit(l.seq)
}

func (l *leader) subscriber(loan *int) *Subscriber {
	return l.hub.NewSubscriber(func() {}, func(bytes int) bool {
		*loan = bytes
		return true
	})
}

func drain(s *Subscriber) error {
	_, err := s.Drain(new([]byte), func([]byte) error { return nil })
	return err
}

// However queries end, writes must become free again and nothing may stay borrowed.
func TestNothingIsLeftBehind(t *testing.T) {
	l, loan := newLeader(), 0
	s := l.subscriber(&loan)
	s.SetToken(1, 1)
	for i := range 4 {
		l.admit(s.Wait(0, uint64(i), []Seen{{Key: fmt.Sprint(i)}, {Key: "shared"}}))
	}
	s.CancelWait(0) // before it starts
	l.admit(s.Watch(0, "a"))
	l.hub.Deliver()
	s.CancelWait(1)
	l.write("2", 1)
	l.admit(s.Watch(0, "bb"))
	l.hub.Deliver()
	if got := l.feed.queries.Load(); got != 2 {
		t.Errorf("%d queries are left, and not one wait and one watch", got)
	}
	s.Close()
	l.hub.Mark(2, func(*Feed) mono.Time { return mono.Never })
	f := l.feed
	if f.Wanted() || l.hub.Active() || loan != 0 || len(f.waits)+len(f.topics)+len(f.lengths)+len(l.hub.watched) > 0 {
		t.Errorf("wanted=%t active=%t loan=%d audience=%+v", f.Wanted(), l.hub.Active(), loan, f.audience)
	}
}

func TestTheHubHearsNothingOfKeysThatNobodyFollows(t *testing.T) {
	l := newLeader()
	s := l.subscriber(new(int))
	l.admit(s.Watch(0, "seat"))
	l.admit(s.Wait(0, 1, []Seen{{Key: "awaited"}}))
	l.hub.Deliver()
	drain(s)
	l.write("awaited", 1)
	l.hub.Deliver()
	if l.write("other", 1); len(l.hub.inbox) != 0 {
		t.Error("the hub has been given a write that concerns nobody")
	}
	if l.write("seat", 1); len(l.hub.inbox) != 1 {
		t.Error("the hub lacks a watched write")
	}
}

func TestOnlyTheSlowSubscriberIsCutOff(t *testing.T) {
	l, slowLoan, quickLoan := newLeader(), 0, 0
	slow, quick := l.subscriber(&slowLoan), l.subscriber(&quickLoan)
	l.admit(slow.Watch(0, ""))
	l.admit(quick.Watch(0, ""))
	for range 2 * MaxQueueBytes / table.MaxValueBytes {
		l.write("key", table.MaxValueBytes)
		l.hub.Deliver()
		if err := drain(quick); err != nil || slowLoan > MaxQueueBytes+queryBytes {
			t.Fatalf("the quick subscriber has error %v, and the slow one %d bytes", err, slowLoan)
		}
	}
	if err := drain(slow); !errors.Is(err, ErrCutOff) || slowLoan != 0 {
		t.Errorf("the slow subscriber has error %v and %d bytes", err, slowLoan)
	}
}

func TestAWriteIsNotCopiedForSubscribersThatHaveNoRoomForIt(t *testing.T) {
	const prefixes = 50
	l, key := newLeader(), strings.Repeat("k", prefixes)
	cut := make(chan struct{}, prefixes)
	for i := range prefixes {
		s := l.hub.NewSubscriber(func() {}, func(bytes int) bool { return bytes < table.MaxValueBytes/2 })
		s.OnCutOff(func() { cut <- struct{}{} })
		l.admit(s.Watch(0, key[:i]))
	}
	l.write(key, table.MaxValueBytes)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	l.hub.Deliver()
	runtime.ReadMemStats(&after)
	if taken := after.TotalAlloc - before.TotalAlloc; taken > table.MaxValueBytes {
		t.Fatalf("the hub took %d bytes", taken)
	}
	for range prefixes {
		<-cut
	}
}

func TestAHubThatFallsBehindTakesNoMore(t *testing.T) {
	l := newLeader()
	l.admit(l.subscriber(new(int)).Watch(0, ""))
	for range maxInboxBytes/table.MaxValueBytes + 1 {
		if !l.write("key", table.MaxValueBytes) {
			return
		}
	}
	t.Error("the inbox has no bound")
}

func TestAMarkThatIsOlderThanTheLastTokenGoesByAnEarlierOne(t *testing.T) {
	l := newLeader()
	s := l.subscriber(new(int))
	l.admit(s.Watch(0, ""))
	for number := range uint64(3) {
		s.SetToken(number, mono.Time(10+10*number))
	}
	l.hub.Mark(35, func(*Feed) mono.Time { return 25 })
	var last frame.Frame
	s.Drain(new([]byte), func(chunk []byte) error {
		for r := codec.NewReader(chunk); r.More(); {
			last = frame.Read(&r)
		}
		return nil
	})
	if last.Kind != frame.Mark || last.ID != 1 || last.Number != 5 {
		t.Errorf("the last frame is %+v", last)
	}
}
