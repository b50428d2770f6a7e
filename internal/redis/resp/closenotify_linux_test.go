package resp

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/network/direct"
	"github.com/brightgate/tutti/internal/network/tcp"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/wire"
	"github.com/brightgate/tutti/lab/knownbug"
)

// corked sends what is written while it has a cork in one packet, as it lies in the socket of a paused node.
type corked struct {
	net.Conn
	cork *bytes.Buffer
}

func (c *corked) Write(b []byte) (int, error) {
	if c.cork != nil {
		return c.cork.Write(b)
	}
	return c.Conn.Write(b)
}

func (*corked) SetWriteDeadline(time.Time) error { return nil }

// stallingGateway answers one DBSIZE when it is told to.
type stallingGateway struct {
	fakeGateway
	stalled, resume chan struct{}
}

func (g *stallingGateway) Open(net.Conn, *Sender, *fair.Account) Upstream { return g }

func (g *stallingGateway) Count(time.Time) (int, *wire.Error) {
	close(g.stalled)
	<-g.resume
	return 0, nil
}

// writeAndClose sends requests, each in a record of its own, and TLS's close together, and fails unless that is known when the first is forwarded.
// Padding comes before them, in an earlier read.
func writeAndClose(t *testing.T, version uint16, padding string, requests ...string) error {
	withCertificate := httptest.NewTLSServer(nil)
	defer withCertificate.Close()
	var seen, connected atomic.Bool
	gateway := &stallingGateway{stalled: make(chan struct{}), resume: make(chan struct{})}
	gateway.saw = func(f *Forwarded) {
		if !seen.Swap(true) {
			f.request.conn.sender.CatchUp()
			connected.Store(f.request.conn.sender.Connected(fakeNow))
		}
	}
	f := start(t, Config{Gateway: gateway})
	l, err := direct.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	raw, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	served, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	tcp.Underlying(served).(*net.TCPConn).SetReadBuffer(1 << 20)
	f.admit(tls.Server(served, &tls.Config{Certificates: withCertificate.TLS.Certificates}))
	socket := &corked{Conn: raw}
	c := tls.Client(socket, &tls.Config{InsecureSkipVerify: true, MaxVersion: version})
	c.Handshake()
	// The connection is not read while its DBSIZE waits for the cluster.
	socket.cork = new(bytes.Buffer)
	io.WriteString(c, "DBSIZE\r\n"+padding)
	socket.cork.WriteTo(raw)
	<-gateway.stalled
	for _, request := range requests {
		io.WriteString(c, request)
	}
	c.CloseWrite()
	raw.Write(socket.cork.Bytes())
	f.await("all has arrived", func() bool { return tcp.Unread(served) >= socket.cork.Len() })
	if seen.Load() {
		t.Error("a write was forwarded before the close had arrived")
	}
	close(gateway.resume)
	defer raw.Close()
	if io.ReadAll(c); !seen.Load() {
		t.Fatal("no write was forwarded")
	}
	if connected.Load() {
		return fmt.Errorf("%s, %d records: the first write could start", tls.VersionName(version), len(requests))
	}
	return nil
}

func TestAWriteDoesNotStartIfTLSWasClosedBehindIt(t *testing.T) {
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		const write = "SET a 1\r\n"
		for _, requests := range [][]string{{write}, {strings.Repeat(write, 500)}, {strings.Repeat(write, 8000)}, slices.Repeat([]string{write}, 2000)} {
			if err := writeAndClose(t, version, "", requests...); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestTLSsCloseIsSeenBehindAWriteThatHasBeenRead(t *testing.T) {
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		if err := errors.Join(writeAndClose(t, version, "SET a 1\r\n"), writeAndClose(t, version, "SET a 1\r\n", strings.Repeat("SET a 1\r\n", 500))); err != nil {
			t.Error(err)
		}
	}
}

// redis-py ends a large value so, and under TLS 1.3 that looks like the close.
func TestALoaderUnderTLSBorrowsNothingToLookForTheClose(t *testing.T) {
	withCertificate := httptest.NewTLSServer(nil)
	defer withCertificate.Close()
	var most atomic.Int64
	gateway := &fakeGateway{saw: func(f *Forwarded) {
		c := f.request.conn
		c.sender.CatchUp()
		most.Store(max(most.Load(), int64(c.ahead.size)))
	}}
	l, err := direct.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	f := start(t, Config{Gateway: gateway})
	go f.Serve(tls.NewListener(l, &tls.Config{Certificates: withCertificate.TLS.Certificates}))
	c, err := tls.Dial("tcp", l.Addr().String(), &tls.Config{InsecureSkipVerify: true})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	const writes = 400
	for range 10 {
		io.WriteString(c, strings.TrimSuffix(strings.Repeat("SET a "+strings.Repeat("x", 10_000)+"\r\n", writes), "\r\n"))
		io.WriteString(c, "\r\n")
		if _, err := io.ReadFull(c, make([]byte, writes*len("+OK\r\n"))); err != nil {
			t.Fatal(err)
		}
	}
	if most.Load() > budget.Allowance {
		t.Errorf("%d bytes were read ahead", most.Load())
	}
}

func TestKnownW41TLSsCloseIsSeenInAStreamOfRequests(t *testing.T) {
	knownbug.Expect(t, "W41", writeAndClose(t, tls.VersionTLS13, strings.Repeat("\r\n", 20_000), strings.Repeat("SET a 1\r\n", 12_000)))
}
