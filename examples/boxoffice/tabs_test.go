package main

import (
	"net/http"
	"testing"
	"time"
)

// readyToPay has a fan hold two seats, in a browser behind a proxy.
func readyToPay(t *testing.T) (*world, *proxy, browser) {
	w := newWorld(t)
	address := freeAddress(t)
	w.startPart("web", "-listen", address, "-hold", "1h")
	p := startProxy(t, address)
	b := openBrowser(t, p.address)
	b.click("#best")
	b.shows("#pay[aria-disabled=false]", "£190")
	return w, p, b
}

func TestAPageThatCannotSeeItsOrderOffersNoPayment(t *testing.T) {
	w, p, b := readyToPay(t)

	p.fault.Store(&proxyFault{"/account", false})
	name, customer := w.onlyCustomer()
	otherTab := &Office{store: store{tutti: w.tutti}, holdTime: time.Hour}
	must(t, otherTab.Pay(t.Context(), name, customer.Order.quote()))
	b.shows("#working", "may have been paid")
	b.shows("#pay[aria-disabled=true]", "£190")

	p.fault.Store(nil)
	b.shows("#tickets", "row")
	b.shows("#working", "^$")
}

func TestAPaymentInDoubtThatHasFailedSaysSo(t *testing.T) {
	w, p, b := readyToPay(t)
	name, customer := w.onlyCustomer()
	otherTab := &Office{store: store{tutti: w.tutti}, holdTime: time.Hour}
	p.during(t, proxyFault{"/pay", false}, func() { b.click("#pay") }, func() {
		b.shows("#message", "not known yet")
		must(t, otherTab.Cancel(t.Context(), name, customer.Order.ID))
	})
	b.shows("#message", "has ended.*payment did not go through")
}

// A cookie that came with a slow answer would replace the one under which another tab had held seats meanwhile.
func TestAFanGetsHerCookieBeforeAnythingWaitsForTheCluster(t *testing.T) {
	w := newWorld(t)
	address := freeAddress(t)
	w.startPart("web", "-listen", address)
	awaitListening(t, address)
	reply, err := http.Get("http://" + address + "/hall")
	must(t, err)
	reply.Body.Close()
	if cookies := reply.Cookies(); len(cookies) != 1 || cookies[0].Name != "customer" {
		t.Errorf("the cookies are %v", cookies)
	}
}

func TestARefusalDoesNotReplaceTheNewsThatAPaymentHasFailed(t *testing.T) {
	w, p, b := readyToPay(t)
	name, customer := w.onlyCustomer()
	office := &Office{store: store{tutti: w.tutti}, holdTime: time.Hour}
	must(t, office.Hold(t.Context(), "rival", Hold{Block: 3, Row: 1, First: 1, Count: 1}))
	p.during(t, proxyFault{"/pay", false}, func() { b.click("#pay") }, func() {
		b.click("#seat-3-1-1")
		must(t, office.Cancel(t.Context(), name, customer.Order.ID))
	})
	b.shows("#message", "payment did not go through.*Somebody else")
}

func TestTheNewsThatAPaymentHasFailedGoesWhenAnotherTabPays(t *testing.T) {
	w, p, b := readyToPay(t)
	name, _ := w.onlyCustomer()
	otherTab := &Office{store: store{tutti: w.tutti}, holdTime: time.Hour}
	p.during(t, proxyFault{"/pay", false}, func() { b.click("#pay") }, func() {
		must(t, otherTab.Hold(t.Context(), name, Hold{Block: 3, Count: 1}))
	})
	b.shows("#message", "payment did not go through")
	must(t, otherTab.Pay(t.Context(), name, w.customers()[name].Order.quote()))
	b.shows("#tickets", "row")
	b.shows("#message", "^$")
}
