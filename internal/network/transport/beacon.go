package transport

import (
	"math"
	"net"
	"time"

	"github.com/brightgate/tutti/internal/network/tcp"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// The lane of flashes has the handshake of any other. After that its bytes mean nothing, and only the time at which the
// kernel got them does. The beacon's thread cannot encrypt, so with TLS it sends records that were sealed beforehand.

var flashByte = []byte{0}

// tendEvery is how often a lane of flashes carries something in any case, which keeps it open and finds it broken.
const tendEvery = 5 * time.Second

// Beacon is a Transport as the heartbeats see it. It implements core.Beacon, and its calls must not overlap.
type Beacon Transport

// Aim keeps a lane of flashes open to a node that has just been sent a heartbeat.
func (b *Beacon) Aim(to quorum.NodeID) {
	t := (*Transport)(b)
	l := t.link(route{to, flashes})
	c := l.current()
	due := c == nil || time.Since(l.tendedAt) >= tendEvery
	switch {
	case c != nil && c.stock != nil:
		if c.restock(); due {
			l.tendedAt = time.Now()
			c.used.Store(true)
			c.stock.SendOne()
			t.spawn(c.closeIfStalled)
		}
	case due && t.link(route{to, Control}).current() != nil:
		l.tendedAt = time.Now()
		t.Send(to, flashes, nil)
	}
}

// restock makes no system call. If TLS has failed, the reader closes the connection.
func (c *conn) restock() {
	for err := error(nil); err == nil && c.stock.HasRoom(); {
		_, err = c.stream.Write(flashByte)
	}
}

// Rest is beacon.Beacon.Rest.
func (b *Beacon) Rest() (flashes int) { return b.beacon.Rest() }

// Silence returns how long ago this machine last got anything from a node on the control lane, and a flash, whether
// or not those have been read.
func (b *Beacon) Silence(from quorum.NodeID) (heartbeat, flash time.Duration) {
	t := (*Transport)(b)
	return t.link(route{from, Control}).silence(), t.link(route{from, flashes}).silence()
}

func (l *link) silence() time.Duration {
	if c := l.current(); c != nil {
		if s, ok := socket(c.stream).(*net.TCPConn); ok {
			if silence, known := tcp.Silence(s); known {
				if u := c.underlay; u != nil && u.wanting.Load() && tcp.Unread(s) == 0 {
					// The last bytes have been read, and anybody could have sent them.
					return max(silence, u.sinceVouched())
				}
				return silence
			}
		}
	}
	return math.MaxInt64 / 2
}

// flash lends the connection to the beacon, and discards what arrives until it ends.
func (c *conn) flash() {
	s, ok := socket(c.stream).(*net.TCPConn)
	if !ok {
		return
	}
	if !c.dialled {
		// As on other lanes, the first byte shows that the dialler has not given up.
		if _, err := c.Read(make([]byte, 1)); err != nil {
			return
		}
		c.link.adopt(c, nil)
	}
	if remove, err := c.link.t.beacon.Add(s, c.stock); err == nil {
		defer remove()
		c.unflash.Store(&remove)
		for buffer := make([]byte, 64); err == nil; {
			_, err = c.Read(buffer)
		}
	}
}
