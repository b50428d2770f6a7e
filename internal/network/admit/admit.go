// Package admit bounds the connections of one port, so that strangers can neither use up the
// process's descriptors and memory nor keep anybody else out.
//
// A connection is a stranger's until the caller says, with Trust, that it has authenticated.
// Strangers have a few places, a few bytes and a short time. When the places are full, a newcomer takes one
// from the source that holds the most: if newcomers were refused instead, holding every place
// would close the port. Trusted connections have places of their own, which no stranger can take.
package admit

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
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
	strangers, trusted places
	warned             time.Time
}

// Listen returns a listener that keeps l's connections within limits. Its Accept fails only when
// l is closed.
func Listen(l net.Listener, limits Limits, log *slog.Logger) net.Listener {
	return &listener{
		Listener: l, limits: limits, log: log.With("port", l.Addr().String()),
		strangers: places{held: map[source]int{}},
		trusted:   places{held: map[source]int{}},
	}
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
	c.opened = time.Now()
	if len(l.strangers.conns) >= l.limits.Strangers {
		loser = l.strangers.firstToGo()
		holdsMore := l.strangers.held[loser.source] > l.strangers.held[c.source]+1
		grace := min(longestGrace, time.Duration(l.limits.Strangers)*gracePerPlace)
		if !holdsMore && c.opened.Sub(loser.opened) < grace {
			return c
		}
		l.strangers.remove(loser)
	}
	l.strangers.add(c)
	c.deadline = time.AfterFunc(l.limits.Patience, func() { c.Close() })
	return loser
}

// placeTrusted returns the connection that must go to make room for c, or nil.
func (l *listener) placeTrusted(c *Conn, role auth.Role) (loser *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.in != &l.strangers {
		return nil
	}
	c.deadline.Stop()
	l.strangers.remove(c)
	c.source.role = role
	if len(l.trusted.conns) >= l.limits.Trusted {
		loser = l.trusted.firstToGo()
		l.trusted.remove(loser)
	}
	l.trusted.add(c)
	return loser
}

func (l *listener) forget(c *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.deadline != nil {
		c.deadline.Stop()
	}
	if c.in != nil {
		c.in.remove(c)
	}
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

// source is whose a connection is. Callers at one address are told apart once they have shown different passwords.
type source struct {
	address netip.Addr
	role    auth.Role // under the listener's lock
}

// places is the connections of one kind, oldest first, and how many each source holds.
type places struct {
	conns []*Conn
	held  map[source]int
}

func (p *places) add(c *Conn) {
	c.in = p
	p.conns = append(p.conns, c)
	p.held[c.source]++
}

func (p *places) remove(c *Conn) {
	c.in = nil
	i := slices.Index(p.conns, c)
	p.conns = slices.Delete(p.conns, i, i+1)
	p.held[c.source]--
	if p.held[c.source] == 0 {
		delete(p.held, c.source)
	}
}

// modestAdmin is more connections than a backup or a restore has to one node.
const modestAdmin = 40

// firstToGo returns the oldest connection of the source that holds the most. A modest admin comes after all
// others, or a crowd with one connection at each address would close those of a backup. But admins at
// many addresses are spared only up to half of the places in all, or they would close everybody else's.
func (p *places) firstToGo() *Conn {
	modest := func(s source) bool { return s.role == auth.Admin && p.held[s] <= modestAdmin }
	spared := 0
	for s, held := range p.held {
		if modest(s) {
			spared += held
		}
	}
	claim := func(s source) int {
		if modest(s) && spared <= max(modestAdmin, len(p.conns)/2) {
			return p.held[s] - len(p.conns)
		}
		return p.held[s]
	}
	return slices.MaxFunc(p.conns, func(a, b *Conn) int { return claim(a.source) - claim(b.source) })
}
