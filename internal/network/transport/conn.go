package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/network/admit"
	"github.com/brightgate/tutti/internal/network/beacon"
	"github.com/brightgate/tutti/internal/network/direct"
	"github.com/brightgate/tutti/internal/network/tcp"
)

// A conn is a connection whose handshake is done.
type conn struct {
	link   *link
	stream net.Conn
	// underlay is nil without TLS.
	underlay *underlay
	// stock is nil except for flashes within TLS. Only Beacon.Aim refills it.
	stock   *beacon.Stock
	raw     direct.Trier // nil if the socket cannot be written to directly
	dialled bool         // by this node
	opened  time.Time
	checked time.Time   // for a stall; guarded by the link's lock
	used    atomic.Bool // since the last check for idleness
	closed  atomic.Bool
	// The kernel's counts of packets, as Transport.Loss last saw them.
	sent, repeated atomic.Uint32
	// unflash, unless it is nil, takes the connection back from the beacon.
	unflash atomic.Pointer[func()]
}

func newConn(l *link, stream net.Conn, dialled bool) *conn {
	c := &conn{link: l, stream: stream, dialled: dialled, opened: time.Now()}
	if peeked, ok := stream.(*peekedConn); ok {
		stream = peeked.Conn
	}
	if secured, ok := stream.(*tls.Conn); ok {
		c.underlay, _ = secured.NetConn().(*underlay)
	}
	if l.lane == flashes && c.underlay != nil {
		c.stock = new(beacon.Stock)
		c.underlay.stock.Store(c.stock)
		c.restock()
	}
	if admitted, ok := stream.(*admit.Conn); ok {
		stream = admitted.Conn
	}
	c.raw, _ = stream.(direct.Trier)
	return c
}

// read delivers frames until the connection ends.
func (c *conn) read() {
	t, peer := c.link.t, c.link.peer
	t.connections.Add(1)
	defer t.connections.Add(-1)
	defer c.close()
	defer context.AfterFunc(t.ctx, c.close)()
	c.closeWhenIdle()
	if c.link.lane == flashes {
		c.flash()
		return
	}

	// An accepted connection is written to only once it has carried a frame. A node that
	// wakes from a pause finds many that their diallers gave up long ago.
	offered := c.dialled
	err := readFrames(c, func(d delivery) bool {
		// A removed node must dial again, and is then told why it was cut off.
		if t.isRemoved(peer) {
			return false
		}
		if !offered {
			offered = true
			c.link.adopt(c, nil)
		}
		t.receivedFrames.Add(uint64(d.frames))
		t.receivedBytes.Add(uint64(d.frames*headerBytes + len(d.payload)))
		if t.cfg.MayRead(d.needs) {
			t.cfg.Receive(peer, d.payload)
		}
		return !c.closed.Load()
	})
	if errors.Is(err, errDamaged) {
		t.damaged.Add(1)
		t.cfg.Log.Warn("closed a connection that delivered damaged data", "node", c.link.name(), "lane", c.link.lane)
	}
}

// Read reads from the stream. Any byte counts as use, since on a slow link one frame may take longer
// than a connection is allowed to be idle.
func (c *conn) Read(b []byte) (int, error) {
	n, err := c.stream.Read(b)
	c.used.Store(true)
	if n > 0 && c.underlay != nil {
		c.underlay.vouch()
	}
	return n, err
}

// pieceBytes is the most that is written at once, so that a slow frame is seen to make progress.
const pieceBytes = 256 << 10

// write sends what is left of a sealed frame, and releases it.
func (c *conn) write(f *frame) {
	if c.stock != nil {
		f.release() // It was sent only to have the lane dialled.
		return
	}
	for {
		rest := f.bytes[f.sent:]
		n, err := c.stream.Write(rest[:min(len(rest), pieceBytes)])
		if c.wrote(f, n) {
			return
		}
		if err != nil {
			c.link.t.dropped.Add(uint64(f.payloads))
			f.release()
			c.close()
			return
		}
	}
}

// tryWrite is write without waiting. It reports whether that was enough.
func (c *conn) tryWrite(f *frame) bool { return c.wrote(f, c.raw.TryWrite(f.bytes)) }

// wrote counts n more bytes of a frame as sent, and releases it if that was all.
func (c *conn) wrote(f *frame, n int) bool {
	c.used.Store(true)
	c.link.t.sentBytes.Add(uint64(n))
	if f.sent += n; f.sent < len(f.bytes) {
		return false
	}
	c.link.t.sentFrames.Add(1)
	f.release()
	return true
}

func (c *conn) drained() bool {
	s, ok := socket(c.stream).(*net.TCPConn)
	return ok && tcp.Drained(s)
}

func (c *conn) checkIsDue() bool { return time.Since(c.checked) >= tcp.StallMargin }

// closeIfStalled gives up a connection whose packets are vanishing. TCP would double its
// pauses and leave a healed network unused, whereas dials go out at a steady pace. Asking
// before a write needs no timer: if anything matters, the protocol will send it again.
func (c *conn) closeIfStalled() {
	if s, ok := socket(c.stream).(*net.TCPConn); ok && tcp.Stalled(s) {
		_ = s.SetLinger(0) // or the kernel would go on trying to deliver stale bytes
		c.close()
	}
}

func (c *conn) closeWhenIdle() {
	time.AfterFunc(c.link.t.idleAfter, func() {
		if c.used.Swap(false) {
			c.closeWhenIdle()
		} else {
			c.close()
		}
	})
}

func (c *conn) close() {
	c.closed.Store(true)
	c.link.forget(c)
	if unflash := c.unflash.Load(); unflash != nil {
		(*unflash)()
	}
	hangUp(c.stream)
}

// hangUp closes a connection beneath its TLS. That never waits, as closing TLS can; frames have
// lengths, so nobody needs TLS to say goodbye.
func hangUp(c net.Conn) {
	if admitted := admit.Of(c); admitted != nil {
		admitted.Close()
	} else {
		socket(c).Close()
	}
}

// socket returns the connection beneath any wrappers.
func socket(c net.Conn) net.Conn {
	for {
		wrapper, ok := c.(interface{ NetConn() net.Conn })
		if !ok {
			return c
		}
		c = wrapper.NetConn()
	}
}
