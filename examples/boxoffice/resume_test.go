package main

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"
)

func TestTheAccountShowsTheSeatsOfARequestThatWasCutShort(t *testing.T) {
	w := newWorld(t)
	office := &Office{store: store{tutti: w.tutti}, holdTime: time.Hour}
	_, err := office.makeWish(t.Context(), "ann", Hold{Count: 2})
	must(t, err)
	address := freeAddress(t)
	w.startPart("web", "-listen", address, "-hold", "1h")
	awaitListening(t, address)
	crowd := Crowd{URL: "http://" + address}
	// One answer may lack the order, since a slow block is tried only for a short while.
	for range 60 {
		var account Account
		eventually(t, func() (err error) {
			account, err = crowd.post(t.Context(), "ann", "/account", Request{})
			return err
		})
		if account.Order != nil {
			return
		}
		time.Sleep(250 * time.Millisecond)
	}
	t.Error("her account has no order")
}

func TestAnOpenWishInABlockThatHangsIsGivenUpInTime(t *testing.T) {
	w := newWorld(t)
	office := &Office{store: store{tutti: w.tutti}, holdTime: time.Hour}
	_, err := office.makeWish(t.Context(), "ann", Hold{Block: 1, Row: 3, First: 3, Count: 1})
	must(t, err)
	givenUp := false
	office.intercept = func(step string, request func() error) error {
		if !strings.Contains(step, hall[1].Name) {
			return request()
		}
		// The answers are thrown away for as long as the office would wait for one.
		for began := time.Now(); !givenUp && time.Since(began) < patience; time.Sleep(20 * time.Millisecond) {
			givenUp = errors.Is(request(), context.DeadlineExceeded)
		}
		return errors.New("that block does not answer")
	}
	must(t, office.Resume(t.Context(), "ann"))
	if !givenUp {
		t.Error("the block could use up all the time that her request has")
	}
}

func TestAnOpenWishInABlockThatIsDownHoldsUpNoOther(t *testing.T) {
	w := newWorld(t)
	office := &Office{store: store{tutti: w.tutti}, holdTime: time.Hour}
	_, err := office.makeWish(t.Context(), "ann", Hold{Block: 1, Row: 3, First: 3, Count: 1})
	must(t, err)
	tries := 0
	office.intercept = func(step string, request func() error) error {
		if !strings.Contains(step, hall[1].Name) {
			return request()
		}
		tries++
		return errors.New("that block is down")
	}
	must(t, office.Hold(t.Context(), "ann", Hold{Block: 2, Row: 1, First: 1, Count: 1}))
	if tries == 0 {
		t.Error("the open wish was not tried")
	}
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
