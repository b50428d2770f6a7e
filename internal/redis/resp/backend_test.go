package resp

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/wire"
)

const (
	self, other     quorum.NodeID = 1, 2
	fakeEnsembles                 = 4
	fakeNow         mono.Time     = 1000
	fakeIncarnation quorum.Boot   = 0xabcdef0123456789
	fakeTimeOfDay   table.Wall    = 1_800_000_000_000_000
	patienceOfTest                = 30 * time.Second
)

// fakeNode is a node that commits by itself, when flushed, unless it is stalled.
type fakeNode struct {
	mu        sync.Mutex
	routes    *meta.Routes
	tables    [fakeEnsembles]table.Table
	erasures  table.Erasures
	seq       table.Seq
	waiting   []fakeRequest
	stalled   bool
	lastPass  kv.Pass    // of the latest request that was submitted
	outcome   kv.Outcome // unless Done, the fate of every request
	submitted int
	flushes   int
	// mayPass is what the last Read was told.
	mayPass bool
	// surveys counts the reads that were those, such as a freeze.
	surveys int
	// afterRead, unless nil, is called with mu held.
	afterRead func()
	// declines, unless nil, is asked about each lookup, with mu held.
	declines func(*table.Lookup) bool
	// passed is added to its clock.
	passed atomic.Int64
	// nows counts the readings of that.
	nows atomic.Int64
	// routings counts the calls of Routes.
	routings atomic.Int64
}

type fakeRequest struct {
	slot int
	*kv.Request
}

func newFakeNode() *fakeNode {
	state, _ := new(meta.State).Merge(meta.Delta{Records: []meta.Record{
		&meta.Cluster{ID: 1, Ensembles: fakeEnsembles},
		&meta.Node{ID: self, ClientAddr: "10.0.0.1:7379", PeerAddr: "10.0.0.1:7380"},
		&meta.Node{ID: other, ClientAddr: "10.0.0.2:7379", PeerAddr: "10.0.0.2:7380"},
		&meta.Node{ID: 3, ClientAddr: "10.0.0.3:7379", State: meta.Removed},
		&meta.Ensemble{ID: 0, View: quorum.View{Old: quorum.List{self, other}}, Preferred: other},
	}})
	return &fakeNode{routes: &meta.Routes{State: state, Leaders: slices.Repeat([]meta.Route{{Node: self, Epoch: 1}}, fakeEnsembles)}}
}

func (n *fakeNode) Confirmed() bool { return true }

func (n *fakeNode) with(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
}

func (n *fakeNode) giveAway(ensemble int) {
	n.with(func() {
		n.routes = &meta.Routes{State: n.routes.State, Leaders: slices.Clone(n.routes.Leaders)}
		n.routes.Leaders[ensemble] = meta.Route{Node: other, Epoch: 2}
	})
}

func (n *fakeNode) stall(stalled bool) {
	n.with(func() { n.stalled = stalled })
	n.flush()
}

func (n *fakeNode) pending() (count int) {
	n.with(func() { count = len(n.waiting) })
	return count
}

func (n *fakeNode) Self() quorum.NodeID      { return self }
func (n *fakeNode) TimeOfDay() table.Wall    { return fakeTimeOfDay }
func (n *fakeNode) Incarnation() quorum.Boot { return fakeIncarnation }

func (n *fakeNode) Meta() (state *meta.State) {
	n.with(func() { state = n.routes.State })
	return state
}

func (n *fakeNode) Now() mono.Time {
	n.nows.Add(1)
	return fakeNow + mono.Time(n.passed.Load())
}

func (n *fakeNode) Routes() (r *meta.Routes) {
	n.routings.Add(1)
	n.with(func() { r = n.routes })
	return r
}

func (n *fakeNode) basis(ensemble int) kv.Basis {
	return kv.Basis{Epoch: 1, Keys: &n.tables[ensemble], Erasures: &n.erasures, Next: n.seq + 1, Now: table.Times{Wall: fakeTimeOfDay}}
}

func (n *fakeNode) Holdings() table.Holdings {
	return table.Holdings{Keys: 7, Timers: 2, Ensembles: 3, Bytes: 3 << 20, Limit: 1 << 30}
}

func (n *fakeNode) Prefetch([]table.Hint) {}

// LookUp knows no slots, so a request that waits holds up all of its ensemble.
func (n *fakeNode) LookUp(lookups []table.Lookup, _ kv.Pass, _ mono.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for i := range lookups {
		l := &lookups[i]
		l.Hash(new(table.Hasher))
		waits := slices.ContainsFunc(n.waiting, func(r fakeRequest) bool { return slot.Ensemble(r.slot, fakeEnsembles) == int(l.Ensemble) })
		if n.outcome == kv.Done && n.routes.Leaders[l.Ensemble].Node == self && !waits && (n.declines == nil || !n.declines(l)) {
			n.tables[l.Ensemble].Find(l, table.Warrant{LeasedUntil: mono.Never, Committed: n.seq})
			l.Finish(fakeNow, 0, fakeTimeOfDay)
		}
	}
}

func (n *fakeNode) Read(at int, tx *kv.Txn, op kv.Op) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	ensemble := slot.Ensemble(at, fakeEnsembles)
	n.mayPass = tx.MayPass
	if n.outcome != kv.Done || n.routes.Leaders[ensemble].Node != self ||
		slices.ContainsFunc(n.waiting, func(r fakeRequest) bool { return r.slot == at }) {
		return false
	}
	tx.Begin(n.basis(ensemble))
	op.Run(tx)
	if _, is := op.(*survey); is {
		n.surveys++
	}
	if n.afterRead != nil {
		n.afterRead()
	}
	return len(tx.Changes()) == 0
}

func (n *fakeNode) Submit(requests []*kv.Request) {
	for _, req := range requests {
		n.with(func() {
			n.waiting, n.lastPass = append(n.waiting, fakeRequest{req.Slot, req}), req.Pass
			n.submitted++
		})
	}
	n.flush()
}

// flush finishes the requests last first, to show that replies keep their order regardless.
func (n *fakeNode) flush() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.flushes++; n.stalled {
		return
	}
	for _, r := range n.waiting {
		defer r.Finish(n.run(r), other)
	}
	n.waiting = nil
}

func (n *fakeNode) run(r fakeRequest) kv.Outcome {
	ensemble := slot.Ensemble(r.slot, fakeEnsembles)
	switch {
	case n.outcome != kv.Done:
		return n.outcome
	case n.routes.Leaders[ensemble].Node != self:
		return kv.Moved
	case r.StartBy != 0 && (r.StartBy < fakeNow || r.Incarnation != fakeIncarnation):
		return kv.Late
	}
	var tx kv.Txn
	for range 2 {
		tx.Begin(n.basis(ensemble))
		r.Op.Run(&tx)
	}
	for _, change := range tx.Changes() {
		n.seq = tx.Version()
		if n.tables[ensemble].Apply(change); change.Deletes() {
			*n.erasures.Of(change.Key) = n.seq
		}
	}
	return kv.Done
}

// fixture is a server on a fake node.
type fixture struct {
	*Server
	t       testing.TB
	node    *fakeNode
	address string
}

func start(t testing.TB, c Config) *fixture {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{t: t, node: newFakeNode(), address: l.Addr().String()}
	if c.Gateway == nil {
		c.Backend = f.node
	}
	f.Server = NewServer(c)
	go f.Serve(l)
	t.Cleanup(func() {
		f.node.stall(false)
		ctx, cancel := context.WithTimeout(context.Background(), patienceOfTest)
		defer cancel()
		if err := f.Shutdown(ctx); err != nil {
			t.Errorf("shutdown: %v", err)
		}
		if s := f.Stats(); s.BufferBytes != 0 || s.Connections != 0 {
			t.Errorf("after shutdown, %d connections hold %d bytes", s.Connections, s.BufferBytes)
		}
	})
	return f
}

func (f *fixture) await(what string, done func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(patienceOfTest); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

type testClient struct {
	net.Conn
	t testing.TB
	r *bufio.Reader
}

// greeting is that of a gateway or Go client of the fake node's cluster.
const greeting = "TUTTI.HELLO 1 1 anywhere:1 0000000000000001"

// dial returns a connection that is served keys.
func (f *fixture) dial() *testClient { return f.greet(f.connect()) }

// greet sends the greeting, if the server is a node's.
func (f *fixture) greet(c *testClient) *testClient {
	f.t.Helper()
	if f.isNode() {
		c.greet()
	}
	return c
}

func (c *testClient) greet() {
	c.t.Helper()
	c.ask(greeting, "[1 0000000000000001]")
}

// connect returns a connection on which nothing has been sent.
func (f *fixture) connect() *testClient {
	socket, err := net.Dial("tcp", f.address)
	if err != nil {
		f.t.Fatal(err)
	}
	return f.newClient(socket)
}

func (f *fixture) newClient(socket net.Conn) *testClient {
	socket.SetDeadline(time.Now().Add(2 * patienceOfTest))
	f.t.Cleanup(func() { socket.Close() })
	return &testClient{socket, f.t, bufio.NewReader(socket)}
}

func encode(args ...string) []byte {
	return wire.Encode(false, func(out *wire.Output) { wire.WriteEach(out, []any{args}) })
}

// send pipelines inline commands in one write.
func (c *testClient) send(lines ...string) { io.WriteString(c, strings.Join(lines, "\r\n")+"\r\n") }

// expect reads replies. One that is wanted ending in "..." may end in anything.
func (c *testClient) expect(replies ...string) {
	c.t.Helper()
	for _, want := range replies {
		got := c.reply()
		if prefix, open := strings.CutSuffix(want, "..."); got != want && !(open && strings.HasPrefix(got, prefix)) {
			c.t.Fatalf("got %.300q, want %.300q", got, want)
		}
	}
}

// script runs lines of the form "command => reply", one at a time.
func (c *testClient) script(text string) {
	c.t.Helper()
	for line := range strings.Lines(strings.TrimSpace(text)) {
		request, want, _ := strings.Cut(strings.TrimSpace(line), " => ")
		c.send(request)
		c.expect(want)
	}
}

// reply reads one reply as text, or "closed".
func (c *testClient) reply() string {
	line, err := c.r.ReadString('\n')
	if err != nil {
		if e, ok := err.(net.Error); ok && e.Timeout() {
			return "no reply"
		}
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
		io.ReadFull(c.r, b)
		return string(b[:n])
	case kind == '%':
		return "map" + c.list(2*n)
	}
	return c.list(n)
}

func (c *testClient) list(n int) string {
	items := make([]string, n)
	for i := range items {
		items[i] = c.reply()
	}
	return fmt.Sprint(items)
}
