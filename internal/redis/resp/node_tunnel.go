package resp

import (
	"bytes"
	"net/netip"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/tunnel"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// This file decides who may open a tunnel, and keeps count of them. Package tunnel copies the bytes.

const maxTunnels = 1024

var (
	errTunnelChain     = wire.Errorf(wire.Err, "this connection comes through a tunnel, and cannot open another")
	errTunnelPipelined = wire.Errorf(wire.Err, "send nothing after TUTTI.TUNNEL until it is answered")
	errTunnelStranger  = wire.Errorf(wire.Err, "a tunnel can lead only to another member, at the address that TUTTI.MAP gives")
	errTunnelsFull     = wire.Errorf(wire.TryAgain, "this node has no room for another tunnel")
)

// openedTunnel is one that a connection has opened.
type openedTunnel struct {
	tunnel.Tunnel
	// loan is the tunnel's place in the server's pool of them.
	loan fair.Loan
}

// openTunnel serves TUTTI.TUNNEL address. After its reply, serve hands the connection to the tunnel.
func (l *local) openTunnel(args command.Args) *wire.Error {
	c := l.conn
	s, addr := c.server, string(args[1])
	t := &openedTunnel{Tunnel: tunnel.Tunnel{Near: c.socket, Opener: c.chargedAs, Budget: &c.budget, Patience: s.Patience}}
	switch {
	case c.tunnelled.Load():
		return errTunnelChain
	case !bytes.HasSuffix(c.input, []byte(addr+"\r\n")):
		return errTunnelPipelined
	case !s.isFellow(addr):
		return errTunnelStranger
	case !s.reserveTunnel(t):
		return errTunnelsFull
	}
	far, err := tunnel.Dial(s.life, addr, s.FellowTLS)
	if err != nil {
		s.releaseTunnel(t)
		return wire.Errorf(wire.TryAgain, "this node cannot reach %s either: %v", addr, err)
	}
	t.Far = far
	c.tunnel = t
	c.quitting = true
	return wire.Confirm(c.out, nil)
}

// markTunnelled serves TUTTI.TUNNELLED, which a node sends before any of its client's bytes. It only
// takes rights away, so anybody may send it, and nothing undoes it.
func (l *local) markTunnelled(command.Args) *wire.Error {
	c := l.conn
	c.server.mu.Lock()
	c.server.count(c, -1)
	c.tunnelled.Store(true)
	c.server.count(c, 1)
	c.server.mu.Unlock()
	// The address is that of the node in the middle. If it counted, one client could pass for as many as there are nodes.
	c.chargedAs.Address = netip.Addr{}
	c.budget.Move(c.chargedAs)
	return wire.Confirm(c.out, nil)
}

func (s *Server) isFellow(addr string) bool {
	for _, n := range s.Backend.Meta().Nodes() {
		if n.ClientAddr == addr && n.ID != s.Backend.Self() && n.State < meta.Lost {
			return true
		}
	}
	return false
}

// reserveTunnel takes a place among the connections, since the far end needs a descriptor too.
func (s *Server) reserveTunnel(t *openedTunnel) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.placesTaken() >= s.MaxConnections || !s.resources.Tunnels.Cover(t.Budget.Account, &t.loan, 1) {
		return false
	}
	s.tunnels++
	s.hold(t.Opener.Address, held{direct: 1})
	return true
}

func (s *Server) releaseTunnel(t *openedTunnel) {
	s.resources.Tunnels.Cover(t.Budget.Account, &t.loan, 0)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tunnels--
	s.hold(t.Opener.Address, held{direct: -1})
}
