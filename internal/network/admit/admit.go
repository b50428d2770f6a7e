// Package admit bounds the connections of one port, so that strangers can neither use up the
// process's descriptors and memory nor keep anybody else out.
//
// A connection is a stranger's until the caller says, with Trust, that it has authenticated.
// Strangers have a few places, a few bytes and a short time. When the places are full, a newcomer takes one
// from the source that holds the most: if newcomers were refused instead, holding every place
// would close the port. Trusted connections have places of their own, which no stranger can take.
//
// Listen does all that for the peer and HTTP ports. The clients' port, which has crowds of honest callers, has a Lobby.
package admit

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/tcp"
)

const (
	// For a short grace, a stranger is safe from newcomers whose sources hold as many places as its
	// own. Without that, a crowd of honest callers could end each other's handshakes for ever, and a
	// flood could spend every core on handshakes. With few places the grace is shorter, so that the
	// queue still moves.
	longestGrace  = 100 * time.Millisecond
	gracePerPlace = 400 * time.Microsecond
	// acceptPause is the wait after a failure to accept, which is usually for want of a descriptor.
	acceptPause = 20 * time.Millisecond
	warnEvery   = 10 * time.Second
)

// Limits are the bounds of one port.
type Limits struct {
	// Strangers and Trusted are the most connections of each kind. Both must be positive.
	Strangers, Trusted int
	// Patience is how long a connection may remain a stranger's. Nothing that it sends renews this.
	Patience time.Duration
}

type listener struct {
	net.Listener
	limits Limits
	log    *slog.Logger

	mu                 sync.Mutex
	strangers, trusted places[*Conn]
	warned             time.Time
}

// Listen returns a listener that keeps l's connections within limits. Its Accept fails only when
// l is closed.
func Listen(l net.Listener, limits Limits, log *slog.Logger) net.Listener {
	return &listener{Listener: l, limits: limits, log: log.With("port", l.Addr().String())}
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		}
		if err != nil {
			l.warn("cannot accept connections; check the limit on open files", "err", err)
			time.Sleep(acceptPause)
			continue
		}
		c := &Conn{Conn: socket, listener: l, source: source{address: auth.Source(socket.RemoteAddr().String())}}
		c.closed, c.markClosed = context.WithCancel(context.Background())
		loser := l.placeStranger(c)
		// Waiting serves callers in turn, even those that share an address with a flood. But a
		// long queue delays every other address too, so then newcomers are refused.
		for loser == c && !tcp.Backlogged(l.Listener) {
			time.Sleep(time.Millisecond)
			loser = l.placeStranger(c)
		}
		if loser != nil {
			loser.Close()
			l.warn("too many connections have not authenticated, so some are being closed", "from", loser.source.address)
		}
		if loser != c {
			return c, nil
		}
	}
}

// placeStranger returns the connection that must go, which is c itself if it must wait, or nil if there was room.
func (l *listener) placeStranger(c *Conn) (loser *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.strangers.count >= l.limits.Strangers {
		first := l.strangers.firstToGo()
		loser = first.holder
		holdsMore := l.strangers.held(loser.source) > l.strangers.held(c.source)+1
		grace := min(longestGrace, time.Duration(l.limits.Strangers)*gracePerPlace)
		if !holdsMore && time.Since(first.since) < grace {
			return c
		}
		l.strangers.remove(loser.source, loser)
	}
	l.strangers.add(c.source, c)
	c.deadline = time.AfterFunc(l.limits.Patience, func() { c.Close() })
	return loser
}

// placeTrusted returns the connection that must go to make room for c, or nil.
func (l *listener) placeTrusted(c *Conn, role auth.Role) (loser *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.strangers.remove(c.source, c) {
		return nil
	}
	c.deadline.Stop()
	c.source.role = role
	if l.trusted.count >= l.limits.Trusted {
		loser = l.trusted.firstToGo().holder
		l.trusted.remove(loser.source, loser)
	}
	l.trusted.add(c.source, c)
	return loser
}

func (l *listener) forget(c *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.deadline != nil {
		c.deadline.Stop()
	}
	l.strangers.remove(c.source, c)
	l.trusted.remove(c.source, c)
}

// warn logs seldom, since a stranger decides how often it is called.
func (l *listener) warn(message string, args ...any) {
	l.mu.Lock()
	due := time.Since(l.warned) >= warnEvery
	if due {
		l.warned = time.Now()
	}
	l.mu.Unlock()
	if due {
		l.log.Warn(message, args...)
	}
}
