package direct

import (
	"crypto/tls"
	"io"
	"net"

	"github.com/brightgate/tutti/internal/network/tcp"
)

// mostRecords keeps a call of ReadRest short.
const mostRecords = 256

// impatient is a connection whose reads can be made to time out instead of waiting.
type impatient interface {
	setImpatient(bool)
	noteUnread()
}

// Unread is tcp.Unread for the goroutine that reads c. The next ReadRest finds those bytes, though the last read left none.
func Unread(c net.Conn) int {
	unread := tcp.Unread(c)
	if socket := impatientBeneath(c); socket != nil && unread > 0 {
		socket.noteUnread()
	}
	return unread
}

// ReadRest follows a Read of c, on the same goroutine. Under TLS that gives only one record, which may be one of many
// small requests. ReadRest adds the others that have arrived, without waiting. It also reports whether the other end
// has closed behind them, which TLS can do without closing the socket. An error shows again in the next Read.
func ReadRest(c net.Conn, b []byte) (n int, closed bool) {
	secure, ok := c.(*tls.Conn)
	if !ok {
		return 0, false
	}
	socket := impatientBeneath(secure)
	if socket == nil {
		return 0, false
	}
	socket.setImpatient(true)
	defer socket.setImpatient(false)
	for records := 0; records < mostRecords && n < len(b); records++ {
		read, err := secure.Read(b[n:])
		if n += read; err != nil {
			return n, err == io.EOF
		}
	}
	return n, false
}

func impatientBeneath(c net.Conn) impatient {
	switch c := c.(type) {
	case impatient:
		return c
	case interface{ NetConn() net.Conn }:
		return impatientBeneath(c.NetConn())
	}
	return nil
}
