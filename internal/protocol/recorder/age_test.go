package recorder

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/feed"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/lab/knownbug"
)

func (l *leader) step(d time.Duration) { l.now.Wall += table.Wall(d.Microseconds()) }

// keptAfter lets time pass while the leader's node does its chores, and returns the entries that are left.
func (l *leader) keptAfter(d time.Duration) []string {
	cluster := settings(5, seats)
	cluster.Version = compat.V4
	for ; d > 0; d -= time.Minute {
		l.step(time.Minute)
		survey := NewSurvey(cluster)
		survey.Add(0, &l.keys, 1, true, l.seq)
		chores, _ := survey.Chores(l.now.Wall, nil)
		for _, chore := range chores {
			l.finish(chore.Task)
		}
	}
	shelf, _ := shelfIn(&l.keys, seats.ID)
	return l.read(shelf.First)
}

func (l *leader) expectAfter(t *testing.T, d time.Duration, want ...string) {
	t.Helper()
	if kept := l.keptAfter(d); !slices.Equal(kept, want) {
		t.Fatalf("after %v more, the feed has %q, and not %q", d, kept, want)
	}
}

func leaderWhoseClocksWereAhead() *leader {
	const year = 365 * 24 * time.Hour
	l := newLeader()
	l.step(year)
	l.set("seat", "held")
	l.step(-year)
	l.set("seat", "sold")
	return l
}

func TestEntriesAreTrimmedForAgeAlthoughTheClocksWereOnceAhead(t *testing.T) {
	l := leaderWhoseClocksWereAhead()
	l.expectAfter(t, seats.Keep, "set held", "set sold")
	l.set("seat", "refunded")
	l.expectAfter(t, seats.Keep, "set refunded")
	l.expectAfter(t, seats.Keep/2)
}

// An ensemble's elapsed time stands still while it is down.
func TestAnEntryWhoseTimeWasGuessedAfterAnOutageIsKeptInFull(t *testing.T) {
	l := newLeader()
	l.set("seat", "held")
	l.step(2 * seats.Keep)
	now := l.now
	l.now.Wall = 0
	l.set("seat", "sold")
	l.now = now
	l.expectAfter(t, seats.Keep, "set sold")
	l.set("seat", "refunded")
	l.expectAfter(t, seats.Keep/4, "set refunded")
	l.expectAfter(t, seats.Keep)
}

func TestKnownK18ClocksThatWereOnceAheadMisdateLaterEntries(t *testing.T) {
	l := leaderWhoseClocksWereAhead()
	var failure error
	if ahead := l.entries(1)[0].ID.Time - milliseconds(l.now.Wall); ahead > 0 {
		failure = fmt.Errorf("an entry that was made by right clocks is dated %d ms ahead", ahead)
	}
	knownbug.Expect(t, "K18", failure)
}

// minutesWithATrim counts those in the second hour of a feed whose sixty ensembles each get an entry every ten minutes.
func minutesWithATrim() (count int) {
	all, kept := make([]*leader, 60), make([]int, 60)
	for i := range all {
		all[i] = newLeader()
	}
	for minute := range 130 {
		trims := false
		for i, l := range all {
			if minute%10 == i%10 {
				l.set("seat", "sold")
				kept[i]++
			}
			left := len(l.keptAfter(time.Minute))
			trims, kept[i] = trims || left < kept[i], left
		}
		if trims && minute >= 70 {
			count++
		}
	}
	return count
}

func TestAllEnsemblesAreTrimmedForAgeTogether(t *testing.T) {
	if count := minutesWithATrim(); count != trimParts {
		t.Errorf("some ensemble is trimmed in %d minutes of an hour", count)
	}
}

// A new group starts at the oldest entry in each minute, and is due to read that in the next.
func TestKnownF74ATrimMayComeJustAfterAGroupHasStarted(t *testing.T) {
	l := newLeader()
	l.set("seat", "sold")
	var failure error
	for minute := 0; minute < 120 && len(l.read(0)) > 0; minute++ {
		l.run(stepOf(feed.Order{Verb: feed.Destroy}))
		l.run(stepOf(feed.Order{Verb: feed.Create}))
		look := stepOf(feed.Order{Verb: feed.Look, Cursors: []feed.Cursor{{}}})
		l.keptAfter(time.Minute)
		l.run(look)
		if shelf, _ := shelfIn(&l.keys, seats.ID); look.Result.Cursors[0].Unacknowledged < shelf.First {
			failure = fmt.Errorf("the group that starts in minute %d has a gap in the next", minute)
		}
	}
	knownbug.Expect(t, "F74", failure)
}

func TestOutagesThatRecurKeepNoEntryForEver(t *testing.T) {
	l := newLeader()
	for outage := range 20 {
		now := l.now
		l.now.Wall = 0
		l.set("seat", "sold")
		l.now = now
		if kept := len(l.keptAfter(seats.Keep / 2)); kept < min(outage+1, 2) || kept > 5 {
			t.Fatalf("after %d outages, half a keep apart, %d entries are kept", outage+1, kept)
		}
	}
}
