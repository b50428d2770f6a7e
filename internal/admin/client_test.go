package admin

import (
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

// fakeNode answers every request with what says points to at the time, or fails if that is nil.
func fakeNode[T any](t *testing.T, says **T) address.Address {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if *says == nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		_ = json.NewEncoder(w).Encode(*says)
	}))
	t.Cleanup(server.Close)
	return address.Address{Host: "127.0.0.1", ClientPort: 1, PeerPort: 2, HTTPPort: server.Listener.Addr().(*net.TCPAddr).Port}
}

func clientOf(t *testing.T, nodes ...address.Address) *Client {
	var addrs []string
	for _, at := range nodes {
		addrs = append(addrs, at.String())
	}
	c, err := NewClient(addrs, auth.Client{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestABackupFindsTheTimeThoughItsFirstNodeHasNone(t *testing.T) {
	then := time.Now().Add(-8 * time.Hour)
	timeless, knowing := new(Leaders), &Leaders{Time: kv.Wall(then.UnixMicro())}
	nodes := []address.Address{fakeNode(t, &timeless), fakeNode(t, &knowing)}
	transfer := &Transfer{Leaders: &Leaders{Nodes: nodes}, caller: clientOf(t, nodes[0]).caller}
	if got := transfer.Clock(t.Context())(); got.Sub(then).Abs() > time.Hour {
		t.Errorf("the time is %v, and the fleet's is %v", got, then)
	}
}
