package gateway

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/lab/knownbug"
)

// slowSlot returns a gateway whose node takes this long for each request in the slot of k, until it is told to hurry.
func slowSlot(t *testing.T, each time.Duration) (g *Gateway, hurry func()) {
	t.Parallel()
	l := listenAnywhere(t)
	n, hurries := stepped{newTestNode(l), slot.Of("k"), make(chan *kv.Request, 10000)}, new(atomic.Bool)
	go func() {
		for req := range n.held {
			if !hurries.Load() {
				time.Sleep(each)
			}
			n.serve(req)
		}
	}()
	hurry = func() { hurries.Store(true) }
	g = gatewayTo(t, n, l)
	t.Cleanup(hurry)
	return g, hurry
}

func holdsInSlowSlot(count int) (pipeline []string) {
	for i := range count {
		pipeline = append(pipeline, fmt.Sprintf("SET {k}%d held PX 60000", i))
	}
	return pipeline
}

func TestKnownK29ALongPipelineIsRefusedOnSlowNodes(t *testing.T) {
	g, _ := slowSlot(t, 8*time.Millisecond)
	c, pipeline := call(t, g), holdsInSlowSlot(600)
	c.send(pipeline...)
	var failure error
	for i := range pipeline {
		if reply := c.reply(); failure == nil && (strings.HasPrefix(reply, "NOTAPPLIED") || strings.HasPrefix(reply, "TIMEOUT")) {
			failure = fmt.Errorf("write %d gets %s", i, reply)
		}
	}
	knownbug.Expect(t, "K29", failure)
}

func TestKnownK16ALaterBasketGetsAPoolsLastUnit(t *testing.T) {
	t.Parallel()
	l := listenAnywhere(t)
	var secondTakes atomic.Bool
	c := call(t, gatewayTo(t, choosy{newTestNode(l), kv.Undecided, func(r *kv.Request) bool {
		secondTakes.CompareAndSwap(false, r.Slot == slot.Of("other") && r.StartBy != 0)
		return r.Slot == slot.Of("slow") && !secondTakes.Load()
	}}, l))
	c.send("CAS.DO slow TAKE pool {pool}1 1 OF 1", "CAS.DO other TAKE pool {pool}2 1 OF 1")
	var failure error
	if first := c.reply(); first == "[0 1]" {
		failure = fmt.Errorf("the first gets %s, and the second %s", first, c.reply())
	}
	knownbug.Expect(t, "K16", failure)
}

// The library has one connection for all its callers. The payment's own slot is idle.
func TestKnownL25APaymentWaitsBehindTheNewHoldsOfItsLibrary(t *testing.T) {
	g, hurry := slowSlot(t, time.Millisecond)
	library, apart, holds := call(t, g), call(t, g), holdsInSlowSlot(8000)
	apart.script("MSET {a}1 held {a}2 held => OK")
	go library.send(append(holds, "SET {a}1 sold IFEQ held")...)
	time.Sleep(time.Second)
	apart.script("SET {a}2 sold IFEQ held => OK")
	var failure error
	if apart.send("GET {a}1"); apart.reply() == "held" {
		failure = errors.New("after a second it has not been made, though a later one on another connection has")
	}
	hurry()
	for range holds {
		library.reply()
	}
	library.expect("OK")
	knownbug.Expect(t, "L25", failure)
}

// A stallingListener's connections stand still once they have sent half a megabyte, until goOn is closed.
type stallingListener struct {
	net.Listener
	stalled func()
	goOn    chan struct{}
}

func (l stallingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	return &stallingConn{Conn: socket, l: l}, err
}

type stallingConn struct {
	net.Conn
	l    stallingListener
	sent atomic.Int64
}

func (c *stallingConn) Write(b []byte) (int, error) {
	if c.sent.Add(int64(len(b))) > 1<<19 {
		c.l.stalled()
		<-c.l.goOn
	}
	return c.Conn.Write(b)
}

func TestKnownS90OneCallersLargeReplyHoldsUpAnothersLargeValue(t *testing.T) {
	t.Parallel()
	stalled := make(chan struct{})
	l := stallingListener{listenAnywhere(t), sync.OnceFunc(func() { close(stalled) }), make(chan struct{})}
	g := gatewayTo(t, newTestNode(l), l)
	defer close(l.goOn)
	greedy, other, value := call(t, g), call(t, g), strings.Repeat("v", 20_000)
	greedy.script("HELLO 2 => [...\nSET huge " + strings.Repeat("h", 1<<20) + " => OK")
	other.script("HELLO 2 => [...\nSET small v => OK\nSET large " + value + " => OK\nGET large => " + value)
	greedy.send("GET huge")
	<-stalled
	other.script("GET small => v")
	other.send("GET large")
	var failure error
	if reply := other.reply(); reply != value {
		failure = fmt.Errorf("while the other reply is on its way, a read of 20 KB gets %s", reply)
	}
	knownbug.Expect(t, "S90", failure)
}
