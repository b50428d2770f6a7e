package server

import (
	"context"
	"errors"
	"net"
	"net/http"
	"testing"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/lab/knownbug"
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

func TestKnownL36ADirectoryIsConvertedBesideAPausedNodeFromBeforeVersions(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer l.Close()
	state, _ := new(meta.State).Merge(meta.Delta{To: 1, Records: []meta.Record{
		&meta.Cluster{Revision: 1, ID: 1},
		&meta.Node{Revision: 1, ID: 1},
		&meta.Node{Revision: 1, ID: 2, ClientAddr: "127.0.0.1:1", PeerAddr: l.Addr().String(), HTTPAddr: "127.0.0.1:3"},
	}})
	s := &server{ctx: t.Context(), caller: rpc.NewCaller(nil), self: meta.Node{ID: 1}}
	defer s.caller.Close()
	var missed error
	if s.checkEarlierReleaseHasStopped(state) == nil {
		missed = errors.New("the conversion goes ahead")
	}

	go http.Serve(l, rpc.Post(func(context.Context, hello) (greeting, error) { return greeting{Cluster: 1}, nil }))
	for tries := 0; err == nil && tries < 30; tries++ {
		err = s.checkEarlierReleaseHasStopped(state)
	}
	wantError(t, err, "still runs release 0.2")
	knownbug.Expect(t, "L36", missed)
}
