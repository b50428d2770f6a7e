package transport

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/beacon"
)

// newTLSPair returns nodes, of which a has dialled b. Neither rests its beacon.
func newTLSPair(t *testing.T, flashAfter time.Duration) (a, b *node) {
	certified := httptest.NewTLSServer(nil)
	t.Cleanup(certified.Close)
	a, b = newPair(t)
	for _, n := range []*node{a, b} {
		n.beacon.Close()
		n.beacon = beacon.Start(flashAfter)
	}
	a.cfg.TLS = certified.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	go b.Serve(ListenTLS(b.listener, certified.TLS))
	a.reach(t, b, "heartbeat")
	return a, b
}

// awaitFlashes returns when flashes have been passing for a while in each direction.
func awaitFlashes(t *testing.T, a, b *node, while time.Duration) {
	for _, pair := range [][2]*node{{a, b}, {b, a}} {
		var first time.Time
		eventually(t, "a later flash", func() bool {
			if (*Beacon)(a.Transport).Aim(b.id); b.link(route{a.id, flashes}).current() != nil {
				(*Beacon)(b.Transport).Aim(a.id)
			}
			_, silence := (*Beacon)(pair[0].Transport).Silence(pair[1].id)
			latest := time.Now().Add(-silence)
			if first.IsZero() && silence < time.Hour {
				first = latest
			}
			return !first.IsZero() && latest.Sub(first) > while
		})
	}
}

func TestFlashesPassBothWaysWithinTLSAndAreNotDelivered(t *testing.T) {
	a, b := newTLSPair(t, time.Millisecond)
	var sealed *conn
	eventually(t, "a sealed lane", func() bool {
		(*Beacon)(a.Transport).Aim(b.id)
		sealed = b.link(route{a.id, flashes}).current()
		return sealed != nil && sealed.underlay != nil
	})
	// That is time to go round the stock.
	if awaitFlashes(t, a, b, 500*time.Millisecond); sealed.closed.Load() {
		t.Error("TLS has refused a flash")
	}
	if heard := b.received.count("heartbeat") * len("heartbeat"); len(a.received.get()) > 0 || len(b.received.get()) != heard {
		t.Errorf("the nodes received %q and %q", a.received.get(), b.received.get())
	}
}

// The second kind is the start of a long record, which TLS cannot refuse before its end.
func TestBytesBeneathTLSAreNoSignOfLife(t *testing.T) {
	for _, lane := range []Lane{Control, flashes} {
		for kind, start := range map[string]string{"junk": "", "endless record": "\x17\x03\x03\x40\x00"} {
			t.Run(lane.String()+" "+kind, func(t *testing.T) {
				a, b := newTLSPair(t, time.Hour)
				var near *conn
				eventually(t, "the lane", func() bool {
					(*Beacon)(a.Transport).Aim(b.id)
					near = a.link(route{b.id, lane}).current()
					return near != nil && b.link(route{a.id, lane}).current() != nil
				})
				socket(near.stream).Write([]byte(start))
				eventually(t, "silence", func() bool {
					socket(near.stream).Write([]byte{0})
					time.Sleep(20 * time.Millisecond)
					return b.link(route{a.id, lane}).silence() > 500*time.Millisecond
				})
			})
		}
	}
}
