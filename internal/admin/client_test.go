package admin

import (
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// fakeNode answers every request with what says points to at the time, or fails if that is nil.
func fakeNode[T any](t *testing.T, says **T) address.Address {
	return serving(t, func(w http.ResponseWriter, _ *http.Request) {
		if *says == nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		_ = json.NewEncoder(w).Encode(*says)
	})
}

func serving(t *testing.T, handler http.HandlerFunc) address.Address {
	server := httptest.NewServer(handler)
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
	timeless, knowing := new(Leaders), &Leaders{Time: table.Wall(then.UnixMicro())}
	nodes := []address.Address{fakeNode(t, &timeless), fakeNode(t, &knowing)}
	transfer := &Transfer{Leaders: &Leaders{Nodes: nodes}, caller: clientOf(t, nodes[0]).caller}
	if got := transfer.Clock(t.Context())(); got.Sub(then).Abs() > time.Hour {
		t.Errorf("the time is %v, and the fleet's is %v", got, then)
	}
}

func TestTheNewestListOfUsersCounts(t *testing.T) {
	node := func(revision meta.Revision, accepts bool) address.Address {
		return serving(t, rpc.Get(func(r *http.Request) (any, error) {
			switch {
			case r.URL.Path == healthPath:
				return healthyMember, nil
			case accepts:
				return Users{Cluster: 1, Revision: revision}, nil
			}
			return nil, &rpc.Error{Code: http.StatusUnauthorized, Message: auth.AsOf("wrong.", revision)}
		}).ServeHTTP)
	}
	for _, staleAccepts := range []bool{true, false} {
		c := clientOf(t, node(1, staleAccepts), node(3, true), node(2, true))
		c.caller.User = "ann"
		if list, err := c.Users(t.Context(), false); err != nil || list.Revision != 3 {
			t.Errorf("the first node accepts: %v; got %+v, %v", staleAccepts, list, err)
		}
	}
	c := clientOf(t, node(2, false), node(1, true))
	c.caller.User = "ann"
	if c.overruled(t.Context(), c.caller.Call(t.Context(), c.addrs[0].HTTP(), usersPath, nil, nil)) {
		t.Error("an older list has overruled a newer")
	}
}

func TestReachingNobodySuggestsAnAddress(t *testing.T) {
	at := serving(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	if _, err := clientOf(t, at).Status(t.Context(), false); err == nil || !strings.Contains(err.Error(), "--addr") {
		t.Errorf("the error is %v", err)
	}
}

func TestARestoreIsOverOnceAnyNodeSaysSo(t *testing.T) {
	node := func(says Leaders) address.Address {
		return serving(t, rpc.Get(func(r *http.Request) (any, error) {
			if r.URL.Path == healthPath {
				return healthyMember, nil
			}
			return says, nil
		}).ServeHTTP)
	}
	stale := Leaders{Cluster: 1, Restoring: 7, Nodes: []address.Address{node(Leaders{Cluster: 1})}}
	c := clientOf(t, node(stale))
	if transfer, err := c.Transfer(t.Context()); err != nil || transfer.Restoring != 0 || c.addrs[0] != stale.Nodes[0] {
		t.Errorf("it goes by the node that has not heard: %+v, %v", transfer, err)
	}
}
