//go:build clients

package clients

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/knownbug"
)

// The first two keys lie in different slots of the first of two ensembles, and the third lies in the second.
const firstKey, neighbourKey, farKey = "b", "f", "a"

// lead gives the nodes two ensembles, with the given leaders.
func lead(nodes []*stubNode, first, second quorum.NodeID) {
	view := quorum.View{Old: []quorum.NodeID{1, 2}}
	records := []meta.Record{&meta.Cluster{Ensembles: 2}, &meta.Ensemble{ID: 0, View: view}, &meta.Ensemble{ID: 1, View: view}}
	for _, n := range nodes {
		records = append(records, &meta.Node{ID: n.id, ClientAddr: n.addr})
	}
	state, _ := new(meta.State).Merge(meta.Delta{Records: records})
	routes := &meta.Routes{State: state, Leaders: []meta.Route{{Node: first, Epoch: 1}, {Node: second, Epoch: 1}}}
	for _, n := range nodes {
		n.with(func() {
			n.routes = routes
			n.fate = func(at int) kv.Outcome {
				if routes.Leaders[slot.Ensemble(at, 2)].Node != n.id {
					return kv.Moved
				}
				return kv.Done
			}
		})
	}
}

// The old leader remembers the WATCH that it redirected, since the library never ends it there.
func TestKnownR16ARedirectedWatchDropsIoredisClustersNextTransaction(t *testing.T) {
	nodes := startStubs(t, 2)
	lead(nodes, 1, 1)
	send := scriptSender("cluster", "node", "testdata/watcher.mjs")(t, nodes[0].addr)
	step := func(step, key string) any {
		reply, err := send(devtest.Context(t), step, key)
		devtest.Must(t, err)
		return reply
	}
	step("get", firstKey)
	lead(nodes, 2, 1)
	step("watch", firstKey)
	if step("buy", firstKey) == nil {
		t.Fatal("the transaction failed at the new leader")
	}
	var err error
	if step("buy", farKey) == nil {
		err = errors.New("a transaction that had no WATCH got null")
		nodes[0].with(func() {
			if nodes[0].writes > 0 {
				t.Error("it applied all the same")
			}
		})
		if step("buy", farKey) == nil {
			t.Error("sending it again, as the documents advise, did not help")
		}
	}
	knownbug.Expect(t, "R16", err)
}

// watchByTurns watches two slots of one node by turns, and ends each watch with the given step.
// It returns the first refusal.
func watchByTurns(t *testing.T, end string) error {
	nodes := startStubs(t, 2)
	lead(nodes, 1, 2)
	send := scriptSender("cluster", "node", "testdata/watcher.mjs")(t, nodes[0].addr)
	// A command without a key goes to either node, so all of these reach the right one once in 2^63 runs.
	for i := range 64 {
		key := []string{firstKey, neighbourKey}[i%2]
		_, err := send(devtest.Context(t), "watch", key)
		if err != nil && strings.HasPrefix(err.Error(), "CROSSSLOT") {
			return fmt.Errorf("WATCH number %d: %w", i+1, err)
		}
		devtest.Must(t, err)
		_, err = send(devtest.Context(t), end, key)
		devtest.Must(t, err)
	}
	return nil
}

func TestKnownR16IoredisClusterSendsUnwatchToTheWrongNode(t *testing.T) {
	knownbug.Expect(t, "R16", watchByTurns(t, "unwatch"))
}

func TestIoredisClusterCanEndAWatchWithATransactionThatOnlyReads(t *testing.T) {
	devtest.Must(t, watchByTurns(t, "giveUp"))
}
