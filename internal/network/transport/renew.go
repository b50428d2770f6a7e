package transport

import (
	"crypto/tls"
	"net"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
)

// A peer closes a connection once it drops the authority of the certificate that it was shown. So a node whose
// certificate has changed dials each lane again, and goes on using the old connection until the new one is up.

// renewEvery is how often lanes are checked for a certificate that has been replaced.
const renewEvery = 200 * time.Millisecond

// show picks the certificate for the handshake over u, and leaves u the means to ask whether another would now be picked.
func show[Request any](u *underlay, pick func(Request) (*tls.Certificate, error), request Request) (*tls.Certificate, error) {
	shown, err := pick(request)
	u.outdated = func() bool {
		now, err := pick(request)
		return err == nil && now != shown && !now.Leaf.Equal(shown.Leaf)
	}
	return shown, err
}

// outdated reports whether this node has replaced the certificate that it showed on a stream.
func outdated(stream net.Conn) bool {
	switch s := stream.(type) {
	case *underlay:
		return s.outdated != nil && s.outdated()
	case interface{ NetConn() net.Conn }:
		return outdated(s.NetConn())
	}
	return false
}

// renewLanes runs until the Transport is closed.
func (t *Transport) renewLanes() {
	for wait.For(t.ctx, renewEvery) {
		for _, value := range t.links.Range {
			l := value.(*link)
			if c := l.current(); c != nil && outdated(c.stream) && !c.keptByPeer() && l.renewing.CompareAndSwap(false, true) {
				t.spawn(func() { l.renew(c) })
			}
		}
	}
}

// keptByPeer reports whether the peer would take a new connection for one that has crossed with c, and so keep to c.
func (c *conn) keptByPeer() bool {
	return !c.dialled && c.link.peer < c.link.t.cfg.Self && time.Since(c.opened) < crossingTime
}

// renew makes one attempt. If that fails, the old connection stays in use.
func (l *link) renew(old *conn) {
	defer l.renewing.Store(false)
	if l.dial(l.t.ctx, old) != nil {
		wait.For(l.t.ctx, refusedPause)
		return
	}
	// The peer changes over at the first frame, which must come before the old connection is closed.
	if l.enqueue(nil, 0) {
		l.flush()
	}
}
