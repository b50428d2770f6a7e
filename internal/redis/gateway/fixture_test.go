package gateway

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/resp"
	"github.com/brightgate/tutti/internal/redis/wire"
)

const (
	testEnsembles = 8
	testNodeID    = 1
	// testPatience ends a test that hangs. It measures nothing.
	testPatience = 30 * time.Second
)

// testNode is a cluster of one node. It has the real server for clients, and ensembles that do as the test says.
type testNode struct {
	addr   string
	born   time.Time
	routes *meta.Routes
	// While triesReads is set, leftovers counts the reads that leave an entry to be deleted.
	triesReads atomic.Bool
	leftovers  atomic.Int32
	// submittedLeftovers counts the submitted requests that do.
	submittedLeftovers atomic.Int32

	mu       sync.Mutex
	tables   [testEnsembles]table.Table
	erasures table.Erasures
	tickets  [testEnsembles]kv.Tickets
	seq      table.Seq
	requests int
	// fate, unless nil, decides the outcome of each request. It is given how many came before.
	// A request is applied if its outcome is Done or Unknown.
	fate func(earlier int) kv.Outcome
}

// lostUnapplied is the fate of a request that is not applied, and whose outcome is Unknown.
const lostUnapplied = ^kv.Outcome(0)

// startNode serves on l. With passwords, which may change during the test, l should use TLS.
func startNode(t *testing.T, l net.Listener, passwords func(user, password string) *auth.Grant) *testNode {
	n := newTestNode(l)
	server := resp.NewServer(resp.Config{Backend: n, Authenticate: passwords, Dev: true})
	go server.Serve(l)
	t.Cleanup(func() { server.Shutdown(context.Background()) })
	return n
}

func newTestNode(l net.Listener) *testNode {
	n := &testNode{addr: l.Addr().String(), born: time.Now()}
	state, _ := new(meta.State).Merge(meta.Delta{Records: []meta.Record{
		&meta.Cluster{ID: 1, Ensembles: testEnsembles},
		&meta.Node{ID: testNodeID, ClientAddr: n.addr},
	}})
	n.routes = &meta.Routes{State: state}
	for range testEnsembles {
		n.routes.Leaders = append(n.routes.Leaders, meta.Route{Node: testNodeID, Epoch: 1})
	}
	return n
}

// decide replaces the node's fate, and starts the count of requests afresh.
func (n *testNode) decide(fate func(earlier int) kv.Outcome) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.fate, n.requests = fate, 0
}

// inTurn gives the next requests these outcomes, and serves all later ones.
func (n *testNode) inTurn(outcomes ...kv.Outcome) {
	n.decide(func(earlier int) kv.Outcome {
		if earlier < len(outcomes) {
			return outcomes[earlier]
		}
		return kv.Done
	})
}

func (n *testNode) always(outcome kv.Outcome) { n.decide(func(int) kv.Outcome { return outcome }) }

func (n *testNode) seen() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.requests
}

func (n *testNode) Self() quorum.NodeID                       { return testNodeID }
func (n *testNode) Now() mono.Time                            { return mono.Time(time.Since(n.born)) + 1 }
func (n *testNode) TimeOfDay() table.Wall                     { return 1_800_000_000_000_000 }
func (n *testNode) Incarnation() quorum.Boot                  { return 1 }
func (n *testNode) Meta() *meta.State                         { return n.routes.State }
func (n *testNode) Confirmed() bool                           { return true }
func (n *testNode) Routes() *meta.Routes                      { return n.routes }
func (*testNode) Holdings() table.Holdings                    { return table.Holdings{} }
func (n *testNode) Prefetch([]table.Hint)                     {}
func (n *testNode) LookUp([]table.Lookup, kv.Pass, mono.Time) {}

// Read answers nothing, but can show what a read would have had deleted later.
func (n *testNode) Read(at int, tx *kv.Txn, op kv.Op) bool {
	if !n.triesReads.Load() {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	tx.Begin(n.basis(slot.Ensemble(at, testEnsembles)))
	if op.Run(tx); (kv.Raw{Txn: tx}).Leftover() != nil {
		n.leftovers.Add(1)
	}
	return false
}

func (n *testNode) basis(id int) kv.Basis {
	return kv.Basis{Keys: &n.tables[id], Erasures: &n.erasures, Tickets: &n.tickets[id], Committed: n.seq, Next: n.seq + 1, Now: table.Times{Wall: 1_800_000_000_000_000}}
}

func (n *testNode) Submit(requests []*kv.Request) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, req := range requests {
		outcome := kv.Done
		if n.fate != nil {
			outcome = n.fate(n.requests)
		}
		n.requests++
		if (outcome == kv.Done || outcome == kv.Unknown) && !n.apply(req) {
			outcome = kv.Undecided
		}
		if outcome == lostUnapplied {
			outcome = kv.Unknown
		}
		req.Finish(outcome, testNodeID)
	}
}

// apply reports false if the request has met a mark.
func (n *testNode) apply(req *kv.Request) bool {
	id := slot.Ensemble(req.Slot, testEnsembles)
	keys := &n.tables[id]
	var tx kv.Txn
	tx.Begin(n.basis(id))
	if req.Op.Run(&tx); tx.Blocked() {
		return false
	}
	if n.tickets[id].Note(&tx); (kv.Raw{Txn: &tx}).Leftover() != nil {
		n.submittedLeftovers.Add(1)
	}
	for _, change := range tx.Changes() {
		n.seq = tx.Version()
		keys.Apply(change)
		if change.Deletes() {
			*n.erasures.Of(change.Key) = n.seq
		}
	}
	return true
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testPatience); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func listenAnywhere(t *testing.T) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { l.Close() })
	return l
}

func startGateway(t *testing.T, cfg Config) *Gateway {
	if cfg.Socket == "" {
		cfg.Listen = "127.0.0.1:0"
	}
	g, err := Start(cfg)
	must(t, err)
	t.Cleanup(func() {
		must(t, g.Stop())
		if s := g.front.Stats(); s.BufferBytes != 0 || s.Connections != 0 {
			t.Errorf("after the stop, %d connections hold %d bytes", s.Connections, s.BufferBytes)
		}
	})
	return g
}

// setUp returns a node, a gateway in front of it, and a caller who has been served once.
func setUp(t *testing.T) (*testNode, *Gateway, *testCaller) {
	t.Parallel()
	n := startNode(t, listenAnywhere(t), nil)
	g := startGateway(t, Config{Addrs: []string{n.addr}})
	c := call(t, g)
	c.script("CLIENT SETINFO LIB-NAME go-redis => OK\nEXISTS anything => 0")
	return n, g, c
}

type testCaller struct {
	net.Conn
	t  *testing.T
	in *bufio.Reader
}

func call(t *testing.T, g *Gateway) *testCaller {
	addr := g.listeners.callers[0].Addr()
	socket, err := net.Dial(addr.Network(), addr.String())
	must(t, err)
	return newCaller(t, socket)
}

func callTLS(t *testing.T, addr string, config *tls.Config) *testCaller {
	socket, err := tls.Dial("tcp", addr, config)
	must(t, err)
	return newCaller(t, socket)
}

func newCaller(t *testing.T, socket net.Conn) *testCaller {
	socket.SetDeadline(time.Now().Add(2 * testPatience))
	t.Cleanup(func() { socket.Close() })
	return &testCaller{socket, t, bufio.NewReader(socket)}
}

// send pipelines commands in one write. Spaces separate their arguments.
func (c *testCaller) send(commands ...string) {
	var b []byte
	for _, command := range commands {
		args := strings.Fields(command)
		b = fmt.Appendf(b, "*%d\r\n", len(args))
		for _, arg := range args {
			b = wire.AppendBulk(b, arg)
		}
	}
	c.Write(b)
}

// expect reads replies. One that is wanted ending in "..." may end in anything.
func (c *testCaller) expect(replies ...string) {
	c.t.Helper()
	for i, want := range replies {
		got := c.reply()
		prefix, open := strings.CutSuffix(want, "...")
		matches := got == want || open && strings.HasPrefix(got, prefix)
		if !matches {
			c.t.Fatalf("reply %d is %.200q, want %.200q", i, got, want)
		}
	}
}

// script runs lines of the form "command => reply", one at a time.
func (c *testCaller) script(text string) {
	c.t.Helper()
	for line := range strings.Lines(strings.TrimSpace(text)) {
		command, want, _ := strings.Cut(strings.TrimSpace(line), " => ")
		c.send(command)
		c.expect(want)
	}
}

// reply reads one reply as text. The nulls of RESP2 are "nil", and that of RESP3 is "null".
func (c *testCaller) reply() string {
	line, err := c.in.ReadString('\n')
	if err != nil {
		return "closed"
	}
	text := strings.TrimSuffix(line[1:], "\r\n")
	n, _ := strconv.Atoi(text)
	switch kind := line[0]; {
	case kind == '+' || kind == '-' || kind == ':':
		return text
	case kind == '_':
		return "null"
	case n < 0:
		return "nil"
	case kind == '$':
		b := make([]byte, n+2)
		io.ReadFull(c.in, b)
		return string(b[:n])
	case kind == '%':
		n *= 2
	}
	items := make([]string, n)
	for i := range items {
		items[i] = c.reply()
	}
	return fmt.Sprint(items)
}
