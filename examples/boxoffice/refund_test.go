package main

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestTicketsThatAreRefundedAsTheManualSaysCanBeSoldAgain(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	realFloor := floor
	floor.Capacity = 2
	t.Cleanup(func() { floor = realFloor })
	manual, err := os.ReadFile("../../docs/orders.md")
	must(t, err)
	statements := regexp.MustCompile("(?s)```sql(.*?)```").FindStringSubmatch(string(manual))
	if statements == nil {
		t.Fatal("the manual has no SQL for a refund")
	}

	office := &Office{store: store{tutti: w.tutti}, holdTime: time.Hour}
	buy := func(name string) Order {
		must(t, office.Hold(ctx, name, Hold{Row: 1, First: 1, Count: 1}))
		must(t, office.Hold(ctx, name, Hold{Standing: true, Count: floor.Capacity}))
		order := *w.customers()[name].Order
		must(t, office.Pay(ctx, name, order.quote()))
		must(t, record(ctx, w.db, order.sale(name)))
		return order
	}
	first := buy("ann")
	refund := func() {
		_, err := w.db.Exec(strings.ReplaceAll(statements[1], "'ORDER'", "'"+first.ID+"'"))
		must(t, err)
		_, err = w.tutti.Do(ctx, "DELIFEQ", first.Holds[0].keys()[0], sold+first.ID)
		must(t, err)
		claim, err := w.tutti.Get(ctx, first.Holds[1].keys()[0])
		must(t, err)
		must(t, w.tutti.CompareAndDelete(ctx, claim))
	}
	refund()
	must(t, record(ctx, w.db, first.sale("ann"))) // as a consumer that had been frozen would
	second := buy("bob")
	refund()

	var tickets, standing int
	must(t, w.db.QueryRow(`SELECT (SELECT count(*) FROM tickets WHERE order_id = $1), sold FROM standing`, second.ID).Scan(&tickets, &standing))
	if seat := w.seats()[second.Holds[0].keys()[0]]; tickets != 3 || standing != 2 || seat != sold+second.ID {
		t.Errorf("the second order has %d tickets, %d places are counted, and the seat says %q", tickets, standing, seat)
	}
}
