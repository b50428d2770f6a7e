package node

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/internal/store"
)

// fleet is five nodes in one process, on real sockets.
type fleet struct {
	t     testing.TB
	nodes map[quorum.NodeID]*Node
}

func startFleet(t testing.TB, ensembles int) *fleet {
	var records []*meta.Node
	var listeners []net.Listener
	for i := range 5 {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners = append(listeners, l)
		addr := l.Addr().String()
		records = append(records, &meta.Node{ID: quorum.NodeID(i + 1), Name: fmt.Sprint("n", i), ClientAddr: addr, PeerAddr: addr})
	}
	genesis, err := root.Genesis(meta.Cluster{ID: 1, Ensembles: ensembles, Peers: 5, Lease: 500 * time.Millisecond}, records)
	if err != nil {
		t.Fatal(err)
	}
	f := &fleet{t, map[quorum.NodeID]*Node{}}
	for i, rec := range records {
		s, err := store.Open("data", store.Options{FS: vfs.NewMem()})
		if err != nil {
			t.Fatal(err)
		}
		n, err := Start(Config{Self: rec.ID, Store: s, Genesis: genesis})
		if err != nil {
			t.Fatal(err)
		}
		go n.ServePeers(listeners[i])
		t.Cleanup(func() { n.Close(); s.Close() })
		f.nodes[rec.ID] = n
	}
	return f
}

type opFunc func(*kv.Txn)

func (f opFunc) Run(tx *kv.Txn) { f(tx) }

// do runs an op wherever it can be run.
func (f *fleet) do(slot int, op opFunc) {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		for _, n := range f.nodes {
			outcome := make(chan kv.Outcome, 1)
			n.Submit([]*kv.Request{{Op: op, Slot: slot, Finish: func(o kv.Outcome, _ quorum.NodeID) { outcome <- o }}})
			if <-outcome == kv.Done {
				return
			}
		}
	}
	f.t.Fatalf("no node serves slot %d", slot)
}

func TestWritesOutliveTheirLeaders(t *testing.T) {
	const ensembles = 64
	f := startFleet(t, ensembles)
	key := []byte("seat")
	forEach := func(op func(e int, tx *kv.Txn)) {
		for e := range ensembles {
			first, _ := slot.Range(e, ensembles)
			f.do(first, func(tx *kv.Txn) { op(e, tx) })
		}
	}
	forEach(func(e int, tx *kv.Txn) { tx.Set(key, []byte{byte(e)}, 0) })

	f.nodes[1].Leave(context.Background())
	for _, id := range []quorum.NodeID{1, 2} {
		f.nodes[id].Close()
		delete(f.nodes, id)
	}
	got := make([][]byte, ensembles)
	forEach(func(e int, tx *kv.Txn) { entry, _ := tx.Get(key); got[e] = entry.Value })
	for e, value := range got {
		if len(value) != 1 || value[0] != byte(e) {
			t.Errorf("ensemble %d holds %v", e, value)
		}
	}
}
