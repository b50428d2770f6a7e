package recorder

import (
	"fmt"
	"slices"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func (l *leader) lag() uint64 {
	home, survey := new(Glance), NewSurvey(settings(5, seats))
	l.run(home)
	survey.Add(0, &l.keys, 1, true, l.seq)
	at := map[quorum.EnsembleID]uint64{0: home.Standings(seats.ID)[0].Unacknowledged[0]}
	return LagOf(&seats, survey.Stocks[0], at, l.now.Wall, func(_ quorum.EnsembleID, op kv.Op) { l.run(op) }).Entries
}

func TestNumbersLeapPastThoseThatARestoreForgets(t *testing.T) {
	l, highest := newLeader(), uint64(0)
	l.order(feed.Order{Verb: feed.Create})
	var want []string
	for life := range 4 {
		// The third has no entries of its own.
		for i := 0; i < 3 && life != 2; i++ {
			l.set("seat", fmt.Sprint(life, i))
			want = append(want, fmt.Sprint("set ", life, i))
		}
		kept := l.entries(0)
		if life%2 == 1 && kept[len(kept)-3].ID.Number() <= highest {
			t.Errorf("the entries %v follow number %d", kept, highest)
		}
		next := l.restored(seats.MaxMemory, 0)
		if !slices.EqualFunc(next.entries(0), kept, func(a, b feed.Entry) bool { return a.ID == b.ID }) {
			t.Errorf("a restore turns %v into %v", kept, next.entries(0))
		}
		l.set("seat", "after the backup")
		highest, l = max(highest, l.entries(0)[len(kept)].ID.Number()), next
	}

	// A group that is behind the leaps is restored once more, and goes through them one entry at a time.
	l.order(feed.Order{Verb: feed.Move})
	l = l.restored(seats.MaxMemory, 0)
	for i := range want {
		lag := l.lag()
		got, given, fault := l.offer(1)
		if !slices.Equal(got, want[i:i+1]) || lag != uint64(len(want)-i) {
			t.Fatalf("for %q, the group has a lag of %d, and gets %q and the fault %d", want[i:], lag, got, fault)
		}
		l.order(feed.Order{Verb: feed.Acknowledge, Entries: given})
	}
	if _, _, fault := l.offer(1); fault != feed.Lost {
		t.Errorf("at its gap, the group gets the fault %d", fault)
	}
}

func TestTrimmingUpToALeapLeavesNoGap(t *testing.T) {
	old := newLeader()
	old.set("seat", "old")
	l := old.restored(seats.MaxMemory, 0)
	l.now.Wall += 1e6
	l.set("seat", "new")
	l.finish(&trimming{Trim: Trim{Feed: seats.ID, Before: milliseconds(l.now.Wall)}})
	if behind, level := l.read(0), l.read(1); behind != nil || !slices.Equal(level, []string{"set new"}) {
		t.Errorf("a reader that lacks the old entry gets %q, and one that has had it gets %q", behind, level)
	}
}
