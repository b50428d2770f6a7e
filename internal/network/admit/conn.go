package admit

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/network/auth"
)

// Conn is an accepted connection. It keeps its place until its own Close is called, so closing
// the socket beneath it is not enough.
type Conn struct {
	net.Conn
	listener   *listener
	closed     context.Context
	markClosed context.CancelFunc
	trusted    atomic.Bool
	// strangerRead counts the bytes that were read before Trust.
	strangerRead atomic.Int64

	// The listener's lock guards these, but for the address, which never changes.
	source   source
	deadline *time.Timer
}

// strangerBytes has room for a TLS handshake and a request's headers. TLS by itself would buffer
// a quarter of a megabyte for whoever claimed to be sending certificates.
const strangerBytes = 64 << 10

var errTooMuch = errors.New("too much was sent before authenticating")

// Read fails once a stranger has sent strangerBytes.
func (c *Conn) Read(b []byte) (int, error) {
	if c.trusted.Load() {
		return c.Conn.Read(b)
	}
	allowed := strangerBytes - int(c.strangerRead.Load())
	if allowed <= 0 {
		return 0, errTooMuch
	}
	n, err := c.Conn.Read(b[:min(len(b), allowed)])
	c.strangerRead.Add(int64(n))
	return n, err
}

// Close closes the socket and frees the connection's place.
func (c *Conn) Close() error {
	c.listener.forget(c)
	c.markClosed()
	return c.Conn.Close()
}

// CloseWrite lets an HTTP server deliver its last answer to a caller that is still sending.
func (c *Conn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}

// NetConn returns the connection beneath, as tls.Conn does.
func (c *Conn) NetConn() net.Conn { return c.Conn }

// Of returns the Conn beneath any wrappers, such as TLS, or nil if there is none.
func Of(c net.Conn) *Conn {
	for {
		switch layer := c.(type) {
		case *Conn:
			return layer
		case interface{ NetConn() net.Conn }:
			c = layer.NetConn()
		default:
			return nil
		}
	}
}

// Trust records that the other end has authenticated. It may be repeated, and does nothing if c is nil.
func (c *Conn) Trust() { c.TrustAs(auth.None) }

// TrustAs is Trust for a caller whose role is known. The first role counts.
func (c *Conn) TrustAs(role auth.Role) {
	if c == nil || c.trusted.Load() {
		return
	}
	c.trusted.Store(true)
	if loser := c.listener.placeTrusted(c, role); loser != nil {
		loser.Close()
		c.listener.warn("too many authenticated connections, so some are being closed", "from", loser.source.address)
	}
}

// Trusted reports whether the other end has authenticated.
func (c *Conn) Trusted() bool { return c != nil && c.trusted.Load() }

type contextKey struct{}

// Context is for http.Server.ConnContext. The context ends when the connection is closed, which a
// request's own does not while its body is unread; so nothing waits on behalf of a lost place.
func Context(parent context.Context, c net.Conn) context.Context {
	admitted := Of(c)
	if admitted == nil {
		return parent
	}
	ctx, cancel := context.WithCancel(context.WithValue(parent, contextKey{}, admitted))
	context.AfterFunc(admitted.closed, cancel)
	return ctx
}

// FromContext returns the connection that Context was given, or nil.
func FromContext(ctx context.Context) *Conn {
	c, _ := ctx.Value(contextKey{}).(*Conn)
	return c
}
