package basket

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/brightgate/tutti/lab/knownbug"
)

// runWatched has the prepares take one sync, and each later commit two. It returns when the request was decided.
func runWatched(t *testing.T, line string, sync, timeout, lasts time.Duration) (now time.Duration, placed bool) {
	r, _, _ := ParseAny(bytes.Fields([]byte(line)))
	c := NewCoordinator(r, [16]byte{}, timeout)
	for round := c.Start(); len(round) > 0; {
		var reply Reply
		vote := Vote{Lasts: lasts.Microseconds()}
		vote.AskForPlace(sync)
		switch reply.Body = vote.Append(nil); round[0].command {
		case OpenCommand:
			reply.Body = (&Ruling{Standing: Begun, Result: Result{Failed: TakesReservations}}).Append(nil)
		case PrepareCommand:
			now += sync
		case reserveToPlace:
			now += 2 * sync
		case PlaceCommand:
			now, placed, reply.Body = now+2*sync, true, new(Placing).Append(nil)
		case DecideCommand:
			return now + 2*sync, placed
		}
		var next []Step
		for _, s := range round {
			if s.command == CheckCommand {
				reply.Body = new(Vote).Append(nil)
			}
			next = append(next, c.Handle(s, reply, now)...)
		}
		round = next
	}
	t.Fatalf("with syncs of %v, %s is given up", sync, line)
	return now, placed
}

func TestARequestIsPlacedOnlyIfItCanSpareTheTime(t *testing.T) {
	const timeout, short = 1400 * time.Millisecond, 140 * time.Millisecond
	for _, each := range []struct {
		line         string
		lasts, limit time.Duration
	}{
		{"CAS.DO r SET a x SET b x", 0, timeout},
		{"MSET a x b x", 0, timeout},
		{"CAS.DO r IFEQ a ann PERSIST a DEL b", short, short},
		{"CAS.DO r SET a x PX 140 SET b x", short, timeout}, // Its next attempt would have longer.
	} {
		for sync := time.Millisecond; 3*sync < each.limit; sync += time.Millisecond {
			took, placed := runWatched(t, each.line, sync, timeout, each.lasts)
			if took >= each.limit || !placed && 9*sync < each.limit {
				t.Fatalf("with syncs of %v, %s takes %v, and placed is %t", sync, each.line, took, placed)
			}
		}
	}
}

// Subscribers hear nothing while such requests overlap, as the simulator's TestKnownS55 shows.
func TestKnownS87ARequestWithAShortTimeoutGoesUnplaced(t *testing.T) {
	var failure error
	if _, placed := runWatched(t, "CAS.DO r SET a x", 20*time.Millisecond, 150*time.Millisecond, 0); !placed {
		failure = errors.New("with syncs of 20 ms and a timeout of 150 ms, a request on a watched key is not placed")
	}
	knownbug.Expect(t, "S87", failure)
}
