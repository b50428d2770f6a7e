//go:build audit

package main

// The box office's page, in Chromium, behind a proxy that fails. It is judged by what the customer's account says afterwards.

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/chromedp/chromedp"
)

// A front is one customer's way to the web server. It has a port of its own, and gives her requests her cookie.
type front struct {
	*fan
	url     string
	cut     func() // breaks its connections
	browser context.Context
	fault   atomic.Pointer[func(path string) string] // "", "502", "lose" for the reply, or "slow"
}

func (o *shop) newFront(browser context.Context) (f *front, stop func()) {
	f = &front{fan: o.newFan(), browser: browser}
	onward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: o.webs[0].addr()})
	onward.ErrorLog = log.New(io.Discard, "", 0)
	server := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, in *http.Request) {
		in.Header.Set("Cookie", "customer="+f.name)
		fault := ""
		if pick := f.fault.Load(); pick != nil {
			fault = (*pick)(in.URL.Path)
		}
		switch fault {
		case "502":
			out.WriteHeader(http.StatusBadGateway)
		case "lose":
			onward.ServeHTTP(httptest.NewRecorder(), in)
			panic(http.ErrAbortHandler)
		case "slow":
			time.Sleep(d(700))
			fallthrough
		default:
			onward.ServeHTTP(out, in)
		}
	}))
	f.url, f.cut = server.URL, server.CloseClientConnections
	return f, func() { server.Listener.Close(); server.CloseClientConnections() }
}

// fail has the next few requests whose paths have a prefix go wrong.
func (f *front) fail(prefix, how string, times int64) {
	var n atomic.Int64
	fault := func(path string) string {
		if strings.HasPrefix(path, prefix) && n.Add(1) <= times {
			return how
		}
		return ""
	}
	f.fault.Store(&fault)
}

func (f *front) account() account { a, _ := f.insist("/account", struct{}{}); return a }

type tab struct{ context.Context }

func (f *front) open() tab {
	ctx, _ := chromedp.NewContext(f.browser)
	t := tab{ctx}
	t.run(chromedp.EmulateViewport(1440, 860), chromedp.Navigate(f.url))
	need(t.shows("status", "Live", 30*time.Second), "the page did not load")
	time.Sleep(d(300))
	return t
}
func (t tab) close() { chromedp.Cancel(t) }
func (t tab) run(actions ...chromedp.Action[chromedp.Void]) {
	err := chromedp.Do(t, actions...)
	need(err == nil, "the browser: %v", err)
}

// evaluate runs a script in which e is an element of the page.
func evaluate[T any](t tab, id, script string) T {
	x, err := chromedp.Run(t, chromedp.Evaluate[T](fmt.Sprintf("(e => %s)(document.getElementById(%q))", script, id)))
	need(err == nil, "the browser: %v", err)
	return x
}
func (t tab) text(id string) string {
	return evaluate[string](t, id, `e?.checkVisibility() ? e.innerText : ''`)
}
func (t tab) shows(id, part string, limit time.Duration) bool {
	return until(limit, func() bool { return strings.Contains(t.text(id), part) })
}
func (t tab) click(id string) {
	evaluate[bool](t, id, `e.dispatchEvent(new MouseEvent('click'))`)
}
func (t tab) hold(id string) {
	t.click(id)
	need(t.shows("holds", "row", 15*time.Second), "no seats were held")
}

// hammer clicks with the mouse where a button is now, whatever comes to be there. Each count is a click's place in a double-click.
func (t tab) hammer(id string, counts ...int) {
	at := evaluate[[]float64](t, id, `(r => [r.x + r.width / 2, r.y + r.height / 2])(e.getBoundingClientRect())`)
	for _, count := range counts {
		t.run(chromedp.MouseClickXY(at[0], at[1], chromedp.ClickCount(count)))
		time.Sleep(d(150))
	}
}

func browser(s *story) {
	path, err := exec.LookPath("chromium")
	if err != nil {
		logf("no Chromium, so the page is not checked")
		return
	}
	o := s.openShop(scenario{nodes: 5, ens: 16})
	defer o.close()
	need(o.awaitHall(o.add("web", "-hold", "10m")), "the box office did not start")
	must(os.MkdirAll(filepath.Join(s.home, "browser"), 0o700))
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Minute)
	defer cancel()
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.NoSandbox, chromedp.UserDataDir(filepath.Join(s.home, "browser")))...)
	defer cancel()
	ctx, cancel = chromedp.NewContext(ctx)
	defer cancel()
	tab{ctx}.run()
	try := func(f func(*front, tab)) {
		front, stop := o.newFront(ctx)
		defer stop()
		t := front.open()
		defer t.close()
		f(front, t)
		checked("P94", "visits in a browser", 1)
	}

	// Her order changes elsewhere, and she clicks on the old price: once, twice quickly, or again and again.
	for i, counts := range [][]int{{1}, {1, 2}, {1, 1, 1, 1, 1, 1, 1, 1}, {1, 1, 1, 1, 1, 1, 1, 1, 1, 1}} {
		try(func(f *front, t tab) {
			t.hold(fmt.Sprint("seat-5-1-", i+1))
			shown := f.account().Order
			if i == 3 { // she has asked for more here, and the answer is slow
				f.fail("/hold", "slow", 1)
				t.click("best")
			} else {
				f.cancel(shown.ID)
				f.insist("/hold", f.wish(hold{Block: 1, Count: seatLimit}))
			}
			t.hammer("pay", counts...)
			time.Sleep(time.Second)
			bought := f.account().Bought
			expect("P94", len(bought) == 0 || bought[0].quote().equal(shown.quote()), "in %s, %d clicks on a price of %d bought %+v", s.name, len(counts), shown.Price, bought)
		})
	}
	try(func(f *front, t tab) { // the control: clicks on an order that has not changed buy it
		t.hold("best")
		t.hammer("pay", 1, 2)
		expect("P94", t.shows("tickets", "row", 10*time.Second) && f.account().seats() == 2, "in %s, a double-click on Pay did not buy two seats", s.name)
	})
	try(func(f *front, t tab) {
		f.fail("/hold", "lose", 1)
		t.click("best")
		t.shows("holds", "row", 10*time.Second)
		time.Sleep(time.Second)
		n := f.account().seats()
		expect("P94", n == 2, "in %s, one click for two seats, whose reply was lost, held %d", s.name, n)
	})
	for _, how := range []string{"502", "lose"} {
		try(func(f *front, t tab) {
			t.hold("best")
			f.fail("/pay", how, 3)
			t.click("pay")
			told := t.shows("tickets", "row", 8*time.Second)
			bought := len(f.account().Bought) > 0
			expect("P94", told == bought && bought || !bought && t.text("message") != "", "in %s, 8 s after a payment met the fault %q the page says nothing true of it", s.name, how)
		})
	}
	try(func(f *front, t tab) {
		t.hold("seat-5-3-3")
		t.click("seat-5-3-3")
		expect("P94", !t.shows("message", "Somebody else", time.Second), "in %s, the page says that her own seat is somebody else's", s.name)
		f.fail("/", "502", never)
		f.cut()
		time.Sleep(2 * time.Second)
		f.fault.Store(nil)
		expect("P94", t.shows("status", "Live", 15*time.Second), "in %s, the map is not live 15 s after a proxy had failed", s.name)
	})
	try(func(f *front, t tab) {
		t.hold("best")
		for range 5 {
			defer f.open().close()
		}
		t.click("pay")
		expect("P94", t.shows("tickets", "row", 15*time.Second), "in %s, with six tabs open a payment had bought nothing after 15 s", s.name)
	})
}
