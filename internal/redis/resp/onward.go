package resp

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/direct"
	"github.com/brightgate/tutti/internal/network/tcp"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/watch"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file joins a node to the gateway inside it. steering.go decides what goes that way.

// Onward is the gateway inside a node.
type Onward interface {
	// Open returns the way to the other nodes for one connection. It does not wait for the network.
	Open(login Login, from netip.Addr, sender *kv.Sender, charged *fair.Account) Passage
	// AwaitWrites is for a command that is to run on this node. It returns once the forwarded writes of its slot have ended.
	AwaitWrites(slot int, arrived time.Time) *wire.Error
	// Close comes at the end of a shutdown.
	Close()
}

// Login is how a connection's commands are presented to other nodes. A node adds no rights of its own.
type Login struct {
	// Cluster is NAME@HOST:PORT,HOST:PORT, with the addresses of this node and a few others.
	Cluster        string
	User, Password string
	// Grant is what this node has made of the password, or nil if there are none.
	Grant  *auth.Grant
	Replay bool
}

// latePassage is a Passage that is opened when it is first needed. Unlike others, it may be called on any goroutine.
type latePassage struct {
	conn *conn

	mu    sync.Mutex
	login Login
	pass  kv.Pass
	open  Passage
	// checked is the last metadata by which login.Cluster was found right.
	checked *meta.State
}

// closePassage must follow any change of the connection's Pass, and come before one of its login. It waits for earlier commands,
// which must end with the rights that they came under.
func (l *local) closePassage() {
	if l.steering.busy() {
		l.conn.settle()
	}
	l.passage.Close()
	l.passage.pass = l.tx.Pass
}

// clusterIn returns Login.Cluster, with the name that the client has given, or else the present one.
func (p *latePassage) clusterIn(state *meta.State) string {
	name := state.Name()
	if !p.pass.Covers(name.Generation) {
		name.Generation = p.pass.Generation
	}
	// Behind NAT, a node may not reach its own address.
	const mostSeeds = 4
	self := cmp.Or(state.Node(p.conn.server.Backend.Self()), new(meta.Node))
	seeds := []string{self.ClientAddr}
	for _, n := range state.Nodes() {
		if len(seeds) < mostSeeds && n.ID != self.ID && n.State < meta.Lost {
			seeds = append(seeds, n.ClientAddr)
		}
	}
	return name.String() + "@" + strings.Join(seeds, ",")
}

// outdated reports whether the cluster has been renamed since the passage was opened. A client that gives no name follows that.
func (p *latePassage) outdated(state *meta.State) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	unchanged := p.open == nil || p.checked == state
	p.checked = state
	return !unchanged && p.login.Cluster != p.clusterIn(state)
}

// opened is called with mu held.
func (p *latePassage) opened() Passage {
	if p.open == nil {
		c, node := p.conn, p.conn.server.Backend
		p.checked = node.Meta()
		p.login.Cluster, p.login.Replay = p.clusterIn(p.checked), p.pass.Early
		// A gateway has another clock than its node, so the two cannot share what they remember of a sender.
		sender := &kv.Sender{HungUp: func() bool { return !c.sender.Connected(node.Now()) }}
		p.open = c.server.onward.Open(p.login, c.address, sender, c.budget.account)
	}
	return p.open
}

// Forward implements Passage.
func (p *latePassage) Forward(requests []*Forwarded) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.opened().Forward(requests)
}

// Wait implements Passage.
func (p *latePassage) Wait(ctx context.Context, end time.Time, seen []watch.Seen) ([]table.Entry, *wire.Error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.opened().Wait(ctx, end, seen)
}

// Close implements Passage. Any later call opens it again.
func (p *latePassage) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open != nil {
		p.open.Close()
		p.open = nil
	}
}

var errOnwardFull = errors.New("this node has no room for another connection to the leader; raise its limit on open files")

// DialOnward connects the gateway inside this node to a node's client port. Like a tunnel, such a connection takes
// one of the places for clients, and they may have a quarter of those.
func (s *Server) DialOnward(ctx context.Context, _, addr string) (net.Conn, error) {
	if !s.countOnward(1) {
		return nil, errOnwardFull
	}
	release := sync.OnceFunc(func() { s.countOnward(-1) })
	socket, err := tcp.Dial(ctx, addr, tunnelOpensWithin/2)
	if err != nil {
		release()
		return nil, err
	}
	return &onwardSocket{direct.Conn(socket), release}, nil
}

func (s *Server) countOnward(more int) (fits bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if fits = more < 0 || s.dialled < s.MaxConnections/4 && s.placesTaken() < s.MaxConnections; fits {
		s.dialled += more
	}
	return fits
}

type onwardSocket struct {
	net.Conn
	release func()
}

// Close gives the socket's place back.
func (s *onwardSocket) Close() error {
	defer s.release()
	return s.Conn.Close()
}
