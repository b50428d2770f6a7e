package main

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/brightgate/tutti/client"
)

// missRefreshes keeps the page as it is between two looks at its order, when it knows nothing of other tabs.
func (b browser) missRefreshes() {
	evaluate[bool](b, `{
		const send = window.fetch.bind(window);
		window.fetch = (path, options) => path === 'account' && !order.hidden ? new Promise(() => {}) : send(path, options);
		true;
	}`)
}

func TestAPaymentIsFollowedUpAfterAReload(t *testing.T) {
	w := newWorld(t)
	address := freeAddress(t)
	w.startPart("", "-listen", address, "-hold", "1h")
	p := startProxy(t, address)
	b := openBrowser(t, p.address)
	reload := func() { must(t, chromedp.Do(b.ctx, chromedp.Navigate("http://"+p.address))) }
	b.click("#best")
	b.shows("#pay", "£190")
	p.during(t, proxyFault{"/pay", false}, func() { b.click("#pay") }, func() {
		reload()
		b.shows("aside", "not known yet whether your payment")
		b.shows("#till", "^$")
	})
	b.shows("#tickets", "seat 10.*seat 11")

	p.during(t, proxyFault{"/account", false}, reload, func() { b.shows("#working", "Looking up your tickets") })
	b.shows("#tickets", "seat 10.*seat 11")
	w.audit()
}

// Standing room has no place on the map, so only the account can show what has become of it.
func TestThePageFollowsWhatAnotherTabDoesWithItsOrder(t *testing.T) {
	w := newWorld(t)
	address := freeAddress(t)
	w.startPart("web", "-listen", address, "-hold", "1h")
	b := openBrowser(t, address)
	otherTab := &Office{store: store{tutti: w.tutti}, holdTime: time.Hour}
	hold := func() (string, Order) {
		evaluate[bool](b, "block.value = 'floor', true")
		b.click("#best")
		b.shows("#pay", "£50")
		name, customer := w.onlyCustomer()
		return name, *customer.Order
	}
	name, order := hold()
	must(t, otherTab.Cancel(t.Context(), name, order.ID))
	b.shows("#message", "has ended")
	name, order = hold()
	must(t, otherTab.Pay(t.Context(), name, order.quote()))
	b.shows("#tickets", "Standing")
	b.shows("#till", "^$")
}

// To a server whose clock is fast, the end that another has written seems to have passed.
func TestAServerWithAFastClockEndsNoHoldEarly(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	office := &Office{store: store{tutti: w.tutti}, holdTime: time.Hour}
	must(t, office.Hold(ctx, "ann", Hold{Count: 1}))
	ann, version, err := office.load(ctx, "ann")
	must(t, err)
	ann.Order.Ends = ann.Order.Ends.Add(-2 * time.Hour)
	_, err = w.tutti.CompareAndSet(ctx, 0, client.Item{Key: customerKey("ann"), Version: version, Value: ann.value("ann")})
	must(t, err)

	must(t, office.Hold(ctx, "ann", Hold{Block: 1, Count: 1}))
	order := w.customers()["ann"].Order
	if order.ID != ann.Order.ID {
		t.Fatal("her order was ended")
	}
	if left, err := w.tutti.Do(ctx, "PTTL", order.Holds[1].keys()[0]); err != nil || left.(int64) < time.Hour.Milliseconds()/2 {
		t.Errorf("her second hold has %v ms: %v", left, err)
	}
}
