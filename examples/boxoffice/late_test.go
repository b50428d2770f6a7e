package main

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// lateHold is an order whose hold has run out, and a process that has been frozen since it wrote the wish.
type lateHold struct {
	*world
	office *Office
	wish   Wish
	order  Order
}

func newLateHold(t *testing.T, request Hold) lateHold {
	l := lateHold{world: newWorld(t)}
	l.office = &Office{store: store{tutti: l.tutti}, holdTime: time.Hour}
	var err error
	l.wish, err = l.office.makeWish(t.Context(), "ann", request)
	must(t, err)
	must(t, l.office.fulfil(t.Context(), "ann", l.wish))
	customer, _, err := l.office.load(t.Context(), "ann")
	must(t, err)
	l.order = *customer.Order

	// This is what the timer would do to the seats, and to the receipt of the script.
	for _, key := range append(l.order.Holds[0].keys(), "order:"+hall[request.Block].Name+":"+l.wish.Hold.ID) {
		eventually(t, func() error {
			_, err := l.tutti.Do(t.Context(), "DEL", key)
			return err
		})
	}
	return l
}

func (l lateHold) seats() (values []string) {
	items, err := l.office.read(l.t.Context(), l.order.Holds[0].keys()...)
	must(l.t, err)
	for _, item := range items {
		values = append(values, string(item.Value))
	}
	return values
}

// The frozen process asks for the best seats again, and gets some of the order's seats under the same id.
func TestALateHoldOfOtherSeatsHarmsNobodysSale(t *testing.T) {
	for _, ending := range []ending{pays, releases} {
		t.Run(string(ending), func(t *testing.T) {
			l, ctx := newLateHold(t, Hold{Count: 2}), t.Context()
			hold := l.order.Holds[0]
			must(t, l.office.Hold(ctx, "bob", Hold{Row: hold.Row, First: hold.First + 1, Count: 1}))
			bob, _, err := l.office.load(ctx, "bob")
			must(t, err)
			must(t, l.office.Pay(ctx, "bob", bob.Order.quote()))

			must(t, l.office.fulfil(ctx, "ann", l.wish))
			if seats := l.seats(); seats[0] != held+hold.ID {
				t.Fatalf("the late hold should have taken the first seat again, but they are %q", seats)
			}
			if ending == releases {
				must(t, l.office.Cancel(ctx, "ann", l.order.ID))
			} else if err := l.office.Pay(ctx, "ann", l.order.quote()); err != errEnded {
				t.Errorf("a payment for seats of which one is Bob's got %v", err)
			}
			if seats, want := l.seats(), []string{"", sold + bob.Order.ID}; !slices.Equal(seats, want) {
				t.Errorf("the seats are %q, and should be %q", seats, want)
			}
		})
	}
}

// A payment is frozen just before it reads the seats. The order is cancelled and forgotten, and a late hold takes them again.
func TestALatePaymentDoesNotPinALateHold(t *testing.T) {
	l, ctx := newLateHold(t, Hold{Row: 1, First: 1, Count: 2}), t.Context()
	hold, woken := l.order.Holds[0], false
	frozen := &Office{store: store{tutti: l.tutti, intercept: func(step string, request func() error) error {
		if !woken && strings.HasSuffix(step, hold.keys()[0]) {
			woken = true
			_, err := l.office.Settle(ctx, "ann")
			must(t, err)
			must(t, l.office.take(ctx, hold))
		}
		return request()
	}}}
	if err := frozen.Pay(ctx, "ann", l.order.quote()); err != errEnded || !woken {
		t.Fatalf("the payment got %v", err)
	}
	if seats := l.seats(); seats[0] != held+hold.ID {
		t.Errorf("the seats are %q, and no order leads to them", seats)
	}
}
