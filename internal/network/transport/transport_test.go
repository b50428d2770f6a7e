package transport

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

const testCluster = 7

// A node is a Transport on loopback that records what it receives and logs.
type node struct {
	*Transport
	id       quorum.NodeID
	listener net.Listener
	meta     atomic.Pointer[meta.State]
	refusals chan error

	received, log recorder
}

type recorder struct {
	mu    sync.Mutex
	bytes []byte
}

func (r *recorder) Write(b []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.bytes = append(r.bytes, b...)
	return len(b), nil
}

func (r *recorder) get() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.bytes
}

func (r *recorder) count(text string) int { return bytes.Count(r.get(), []byte(text)) }

// newNode returns a node that has a port but does not serve it yet.
func newNode(t testing.TB, id quorum.NodeID) *node {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	n := &node{id: id, listener: l, refusals: make(chan error, 10)}
	n.meta.Store(new(meta.State))
	n.Transport = New(Config{
		Self: id, Cluster: testCluster, Meta: n.meta.Load, FlashAfter: 20 * time.Millisecond,
		Receive: func(_ quorum.NodeID, payload []byte) { n.received.Write(payload) },
		InUse:   compat.BaseGate().InUse,
		MayRead: func(needs compat.Version) bool { return needs == compat.Base },
		Refused: func(err error) { n.refusals <- err },
		Log:     slog.New(slog.NewTextHandler(&n.log, nil)),
	})
	t.Cleanup(n.stop)
	return n
}

// newPair returns nodes 1 and 2, which know each other.
func newPair(t testing.TB) (a, b *node) {
	a, b = newNode(t, 1), newNode(t, 2)
	a.learn(b.id, b, meta.Active)
	b.learn(a.id, a, meta.Active)
	return a, b
}

func serve(nodes ...*node) {
	for _, n := range nodes {
		go n.Serve(n.listener)
	}
}

func (n *node) stop() {
	n.listener.Close()
	n.Close()
}

func (n *node) learn(id quorum.NodeID, at *node, state meta.NodeState) {
	s := n.meta.Load()
	rec := &meta.Node{Revision: s.Revision + 1, ID: id, PeerAddr: at.listener.Addr().String(), State: state}
	s, _ = s.Merge(meta.Delta{To: rec.Revision, Records: []meta.Record{rec}})
	n.meta.Store(s)
}

func (n *node) say(to quorum.NodeID, text string) {
	n.Send(to, Control, []byte(text))
	n.Flush()
}

// reach repeats itself until it is heard, as the protocol does.
func (n *node) reach(t testing.TB, to *node, text string) {
	t.Helper()
	eventually(t, text, func() bool {
		n.say(to.id, text)
		return to.received.count(text) > 0
	})
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for:", what)
		}
	}
}

func TestConcurrentSendersStayInOrder(t *testing.T) {
	a, b := newPair(t)
	serve(a, b)
	const senders, each = 8, 5000
	var wg sync.WaitGroup
	for s := range byte(senders) {
		wg.Go(func() {
			for i := range uint32(each) {
				a.Send(b.id, Data, binary.BigEndian.AppendUint32([]byte{s}, i))
				a.Flush()
			}
		})
	}
	wg.Wait()
	eventually(t, "every payload", func() bool { return len(b.received.get()) == 5*senders*each })
	var next [senders]uint32
	for rest := b.received.get(); len(rest) > 0; rest = rest[5:] {
		if got := binary.BigEndian.Uint32(rest[1:]); got != next[rest[0]] {
			t.Fatalf("got %d in place of %d", got, next[rest[0]])
		}
		next[rest[0]]++
	}
}

func TestOneFlushIsOneFrame(t *testing.T) {
	a, b := newPair(t)
	serve(b)
	for range 100 {
		a.Send(b.id, Data, []byte("x"))
	}
	a.Flush()
	eventually(t, "the payloads", func() bool { return b.received.count("x") == 100 })
	if s := b.Stats(); s.ReceivedFrames != 1 || s.ReceivedBytes != 100+headerBytes {
		t.Errorf("%+v", s)
	}
}

func TestAFrameIsDroppedUnlessItsVersionMayBeRead(t *testing.T) {
	a, b := newPair(t)
	gate := compat.NewGate(compat.Range{Oldest: 1, Newest: 2}, 1, func(compat.Version) error { return nil })
	a.cfg.InUse = gate.InUse
	var refused atomic.Int64
	b.cfg.MayRead = func(needs compat.Version) bool { return needs == 1 || refused.Add(1) < 0 }
	serve(b)
	a.reach(t, b, "old")
	if err := gate.Use(2); err != nil {
		t.Fatal(err)
	}
	eventually(t, "refusals on the open connection", func() bool {
		a.say(b.id, "new")
		return refused.Load() > 1
	})
	if b.received.count("new") > 0 {
		t.Error("a frame was delivered in spite of its version")
	}
}

func TestQueueLimits(t *testing.T) {
	a, b := newPair(t)
	// Making room for this payload can take a reader over a second under the race detector. At the
	// usual lease its sender would rightly give the connection up, and the payload with it.
	patient, _ := a.meta.Load().Merge(meta.Delta{Records: []meta.Record{&meta.Cluster{Lease: 30 * time.Second}}})
	a.meta.Store(patient)
	if a.patience() != time.Minute {
		t.Fatal("the sender's patience is", a.patience())
	}
	serve(b)
	huge := bytes.Repeat([]byte("0123456"), MaxPayload/7+1)
	a.Send(b.id, Data, huge[:MaxPayload+1])
	a.Send(b.id, Data, huge[:MaxPayload])
	a.Send(b.id, Data, []byte("no room"))
	a.Flush()
	eventually(t, "the largest payload", func() bool { return len(b.received.get()) > 0 })
	if !bytes.Equal(b.received.get(), huge[:MaxPayload]) || a.Stats().Dropped != 2 {
		t.Errorf("received %d bytes; %+v", len(b.received.get()), a.Stats())
	}
}

func TestAStuckLaneBlocksNobody(t *testing.T) {
	a, b := newPair(t)
	resume := make(chan struct{})
	b.cfg.Receive = func(_ quorum.NodeID, payload []byte) {
		if payload[0] == 0 {
			<-resume
		}
		b.received.Write(payload[:1])
	}
	serve(b)
	for block := make([]byte, 1<<20); a.Stats().Dropped == 0; a.Flush() {
		a.Send(b.id, Data, block)
	}
	a.reach(t, b, "c")
	close(resume)
	eventually(t, "the data lane", func() bool {
		a.Send(b.id, Data, []byte("d"))
		a.Flush()
		return b.received.count("d") > 0
	})
}

func TestANewcomerIsAnsweredOnItsOwnConnection(t *testing.T) {
	a, b := newNode(t, 1), newNode(t, 2)
	a.learn(b.id, b, meta.Active)
	serve(b)
	a.reach(t, b, "hello")
	b.reach(t, a, "welcome")
	if s := b.Stats(); s.Dials != 0 || s.Connections != 1 {
		t.Errorf("%+v", s)
	}
}

func TestCrossedDialsSettleOnOneConnection(t *testing.T) {
	var wg sync.WaitGroup
	for range 10 {
		a, b := newPair(t)
		a.say(b.id, "x")
		b.say(a.id, "x")
		serve(a, b)
		wg.Go(func() {
			for range 200 {
				a.say(b.id, "x")
				b.say(a.id, "x")
				time.Sleep(time.Millisecond)
			}
		})
		defer eventually(t, "one connection, and nothing lost", func() bool {
			return a.Stats().Connections == 1 && b.Stats().Connections == 1 &&
				a.received.count("x") == 201 && b.received.count("x") == 201
		})
	}
	wg.Wait()
}

func TestAnOutageIsLoggedOnceAndLeavesNothingQueued(t *testing.T) {
	a, b := newPair(t)
	serve(b)
	a.reach(t, b, "before")
	b.stop()
	eventually(t, "several dials", func() bool {
		a.say(b.id, "stale")
		return a.Stats().Dials > 4
	})
	l := a.link(route{b.id, Control})
	eventually(t, "an empty queue", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return !l.busy
	})

	b = newNode(t, b.id)
	serve(b)
	a.learn(b.id, b, meta.Active)
	a.reach(t, b, "after")
	if b.received.count("stale") != 0 || a.log.count("cannot reach") != 1 || a.log.count("\n") != 2 {
		t.Errorf("received %q; logged:\n%s", b.received.get(), a.log.get())
	}
}

func TestStrangersAreToldWhy(t *testing.T) {
	for want, mistake := range map[verdict]func(a, b *node){
		wrongCluster: func(a, b *node) { a.cfg.Cluster++; b.learn(a.id, a, meta.Removed) },
		wrongNode:    func(_, b *node) { b.cfg.Self++ },
	} {
		a, b := newPair(t)
		mistake(a, b)
		serve(b)
		a.say(b.id, "hello")
		eventually(t, want.Error(), func() bool { return a.log.count(want.Error()) == 1 })
		if len(b.received.get()) > 0 || len(a.refusals) > 0 {
			t.Errorf("%v: received %q, with %d calls of Refused", want, b.received.get(), len(a.refusals))
		}
	}
}

func TestARemovedNodeIsCutOffAndTold(t *testing.T) {
	a, b := newPair(t)
	serve(b)
	a.reach(t, b, "member")
	b.learn(a.id, a, meta.Removed)
	eventually(t, "the refusal", func() bool {
		a.say(b.id, "ghost")
		return len(a.refusals) > 0
	})
	if err := <-a.refusals; !errors.Is(err, removed) || b.received.count("ghost") > 0 {
		t.Errorf("%v; received %q", err, b.received.get())
	}
}

func TestAnotherVersionIsToldSo(t *testing.T) {
	n := newNode(t, 1)
	serve(n)
	c, err := net.Dial("tcp", n.listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	c.Write(append([]byte(magic), version+1))
	if err := readVerdict(c); err != wrongVersion {
		t.Error(err)
	}
}

func TestIdleConnectionsClose(t *testing.T) {
	a, b := newPair(t)
	a.idleAfter = 50 * time.Millisecond
	serve(b)
	a.reach(t, b, "first")
	eventually(t, "no connections", func() bool { return a.Stats().Connections+b.Stats().Connections == 0 })
	a.reach(t, b, "second")
}

// slowConn reads 64 KiB in each millisecond at most.
type slowConn struct{ net.Conn }

func (c slowConn) Read(b []byte) (int, error) {
	time.Sleep(time.Millisecond)
	return c.Conn.Read(b[:min(len(b), 64<<10)])
}

// The clock here moves only while every goroutine waits, so a slow machine cannot pass for an idle link.
func TestASlowFrameIsNotIdleness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The frame takes at least a second, which is more than two of these periods.
		const idleAfter = 400 * time.Millisecond
		near, far := net.Pipe()
		sender := newConn(&link{t: &Transport{idleAfter: idleAfter}}, near, true)
		received := 0
		receiving := &Transport{idleAfter: idleAfter, ctx: t.Context(), cfg: Config{
			Meta:    func() *meta.State { return new(meta.State) },
			MayRead: func(compat.Version) bool { return true },
			Receive: func(_ quorum.NodeID, payload []byte) { received += len(payload) },
		}}
		receiver := newConn(&link{t: receiving}, slowConn{far}, true)
		sender.closeWhenIdle()

		f := newFrame()
		f.add(make([]byte, MaxPayload))
		f.seal(compat.Base)
		go sender.write(f)
		receiver.read() // until the connection has been idle for a period
		if received != MaxPayload {
			t.Errorf("%d bytes of the frame arrived", received)
		}
		time.Sleep(3 * idleAfter)
		if !sender.closed.Load() || !receiver.closed.Load() {
			t.Error("the connection outlives true idleness")
		}
	})
}

func TestSplitSharesATLSPortWithHTTP(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	client := certified.Client()

	a, b := newPair(t)
	a.cfg.TLS = client.Transport.(*http.Transport).TLSClientConfig.Clone()
	peers, other := Split(tls.NewListener(b.listener, certified.TLS))
	go b.Serve(peers)
	go http.Serve(other, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, r.Method) }))

	a.reach(t, b, "secret")
	reply, err := client.Post("https://"+other.Addr().String(), "text/plain", strings.NewReader("x"))
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	if body, _ := io.ReadAll(reply.Body); string(body) != "POST" {
		t.Errorf("HTTP got %q", body)
	}

	other.Close()
	eventually(t, "the data lane, after HTTP has closed", func() bool {
		a.Send(b.id, Data, []byte("later"))
		a.Flush()
		return b.received.count("later") > 0
	})
	peers.Close()
	if _, err := b.listener.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("with both halves closed, Accept returned %v", err)
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	near, far := newPair(b)
	answered := make(chan struct{})
	near.cfg.Receive = func(quorum.NodeID, []byte) { answered <- struct{}{} }
	far.cfg.Receive = func(from quorum.NodeID, _ []byte) { far.say(from, "pong") }
	serve(far)
	for b.Loop() {
		near.say(far.id, "ping")
		<-answered
	}
}
