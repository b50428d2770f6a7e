package resp

import (
	"bytes"
	"io"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/tunnel"
)

// endlessClient sends another batch whenever it is read, by way of the run queue, as a socket would.
type endlessClient struct {
	net.Conn
	batch, rest []byte
	batches     *atomic.Int64
	stop        *atomic.Bool
}

func (c *endlessClient) Read(b []byte) (int, error) {
	if len(c.rest) == 0 {
		runtime.Gosched()
		c.rest = c.batch
		c.batches.Add(1)
	}
	if c.stop.Load() {
		return 0, io.EOF
	}
	n := copy(b, c.rest)
	c.rest = c.rest[n:]
	return n, nil
}

// Write keeps a processor busy, so that the crowd is a burden on the fastest machine too.
func (c *endlessClient) Write(b []byte) (int, error) {
	for began := time.Now(); time.Since(began) < 50*time.Microsecond; {
	}
	return len(b), nil
}

// It counts the batches that pass a goroutine such as a heartbeat's, so a slow machine does not matter.
func TestACrowdOfBusyConnectionsStaysOutOfTheRunQueue(t *testing.T) {
	const connections = 1000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	f := start(t, Config{})
	var batches atomic.Int64
	var stop atomic.Bool
	defer stop.Store(true)
	batch := append(append(encode("MULTI"), bytes.Repeat([]byte("PING\r\n"), 60)...), encode("DISCARD")...)
	var sockets []net.Conn
	for range connections {
		socket, _ := net.Pipe()
		sockets = append(sockets, &endlessClient{Conn: socket, rest: []byte(greeting + "\r\n"), batch: bytes.Repeat(batch, 2), batches: &batches, stop: &stop})
	}
	f.mu.Lock()
	for _, socket := range sockets {
		f.start(socket)
	}
	f.mu.Unlock()
	f.await("all are busy", func() bool { return batches.Load() > 5*connections })

	deadline := time.Now().Add(patienceOfTest)
	for quietSince := batches.Load(); batches.Load() < quietSince+2*connections; {
		before := batches.Load()
		runtime.Gosched()
		if passed := batches.Load() - before; passed > connections/2 {
			quietSince = batches.Load()
			if time.Now().After(deadline) {
				t.Fatalf("%d batches went ahead of another goroutine", passed)
			}
		}
	}
}

// As above, it counts the flood's batches, of which Go would run a hundred between two looks at the sockets.
func TestAFloodOfOrdinaryRequestsGivesWayToAnotherAddress(t *testing.T) {
	checkFloodGivesWay(t, encode("GET", "a"), 201)
}

func TestAFloodOfBlankRequestsGivesWayToAnotherAddress(t *testing.T) {
	checkFloodGivesWay(t, bytes.Repeat([]byte("\r\n*0\r\n"), 2000), 11)
}

func TestAFloodThroughTunnelsGivesWayToAnotherAddress(t *testing.T) {
	checkServedFloodGivesWay(t, make([]byte, tunnel.BufferBytes), 11, func(f *fixture, socket net.Conn) {
		through := &tunnel.Tunnel{Budget: &budget.Budget{Shared: f.resources}, Patience: f.Patience}
		go through.Pour(socket, socket)
	})
}

// checkFloodGivesWay also wants the flood to have sent so many batches, of which the first ten prove nothing.
func checkFloodGivesWay(t *testing.T, batch []byte, least int64) {
	checkServedFloodGivesWay(t, batch, least, (*fixture).admit)
}

func checkServedFloodGivesWay(t *testing.T, batch []byte, least int64, serve func(*fixture, net.Conn)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	f := start(t, Config{})
	var batches atomic.Int64
	var stop atomic.Bool
	defer stop.Store(true)
	for range 10 {
		socket, _ := net.Pipe()
		serve(f, fromAddress{&endlessClient{Conn: socket, rest: []byte(greeting + "\r\n"), batch: batch, batches: &batches, stop: &stop}, 1})
	}
	polite := f.dial()
	passed := make([]int64, 201)
	for i := range passed {
		before := batches.Load()
		polite.script("GET a => nil")
		passed[i] = batches.Load() - before
	}
	slices.Sort(passed)
	if usual := passed[len(passed)/2]; usual > 20 || batches.Load() < least {
		t.Errorf("%d of the flood's %d batches went ahead of a usual request", usual, batches.Load())
	}
}

func TestALongTransactionSeldomGoesToTheLedger(t *testing.T) {
	const calls = 500
	f := start(t, Config{})
	c, loans := f.dial(), map[int]bool{}
	c.script("MULTI => OK")
	for range calls {
		c.script("PING => QUEUED")
		loans[f.resources.Memory.Lent()] = true
	}
	if len(loans) < 2 || len(loans) > calls/50 {
		t.Errorf("its loan had %d sizes", len(loans))
	}
}
