package direct

import (
	"crypto/tls"
	"io"
	"net"
)

// mostRecords keeps a call of ReadRest short.
const mostRecords = 256

// impatient is a connection whose reads can be made to time out instead of waiting.
type impatient interface {
	setImpatient(bool)
	// peekEnd counts the bytes in the socket, and returns the last of them unless it has done so before.
	peekEnd() (unread int, end []byte)
}

// longestAlert is the size of a record with TLS's close, under any cipher.
const longestAlert = 69

// MayEndInClose returns how many bytes have arrived for a TLS connection and are unread, and whether the last may be its close.
// Only reading them can tell, since TLS 1.3 hides a record's type. It is for the goroutine that reads.
func MayEndInClose(c *tls.Conn) (unread int, may bool) {
	socket := impatientBeneath(c)
	if socket == nil {
		return 0, false
	}
	const alert, data, header, hiddenAlert = 21, 23, 5, 19
	unread, end := socket.peekEnd()
	for may = unread > 0 && unread < longestAlert; len(end) > header; end = end[1:] { // TLS may have the start of it.
		size := len(end) - header
		may = may || (end[0] == alert || end[0] == data && size == hiddenAlert) && string(end[1:header]) == string([]byte{3, 3, 0, byte(size)})
	}
	return unread, may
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
