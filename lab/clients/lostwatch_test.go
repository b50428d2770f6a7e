//go:build clients

package clients

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/lab/devtest"
	"github.com/brightgate/tutti/lab/knownbug"
)

// brittlePath returns an address that leads to another, and a function that breaks its connections as a crash would.
func brittlePath(t *testing.T, to string) (addr string, snap func()) {
	return brittlePathWith(t, to, func(near, far net.Conn) {
		go func() { io.Copy(far, near); far.Close() }()
		go func() { io.Copy(near, far); near.Close() }()
	})
}

// pathThatBreaksAt breaks the first connection on which a word is sent or answered, and loses that message.
func pathThatBreaksAt(t *testing.T, to, word string) string {
	var broken atomic.Bool
	pour := func(dst, src net.Conn) {
		defer dst.Close()
		defer src.Close()
		for buf := make([]byte, 1<<16); ; {
			n, err := src.Read(buf)
			if err != nil || bytes.Contains(buf[:n], []byte(word)) && broken.CompareAndSwap(false, true) {
				return
			}
			dst.Write(buf[:n])
		}
	}
	addr, _ := brittlePathWith(t, to, func(near, far net.Conn) {
		go pour(far, near)
		go pour(near, far)
	})
	return addr
}

func brittlePathWith(t *testing.T, to string, join func(near, far net.Conn)) (addr string, snap func()) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	devtest.Must(t, err)
	t.Cleanup(func() { l.Close() })
	var open sync.Map
	go func() {
		for {
			near, err := l.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", to)
			if err != nil {
				near.Close()
				continue
			}
			open.Store(near, nil)
			join(near, far)
		}
	}()
	return l.Addr().String(), func() {
		for near := range open.Range {
			near.(net.Conn).Close()
		}
	}
}

// fan takes steps through ioredis until one fails, and reports whether she has bought the seat.
type fan func(steps ...string) (bought bool)

func newFan(t *testing.T, addr, kind string) fan {
	send := scriptSender(kind, "node", "testdata/watcher.mjs")(t, addr)
	return func(steps ...string) bool {
		var reply any
		var err error
		for i := 0; i < len(steps) && err == nil; i++ {
			reply, err = send(devtest.Context(t), steps[i], "seat")
		}
		return err == nil && fmt.Sprint(reply) == "[[<nil> OK]]"
	}
}

func TestIoredisRefusesATransactionWhoseWatchWasOnALostConnection(t *testing.T) {
	addr, snap := brittlePath(t, startStubs(t, 1)[0].wayTo(t, "gateway"))
	ann := newFan(t, addr, "")
	if !ann("buy") || !ann("watch", "get", "buy") {
		t.Fatal("an ordinary transaction failed")
	}
	ann("watch", "get")
	snap()
	if ann("get", "buy") {
		t.Error("the transaction applied without its WATCH")
	}
	if !ann("watch", "get", "buy") {
		t.Error("she cannot start again")
	}
	snap()
	if !ann("get", "buy") {
		t.Error("a transaction that needed no WATCH failed")
	}
}

// fanWhoseLeaderChanges has watched the seat, whose ensemble has since moved.
func fanWhoseLeaderChanges(t *testing.T) fan {
	nodes := startStubs(t, 2)
	old, heir := nodes[0], nodes[1]
	ann := newFan(t, old.addr, "cluster")
	if !ann("watch", "get", "buy") {
		t.Fatal("an ordinary transaction failed")
	}
	ann("watch")
	for _, n := range nodes {
		n.with(func() {
			n.routes = &meta.Routes{State: n.routes.State, Leaders: []meta.Route{{Node: heir.id, Epoch: 2}}}
		})
	}
	old.with(func() { old.fate = func(int) kv.Outcome { return kv.Moved } })
	return ann
}

func TestIoredisIsNotRedirectedBetweenWatchAndExec(t *testing.T) {
	ann := fanWhoseLeaderChanges(t)
	if ann("get", "buy") {
		t.Error("the transaction applied without its WATCH")
	}
	if !ann("watch", "get", "buy") {
		t.Error("she cannot start again")
	}
}

// The connection breaks just as MULTI and EXEC are sent. The library sends them again on a new one.
func TestKnownW14IoredisSendsAnUnansweredTransactionAgainWithoutItsWatch(t *testing.T) {
	n := startStubs(t, 1)[0]
	ann := newFan(t, pathThatBreaksAt(t, n.addr, "\r\nmulti\r\n"), "")
	ann("watch", "get")
	if bob := newFan(t, n.addr, ""); !bob("watch", "get", "buy") {
		t.Fatal("an ordinary transaction failed")
	}
	var err error
	if ann("buy") {
		err = errors.New("the seat was sold to both")
	}
	knownbug.Expect(t, "W14", err)
}

// The reply to a write is lost with its connection. The library sends the write again, as it would to Redis.
func TestKnownW7ALibrarySendsAWriteAgainWhenItsConnectionBreaks(t *testing.T) {
	n := startStubs(t, 1)[0]
	c := redis.NewClient(&redis.Options{Addr: pathThatBreaksAt(t, n.addr, ":4242\r\n")})
	defer c.Close()
	count, err := c.IncrBy(devtest.Context(t), "count", 4242).Result()
	devtest.Must(t, err)
	if count != 4242 {
		err = fmt.Errorf("one INCRBY of 4242 gave %d", count)
	}
	knownbug.Expect(t, "W7", err)
}

// The cluster client has reloaded its map for the sake of another key. What the new leader gets is byte for byte
// an honest transaction that needs no WATCH.
func TestKnownW14IoredisClusterLosesAWatchWhenItReloadsItsMap(t *testing.T) {
	var err error
	if ann := fanWhoseLeaderChanges(t); ann("elsewhere", "get", "buy") {
		err = errors.New("the transaction applied without its WATCH")
	}
	knownbug.Expect(t, "W14", err)
}

// The library refuses MULTI, and sends the write all the same.
func TestKnownW14IoredisSendsAnUnbatchedTransactionsWritesBare(t *testing.T) {
	n := startStubs(t, 1)[0]
	addr, snap := brittlePath(t, n.wayTo(t, "gateway"))
	ann := newFan(t, addr, "")
	ann("watch", "get")
	snap()
	ann("get", "buyUnbatched")
	var err error
	n.with(func() {
		if n.writes > 0 {
			err = errors.New("the write applied without its WATCH")
		}
	})
	knownbug.Expect(t, "W14", err)
}
