package gateway

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/network/tcp"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/resp"
)

// slowWay is a node that the next request reaches only when it is let through.
type slowWay struct {
	*testNode
	holdsNext atomic.Bool
	held      chan []*kv.Request
}

func (n *slowWay) Submit(requests []*kv.Request) {
	if len(requests) > 0 && n.holdsNext.Swap(false) {
		n.held <- append([]*kv.Request(nil), requests...)
		return
	}
	n.testNode.Submit(requests)
}

// gatewayTo serves a node on l, and returns a gateway in front of it.
func gatewayTo(t *testing.T, n resp.Backend, l net.Listener) *Gateway {
	server := resp.NewServer(resp.Config{Backend: n})
	go server.Serve(l)
	t.Cleanup(func() { server.Shutdown(context.Background()) })
	return startGateway(t, Config{Addrs: []string{l.Addr().String()}})
}

func startSlowWay(t *testing.T) (*slowWay, *Gateway) {
	t.Parallel()
	l := listenAnywhere(t)
	n := &slowWay{testNode: newTestNode(l), held: make(chan []*kv.Request, 1)}
	return n, gatewayTo(t, n, l)
}

func TestACallerInDoubtIsAskedOnceForAllCommandsThatWereSentBefore(t *testing.T) {
	crowd, err := tcp.NewCrowd()
	must(t, err)
	fs, c := &flights{crowd: crowd, now: func() mono.Time { return 100 }}, &caller{socket: crowd.Add(new(net.UnixConn))}
	c.socket.CutOff() // This leaves it in doubt.
	asked := 0
	c.sender = &kv.Sender{HungUp: func() bool { asked++; return asked > 1 }}
	fs.list(7, &flight{caller: c})
	for sent := range mono.Time(100) {
		if fs.orphansBy(7, sent) != nil || asked != 1 {
			t.Fatalf("for a command sent at %d, it was asked %d times", sent, asked)
		}
	}
	if len(fs.orphansBy(7, 100)) != 1 {
		t.Error("a command that may have been sent after the question did not find the hang-up")
	}
}

// writeSlowly returns a gateway, a caller whose write is under way there, and the function that lets that write through.
func writeSlowly(t *testing.T) (*Gateway, *testCaller, func()) {
	n, g := startSlowWay(t)
	writer := call(t, g)
	writer.script("EXISTS k => 0")
	n.holdsNext.Store(true)
	writer.send("SET k late")
	held := <-n.held
	return g, writer, func() { n.testNode.Submit(held) }
}

func TestACommandWaitsForAWriteWhoseCallerHasHungUp(t *testing.T) {
	for command, reply := range map[string]string{"GET k": "late", "SET k next GET": "late", "CAS.WAIT 0 k 0": "[[late 1]]", "DBSIZE": "1"} {
		for way, hangUp := range map[string]func(*net.TCPConn){
			"a close": func(c *net.TCPConn) { c.Close() },
			"a reset": func(c *net.TCPConn) { c.SetLinger(0); c.Close() },
		} {
			t.Run(command+" after "+way, func(t *testing.T) {
				g, writer, letThrough := writeSlowly(t)
				next := call(t, g)
				hangUp(writer.Conn.(*net.TCPConn))
				next.send(command)
				time.AfterFunc(100*time.Millisecond, letThrough)
				next.expect(reply)
			})
		}
	}
}

// The gateway has closed the socket, as it does when a reply to an earlier command cannot be sent.
func TestACommandWaitsForAWriteWhoseCallerWasCutOff(t *testing.T) {
	t.Parallel()
	g := startGateway(t, Config{Addrs: []string{startNode(t, listenAnywhere(t), nil).addr}})
	socket, _ := net.Pipe()
	c := door{g}.Open(socket, new(kv.Sender), nil).(*caller)
	f := &flight{caller: c}
	g.flights.list(7, f)
	c.CutOff()
	for range 2 {
		if len(g.flights.orphansIn(7)) != 1 {
			t.Error("the write is overlooked")
		}
	}
}

func TestNoCommandWaitsForAWriteWhoseCallerIsStillThere(t *testing.T) {
	g, writer, letThrough := writeSlowly(t)
	call(t, g).Close()
	// The Go client may send the read on the write's connection, where its reply has to wait. So this asks the lists.
	if ahead := g.flights.allOrphans(); ahead != nil {
		t.Errorf("a command would wait for %d writes", len(ahead))
	}
	letThrough()
	writer.expect("OK")
}
