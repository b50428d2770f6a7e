package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// proxy stands between a browser and the web server, and fails the requests for one path.
type proxy struct {
	address string
	fault   atomic.Pointer[proxyFault]
	struck  atomic.Int64
}

type proxyFault struct {
	path string
	// isPassedOn is set if it is only the reply that is lost.
	isPassedOn bool
}

func startProxy(t *testing.T, web string) *proxy {
	awaitListening(t, web)
	p, onward := new(proxy), httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: web})
	server := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, in *http.Request) {
		fault := p.fault.Load()
		if fault == nil || !strings.HasPrefix(in.URL.Path, fault.path) {
			onward.ServeHTTP(out, in)
			return
		}
		defer p.struck.Add(1)
		if fault.isPassedOn {
			onward.ServeHTTP(httptest.NewRecorder(), in)
			panic(http.ErrAbortHandler)
		}
		out.WriteHeader(http.StatusBadGateway)
	}))
	t.Cleanup(server.Close)
	p.address = server.Listener.Addr().String()
	return p
}

// during has the fault strike three times after act, and then calls look and ends the fault.
func (p *proxy) during(t *testing.T, fault proxyFault, act, look func()) {
	t.Helper()
	p.struck.Store(0)
	p.fault.Store(&fault)
	act()
	eventually(t, func() error {
		if p.struck.Load() < 3 {
			return fmt.Errorf("the page does not ask for %s again", fault.path)
		}
		return nil
	})
	look()
	p.fault.Store(nil)
}

func (w *world) onlyCustomer() (string, Customer) {
	customers := w.customers()
	if len(customers) != 1 {
		w.t.Fatalf("the customers are %v", customers)
	}
	name := slices.Collect(maps.Keys(customers))[0]
	return name, customers[name]
}

func TestAChangedOrderIsBoughtOnlyWithNewConsent(t *testing.T) {
	w := newWorld(t)
	address := freeAddress(t)
	w.startPart("web", "-listen", address, "-hold", "1h")
	w.startPart("consumer")
	b := openBrowser(t, address)
	b.missRefreshes()
	b.click("#seat-3-1-1")
	b.shows("#pay", "£40")
	name, customer := w.onlyCustomer()
	otherTab := &Office{store: store{tutti: w.tutti}, holdTime: time.Hour}
	must(t, otherTab.Cancel(t.Context(), name, customer.Order.ID))
	must(t, otherTab.Hold(t.Context(), name, Hold{Block: 1, Count: 4}))

	// An impatient fan keeps clicking. The last click shows when the others have been dealt with.
	impatient := func(price string) {
		t.Helper()
		b.shows("#pay", price)
		for range 3 {
			b.clickNow("#pay")
		}
		b.click("#seat-1-1-10")
		b.shows("#message", "your own")
		b.shows("#bought", "^$")
	}
	b.click("#pay")
	b.shows("#pay", "£380")
	b.clickNow("#cancel")
	impatient("£380")
	b.click("#agree")
	must(t, otherTab.Hold(t.Context(), name, Hold{Block: 4, Count: 1}))
	b.click("#pay")
	impatient("£435")
	b.click("#agree")

	t.Log("her own change needs consent only if she clicks on the old price meanwhile")
	evaluate[bool](b, "document.getElementById('seat-3-1-1').dispatchEvent(new MouseEvent('click')), pay.click(), true")
	impatient("£475")
	b.click("#agree")
	b.click("#pay")
	b.shows("#recorded", "^1$")
	w.audit()
}

func TestThePageTellsTheTruthThroughABadProxy(t *testing.T) {
	w := newWorld(t)
	address := freeAddress(t)
	w.startPart("web", "-listen", address, "-hold", "1h")
	w.startPart("consumer")
	p := startProxy(t, address)
	b := openBrowser(t, p.address)

	t.Log("the replies to one click are lost")
	p.during(t, proxyFault{"/hold", true}, func() { b.click("#best") }, func() {
		b.shows("#message", "has not answered")
		b.clickNow("#best")
	})
	b.shows("#pay", "£190")

	t.Log("she clicks on her own seat")
	b.click("#seat-1-1-10")
	b.shows("#message", "your own")
	if seats := w.seats(); len(seats) != 2 {
		t.Fatalf("one wish for two seats holds %v", seats)
	}

	t.Log("her payment does not get through at first")
	p.during(t, proxyFault{"/pay", false}, func() { b.click("#pay") }, func() {
		b.shows("#message", "not known yet whether your payment")
		b.click("#seat-5-1-1")
	})
	b.shows("#tickets", "seat 10.*seat 11")
	b.shows("#message", "^$")

	t.Log("the seat that she asked for meanwhile takes the place of that order on the button")
	b.shows("#pay", "£40")
	b.shows("#consent", "has changed")
	b.click("#cancel")
	b.shows("#order", "^$")

	t.Log("the map comes back after the proxy has failed everything")
	p.during(t, proxyFault{"/", false}, func() {}, func() { b.shows("#status", "Reconnecting") })
	b.shows("#status", "Live")
	w.audit()
	b.showsSold(w.seats())
}

func TestAFanWithManyTabsCanPay(t *testing.T) {
	w := newWorld(t)
	address := freeAddress(t)
	w.startPart("web", "-listen", address, "-hold", "1h")
	b := openBrowser(t, address)
	b.click("#best")
	b.shows("#pay", "£190")
	for range 7 {
		ctx, cancel := chromedp.NewContext(b.ctx)
		defer cancel()
		defer time.AfterFunc(testPatience, cancel).Stop()
		must(t, chromedp.Do(ctx, chromedp.EmulateViewport(1440, 860), chromedp.Navigate("http://"+address)))
		b = browser{t, ctx}
		b.shows("#status", "Live")
	}
	b.shows("#pay", "£190")
	b.click("#pay")
	b.shows("#tickets", "row")
}

func TestCopiesOfARequestHoldItsSeatsOnce(t *testing.T) {
	w := newWorld(t)
	ctx := t.Context()
	office := &Office{store: store{tutti: w.tutti}, holdTime: time.Hour}
	copies := func(name string, request Hold, want error, seats int) {
		t.Helper()
		var requests sync.WaitGroup
		for range 8 {
			requests.Go(func() {
				if err := office.Hold(ctx, name, request); err != want {
					t.Errorf("a copy of %+v gave %v", request, err)
				}
			})
		}
		requests.Wait()
		if got := w.seats(); len(got) != seats {
			t.Fatalf("after %+v these seats are taken: %v", request, got)
		}
	}
	best, chosen := Hold{ID: "first", Count: 2}, Hold{ID: "second", Block: 1, Row: 3, First: 3, Count: 1}
	copies("ann", best, nil, 2)
	copies("ann", chosen, nil, 3)
	copies("bob", chosen, errTaken, 3) // Her request's id gives him nothing.
	copies("ann", Hold{Block: 1, Row: 3, First: 2, Count: 2}, errOwnSeat, 3)
	tooMany := Hold{ID: "third", Count: 4}
	copies("ann", tooMany, errLimit, 3)
	ann, _, err := office.load(ctx, "ann")
	must(t, err)
	must(t, office.Cancel(ctx, "ann", ann.Order.ID))
	copies("ann", best, nil, 0)
	copies("ann", tooMany, errLimit, 0)
	copies("bob", chosen, errTaken, 0)
}

func TestACopyOfAForgottenRequestHoldsNothing(t *testing.T) {
	w := newWorld(t)
	ctx := t.Context()
	office := &Office{store: store{tutti: w.tutti}, holdTime: time.Hour}
	first := Hold{ID: "first", Count: 2}
	must(t, office.Hold(ctx, "ann", first))
	ann, _, err := office.load(ctx, "ann")
	must(t, err)
	must(t, office.Cancel(ctx, "ann", ann.Order.ID))
	for i := 1; i <= 2*keptWishes; i++ {
		// The first of these holds a seat, and the others are refused as asking for her own.
		if err := office.Hold(ctx, "ann", Hold{ID: fmt.Sprint(i), After: i, Row: 3, First: 3, Count: 1}); err != nil && err != errOwnSeat {
			t.Fatalf("request %d, from a page that is up to date, gave %v", i, err)
		}
		if err := office.Hold(ctx, "ann", first); len(w.seats()) != 1 || err != nil && err != errStale {
			t.Fatalf("after %d more requests a copy gave %v, and these seats are taken: %v", i, err, w.seats())
		}
	}
}

func TestStandingRoomSellsOutAndComesBack(t *testing.T) {
	w := newWorld(t)
	ctx := t.Context()
	office := &Office{store: store{tutti: w.tutti}, holdTime: time.Hour}
	background(t, func(ctx context.Context) { _ = Consumer{store: office.store, db: w.db}.Run(ctx) })
	five := Hold{Standing: true, Count: 5}
	var fans sync.WaitGroup
	for i := range 60 {
		fans.Go(func() {
			if err := office.Hold(ctx, fmt.Sprint("fan", i), five); err != nil && err != errNoRoom {
				t.Error(err)
			}
		})
	}
	fans.Wait()
	winners := w.customers()
	maps.DeleteFunc(winners, func(_ string, c Customer) bool { return c.Order == nil })
	if 5*len(winners) != floor.Capacity {
		t.Fatalf("%d fans hold five places each", len(winners))
	}
	for i, name := range slices.Sorted(maps.Keys(winners)) {
		if order := winners[name].Order; i == 0 {
			must(t, office.Drop(ctx, name, order.ID, order.Holds[0]))
		} else {
			must(t, office.Pay(ctx, name, order.quote()))
		}
	}
	must(t, (&Office{store: office.store, holdTime: time.Second}).Hold(ctx, "dawdler", five))
	eventually(t, func() error { return office.Hold(ctx, "last", five) })
	must(t, office.Pay(ctx, "last", w.customers()["last"].Order.quote()))
	if orders := w.audit(); orders != len(winners) {
		t.Errorf("%d orders were sold", orders)
	}
}

// Whatever cuts a request short, and however many are under way, a customer's seats are counted.
func TestOneCustomerKeepsNoMoreThanHerLimitOffSale(t *testing.T) {
	w := newWorld(t)
	ctx := t.Context()
	sound := &Office{store: store{tutti: w.tutti}, holdTime: time.Hour}
	for last := range 8 {
		name, before := fmt.Sprint("eve", last), len(w.seats())
		for range 4 {
			steps := 0
			cutShort := &Office{holdTime: time.Hour, store: store{tutti: w.tutti, intercept: func(_ string, request func() error) error {
				if steps++; steps > last {
					return context.Canceled
				}
				return request()
			}}}
			_ = cutShort.Hold(ctx, name, Hold{Block: 4, Count: 3})
			customer, _, err := sound.load(ctx, name)
			if must(t, err); customer.Order != nil {
				must(t, sound.Cancel(ctx, name, customer.Order.ID))
			}
		}
		if taken := len(w.seats()) - before; taken > seatLimit {
			t.Errorf("with requests that end after %d steps, one customer keeps %d seats off sale", last, taken)
		}
	}
}

func TestAFullClusterLetsOrdersFinish(t *testing.T) {
	t.Setenv("TUTTI_MEMORY_LIMIT", "8MiB")
	w := newWorld(t)
	ctx := t.Context()
	office := &Office{store: store{tutti: w.tutti}, holdTime: time.Hour}
	orders := map[string]Order{}
	for _, name := range []string{"ann", "bob"} {
		must(t, office.Hold(ctx, name, Hold{Block: 0, Count: 2}))
		must(t, office.Hold(ctx, name, Hold{Block: 1, Count: 3}))
		must(t, office.Hold(ctx, name, Hold{Standing: true, Count: 1}))
		customer, _, err := office.load(ctx, name)
		must(t, err)
		orders[name] = *customer.Order
	}
	// The cluster has to stay full when the orders have given a little back.
	fill := func() {
		eventually(t, func() error {
			for _, tag := range []string{"A", "B", "floor", "ann", "bob"} {
				_, err := w.tutti.Do(ctx, "SET", fmt.Sprintf("filler:{%s}:%d", tag, time.Now().UnixNano()), strings.Repeat("x", 200<<10))
				if refusalIfFull(err) != errFull {
					return fmt.Errorf("the cluster is not full: %v", err)
				}
			}
			return nil
		})
	}
	fill()
	if err := office.Hold(ctx, "ann", Hold{Block: 0, Count: 1}); err != errFull {
		t.Errorf("a new hold gave %v", err)
	}
	must(t, office.Pay(ctx, "ann", orders["ann"].quote()))
	w.tell(orders["ann"], true)
	fill()
	must(t, office.Cancel(ctx, "bob", orders["bob"].ID))
	background(t, func(ctx context.Context) { _ = Consumer{store: office.store, db: w.db}.Run(ctx) })
	w.audit()
}

func TestSellingStartsWhileTheDatabaseIsDown(t *testing.T) {
	w := newWorld(t)
	address := freeAddress(t)
	_ = w.postgres.end(syscall.SIGQUIT)
	w.startPart("", "-listen", address, "-hold", "1h")
	awaitListening(t, address)

	stalled, err := net.Dial("tcp", address)
	must(t, err)
	defer stalled.Close()
	fmt.Fprint(stalled, "POST /hold HTTP/1.1\r\nHost: x\r\nContent-Length: 100\r\n\r\n{")

	fan := Crowd{URL: "http://" + address}
	account, err := fan.post(t.Context(), "ann", "/hold", Request{Hold: Hold{Count: 2}})
	must(t, err)
	_, err = fan.post(t.Context(), "ann", "/pay", Request{Quote: account.Order.quote()})
	must(t, err)
	w.postgres.start()
	eventually(t, w.db.Ping)
	if w.audit() != 1 {
		t.Error("the order was not sold")
	}

	t.Log("a request whose body never comes is given up")
	must(t, stalled.SetDeadline(time.Now().Add(testPatience)))
	_, err = io.Copy(io.Discard, stalled)
	must(t, err)
}

func TestKillingTheBoxOfficeLeavesNoProcess(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells a process that its parent has died")
	}
	dir, address := t.TempDir(), freeAddress(t)
	t.Setenv("TMPDIR", dir)
	office := startBoxOffice(t, "-listen", address, "-fans", "0")
	awaitListening(t, address)
	// Each of its processes is run from its temporary directory.
	children := func() (pids []int) {
		entries, _ := os.ReadDir("/proc")
		for _, entry := range entries {
			var pid int
			command, _ := os.ReadFile("/proc/" + entry.Name() + "/cmdline")
			if _, err := fmt.Sscan(entry.Name(), &pid); err == nil && strings.HasPrefix(string(command), dir) {
				pids = append(pids, pid)
			}
		}
		return pids
	}
	defer func() {
		for _, pid := range children() {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
	}()
	if len(children()) != 6 {
		t.Fatalf("it runs the processes %v", children())
	}
	office.signal(syscall.SIGKILL)
	eventually(t, func() error {
		if left := children(); len(left) > 0 {
			return fmt.Errorf("the processes %v are left", left)
		}
		return nil
	})
}
