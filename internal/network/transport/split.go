package transport

import (
	"context"
	"io"
	"net"
	"sync"

	"github.com/brightgate/tutti/internal/network/admit"
)

// Split shares a listener between the peer protocol and another in which the client speaks
// first, such as HTTP. Closing l closes both halves, and closing both halves closes l.
func Split(l net.Listener) (peers, other net.Listener) {
	ctx, cancel := context.WithCancel(context.Background())
	p, o := newHalf(ctx, l), newHalf(ctx, l)
	p.sibling, o.sibling = o, p
	go func() {
		defer cancel()
		acceptAll(l, func(c net.Conn) {
			go func() {
				var first [1]byte
				err := greet(ctx, c, greetingTimeout, func() error {
					_, err := io.ReadFull(c, first[:])
					return err
				})
				if err != nil {
					return
				}
				// Under TLS, no byte can be read before the other end has shown a node's certificate.
				admit.Of(c).Trust()
				if c := (&peekedConn{Conn: c, unread: first[:]}); first[0] == magic[0] {
					p.offer(c)
				} else {
					o.offer(c)
				}
			}()
		})
	}()
	return p, o
}

type half struct {
	net.Listener
	sibling *half
	conns   chan net.Conn
	ctx     context.Context
	cancel  context.CancelFunc
}

func newHalf(ctx context.Context, l net.Listener) *half {
	h := &half{Listener: l, conns: make(chan net.Conn)}
	h.ctx, h.cancel = context.WithCancel(ctx)
	return h
}

// offer gives up in the end, so that connections do not pile up while nobody accepts.
func (h *half) offer(c net.Conn) {
	ctx, cancel := context.WithTimeout(h.ctx, greetingTimeout)
	defer cancel()
	select {
	case h.conns <- c:
	case <-ctx.Done():
		hangUp(c)
	}
}

func (h *half) Accept() (net.Conn, error) {
	select {
	case c := <-h.conns:
		return c, nil
	case <-h.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (h *half) Close() error {
	if h.cancel(); h.sibling.ctx.Err() != nil {
		h.Listener.Close()
	}
	return nil
}

// A peekedConn gives back what was read from it to tell its protocol.
type peekedConn struct {
	net.Conn
	mu     sync.Mutex
	unread []byte
}

func (c *peekedConn) Read(b []byte) (int, error) {
	c.mu.Lock()
	n := copy(b, c.unread)
	c.unread = c.unread[n:]
	c.mu.Unlock()
	if n > 0 {
		return n, nil
	}
	return c.Conn.Read(b)
}

// NetConn returns the connection beneath, as tls.Conn does.
func (c *peekedConn) NetConn() net.Conn { return c.Conn }
