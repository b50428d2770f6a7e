package main

import (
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
	eventually(t, func() error {
		account, err := crowd.post(t.Context(), "ann", "/account", Request{})
		if err == nil && account.Order == nil {
			err = errors.New("her account has no order")
		}
		return err
	})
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
		let copies = 0;
		window.fetch = async (path, options) => {
			if (path === 'pay' && ++copies === 1) throw new TypeError('no answer');
			return path === 'pay' && copies === 2 ? new Response('', {status: 403}) : send(path, options);
		};
		true;
	}`)
	b.click("#pay")
	b.shows("#tickets", "row")
}
