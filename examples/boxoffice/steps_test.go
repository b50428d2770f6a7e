package main

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
)

const (
	shortHold   = 3 * time.Second
	forComeback = "kept for the customer's next order"
)

// An ending is what a customer does with her holds.
type ending string

const (
	pays     ending = "pays"
	releases ending = "releases"
	paysLate ending = "pays-late" // after the last hold has run out
)

// A fault strikes a journey at one step, which is one request to Tutti or the database.
type fault string

const (
	crash       fault = "crash"
	wakesBeside fault = "wakes-beside" // it freezes, and wakes just as rivals and the consumer begin
	wakesAfter  fault = "wakes-after"  // it freezes, and wakes when all else is at rest
	lostRequest fault = "lost-request"
	lostReply   fault = "lost-reply"
)

// A journey takes one order from its first hold to the database, in blocks of its own.
type journey struct {
	ending ending
	fault  fault
	step   int
	block  int

	steps  int           // how many it has begun
	struck chan struct{} // closed when it has frozen, crashed or ended
	wake   func()
}

func (j *journey) name() string { return fmt.Sprintf("%s-%s-%d", j.ending, j.fault, j.step) }

func newJourney(e ending, f fault, step int) *journey {
	j := &journey{ending: e, fault: f, step: step, block: len(hall), struck: make(chan struct{})}
	hall = append(hall, newBlock(j.name()+"-a", "", 2, 2, 10), newBlock(j.name()+"-b", "", 1, 2, 20),
		newBlock(j.name()+"-c", forComeback, 1, 2, 30))
	return j
}

func (j *journey) start(w *world, running *sync.WaitGroup) {
	strike := sync.OnceFunc(func() { close(j.struck) })
	frozen, wake := context.WithCancel(w.t.Context())
	j.wake = wake
	intercept := func(step string, request func() error) error {
		j.steps++
		if j.steps != j.step {
			return request()
		}
		strike()
		canBeLost := !strings.HasPrefix(step, "read") && step != "insert the sale"
		switch {
		case j.fault == crash:
			runtime.Goexit()
		case j.fault == wakesBeside || j.fault == wakesAfter:
			<-frozen.Done()
		case j.fault == lostRequest && canBeLost:
			return client.ErrUnknown
		case j.fault == lostReply && canBeLost:
			_ = request()
			return client.ErrUnknown
		}
		return request()
	}
	running.Go(func() {
		defer strike()
		err := j.run(w, store{tutti: w.tutti, intercept: intercept})
		if err != nil && !errors.As(err, new(Refusal)) {
			w.t.Errorf("%s: %v", j.name(), err)
		}
	})
}

func (j *journey) run(w *world, faulty store) error {
	ctx := w.t.Context()
	office := &Office{store: faulty, holdTime: shortHold}
	wishes := []Hold{{Block: j.block, Count: 2}, {Block: j.block, Row: 2, First: 1, Count: 1}, {Standing: true, Count: 2}, {Block: j.block + 1, Count: 1}}
	for _, wish := range wishes {
		if err := office.Hold(ctx, j.name(), wish); err != nil {
			return err
		}
	}
	customer, _, err := store{tutti: w.tutti}.load(ctx, j.name())
	if err != nil || customer.Order == nil {
		return err
	}
	if err := office.Drop(ctx, j.name(), customer.Order.ID, customer.Order.Holds[0]); err != nil {
		return err
	}
	if customer, _, err = office.Account(ctx, j.name()); err != nil || customer.Order == nil {
		return err
	}
	order := *customer.Order

	switch j.ending {
	case releases:
		return office.Cancel(ctx, j.name(), order.ID)
	case paysLate:
		last := order.Holds[len(order.Holds)-1]
		if _, err := w.tutti.Do(ctx, "DELIFEQ", last.keys()[0], held+last.ID); err != nil {
			return err
		}
	}
	err = office.Pay(ctx, j.name(), order.quote())
	if err == nil || err == errEnded {
		w.tell(order, err == nil)
	}
	if err != nil {
		return err
	}
	entry, err := w.tutti.Get(ctx, outboxEntry(order.sale(j.name())).Key)
	if err != nil || entry.Version == 0 {
		return err
	}
	return Consumer{store: faulty, db: w.db}.deliver(ctx, client.Change{Key: entry.Key, Value: entry.Value, Version: entry.Version})
}

// buyBlock has a customer buy all the rows of a block that are free.
func buyBlock(w *world, name string, block int) {
	ctx := w.t.Context()
	office := &Office{store: store{tutti: w.tutti}, holdTime: shortHold}
	for row := range hall[block].Rows {
		_ = office.Hold(ctx, name, Hold{Block: block, Row: row + 1, First: 1, Count: 2})
	}
	customer, _, _ := office.load(ctx, name)
	if customer.Order != nil && office.Pay(ctx, name, customer.Order.quote()) == nil {
		w.tell(*customer.Order, true)
	}
}

func rivalsBuyAll(w *world, name string) {
	var rivals sync.WaitGroup
	for block := range hall {
		if hall[block].Title != forComeback {
			rivals.Go(func() { buyBlock(w, fmt.Sprint(name, block), block) })
		}
	}
	rivals.Wait()
}

// TestAFaultAtEveryStep strikes one order at each step with each fault, all at once, and only then
// starts the consumer. In a long outage every timer runs out first, and rivals buy
// whatever that frees.
func TestAFaultAtEveryStep(t *testing.T) {
	t.Run("short outage", func(t *testing.T) { strikeEveryStep(t, false) })
	t.Run("long outage", func(t *testing.T) { strikeEveryStep(t, true) })
}

func strikeEveryStep(t *testing.T, isLong bool) {
	w := newWorld(t)
	realHall, realFloor := hall, floor
	hall, floor.Capacity = nil, 10_000
	t.Cleanup(func() { hall, floor = realHall, realFloor })

	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	journeys := map[string]*journey{}
	for _, ending := range []ending{pays, releases, paysLate} {
		rehearsal := newJourney(ending, "", 0)
		rehearsal.start(w, &running)
		running.Wait()
		t.Logf("a customer who %s takes %d steps", ending, rehearsal.steps)
		for step := range rehearsal.steps {
			for _, fault := range []fault{crash, wakesBeside, wakesAfter, lostRequest, lostReply} {
				j := newJourney(ending, fault, step+1)
				journeys[j.name()] = j
			}
		}
	}
	if len(w.recorded()) != 1 {
		t.Fatalf("without faults one order should be sold, but the database has %v", w.recorded())
	}
	for _, j := range journeys {
		j.start(w, &running)
	}
	for _, j := range journeys {
		<-j.struck
	}
	t.Logf("%d journeys have been struck", len(journeys))
	struck := time.Now()
	if isLong {
		time.Sleep(shortHold + time.Second)
		rivalsBuyAll(w, "early-rival-")
	}

	for _, j := range journeys {
		if j.fault == wakesBeside {
			j.wake()
		}
	}
	rivalsBuyAll(w, "rival-")
	background(t, func(ctx context.Context) { _ = Consumer{store: store{tutti: w.tutti}, db: w.db}.Run(ctx) })
	w.awaitRest()
	if isLong {
		rivalsBuyAll(w, "late-rival-")
		time.Sleep(patience - time.Since(struck)) // so that a fast machine tries as long a freeze as a slow one
	}
	for _, j := range journeys {
		running.Go(func() {
			if j.fault == wakesAfter { // its customer has come back meanwhile, and bought something else
				buyBlock(w, j.name(), j.block+2)
			}
			j.wake()
		})
	}
	running.Wait()
	t.Logf("%d orders were sold", w.audit())
}

func TestTheLimitHoldsWhenACustomerRacesHerself(t *testing.T) {
	w := newWorld(t)
	ctx := t.Context()
	office := &Office{store: store{tutti: w.tutti}, holdTime: time.Hour} // so no timer tidies up
	background(t, func(ctx context.Context) { _ = Consumer{store: office.store, db: w.db}.Run(ctx) })

	// race asks for a pair of seats in each of many tabs, and then pays in all of them.
	race := func(tabs int) int64 {
		var granted atomic.Int64
		var requests sync.WaitGroup
		for tab := range tabs {
			requests.Go(func() {
				err := office.Hold(ctx, "ann", Hold{Block: tab % len(hall), Count: 2})
				if err == nil {
					granted.Add(2)
				} else if err != errLimit {
					t.Error(err)
				}
			})
		}
		requests.Wait()
		customer, _, err := office.load(ctx, "ann")
		must(t, err)
		if customer.Order == nil {
			return 0
		}
		for range tabs {
			requests.Go(func() { w.tell(*customer.Order, office.Pay(ctx, "ann", customer.Order.quote()) == nil) })
		}
		requests.Wait()
		return granted.Load()
	}
	got := [3]int64{race(1), race(40), race(40)}
	if got != [3]int64{2, seatLimit - 2, 0} {
		t.Errorf("three rounds got %v seats", got)
	}
	if w.audit() != 2 {
		t.Error("two orders should have been sold")
	}
}
