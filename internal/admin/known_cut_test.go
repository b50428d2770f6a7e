package admin

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/lab/knownbug"
)

// A node refuses an order whose window is over half a lease, and then no cut is made.
func TestKnownR23ADistantNodeIsOrderedToPauseForLongerThanItMay(t *testing.T) {
	const oneWay = 65 * time.Millisecond
	n, orders := &stillNode{lease: DefaultLease}, make(chan cutOrder, 1)
	at := serving(t, func(w http.ResponseWriter, r *http.Request) {
		n.passed.Add(int64(oneWay))
		reading := clockReading{Now: n.Now()}
		n.passed.Add(int64(oneWay))
		if r.URL.Path != peerOrderPath {
			_ = json.NewEncoder(w).Encode(reading)
			return
		}
		var order cutOrder
		_ = json.NewDecoder(r.Body).Decode(&order)
		orders <- order
		w.Write([]byte(`{"Pinned":[0]}`))
	})
	c := &cutting{node: n, kept: rpc.NewCaller(nil), peers: rpc.NewCaller(nil), parts: []*cutPart{{Node: &meta.Node{PeerAddr: at.HTTP()}}}}
	if _, err := c.attempt(t.Context(), 0); err != nil {
		t.Fatal(err)
	}
	var failure error
	if length := (<-orders).Window.Length(); length > DefaultLease/2 {
		failure = fmt.Errorf("with a round trip of %v, the window is %v", 2*oneWay, length)
	}
	knownbug.Expect(t, "R23", failure)
}
