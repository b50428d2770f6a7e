package bulk

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func insist(command *Command) error {
	command.Again = true
	return carryOut(command)
}

var firstSeat = string(seats[0].Key)

// Even a run that insists is stopped. Its first order is left out, since a command starts only when that is answered.
func TestARunThatStallsAtAnyOrderUndoesNothingThatHasHappenedSince(t *testing.T) {
	empty, full, half := newCluster(), newCluster(), newCluster()
	must(t, full.run(importing))
	half.halfDo(importing)
	giveUp := func(command *Command) error { _, err := command.Open(true); return err }
	onlyClose := func(command *Command) (err error) {
		if _, _, err = command.takeStock(); err == nil {
			_, err = command.close(kv.ClosingPrefix)
		}
		return err
	}
	for name, story := range map[string]struct {
		start     *cluster
		job       kv.Job
		do        func(*Command) error
		meanwhile func(*cluster)
	}{
		"delete":          {full, deleting, insist, func(c *cluster) { _ = c.run(deleting); c.put(firstSeat, "new") }},
		"import":          {empty, importing, insist, func(c *cluster) { must(t, c.run(importing)); c.put(firstSeat, "") }},
		"given-up delete": {full, deleting, insist, func(c *cluster) { must(t, errors.Join(c.open("s:", true), c.with(deleting, (*Command).Dismiss))) }},
		"empty delete": {empty, deleting, insist, func(c *cluster) {
			_ = c.open("s:", true)
			must(t, c.with(deleting, (*Command).Dismiss))
			c.put(firstSeat, "new")
		}},
		"overtaken delete": {full, deleting, insist, func(c *cluster) { must(t, c.with(deleting, onlyClose)) }},
		"open":             {half, deleting, giveUp, func(c *cluster) { must(t, errors.Join(c.open("s:", true), c.run(deleting))); c.halfDo(importing) }},
	} {
		for round, stalled := 4, true; stalled; round++ {
			c := story.start.copy()
			var closed, present int
			c.stopsIn, c.sendsTwice, stalled = round/2, round%2 == 1, false
			c.meanwhile = func() {
				if c.closure(Home) == nil && c.remembers() > story.start.remembers() {
					return // It has done all its work, and lacks only the last answer.
				}
				story.meanwhile(c)
				closed, present = c.count()
				stalled = true
			}
			err := c.with(story.job, story.do)
			if nowClosed, nowPresent := c.count(); stalled && (nowClosed != closed || nowPresent != present || !errors.Is(err, ErrTakenOver)) {
				t.Fatalf("the %s stalls at its order %d, and ends with %v; %d were closed and %d are; %d seats were there and %d are",
					name, round/2, err, closed, nowClosed, present, nowPresent)
			}
		}
	}
}

func TestAnOrderWhoseAnswerIsLostDoesNotStopItsRun(t *testing.T) {
	for stop := 1; stop < 40; stop++ {
		c := newCluster()
		c.stopsIn, c.sendsTwice, c.meanwhile = stop, true, func() {}
		must(t, c.run(importing))
	}
}

func TestAJobThatIsOverIsDoneAgainOnlyIfThatIsInsistedOnOrAnotherHasCalledForIt(t *testing.T) {
	c := newCluster()
	must(t, c.run(importing))
	must(t, c.run(importing))
	c.put(firstSeat, "")
	for i := range 100 {
		must(t, c.run(kv.Job{Prefix: fmt.Append(nil, "other", i, ":")}))
	}
	must(t, c.run(kv.Job{Prefix: []byte("s:absent")}))
	if err := c.run(importing); !errors.Is(err, ErrRepeat) || c.has(firstSeat) {
		t.Fatalf("an import after a refund ends with %v", err)
	}
	must(t, c.with(importing, insist))
	must(t, c.run(deleting))
	c.put(firstSeat, "new")
	if err := c.run(deleting); !errors.Is(err, ErrRepeat) || !c.has(firstSeat) {
		t.Fatalf("a delete after a sale ends with %v", err)
	}
	must(t, c.with(deleting, insist))
	must(t, errors.Join(c.run(importing), c.run(kv.Job{Prefix: []byte("s")}), c.run(importing)))
	if _, n := c.count(); n != len(seats) {
		t.Errorf("an import after a wider delete leaves %d seats", n)
	}
}

func TestTheRunsThatAreRememberedTakeBoundedRoom(t *testing.T) {
	c := newCluster()
	for i := range 100 {
		must(t, c.run(kv.Job{Prefix: fmt.Appendf(nil, "%01000d", i)}))
	}
	for i, most := range []int{pastBytesAtHome, 1100, 1100} {
		if e, _ := c.keys[i].Get(kv.ClosuresName); len(e.Value) > most || len(kv.ReadClosures(e).Past) == 0 {
			t.Errorf("ensemble %d keeps %d bytes", i, len(e.Value))
		}
	}
}

func TestAnExportLetsInOnlyAReplayUntilItIsOpened(t *testing.T) {
	c := newCluster()
	admits := func(isReplay bool) bool {
		return !slices.ContainsFunc(seats, func(seat Item) bool {
			return !c.transact(ensembleOf(string(seat.Key)), func(tx *kv.Txn) {
				tx.Pass.Early = isReplay
				tx.Scan(0, 1, func(table.Entry) {})
				tx.Get(seat.Key)
			})
		})
	}
	c.halfDo(moving)
	if err := c.open("s:", false); !errors.Is(err, ErrUnfinished) || admits(true) {
		t.Fatalf("opening half a show ends with %v, or a replay is let in", err)
	}
	must(t, errors.Join(c.run(moving), c.run(moving)))
	if admits(false) || !admits(true) {
		t.Fatal("a client is let in, or a replay is not")
	}
	if must(t, c.open("s:", false)); !admits(false) {
		t.Error("it stays closed")
	}
}

// These are the bytes that release 0.5.0 stores for an import of the file 1 whose run 5 is changing keys, and has got past one item here.
func TestAJobThatTheLastReleaseLeftIsFinished(t *testing.T) {
	c := newCluster()
	c.seq = 10
	for _, keys := range c.keys {
		value := []byte{byte(table.ClosuresForm), 3, 2, 's', ':', 1, 0, 0, 0, 0, 0, 0, 0, 5, 1, 1, 0}
		keys.Apply(table.Entry{Key: kv.ClosuresName, Value: value, Version: 5, Kind: table.Pooled})
	}
	if c.put(firstSeat, "new") || !errors.Is(c.open("s:", false), ErrUnfinished) {
		t.Fatal("the prefix is not closed")
	}
	must(t, c.run(importing))
	if closed, n := c.count(); closed > 0 || n != len(seats) {
		t.Errorf("%d are closed, and %d seats are there", closed, n)
	}
}

func TestADeleteThatFoundNoKeysIsNotDoneTwiceEither(t *testing.T) {
	for _, lost := range []int{0, 1 << Home} {
		c := newCluster()
		must(t, c.with(deleting, (*Command).Dismiss))
		c.lose(lost, newCluster())
		c.put(firstSeat, "sold")
		if err := c.run(deleting); !errors.Is(err, ErrRepeat) || !c.has(firstSeat) {
			t.Errorf("the second ends with %v, after the ensembles %03b have lost data", err, lost)
		}
	}
}

func TestAPrefixIsNotCalledOpenWhileAWiderOneIsClosed(t *testing.T) {
	c := newCluster()
	must(t, errors.Join(c.run(kv.Job{Prefix: []byte("s:1")}), c.run(moving)))
	if err := c.open("s:1", false); !errors.Is(err, ErrNotClosed) {
		t.Errorf("opening it ends with %v", err)
	}
}
