package main

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestAPaidOrdersLinkNeverSaysThatThereIsNoSuchOrder(t *testing.T) {
	w := newWorld(t)
	address := freeAddress(t)
	w.startPart("web", "-listen", address)
	awaitListening(t, address)
	office := &Office{store: store{tutti: w.tutti}, holdTime: time.Hour}
	must(t, office.Hold(t.Context(), "ann", Hold{Count: 1}))
	order := w.customers()["ann"].Order
	must(t, office.Pay(t.Context(), "ann", order.quote()))
	says := func(id, want string) {
		t.Helper()
		eventually(t, func() error {
			reply, err := http.Get("http://" + address + "/orders/" + id)
			must(t, err)
			defer reply.Body.Close()
			text, _ := io.ReadAll(reply.Body)
			if id == order.ID && reply.StatusCode == http.StatusNotFound {
				t.Fatalf("the paid order's link says %q", text)
			} else if !strings.Contains(string(text), want) {
				return fmt.Errorf("the link says %q, want %q", text, want)
			}
			return nil
		})
	}
	says(order.ID, "is paid for")
	says("unknown", "No order")

	signalMost := func(signal syscall.Signal) {
		for _, node := range w.cluster.addrs()[:3] {
			w.signalNode(node, signal)
		}
	}
	signalMost(syscall.SIGSTOP)
	says(order.ID, "is paid for")
	says("unknown", "cannot be looked up")
	signalMost(syscall.SIGCONT)
	w.startPart("consumer")
	says(order.ID, "paid £")
}

func TestNoKeyHasAFansCookie(t *testing.T) {
	w := newWorld(t)
	address := freeAddress(t)
	w.startPart("web", "-listen", address)
	awaitListening(t, address)
	const secret = "her-secret"
	request, err := http.NewRequest(http.MethodPost, "http://"+address+"/hold", strings.NewReader(`{"Hold": {"Count": 1}}`))
	must(t, err)
	request.AddCookie(&http.Cookie{Name: "customer", Value: secret})
	reply, err := http.DefaultClient.Do(request)
	must(t, err)
	reply.Body.Close()
	if name, _ := w.onlyCustomer(); strings.Contains(name, secret) {
		t.Errorf("her keys have the tag %s", name)
	}
}
