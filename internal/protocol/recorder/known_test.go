package recorder

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/lab/knownbug"
)

func (l *leader) pass(d time.Duration) { l.now.Wall += table.Wall(d.Microseconds()) }

// keptAfterTrimming returns how many entries are left once the leader's node has done its chores.
func (l *leader) keptAfterTrimming() uint64 {
	survey := func() *Survey {
		s := NewSurvey(settings(5, seats))
		s.Add(0, &l.keys, 1, true, l.seq)
		return s
	}
	chores, _ := survey().Chores(l.now.Wall, nil)
	for _, chore := range chores {
		l.finish(chore.Task)
	}
	stock := survey().Stocks[0][0]
	return stock.Next - stock.First
}

func TestKnownK18ClocksThatWereOnceAheadKeepLaterEntriesFromBeingTrimmed(t *testing.T) {
	kept := func(ahead time.Duration) uint64 {
		l := newLeader()
		l.pass(ahead)
		l.set("seat", "held")
		l.pass(-ahead)
		l.set("seat", "sold")
		l.pass(24 * seats.Keep)
		return l.keptAfterTrimming()
	}
	if left := kept(0); left > 0 {
		t.Fatalf("%d entries are kept though the clocks were right", left)
	}
	var failure error
	if left := kept(365 * 24 * time.Hour); left == 2 {
		failure = fmt.Errorf("an entry that was made by right clocks is there after %v", 24*seats.Keep)
	}
	knownbug.Expect(t, "K18", failure)
}

// An ensemble's elapsed time stands still while it is down.
func TestKnownK18AnEntryAfterAnOutageIsTrimmedEarly(t *testing.T) {
	kept := func(knowsTime bool) uint64 {
		l := newLeader()
		l.set("seat", "held")
		l.pass(2 * seats.Keep)
		now := l.now
		if !knowsTime {
			l.now.Wall = 0
		}
		l.set("seat", "sold")
		l.now = now
		return l.keptAfterTrimming()
	}
	if left := kept(true); left != 1 {
		t.Fatalf("a leader that knows the time of day keeps %d entries, not the new one alone", left)
	}
	var failure error
	if kept(false) == 0 {
		failure = fmt.Errorf("an entry that is to be kept for %v is trimmed at once", seats.Keep)
	}
	knownbug.Expect(t, "K18", failure)
}
