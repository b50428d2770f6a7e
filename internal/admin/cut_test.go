package admin

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

// Otherwise anybody with the read password could have each node connect to every other, again and again.
func TestACutThatIsRefusedTroublesOnlyOneNode(t *testing.T) {
	var calls atomic.Int32
	resting := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1); r.URL.Path == peerClockPath {
			w.Write([]byte("{}"))
		} else {
			rpc.Fail(w, busy(errors.New("it is resting")))
		}
	}))
	defer resting.Close()
	c := &cutting{node: new(stillNode), kept: rpc.NewCaller(nil), peers: rpc.NewCaller(nil)}
	for range 20 {
		c.parts = append(c.parts, &cutPart{Node: &meta.Node{PeerAddr: resting.Listener.Addr().String()}})
	}
	err := c.reserve(t.Context())
	if c.release(false); err == nil || calls.Load() != 2 {
		t.Errorf("it made %d calls, and ended with %v", calls.Load(), err)
	}
}

func TestALostNodeAndItsHeirHaveOnePartInACut(t *testing.T) {
	lost, heir := &meta.Node{State: meta.Lost, PeerAddr: "a:1"}, &meta.Node{PeerAddr: "a:1"}
	mayRun := &meta.Node{State: meta.Lost, PeerAddr: "b:1"}
	for _, nodes := range [][]*meta.Node{{lost, heir, mayRun}, {heir, lost, mayRun}} {
		if parts := partsOf(nodes); len(parts) != 2 || parts[0].Node != heir || parts[1].Node != mayRun {
			t.Errorf("there are %d parts, and the first is that of %+v", len(parts), parts[0].Node)
		}
	}
}
