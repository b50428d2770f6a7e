package clients

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/gateway"
	"github.com/brightgate/tutti/internal/redis/resp"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/knownbug"
)

// batchers send one "pipeline" or "transaction" through a stock client at its default settings.
var batchers = map[string]func(t *testing.T, addr, batch string, commands ...string){
	"go-redis": func(t *testing.T, addr, batch string, commands ...string) {
		c := redis.NewClient(&redis.Options{Addr: addr})
		defer c.Close()
		batchGoRedis(t, c, batch, commands)
	},
	"go-redis cluster": func(t *testing.T, addr, batch string, commands ...string) {
		batchGoRedis(t, newGoRedis(t, addr), batch, commands)
	},
	"rueidis": func(t *testing.T, addr, batch string, commands ...string) {
		c := newRueidis(t, addr)
		var all rueidis.Commands
		for _, command := range commands {
			words := strings.Fields(command)
			all = append(all, c.B().Arbitrary(words[0]).Keys(words[1]).Build())
		}
		if batch == "transaction" {
			all = slices.Concat(rueidis.Commands{c.B().Multi().Build()}, all, rueidis.Commands{c.B().Exec().Build()})
		}
		c.DoMulti(devtest.Context(t), all...)
	},
}

func batchGoRedis(t *testing.T, c redis.UniversalClient, batch string, commands []string) {
	p := c.Pipeline()
	if batch == "transaction" {
		p = c.TxPipeline()
	}
	for _, command := range commands {
		words := strings.Fields(command)
		p.Do(t.Context(), words[0], words[1])
	}
	p.Exec(devtest.Context(t))
}

// stubNode has the real server for clients, in front of one ensemble that does as the test says.
type stubNode struct {
	id   quorum.NodeID
	addr string
	born time.Time

	mu     sync.Mutex
	routes *meta.Routes
	table  table.Table
	// writes counts those that have applied.
	writes int
	// applied, unless nil, is told of each change.
	applied func(table.Entry)
	// slowness is how long each request takes.
	slowness time.Duration
	// fate decides the outcome of a request, which applies if that is Done or Unknown.
	fate func(slot int) kv.Outcome
}

// shareOneSlot is for a test whose subtests have only stubs. Each would otherwise wait for the slot of a whole cluster.
func shareOneSlot(t *testing.T) { devtest.Context(t) }

// startStubs returns nodes that serve everything, and all say that the first is the leader.
func startStubs(t *testing.T, count int) []*stubNode {
	var nodes []*stubNode
	var listeners []net.Listener
	for i := range count {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		devtest.Must(t, err)
		n := &stubNode{id: quorum.NodeID(i + 1), addr: l.Addr().String(), born: time.Now(), fate: func(int) kv.Outcome { return kv.Done }}
		nodes, listeners = append(nodes, n), append(listeners, l)
	}
	state := stateOf(nodes, 1)
	for i, n := range nodes {
		n.routes = &meta.Routes{State: state, Leaders: []meta.Route{{Node: 1, Epoch: 1}}}
		server := resp.NewServer(resp.Config{Backend: n, Dev: true})
		go server.Serve(listeners[i])
		t.Cleanup(func() { server.Shutdown(context.Background()) })
	}
	return nodes
}

// stateOf returns the metadata of a cluster in which all the nodes are peers of each ensemble.
func stateOf(nodes []*stubNode, ensembles int) *meta.State {
	records := []meta.Record{&meta.Cluster{ID: 1, Ensembles: ensembles}}
	var view quorum.View
	for _, n := range nodes {
		view.Old = append(view.Old, n.id)
		records = append(records, &meta.Node{ID: n.id, ClientAddr: n.addr})
	}
	for id := range ensembles {
		records = append(records, &meta.Ensemble{ID: quorum.EnsembleID(id), View: view})
	}
	state, _ := new(meta.State).Merge(meta.Delta{Records: records})
	return state
}

func leaderOf(routes *meta.Routes, at int) quorum.NodeID {
	return routes.Leaders[slot.Ensemble(at, len(routes.Leaders))].Node
}

func (n *stubNode) with(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
}

func (n *stubNode) Self() quorum.NodeID                       { return n.id }
func (n *stubNode) Now() mono.Time                            { return mono.Time(time.Since(n.born)) + 1 }
func (n *stubNode) TimeOfDay() table.Wall                     { return 1_800_000_000_000_000 }
func (n *stubNode) Incarnation() quorum.Boot                  { return quorum.Boot(n.id) }
func (n *stubNode) Meta() *meta.State                         { return n.Routes().State }
func (n *stubNode) Confirmed() bool                           { return true }
func (*stubNode) Holdings() table.Holdings                    { return table.Holdings{} }
func (n *stubNode) Prefetch([]table.Hint)                     {}
func (n *stubNode) LookUp([]table.Lookup, kv.Pass, mono.Time) {}
func (n *stubNode) Read(int, *kv.Txn, kv.Op) bool             { return false }

func (n *stubNode) Routes() (r *meta.Routes) {
	n.with(func() { r = n.routes })
	return r
}

func (n *stubNode) Submit(requests []*kv.Request) {
	n.mu.Lock()
	defer n.mu.Unlock()
	due := time.Now()
	for _, req := range requests {
		due = due.Add(n.slowness)
		time.Sleep(time.Until(due)) // On a busy machine every sleep ends late, which must not add up.
		outcome := n.fate(req.Slot)
		if outcome == kv.Done && req.StartBy != 0 && n.Now() >= req.StartBy {
			outcome = kv.Late
		}
		if outcome == kv.Done || outcome == kv.Unknown {
			var tx kv.Txn
			tx.Begin(kv.Basis{Keys: &n.table, Erasures: new(table.Erasures), Next: table.Seq(n.writes + 1), Now: table.Times{Wall: 1_800_000_000_000_000}})
			req.Op.Run(&tx)
			for _, change := range tx.Changes() {
				if n.table.Apply(change); n.applied != nil {
					n.applied(change)
				}
			}
			n.writes += min(len(tx.Changes()), 1)
		}
		req.Finish(outcome, leaderOf(n.routes, req.Slot))
	}
}

// address is the node's, with its cluster's name.
func (n *stubNode) address() string { return n.Meta().Name().String() + "@" + n.addr }

// gateway returns the address of a new gateway in front of the node.
func (n *stubNode) gateway(t *testing.T) string {
	g, err := gateway.Start(gateway.Config{Addrs: []string{n.address()}, Listen: "127.0.0.1:0"})
	devtest.Must(t, err)
	t.Cleanup(func() { g.Stop() })
	return g.Addrs()[0]
}

func TestNoReplyMakesAStockClientRunAWriteAgain(t *testing.T) {
	t.Parallel()
	shareOneSlot(t)
	sick := slot.Of("sick")
	cases := []struct {
		name, batch string
		commands    []string
		fate        kv.Outcome
	}{
		{"no majority first", "pipeline", []string{"GET sick", "INCR well"}, kv.NoQuorum},
		{"no majority last", "pipeline", []string{"INCR well", "GET sick"}, kv.NoQuorum},
		{"overload first", "pipeline", []string{"INCR sick", "INCR well"}, kv.Overloaded},
		{"timeout", "pipeline", []string{"INCR sick", "GET well"}, kv.Unknown},
		{"timeout of a transaction", "transaction", []string{"INCR sick", "GET sick"}, kv.Unknown},
	}
	for name, send := range batchers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// A gateway takes 1.4 s to give up, so the cases run side by side.
			var running sync.WaitGroup
			defer running.Wait()
			for _, c := range cases {
				running.Go(func() {
					t.Run(c.name, func(t *testing.T) {
						n := startStubs(t, 1)[0]
						n.with(func() {
							n.fate = func(at int) kv.Outcome {
								if at == sick {
									return c.fate
								}
								return kv.Done
							}
						})
						addr, writes := n.gateway(t), 0
						// On a busy machine a gateway may run out of time before anything has applied.
						for try := 0; try < 3 && writes == 0; try++ {
							send(t, addr, c.batch, c.commands...)
							n.with(func() { writes = n.writes })
						}
						if writes != 1 {
							t.Errorf("%d writes applied, of one that was asked for", writes)
						}
					})
				})
			}
		})
	}
}

func TestStockClientsAreServedByTheHeirOfALeaderThatIsCutOff(t *testing.T) {
	t.Parallel()
	shareOneSlot(t)
	for _, c := range callers {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			ctx, nodes := devtest.Context(t), startStubs(t, 2)
			old, heir := nodes[0], nodes[1]
			send := c.open(t, old.gateway(t))
			_, err := send(ctx, "INCR", "k")
			devtest.Must(t, err)
			old.with(func() { old.fate = func(int) kv.Outcome { return kv.NoQuorum } })
			heir.with(func() {
				heir.routes = &meta.Routes{State: heir.routes.State, Leaders: []meta.Route{{Node: heir.id, Epoch: 2}}}
			})
			devtest.Must(t, devcluster.Until(ctx, 10*time.Millisecond, func() error {
				_, err := send(ctx, "INCR", "k")
				return err
			}))
		})
	}
}

// The reply to a write is lost with its connection. The library sends the write again, as it would to Redis.
func TestLimitALibrarySendsAWriteAgainWhenItsConnectionBreaks(t *testing.T) {
	t.Parallel()
	path := newBrittlePath(t, startStubs(t, 1)[0].gateway(t))
	path.fatal.Store(new(":4242\r\n"))
	c := redis.NewClient(&redis.Options{Addr: path.addr})
	defer c.Close()
	count, err := c.IncrBy(devtest.Context(t), "count", 4242).Result()
	devtest.Must(t, err)
	if count != 4242 {
		err = fmt.Errorf("one INCRBY of 4242 gave %d", count)
	}
	knownbug.Limit(t, err)
}
