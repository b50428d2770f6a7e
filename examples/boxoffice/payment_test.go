package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAPaymentBuysOnlyWhatWasShown(t *testing.T) {
	w := newWorld(t)
	ctx := t.Context()
	office := &Office{store: store{tutti: w.tutti}, holdTime: time.Hour}
	background(t, func(ctx context.Context) { _ = Consumer{store: office.store, db: w.db}.Run(ctx) })
	hold := func(block, count int) Quote {
		must(t, office.Hold(ctx, "ann", Hold{Block: block, Count: count}))
		customer, _, err := office.load(ctx, "ann")
		must(t, err)
		return customer.Order.quote()
	}
	wantRefused := func(what string, by *Office, shown Quote) {
		t.Helper()
		if err := by.Pay(ctx, "ann", shown); err != errChanged {
			t.Fatalf("paying for %s gave %v", what, err)
		}
	}

	first := hold(3, 1)
	second := hold(4, 2)
	wantRefused("what another tab has added to", office, first)
	wantRefused("an order's id alone", office, Quote{Order: second.Order})
	wantRefused("the right seats at another price", office, Quote{second.Order, second.Holds, first.Price})
	wantRefused("other seats at the right price", office, Quote{second.Order, first.Holds, second.Price})

	var third Quote
	overtaken := &Office{store: store{tutti: w.tutti, intercept: func(step string, request func() error) error {
		if strings.HasPrefix(step, "write") && third.Order == "" {
			third = hold(5, 1)
		}
		return request()
	}}}
	wantRefused("an order that grows between the payment's read and its write", overtaken, second)

	hall[3].Price *= 2
	err := office.Pay(ctx, "ann", third)
	hall[3].Price /= 2
	must(t, err)
	must(t, office.Pay(ctx, "ann", third))
	wantRefused("less than another tab has bought", office, first)
	w.audit()
	if sale := w.recorded()[third.Order]; sale.Price != 40+2*55+40 || len(sale.Seats) != 4 {
		t.Errorf("the database has %+v", sale)
	}
}

func TestAPageThatIsOutOfDateBuysNothing(t *testing.T) {
	w := newWorld(t)
	address := freeAddress(t)
	w.startPart("web", "-listen", address)
	w.startPart("consumer")
	b := openBrowser(t, address)
	b.missRefreshes()
	b.click("#seat-3-1-1")
	b.shows("#pay", "£40")
	customer := slices.Collect(maps.Keys(w.customers()))[0]
	otherTab := &Office{store: store{tutti: w.tutti}, holdTime: time.Hour}
	must(t, otherTab.Hold(t.Context(), customer, Hold{Block: 4, Count: 5}))

	b.click("#pay")
	b.shows("#message", "has changed")
	b.shows("#pay", "£315")
	b.shows("#bought", "^$")
	b.click("#agree")
	b.click("#pay")
	b.shows("#recorded", "^1$")
	w.audit()

	b.shows("#refusals", "^$")
	must(t, record(t.Context(), w.db, Sale{Order: "from another cluster", Seats: []string{hall[3].Seat(1, 1)}}))
	b.shows("#refused", "^1$")
}

func TestTheDatabaseRefusesASeatInTwoOrders(t *testing.T) {
	w := newWorld(t)
	for name, postgres := range map[string]string{"PostgreSQL": w.postgres.url, "SQLite": ""} {
		t.Run(name, func(t *testing.T) {
			ctx, file := t.Context(), filepath.Join(t.TempDir(), "orders.db")
			db, err := openDatabase(ctx, postgres, file)
			must(t, err)
			defer db.Close()
			const insert = `INSERT INTO orders VALUES ($1, 'ann', $2, 1)`
			_, err = db.Exec(insert, "old", "{A}:1 {A}:2")
			must(t, err)
			if _, err := db.Exec(insert, "by hand", "{A}:3 {A}:2"); err == nil {
				t.Error("another program could insert a seat twice")
			}

			var logged bytes.Buffer
			log.SetOutput(&logged)
			defer log.SetOutput(os.Stderr)
			// There are more clashes than workers, so they could hold up the others.
			const each = 2 * workers
			tutti := store{tutti: w.tutti}
			for i := range each {
				seat := fmt.Sprint("{B}:", i)
				for _, sale := range []Sale{{fmt.Sprint("clash", i), "bob", []string{seat, "{A}:1"}, 2}, {fmt.Sprint("sound", i), "cy", []string{seat}, 1}} {
					_, err := w.tutti.CompareAndSet(ctx, 0, outboxEntry(sale))
					must(t, err)
				}
			}
			stop := background(t, func(ctx context.Context) { _ = Consumer{store: tutti, db: db}.Run(ctx) })
			w.awaitRest()
			stop()
			must(t, record(ctx, db, Sale{"sound0", "cy", []string{"{B}:0"}, 1}))
			must(t, record(ctx, db, Sale{"clash0", "bob", []string{"{B}:0", "{A}:1"}, 2}))
			recorded, refused, err := countOrders(ctx, db)
			if recorded != 1+each || refused != each || err != nil {
				t.Errorf("%d orders are recorded and %d refused: %v", recorded, refused, err)
			}
			for i := range each {
				if !strings.Contains(logged.String(), fmt.Sprintf("SOLD TWICE: the database refuses order clash%d ", i)) {
					t.Errorf("the log lacks order clash%d", i)
				}
			}

			// A restored cluster has forgotten the first of these, and so has sold the second.
			for i, places := range []int{floor.Capacity - 1, 2, 1} {
				id := fmt.Sprint("standing", i)
				for range 2 {
					must(t, record(ctx, db, Sale{id, "di", Hold{ID: id, Standing: true, Count: places}.tickets(), 1}))
				}
			}
			if recorded, refused, err := countOrders(ctx, db); recorded != 3+each || refused != 1+each || err != nil {
				t.Errorf("with an oversold floor, %d orders are recorded and %d refused: %v", recorded, refused, err)
			}
		})
	}

	t.Run("a new cluster does not start beside old orders", func(t *testing.T) {
		office := startBoxOffice(t, "-postgres", w.postgres.url, "-listen", freeAddress(t))
		timer := time.AfterFunc(testPatience, func() { _ = office.cmd.Process.Signal(os.Interrupt) })
		defer timer.Stop()
		if office.cmd.Wait() == nil {
			t.Error("it ran")
		}
	})
}

// The payment's first copy gets no answer, and may have applied. So a proxy's refusal of the second settles nothing.
func TestThePageRepeatsAPaymentWhoseRepeatWasRefused(t *testing.T) {
	w := newWorld(t)
	address := freeAddress(t)
	w.startPart("web", "-listen", address, "-hold", "1h")
	w.startPart("consumer")
	awaitListening(t, address)
	b := openBrowser(t, address)
	b.click("#best")
	b.shows("#pay", "£")
	evaluate[bool](b, `{
		const send = window.fetch.bind(window);
		window.copies = 0;
		window.fetch = async (path, options) => {
			if (path === 'pay' && ++copies === 1) throw new TypeError('no answer');
			return path === 'pay' && copies === 2 ? new Response('', {status: 403}) : send(path, options);
		};
		true;
	}`)
	b.click("#pay")
	eventually(t, func() error {
		if evaluate[bool](b, "window.copies > 2") {
			return nil
		}
		if message := evaluate[string](b, "document.querySelector('#message').textContent"); strings.Contains(message, "would not take") {
			t.Fatalf("the page has given up, and says %q", message)
		}
		return errors.New("the payment has not been sent a third time")
	})
	b.shows("#tickets", "row")
}
