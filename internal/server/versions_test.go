package server

import (
	"context"
	"net"
	"net/http"
	"testing"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/rpc"
)

func TestANodeSaysWhyItCannotJoinAClusterFromBeforeVersions(t *testing.T) {
	seeds, err := address.ParseCluster(spareAddrs(t)[0])
	must(t, err)
	l, err := net.Listen("tcp", seeds.Nodes[0].Peer())
	must(t, err)
	defer l.Close()
	go http.Serve(l, rpc.Post(func(context.Context, hello) (greeting, error) { return greeting{Cluster: 1}, nil }))
	s := &server{Config: Config{Join: seeds}, ctx: t.Context(), caller: rpc.NewCaller(nil), dir: new(dataDir)}
	defer s.caller.Close()
	for answered := false; !answered; {
		answered, err = s.askToJoin()
	}
	wantError(t, err, "release 0.2 or earlier")
}
