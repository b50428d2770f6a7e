package succession

import (
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/lease"
)

const firstRest = time.Second

var (
	start = mono.Time(time.Hour)

	fit     = lease.Neighbour{Up: true, Fit: true}
	unfit   = lease.Neighbour{Up: true}
	aside   = lease.Neighbour{Up: true, Aside: true}
	overdue = lease.Neighbour{Up: true, Overdue: true}
)

func TestWhoStandsInWhichOrder(t *testing.T) {
	for _, c := range []struct {
		name  string
		field Field
		// held lists those that have had the turn, one after another.
		held, want Order
	}{
		{"the fixed order", Field{Members: []Member{{3, fit, true}, {1, fit, true}, {2, fit, true}}}, nil, Order{3, 1, 2}},
		{"the unfit and the leaving stand late", Field{Members: []Member{{1, unfit, true}, {2, fit, false}, {3, fit, true}}}, nil, Order{3, 1, 2}},
		{"the silent and those set aside do not stand", Field{Members: []Member{{1, overdue, true}, {2, aside, true}, {3, unfit, true}}}, nil, Order{3}},
		{"one set aside stands if nobody else can", Field{Members: []Member{{1, overdue, true}, {2, aside, true}}}, nil, Order{2}},
		{"or after a long outage", Field{Members: []Member{{1, aside, true}, {2, fit, true}}, Desperate: true}, nil, Order{2, 1}},
		{"those that rest stand later, and the holder last", Field{Members: []Member{{1, fit, true}, {2, fit, true}, {3, unfit, true}}}, Order{2, 1}, Order{3, 2, 1}},
	} {
		var turns Turns
		for _, id := range c.held {
			turns.Give(id, start, start, firstRest)
		}
		if got := turns.Order(c.field, start); !slices.Equal(got, c.want) {
			t.Errorf("%s: the order is %v, not %v", c.name, got, c.want)
		}
	}
}

func TestARestDoublesUpToALimitAndIsForgotten(t *testing.T) {
	var turns Turns
	now := start
	fail := func() time.Duration {
		turns.Give(1, now, now, firstRest)
		turns.Give(2, now, now, firstRest)
		return turns.RestsUntil(1, now).Sub(now)
	}
	for _, times := range []time.Duration{1, 2, 4, 8, 16, 32, 32} {
		rest := fail()
		if rest != times*firstRest {
			t.Fatalf("it rests for %v, not %v", rest, times*firstRest)
		}
		now = now.Add(rest)
	}
	now = now.Add(64 * firstRest)
	if rest := fail(); rest != firstRest {
		t.Errorf("long after its last rest, it rests for %v", rest)
	}
	turns.Forgive()
	if turns.RestsUntil(1, now) != now {
		t.Error("it still rests after it was forgiven")
	}
}

func TestOnlyLostCampaignsUseUpTokens(t *testing.T) {
	var pace Pace
	for range 10 * campaignBurst {
		if !pace.Take(start, true) {
			t.Fatal("a node that wins every campaign is held back")
		}
		pace.Refund()
	}
	taken := 0
	for pace.Take(start, true) {
		taken++
	}
	if taken != campaignBurst || !pace.Take(start.Add(TokenEvery), true) {
		t.Errorf("it got %d tokens at once, or none after a wait", taken)
	}
}
