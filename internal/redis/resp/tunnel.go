package resp

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/network/tcp"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// A tunnel lets a client reach a node through another. The node in the middle copies bytes, once
// and in order, and understands none of them. It logs in nowhere: the client does that itself at
// the far end, so it gains no rights.
const (
	maxTunnels   = 1024
	tunnelBuffer = 16 << 10
	// tunnelOpensWithin limits the wait for a far node that is frozen or cut off.
	tunnelOpensWithin = time.Second
	// tunnelDrainsWithin takes the place of linger in a shutdown, when the client still waits. A running node answers by then.
	tunnelDrainsWithin = 1500 * time.Millisecond
)

var (
	errTunnelChain     = wire.Errorf(wire.Err, "this connection comes through a tunnel, and cannot open another")
	errTunnelPipelined = wire.Errorf(wire.Err, "send nothing after TUTTI.TUNNEL until it is answered")
	errTunnelStranger  = wire.Errorf(wire.Err, "a tunnel can lead only to another member, at the address that TUTTI.MAP gives")
	errTunnelsFull     = wire.Errorf(wire.TryAgain, "this node has no room for another tunnel")
)

// tunnel joins a client's socket to another node's.
type tunnel struct {
	server    *Server
	budget    *budget
	opener    fair.ClientID
	near, far net.Conn
	// loan is the tunnel's place in the server's pool of them.
	loan fair.Loan
}

// openTunnel serves TUTTI.TUNNEL address. After its reply, serve hands the connection to splice.
func (l *local) openTunnel(args command.Args) *wire.Error {
	c := l.conn
	s, addr := c.server, string(args[1])
	t := &tunnel{server: s, budget: &c.budget, opener: c.chargedAs, near: c.socket}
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
	far, err := s.dialFellow(addr)
	if err != nil {
		s.releaseTunnel(t)
		return wire.Errorf(wire.TryAgain, "this node cannot reach %s either: %v", addr, err)
	}
	t.far = far
	c.tunnel = t
	c.quitting = true
	return confirm(c.out, nil)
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
	c.budget.move(c.chargedAs)
	return confirm(c.out, nil)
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
func (s *Server) reserveTunnel(t *tunnel) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.placesTaken() >= s.MaxConnections || !s.resources.tunnels.Cover(t.budget.account, &t.loan, 1) {
		return false
	}
	s.tunnels++
	s.hold(t.opener.Address, held{direct: 1})
	return true
}

func (s *Server) releaseTunnel(t *tunnel) {
	s.resources.tunnels.Cover(t.budget.account, &t.loan, 0)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tunnels--
	s.hold(t.opener.Address, held{direct: -1})
}

// dialFellow returns a connection that the far node has agreed to treat as a tunnel's.
func (s *Server) dialFellow(addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(s.life, tunnelOpensWithin)
	defer cancel()
	raw, err := tcp.Dial(ctx, addr, tunnelOpensWithin/2)
	if err != nil {
		return nil, err
	}
	far := raw
	if s.FellowTLS != nil {
		far = tls.Client(raw, s.FellowTLS)
	}
	stop := context.AfterFunc(ctx, func() { raw.Close() })
	err = announceTunnel(far)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		raw.Close()
		return nil, err
	}
	return far, nil
}

func announceTunnel(far net.Conn) error {
	const agreed = "+OK\r\n"
	if _, err := io.WriteString(far, "*1\r\n$15\r\nTUTTI.TUNNELLED\r\n"); err != nil {
		return err
	}
	reply := make([]byte, len(agreed))
	if _, err := io.ReadFull(far, reply); err != nil {
		return err
	}
	if string(reply) != agreed {
		return fmt.Errorf("its answer began with %q", reply)
	}
	return nil
}

// splice copies bytes both ways until either end hangs up, or the server shuts down. It adds none of
// its own: only the far node can say by GOODBYE which requests will never run.
func (t *tunnel) splice() {
	defer t.server.releaseTunnel(t)
	t.near.SetReadDeadline(time.Time{})
	stopReading := func() { t.near.SetReadDeadline(time.Now()) }
	defer context.AfterFunc(t.server.life, stopReading)()
	defer context.AfterFunc(t.budget.life, stopReading)()
	requestsEnded := make(chan struct{})
	go func() {
		defer close(requestsEnded)
		t.pour(t.far, t.near)
		// The far node is told at once, and has a moment for the replies that it owes.
		moment := linger
		if t.server.closing.Load() {
			moment = tunnelDrainsWithin
		}
		t.far.SetReadDeadline(time.Now().Add(moment))
		if half, ok := t.far.(interface{ CloseWrite() error }); ok {
			half.CloseWrite()
		}
	}()
	t.pour(t.near, t.far)
	t.near.SetReadDeadline(time.Now())
	t.far.Close()
	<-requestsEnded
}

// pour copies until either side fails. It reads nothing while a write waits, which bounds its memory.
func (t *tunnel) pour(to, from net.Conn) {
	buffer := make([]byte, tunnelBuffer)
	member := t.budget.rota.Join(t.opener)
	defer member.Leave()
	for {
		n, readErr := from.Read(buffer)
		// None of the work can be timed, since it cannot be told from waiting.
		member.Start()
		member.Charge(2 * (perWaking + time.Duration(n)*perInputByte))
		if member.Due() && member.Ask() > 0 {
			member.Await()
		}
		to.SetWriteDeadline(time.Now().Add(t.server.Patience))
		if _, err := to.Write(buffer[:n]); err != nil || readErr != nil {
			return
		}
	}
}
