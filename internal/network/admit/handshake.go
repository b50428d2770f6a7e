package admit

import (
	"crypto/tls"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/network/tcp"
)

const (
	// After workPerRest of handshakes, a turn rests for half as long as it has worked, and at most longestRest. Go looks at
	// the network only when it has nothing else to run, or every 10 ms, so without rests all requests would wait that long.
	workPerRest = 4 * time.Millisecond
	longestRest = 50 * time.Millisecond
)

// turn is the right to spend a processor on a handshake.
type turn struct {
	from   turns
	began  time.Time     // its present use
	worked time.Duration // since its last rest
}

// turns holds those that are free. There is one for every two processors, so that heartbeats and the clients who are in
// already never wait behind a crowd of handshakes.
type turns chan *turn

func newTurns() turns {
	all := make(turns, (runtime.GOMAXPROCS(0)+1)/2)
	for range cap(all) {
		all <- &turn{from: all}
	}
	return all
}

func (t *turn) end() {
	if t.worked += time.Since(t.began); t.worked < workPerRest {
		t.from <- t
		return
	}
	rest := min(t.worked/2, longestRest)
	t.worked = 0
	time.AfterFunc(rest, func() { t.from <- t })
}

// TLS is tls.NewListener for a port that has a Lobby. It returns l if config is nil.
func TLS(l net.Listener, config *tls.Config) net.Listener {
	if config == nil {
		return l
	}
	return tls.NewListener(pacedListener{l}, config)
}

type pacedListener struct{ net.Listener }

func (l pacedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &pacedConn{Conn: socket}, nil
}

// pacedConn lies beneath TLS. During a handshake, all the work between a read and the next read or write takes a turn. So no
// turn is held while the caller is awaited.
type pacedConn struct {
	net.Conn
	turn atomic.Pointer[turn] // nil unless it has one
	// The rest belongs to the goroutine in Handshake, outside which visit is nil.
	visit *Visit
	read  int
}

// Handshake finishes the TLS handshake of a connection from TLS, in its turn. It does nothing to any other connection.
// Nothing else may read the connection meanwhile.
func (v *Visit) Handshake(c net.Conn) error {
	secure, ok := c.(*tls.Conn)
	if !ok {
		return nil
	}
	if paced, ok := secure.NetConn().(*pacedConn); ok {
		paced.visit = v
		defer func() {
			paced.endTurn()
			paced.visit = nil
		}()
	}
	return secure.Handshake()
}

func (c *pacedConn) Read(b []byte) (int, error) {
	if c.visit == nil {
		return c.Conn.Read(b)
	}
	c.endTurn()
	n, err := c.Conn.Read(b)
	first := c.read == 0
	var t *turn
	switch c.read += n; {
	case n == 0:
		return 0, err
	case c.read > strangerBytes:
		return 0, errTooMuch
	case first:
		if t, err = c.visit.awaitCall(); err != nil {
			return 0, err
		}
	default:
		t = <-c.visit.lobby.turns
	}
	t.began = time.Now()
	c.turn.Store(t)
	if first && tcp.HangUpProbe(c.Conn)() {
		return 0, net.ErrClosed // It gave up while it waited, so its handshake would be wasted.
	}
	return n, err
}

func (c *pacedConn) Write(b []byte) (int, error) {
	c.endTurn()
	return c.Conn.Write(b)
}

func (c *pacedConn) endTurn() {
	if t := c.turn.Load(); t != nil && c.turn.CompareAndSwap(t, nil) {
		t.end()
	}
}

// NetConn returns the connection beneath, as tls.Conn does.
func (c *pacedConn) NetConn() net.Conn { return c.Conn }
