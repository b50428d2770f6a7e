package resp

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/direct"
	"github.com/brightgate/tutti/internal/network/tcp"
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

// writeAndClose sends requests, each in a record of its own, and TLS's close together, and fails unless the first is called off.
func writeAndClose(t *testing.T, version uint16, padding string, requests ...string) error {
	withCertificate := httptest.NewTLSServer(nil)
	defer withCertificate.Close()
	f := start(t, Config{})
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
	f.admit(tls.Server(served, &tls.Config{Certificates: withCertificate.TLS.Certificates}))
	socket := &corked{Conn: raw}
	c := tls.Client(socket, &tls.Config{InsecureSkipVerify: true, MaxVersion: version})
	c.Handshake()
	// The connection is not read while its PING waits for the node.
	f.node.with(func() {
		socket.cork = new(bytes.Buffer)
		io.WriteString(c, "PING\r\n"+padding)
		raw.Write(socket.cork.Bytes())
		f.await("the PING has been read", func() bool { return f.node.nows.Load() > 0 })
		socket.cork = new(bytes.Buffer)
		for _, request := range requests {
			io.WriteString(c, request)
		}
		c.CloseWrite()
		raw.Write(socket.cork.Bytes())
		f.await("all has arrived", func() bool { return tcp.Unread(served) == socket.cork.Len() })
	})
	defer raw.Close()
	if replies, _ := io.ReadAll(c); !bytes.HasPrefix(replies, []byte("+PONG\r\n-ERR the write was not run")) {
		return fmt.Errorf("%s, %d records: the replies begin with %.20q", tls.VersionName(version), len(requests), replies)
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

func TestKnownW41TLSsCloseIsSeenInAStreamOfRequests(t *testing.T) {
	knownbug.Expect(t, "W41", writeAndClose(t, tls.VersionTLS13, strings.Repeat("\r\n", 20_000), strings.Repeat("SET a 1\r\n", 8000)))
}
