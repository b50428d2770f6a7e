package server

import (
	"context"
	"fmt"
	"math"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/lab/devtest"
)

func TestAnInitThatLapsesWhileItClaimsFoundersIsAbandoned(t *testing.T) {
	t.Parallel()
	const life = 3 * time.Second
	c := devtest.Launch(t, devcluster.Config{Nodes: 1})
	first, err := address.Parse(c.Addrs()[0])
	must(t, err)
	var claimed atomic.Bool
	slow := playFounder(t, func() {
		claimed.Store(true)
		time.Sleep(life + life/10)
	})
	ctx, caller := devtest.Context(t), rpc.NewCaller(nil)
	// On a slow machine the request may lapse before any claim.
	for !claimed.Load() {
		var clock struct{ Now, Boot uint64 }
		must(t, caller.Call(ctx, first.HTTP(), "/v1/init/clock", nil, &clock))
		path := fmt.Sprintf("/v1/init?until=%d-%d", clock.Boot, clock.Now+uint64(life))
		req := admin.InitRequest{Addrs: []address.Address{slow}, Ensembles: 1, Peers: 1, Lease: admin.DefaultLease}
		wantError(t, caller.Call(ctx, first.HTTP(), path, req, nil), "its time had run out")
	}
}

// playFounder returns the address of a founder that grants each claim once pause has returned.
func playFounder(t *testing.T, pause func()) address.Address {
	at, err := address.Parse(spareAddrs(t)[0])
	must(t, err)
	self := meta.Node{ID: math.MaxUint64, Name: "slow", Versions: compat.Standing{Range: compat.Release}, ClientAddr: at.Client(), PeerAddr: at.Peer(), HTTPAddr: at.HTTP()}
	mux := http.NewServeMux()
	mux.Handle(helloPath, rpc.Post(func(context.Context, hello) (greeting, error) { return greeting{Node: self}, nil }))
	mux.Handle(claimPath, rpc.Post(func(context.Context, claimRequest) (any, error) { pause(); return nil, nil }))
	l, err := net.Listen("tcp", at.Peer())
	must(t, err)
	t.Cleanup(func() { l.Close() })
	go http.Serve(l, mux)
	return at
}
