package admin

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

func cuttingOf(t *testing.T, n coordinator, nodes ...http.HandlerFunc) *cutting {
	c := &cutting{node: n, kept: rpc.NewCaller(nil), peers: rpc.NewCaller(nil)}
	for _, node := range nodes {
		c.parts = append(c.parts, &cutPart{Node: &meta.Node{PeerAddr: serving(t, node).HTTP()}})
	}
	return c
}

func TestADistantNodeGetsItsOrderInTimeAndAWindowLittleOverItsRoundTrip(t *testing.T) {
	for _, roundTrip := range []time.Duration{DefaultLease / 8, 130 * time.Millisecond, DefaultLease} {
		n := &stillNode{lease: DefaultLease}
		c := cuttingOf(t, n, func(w http.ResponseWriter, r *http.Request) {
			n.passed.Add(int64(roundTrip / 2))
			arrived := n.Now()
			n.passed.Add(int64(roundTrip / 2))
			if r.URL.Path != peerOrderPath {
				_ = json.NewEncoder(w).Encode(clockReading{Now: arrived})
				return
			}
			var order cutOrder
			_ = json.NewDecoder(r.Body).Decode(&order)
			if order.Window.From <= arrived || order.Window.Length() > roundTrip*3/2 {
				t.Errorf("with a round trip of %v, the window opens in %v and lasts %v", roundTrip, order.Window.From.Sub(arrived), order.Window.Length())
			}
			w.Write([]byte(`{"Pinned":[0]}`))
		})
		if _, err := c.attempt(t.Context(), 0); err != nil {
			t.Fatal(err)
		}
	}
}

// failingOver is a coordinator that hears of a new leader once deposed is set.
type failingOver struct {
	*stillNode
	deposed atomic.Bool
}

func (n *failingOver) Routes() *meta.Routes {
	routes := n.stillNode.Routes()
	if n.deposed.Load() {
		routes.Leaders[0].Node++
	}
	return routes
}

func TestACutStopsWaitingForAFrozenLeaderThatHasBeenReplaced(t *testing.T) {
	t.Parallel()
	const lease = 2 * time.Second
	for _, freezesAt := range []string{peerClockPath, peerOrderPath} {
		n := &failingOver{stillNode: &stillNode{lease: lease}}
		c := cuttingOf(t, n, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == freezesAt {
				n.deposed.Store(true)
				<-t.Context().Done()
			}
			w.Write([]byte("{}"))
		})
		began := time.Now()
		if _, err := c.attempt(t.Context(), 0); err == nil || time.Since(began) > 3*lease {
			t.Errorf("frozen at %s, the attempt ended after %v with %v", freezesAt, time.Since(began), err)
		}
	}
}

func TestACutHasTheLatestSettingsOfAnyNode(t *testing.T) {
	at := func(revision int) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"Pinned":[0],"Settings":{"Revision":%d,"HealAfter":%[1]d}}`, revision)
		}
	}
	made, err := cuttingOf(t, &stillNode{lease: DefaultLease}, at(3), at(7), at(5)).attempt(t.Context(), 0)
	if err != nil || made.Settings == nil || made.Settings.HealAfter != 7 {
		t.Errorf("%+v, %v", made, err)
	}
}
