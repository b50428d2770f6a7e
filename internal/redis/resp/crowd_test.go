package resp

import (
	"bytes"
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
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
		sockets = append(sockets, &endlessClient{Conn: socket, batch: bytes.Repeat(batch, 2), batches: &batches, stop: &stop})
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

func TestALongTransactionSeldomGoesToTheLedger(t *testing.T) {
	const calls = 500
	f := start(t, Config{})
	c, loans := f.dial(), map[int]bool{}
	c.script("MULTI => OK")
	for range calls {
		c.script("PING => QUEUED")
		loans[f.resources.memory.Lent()] = true
	}
	if len(loans) < 2 || len(loans) > calls/50 {
		t.Errorf("its loan had %d sizes", len(loans))
	}
}
