package server

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/admit"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/direct"
	"github.com/brightgate/tutti/internal/network/transport"
)

// listeners are a node's three ports. The peer port carries both peers and calls.
type listeners struct {
	clients            *gate
	peers, calls, http net.Listener
	ports              []net.Listener
}

func listen(at address.Address, credentials auth.Node, shares descriptors, log *slog.Logger) (*listeners, error) {
	l := new(listeners)
	for _, port := range []struct {
		purpose, addr string
		tls           *tls.Config
		// limits is nil for clients, whose connections package resp bounds.
		limits *admit.Limits
		secure func(net.Listener, *tls.Config) net.Listener
	}{
		{"clients", at.Client(), credentials.PublicTLS(), nil, admit.TLS},
		{"peers", at.Peer(), credentials.PeerTLS(), &shares.peers, transport.ListenTLS},
		{"HTTP", at.HTTP(), credentials.PublicTLS(), &shares.http, tls.NewListener},
	} {
		socket, err := direct.Listen(port.addr)
		if err != nil {
			l.close()
			return nil, fmt.Errorf("opening the port for %s (a node uses PORT, PORT+1 and PORT+2): %w", port.purpose, err)
		}
		if port.limits != nil {
			socket = admit.Listen(socket, *port.limits, log)
		}
		if port.tls != nil {
			socket = port.secure(socket, port.tls)
		}
		l.ports = append(l.ports, socket)
	}
	l.clients, l.http = newGate(l.ports[0]), l.ports[2]
	l.peers, l.calls = transport.Split(l.ports[1])
	return l, nil
}

func (l *listeners) close() {
	for _, port := range l.ports {
		port.Close()
	}
}

// refuseClient answers a client's first command, and then waits for the client to hang up,
// since closing a socket with input unread could discard the answer.
//
// The answer is not CLUSTERDOWN, on which redis-py sends again what other nodes have run. But that client
// looks for another node only if its connections break. So unless the command is a greeting, it gets an
// answer only if none has had one lately.
func (g *gate) refuseClient(c net.Conn) {
	defer c.Close()
	_ = c.SetDeadline(time.Now().Add(time.Second))
	request := make([]byte, 1<<10)
	n, err := c.Read(request)
	if err != nil || !pleasantry.Match(request[:n]) && !g.mayExplain() {
		return
	}
	_, _ = io.WriteString(c, "-TRYAGAIN this node is loading, joining its cluster, or waiting for `tutti init`\r\n")
	if half, ok := c.(interface{ CloseWrite() error }); ok && half.CloseWrite() == nil {
		_, _ = io.Copy(io.Discard, c)
	}
}

// pleasantry matches a request that is a greeting.
var pleasantry = regexp.MustCompile(`(?im)^(hello|ping|info|cluster|command|tutti\.clock)\b`)

// explainEvery is longer than redis-py takes to give up on a node.
const explainEvery = 3 * time.Second

func (g *gate) mayExplain() bool {
	now, last := time.Now(), g.explained.Load()
	return (last == nil || now.Sub(*last) > explainEvery) && g.explained.CompareAndSwap(last, &now)
}

// maxRefusals is how many clients a closed gate tells why at once. It hangs up on the rest.
const maxRefusals = 32

// A gate is a listener that turns clients away until it is opened.
type gate struct {
	net.Listener
	opened atomic.Bool
	// explained is when a command other than a greeting was last answered.
	explained atomic.Pointer[time.Time]
	// first carries the connection that the refusing loop accepted as the gate opened.
	first chan net.Conn
}

func newGate(l net.Listener) *gate {
	g := &gate{Listener: l, first: make(chan net.Conn, 1)}
	refusing := make(chan struct{}, maxRefusals)
	go func() {
		defer close(g.first)
		for {
			switch c, err := l.Accept(); {
			case errors.Is(err, net.ErrClosed):
				return
			case err != nil:
				time.Sleep(100 * time.Millisecond) // out of descriptors, most likely
			case g.opened.Load():
				g.first <- c
				return
			case len(refusing) == maxRefusals:
				c.Close()
			default:
				refusing <- struct{}{}
				go func() {
					g.refuseClient(c)
					<-refusing
				}()
			}
		}
	}()
	return g
}

func (g *gate) open() net.Listener {
	g.opened.Store(true)
	return g
}

func (g *gate) Accept() (net.Conn, error) {
	if c, ok := <-g.first; ok {
		return c, nil
	}
	return g.Listener.Accept()
}
