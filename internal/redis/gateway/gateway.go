// Package gateway puts one address in front of a cluster. To a Redis client it looks like one server
// that never fails over. It keeps nothing that outlives
// a connection, so any number may run.
//
// Package resp serves the callers' connections, just as on a node, and hands over each command that
// names keys. Here those wait until package admission lets them go (fence.go). They travel in lines, bundles
// and spans, and share the few connections of a Go client, which finds their leaders. There is one
// such client for each set of credentials (accounts.go), so the nodes decide what a caller may do.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/recent"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/redis/resp"
)

// answerWithin is how long a command may take. With the Go client's tick and some to spare, it makes
// the promised 1.5 s. A library's own timeout must be longer, which docs/clients.md sees to.
const answerWithin = 1400 * time.Millisecond

// Config describes a gateway. Addrs and one of Listen and Socket are required.
type Config struct {
	// Addrs and Replay are as in client.Options.
	Addrs  []string
	Replay bool
	// ClusterTLS is set for a cluster with credentials. Callers must then log in with its passwords.
	ClusterTLS *tls.Config
	// CurrentRootCAs is as in client.Options.
	CurrentRootCAs func() *x509.CertPool

	// Listen is HOST:PORT for callers, and Socket the path of a Unix socket for them.
	Listen, Socket string
	// HTTP, if set, is HOST:PORT for metrics and health checks.
	HTTP string
	// TLS, if set, is used on Listen and HTTP.
	TLS *tls.Config
	// Expiry, if set, returns when the certificate of TLS ends.
	Expiry func() time.Time
	// Insecure allows addresses beyond loopback without TLS on both sides.
	Insecure bool
	// Advertise is the HOST:PORT that cluster clients are told. By default it is the one they reached.
	Advertise string

	Log     *slog.Logger
	Version string
}

// Gateway is a running gateway.
type Gateway struct {
	cfg       Config
	listeners listeners
	front     *resp.Server
	http      *http.Server
	accounts  *accounts
	pauses    *pauseWatch
	mirrors   *mirrors
	fence     admission.Fence
	sources   sources
	spanTimes spanTimes
	reachable recent.Value[bool]
	// surveys admits SCAN and DBSIZE, and largeWaits each CAS.WAIT that is reading large values.
	surveys, largeWaits *fair.Queue

	// stoppedAt is nil until Stop.
	stoppedAt      atomic.Pointer[time.Time]
	stopBackground context.CancelFunc
	background     sync.WaitGroup
}

func newGateway(cfg Config, ledger *fair.Ledger) *Gateway {
	g := &Gateway{cfg: cfg, accounts: newAccounts(cfg), pauses: newPauseWatch(cfg.Log), mirrors: newMirrors(ledger)}
	g.sources.byAddress = map[netip.Addr]*source{}
	g.surveys = ledger.NewQueue(fair.Capacity{Window: (maxSurveys + 1) * placeCost})
	g.largeWaits = ledger.NewQueue(fair.Capacity{Window: (maxLargeWaits + 1) * placeCost})
	return g
}

// Start listens, and serves until Stop. The cluster need not be running yet.
func Start(cfg Config) (*Gateway, error) {
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	if err := cfg.check(); err != nil {
		return nil, err
	}
	connections, err := mostConnections()
	if err != nil {
		return nil, err
	}
	ledger := fair.NewLedger()
	g := newGateway(cfg, ledger)
	g.listeners, err = listen(cfg)
	if err != nil {
		return nil, err
	}
	g.front = resp.NewServer(resp.Config{Gateway: frontAdapter{g}, Log: cfg.Log, Version: cfg.Version, MaxConnections: connections, Ledger: ledger})
	if err := g.front.Sockets.Blind(g.listeners.callers[0].Addr()); err != nil {
		cfg.Log.Warn("a hang-up that is stuck behind a long pipeline is seen late; allow the gateway AF_NETLINK sockets", "error", err)
	}

	ctx, cancel := context.WithCancel(context.Background())
	g.stopBackground = cancel
	g.background.Go(func() { g.pauses.run(ctx) })
	g.background.Go(func() { g.accounts.run(ctx) })
	for _, l := range g.listeners.callers {
		// Serving ends only when Stop closes the listener.
		g.background.Go(func() { _ = g.front.Serve(l) })
	}
	if g.listeners.http != nil {
		g.http = g.newHTTPServer()
		g.background.Go(func() { _ = g.http.Serve(g.listeners.http) })
	}
	return g, nil
}

// Addrs returns where callers can connect: the TCP address if there is one, and then the socket.
func (g *Gateway) Addrs() []string {
	var addrs []string
	for _, l := range g.listeners.callers {
		addrs = append(addrs, l.Addr().String())
	}
	return addrs
}

// Stop accepts nothing more, answers every command that has been read, and closes all connections.
// It returns an error if it had to give up on callers that would not take their replies.
func (g *Gateway) Stop() error {
	g.stoppedAt.CompareAndSwap(nil, new(time.Now()))
	ctx, cancel := context.WithTimeout(context.Background(), 3*answerWithin)
	defer cancel()
	if g.http != nil {
		g.http.Close()
	}
	err := g.front.Shutdown(ctx)
	g.stopBackground()
	g.background.Wait()
	g.accounts.close()
	if err != nil {
		return errors.New("some connections were closed before all their replies had been sent")
	}
	return nil
}

// answerBy returns the deadline of a command whose time runs from the given instant. None is later
// than that of a command which arrived just as the gateway began to stop.
func (g *Gateway) answerBy(from time.Time) time.Time {
	if stopped := g.stoppedAt.Load(); stopped != nil && stopped.Before(from) {
		from = *stopped
	}
	return from.Add(answerWithin)
}

// frontAdapter is the gateway as package resp sees it.
type frontAdapter struct{ *Gateway }

// Open implements resp.Gateway.
func (d frontAdapter) Open(socket net.Conn, sender *resp.Sender, charged *fair.Account) resp.Upstream {
	return d.newCaller(auth.Source(socket.RemoteAddr().String()), sender, d.accounts.anonymous, charged)
}

// ChecksPasswords implements resp.Gateway. A cluster has passwords exactly if it has TLS.
func (d frontAdapter) ChecksPasswords() bool { return d.cfg.ClusterTLS != nil }

// Stalled implements resp.Gateway.
func (d frontAdapter) Stalled(now time.Time) time.Duration {
	if stall := d.pauses.stallBefore(now); stall != nil {
		return gap{stall.from, now}.length()
	}
	return 0
}

// Address implements resp.Gateway.
func (d frontAdapter) Address(socket net.Conn) (host string, port int) {
	reached := socket.LocalAddr()
	if reached.Network() != "tcp" {
		reached = d.listeners.callers[0].Addr()
	}
	host, port = address.Split(cmp.Or(d.cfg.Advertise, reached.String()))
	if secured, ok := socket.(*tls.Conn); ok && d.cfg.Advertise == "" {
		// The certificate may be good for the name that was dialled, and not for the address.
		host = cmp.Or(secured.ConnectionState().ServerName, host)
	}
	return host, port
}

// Refusal is a configuration with which a gateway will never start.
type Refusal string

func (r Refusal) Error() string { return string(r) }

func refusal(format string, args ...any) error { return Refusal(fmt.Sprintf(format, args...)) }
