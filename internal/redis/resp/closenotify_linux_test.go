package resp

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/direct"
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

// writeAndClose sends requests and TLS's close together, and fails unless the first is called off.
func writeAndClose(t *testing.T, version uint16, requests string) error {
	withCertificate := httptest.NewTLSServer(nil)
	defer withCertificate.Close()
	f := start(t, Config{})
	l, err := direct.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go f.Serve(tls.NewListener(l, &tls.Config{Certificates: withCertificate.TLS.Certificates}))
	raw, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	socket := &corked{Conn: raw}
	c := tls.Client(socket, &tls.Config{InsecureSkipVerify: true, MaxVersion: version})
	c.Handshake()
	socket.cork = new(bytes.Buffer)
	io.WriteString(c, requests)
	c.CloseWrite()
	raw.Write(socket.cork.Bytes())
	defer raw.Close()
	if replies, _ := io.ReadAll(c); !bytes.HasPrefix(replies, []byte("-ERR the write was not run")) {
		return fmt.Errorf("%s, %d bytes: the first reply is %.20q", tls.VersionName(version), len(requests), replies)
	}
	return nil
}

func TestAWriteDoesNotStartIfTLSWasClosedBehindIt(t *testing.T) {
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		for _, writes := range []int{1, 500} {
			if err := writeAndClose(t, version, strings.Repeat("SET a 1\r\n", writes)); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestKnownW41TLSsCloseIsSeenBehindALongPipeline(t *testing.T) {
	knownbug.Expect(t, "W41", writeAndClose(t, tls.VersionTLS13, strings.Repeat("SET a 1\r\n", 8000)))
}
