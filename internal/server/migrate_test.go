package server

import (
	"context"
	"net"
	"net/http"
	"testing"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

// olderNode answers on a listener as the releases before 0.5 do, for cluster 1.
func olderNode(l net.Listener) {
	mux := http.NewServeMux()
	mux.Handle(olderHelloPath, rpc.Post(func(context.Context, hello) (greeting, error) { return greeting{Cluster: 1}, nil }))
	mux.Handle("/", rpc.Within(func() meta.ClusterID { return 1 }, http.NotFoundHandler()))
	_ = http.Serve(l, mux)
}

func TestANodeSaysWhyItCannotJoinAClusterOfAnOlderRelease(t *testing.T) {
	seeds, err := address.ParseCluster(spareAddrs(t)[0])
	must(t, err)
	l, err := net.Listen("tcp", seeds.Nodes[0].Peer())
	must(t, err)
	defer l.Close()
	go olderNode(l)
	s := &server{Config: Config{Join: seeds}, ctx: t.Context(), caller: rpc.NewCaller(nil), dir: new(dataDir)}
	defer s.caller.Close()
	for answered := false; !answered; {
		answered, err = s.askToJoin()
	}
	wantError(t, err, "a release before 0.5")
}

func TestOnlyAnOlderNodeOfTheSameClusterHoldsAMigrationUp(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer l.Close()
	s := &server{ctx: t.Context(), caller: rpc.NewCaller(nil), self: meta.Node{ID: 1}}
	defer s.caller.Close()
	check := func(cluster meta.ClusterID) error {
		state, _ := new(meta.State).Merge(meta.Delta{To: 1, Records: []meta.Record{
			&meta.Cluster{Revision: 1, ID: cluster},
			&meta.Node{Revision: 1, ID: 1},
			&meta.Node{Revision: 1, ID: 2, PeerAddr: l.Addr().String()},
		}})
		return s.checkOlderReleaseHasStopped(state)
	}
	must(t, check(1)) // A machine that is off is as silent.

	go olderNode(l)
	for tries := 0; err == nil && tries < 30; tries++ {
		err = check(1)
	}
	wantError(t, err, "still runs a release before 0.5")
	must(t, check(2))
}

func TestAStoreIsNotConvertedWithoutMemoryForItsConfirms(t *testing.T) {
	state, _ := new(meta.State).Merge(meta.Delta{To: 1, Records: []meta.Record{&meta.Node{Revision: 1, ID: 1}}})
	s := &server{Config: Config{MemoryLimit: 256 << 20}, ctx: t.Context(), self: meta.Node{ID: 1}}
	must(t, s.permitConversion(state, 260<<20)) // A cluster that is only full still confirms.
	wantError(t, s.permitConversion(state, 400<<20), "--memory-limit 401MiB")
}
