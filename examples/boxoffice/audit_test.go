package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
)

// testPatience ends a test that hangs. It measures nothing.
const testPatience = time.Minute

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, try func() error) {
	t.Helper()
	deadline := time.Now().Add(testPatience)
	for {
		err := try()
		if err == nil || time.Now().After(deadline) {
			must(t, err)
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// background runs work until stop is called or the test ends.
func background(t *testing.T, work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { work(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// world is a cluster of real processes and a database, with what customers have been told.
type world struct {
	t        *testing.T
	cluster  *localCluster
	tutti    *client.Client
	postgres *postgresServer
	db       *sql.DB

	mu   sync.Mutex
	told []answer
}

type answer struct {
	order  Order
	isSold bool
}

func newWorld(t *testing.T) *world {
	w := &world{t: t, postgres: startPostgres(t)}
	var err error
	w.cluster, err = startCluster(tuttiBinary, t.TempDir())
	must(t, err)
	t.Cleanup(w.cluster.stop)
	w.tutti, err = client.Dial(t.Context(), client.Options{Addrs: w.cluster.addrs()})
	must(t, err)
	t.Cleanup(func() { w.tutti.Close() })
	w.db, err = openDatabase(t.Context(), w.postgres.url, "")
	must(t, err)
	t.Cleanup(func() { w.db.Close() })
	return w
}

func (w *world) tell(order Order, isSold bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.told = append(w.told, answer{order, isSold})
}

// keys returns the values under a prefix, with every write that was acknowledged before the call.
func (w *world) keys(prefix string) map[string]string {
	ctx, cancel := context.WithTimeout(w.t.Context(), testPatience)
	defer cancel()
	began := time.Now()
	mirror := Mirror{ensembles: map[int]map[string]client.Change{}}
	for event, err := range w.tutti.Watch(ctx, prefix) {
		must(w.t, err)
		mirror.apply(event)
		if event.AsOf.After(began) {
			break
		}
	}
	items, _ := mirror.copy()
	values := map[string]string{}
	for key, item := range items {
		values[key] = string(item.Value)
	}
	return values
}

// seats returns the values of the seats that are not free. It reads them, and so does not rely on a watch.
func (w *world) seats() map[string]string {
	values := map[string]string{}
	for _, block := range hall {
		items, err := w.tutti.MGet(w.t.Context(), block.allSeats()...)
		must(w.t, err)
		for _, item := range items {
			if item.Version != 0 {
				values[item.Key] = string(item.Value)
			}
		}
	}
	return values
}

func (w *world) customers() map[string]Customer {
	customers := map[string]Customer{}
	for key, value := range w.keys(customerPrefix) {
		var customer Customer
		must(w.t, json.Unmarshal([]byte(value), &customer))
		customers[strings.Trim(strings.TrimPrefix(key, customerPrefix), "{}")] = customer
	}
	return customers
}

// recorded returns the database's rows, by order.
func (w *world) recorded() map[string]Sale {
	rows, err := w.db.QueryContext(w.t.Context(), `SELECT id, customer, seats, price FROM orders`)
	must(w.t, err)
	sales := map[string]Sale{}
	for rows.Next() {
		var sale Sale
		var seats string
		must(w.t, rows.Scan(&sale.Order, &sale.Customer, &seats, &sale.Price))
		sale.Seats = strings.Fields(seats)
		if sales[sale.Order].Order != "" {
			w.t.Errorf("order %s is in the database twice", sale.Order)
		}
		sales[sale.Order] = sale
	}
	must(w.t, rows.Err())
	return sales
}

// awaitRest waits until nothing is held, and the outbox is empty.
func (w *world) awaitRest() {
	w.t.Helper()
	eventually(w.t, func() error {
		if pool, err := w.tutti.GetPool(w.t.Context(), floor.Pool); err != nil || pool.Held > 0 {
			return fmt.Errorf("the floor has %+v: %v", pool, err)
		}
		for seat, value := range w.seats() {
			if !strings.HasPrefix(value, sold) {
				return fmt.Errorf("%s is stranded as %s", seat, value)
			}
		}
		for key := range w.keys(outboxPrefix) {
			return fmt.Errorf("%s is not delivered", key)
		}
		return nil
	})
}

// audit checks that the seats, the customers, the database and the answers all tell the same story.
// It returns how many orders were sold.
func (w *world) audit() int {
	t := w.t
	t.Helper()
	w.awaitRest()
	seats := w.seats()
	recorded := w.recorded()
	unexplained := maps.Clone(seats)
	bought, standing := map[string]Order{}, 0
	for name, customer := range w.customers() {
		count := 0
		for _, order := range customer.Bought {
			bought[order.ID] = order
			sale := order.sale(name)
			count += len(sale.Seats)
			listPrice := 0
			for _, hold := range order.Holds {
				if hold.Standing {
					listPrice += hold.Count * floor.Price
					standing += hold.Count
					continue
				}
				listPrice += hold.Count * hall[hold.Block].Price
				for _, seat := range hold.keys() {
					if seats[seat] != sold+order.ID {
						t.Errorf("%s bought %s in order %s, but the seat says %q", name, seat, order.ID, seats[seat])
					}
					delete(unexplained, seat)
				}
			}
			if sale.Price != listPrice {
				t.Errorf("order %s cost £%d, not £%d", order.ID, sale.Price, listPrice)
			}
			if string(encode(recorded[order.ID])) != string(encode(sale)) {
				t.Errorf("the sale is %v, but the database has %v", sale, recorded[order.ID])
			}
			delete(recorded, order.ID)
		}
		if count > seatLimit {
			t.Errorf("%s has %d seats", name, count)
		}
	}
	if pool, err := w.tutti.GetPool(t.Context(), floor.Pool); err != nil || pool.Sold != int64(standing) || standing > floor.Capacity {
		t.Errorf("%d places on the floor were bought, and the pool has %+v: %v", standing, pool, err)
	}
	if len(unexplained) > 0 || len(recorded) > 0 {
		t.Errorf("nobody bought these seats: %v, or these rows of the database: %v", unexplained, recorded)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, told := range w.told {
		order, isSold := bought[told.order.ID]
		if isSold != told.isSold {
			t.Errorf("order %s: sold is %v, but its customer was told %v", told.order.ID, isSold, told.isSold)
		}
		if isSold && string(encode(order.Holds)) != string(encode(told.order.Holds)) {
			t.Errorf("a customer paid for %v, and got %v", told.order.Holds, order.Holds)
		}
		if isSold && order.Price != told.order.Price {
			t.Errorf("a customer paid £%d, and was charged £%d", told.order.Price, order.Price)
		}
	}
	_, refused, err := countOrders(t.Context(), w.db)
	if refused > 0 || err != nil {
		t.Errorf("the database has refused %d orders: %v", refused, err)
	}
	return len(bought)
}
