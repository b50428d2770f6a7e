//go:build amd64 || arm64

package direct

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"strings"
	"testing"
)

// diverted is a connection whose writes go elsewhere.
type diverted struct {
	net.Conn
	to io.Writer
}

func (d *diverted) Write(b []byte) (int, error) { return d.to.Write(b) }

func TestReadRestTakesTheWholeRecordsThatHaveArrived(t *testing.T) {
	withCertificate := httptest.NewTLSServer(nil)
	withCertificate.Close()
	near, far := pair(t)
	way := &diverted{near, near}
	from := tls.Client(way, &tls.Config{InsecureSkipVerify: true})
	to := tls.Server(far, &tls.Config{Certificates: withCertificate.TLS.Certificates})
	go to.Handshake()
	if err := from.Handshake(); err != nil {
		t.Fatal(err)
	}
	var packet bytes.Buffer
	way.to = &packet
	const records = mostRecords + 10
	for range records {
		from.Write([]byte("ab"))
	}
	near.Write(packet.Next(packet.Len() - 1))

	b := make([]byte, 3*records)
	read, _ := to.Read(b)
	for _, want := range []int{2 * mostRecords, 2 * 8, 0} {
		n, _ := ReadRest(to, b[read:])
		if read += n; n != want {
			t.Fatalf("read %d bytes, and not %d", n, want)
		}
	}
	near.Write(packet.Bytes())
	near.Close()
	n, _ := to.Read(b[read:])
	if string(b[:read+n]) != strings.Repeat("ab", records) {
		t.Errorf("read %q", b[:read+n])
	}
	ReadRest(to, b)
	if _, err := to.Read(b); err != io.EOF {
		t.Errorf("the end of the connection gave %v", err)
	}
}
