package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/direct"
	"github.com/brightgate/tutti/internal/network/tcp"
	"github.com/brightgate/tutti/internal/protocol/meta"
)

// greetingTimeout is how long an accepted connection may take to say what it is.
const greetingTimeout = 10 * time.Second

var errNoAddress = errors.New("it is not a member, as far as this node knows")

// dial connects the link, unless the peer does so first. It replaces no connection but old, which may be nil.
func (l *link) dial(ctx context.Context, old *conn) error {
	t := l.t
	node := t.cfg.Meta().Node(l.peer)
	if node == nil || node.State == meta.Removed {
		return errNoAddress
	}
	t.dials.Add(1)
	patience := t.patience()
	dialling, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	stream, err := tcp.Dial(dialling, node.PeerAddr, redialAfter)
	if err != nil {
		return err
	}
	tune(stream, patience)
	if stream = direct.Conn(stream); t.cfg.TLS != nil {
		stream = clientTLS(stream, t.cfg.TLS, node.PeerAddr)
	}
	err = greet(ctx, stream, 2*patience, func() error {
		if _, err := stream.Write(hello{t.cfg.Cluster, t.cfg.Self, l.peer, l.lane}.encode()); err != nil {
			return err
		}
		err := readVerdict(stream)
		if err == nil && l.lane == flashes && t.cfg.TLS != nil && cmp.Or(l.current(), old) == old {
			_, err = stream.Write(flashByte) // for which the other end waits
		}
		return err
	})
	if err != nil {
		return err
	}
	c := newConn(l, stream, true)
	if !l.adopt(c, old) || !t.spawn(c.read) {
		c.close()
	}
	return nil
}

// answer serves an accepted connection to its end.
func (t *Transport) answer(stream net.Conn) {
	tune(stream, t.patience())
	var h hello
	err := greet(t.ctx, stream, greetingTimeout, func() (err error) {
		v, detail := welcome, []byte(nil)
		if h, err = readHello(stream); err == nil {
			v, detail = t.judge(h)
		} else if !errors.As(err, &v) {
			return err
		}
		if _, err := stream.Write(append(v.encode(), detail...)); err != nil || v == welcome {
			return err
		}
		t.logRefusal(stream.RemoteAddr(), v)
		return v
	})
	if err == nil {
		newConn(t.link(route{h.from, h.lane}), stream, false).read()
	}
}

// judge welcomes nodes that it has not heard of: news of a join may come from the newcomer.
func (t *Transport) judge(h hello) (_ verdict, detail []byte) {
	switch state := t.cfg.Meta(); {
	case h.cluster != t.cfg.Cluster:
		return wrongCluster, nil
	case t.isRemoved(h.from):
		return removed, nil
	case h.to != t.cfg.Self && state.Excludes(h.from):
		// It may know no node that would welcome it, and so could not learn this by gossip.
		return excluded, exclusion(state.Era()).encode()
	case h.to != t.cfg.Self:
		return wrongNode, nil
	}
	return welcome, nil
}

// logRefusal logs at most once a minute, since those who are refused keep trying.
func (t *Transport) logRefusal(from net.Addr, v verdict) {
	now, last := time.Now().Unix(), t.lastRefusal.Load()
	if now-last >= 60 && t.lastRefusal.CompareAndSwap(last, now) {
		t.cfg.Log.Warn("refused a connection", "from", from, "told", v)
	}
}

// greet runs one side of a handshake, and closes the stream unless it succeeds in time.
func greet(ctx context.Context, stream net.Conn, timeout time.Duration, exchange func() error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { hangUp(stream) })
	var err error
	if secured, ok := stream.(*tls.Conn); ok {
		err = auth.HandshakeWithPeer(secured)
	}
	if err == nil {
		err = exchange()
	}
	if !stop() {
		return tcp.ErrNoAnswer
	}
	if err != nil {
		hangUp(stream)
	}
	return err
}

// tune turns off keep-alive probes, because idle connections are closed instead.
func tune(stream net.Conn, patience time.Duration) {
	if c, ok := socket(stream).(*net.TCPConn); ok {
		_ = c.SetKeepAlive(false)
		tcp.FailWhenStuck(c, patience)
	}
}
