// Package resp serves connections in Redis's protocol: a gateway's from Redis clients, and a node's from gateways and Go clients.
//
// A connection has one goroutine, which reads a batch of requests, answers on the spot all
// that need no waiting, submits the rest, and sends the replies in one write. When a submitted
// request finishes, a short-lived goroutine sends its reply and those that waited behind it.
// Commands run on this node, or are forwarded by a gateway: the connection leaves that to its executor.
// Whatever goes beyond an ordinary request, in memory or time, is charged to its client (package budget).
//
// The files named node… are used only by a node, and those named gateway… only by a gateway.
package resp

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/network/admit"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/tcp"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/monitor"
	"github.com/brightgate/tutti/internal/redis/script"
	"github.com/brightgate/tutti/internal/redis/turns"
)

// Backend is the node behind the server.
type Backend interface {
	Self() quorum.NodeID
	// Now reads a clock that starts afresh in each Incarnation, which is one run of one node.
	Now() mono.Time
	Incarnation() quorum.Boot
	// TimeOfDay returns the fleet's, or zero if it is not known.
	TimeOfDay() table.Wall
	Meta() *meta.State
	// Confirmed reports whether Meta, read afterwards, is known not to come from an old disk.
	// Until then neither its views nor its revision may be shown.
	Confirmed() bool
	// Routes returns the same pointer until something changes.
	Routes() *meta.Routes
	// Holdings holds up writes while it counts.
	Holdings() table.Holdings
	// LookUp answers those of some lookups that it can, in order. They had reached this node by the given time.
	LookUp(lookups []table.Lookup, pass kv.Pass, arrived mono.Time)
	// Prefetch is told what the next few requests will use.
	Prefetch(hints []table.Hint)
	// Read runs op at once, and reports whether it changed nothing and its result is final.
	// Otherwise nothing has happened, and op must be submitted.
	Read(slot int, tx *kv.Txn, op kv.Op) bool
	// Submit starts requests, in order. A later Read or Submit of the same keys takes effect after them.
	Submit(requests []*kv.Request)
}

// Config is what a Server needs. It has either a Backend or a Gateway, and the rest may be left zero.
type Config struct {
	Backend Backend
	Gateway Gateway
	// Authenticate checks credentials on a node, and returns nil for wrong ones. Without it, every client is an administrator.
	Authenticate func(user, password string) *auth.Grant
	// AwaitUsers, unless nil, comes before Authenticate for a named user, and returns why the node cannot judge one yet.
	AwaitUsers func(context.Context) error
	// Guesses paces the calls of Authenticate. A node's ports should share one.
	Guesses *auth.GuessLimiter
	Log     *slog.Logger
	// FellowTLS is for connecting to other nodes, if their client ports use TLS.
	FellowTLS *tls.Config
	// Version is Tutti's own, for INFO.
	Version string
	// Dev is set on a node that `tutti dev` has started. That serves callers who give no name, and allows FLUSHALL.
	Dev bool
	// MaxConnections defaults to 20,000.
	MaxConnections int
	// BufferBytes is the memory that all connections share for large requests, transactions
	// and deep pipelines. It defaults to 128 MiB.
	BufferBytes int64
	// Ledger is given by a gateway, which charges its callers for more.
	Ledger *fair.Ledger
	// Patience is how long a client may take to authenticate, to finish sending a large
	// request or transaction, or to accept a reply. It defaults to 15 s.
	Patience time.Duration
}

// Server answers clients.
type Server struct {
	Config
	// Sockets tells a gateway of the hang-ups of clients on this machine. It is nil on a node.
	Sockets *tcp.LocalSockets

	insight
	started time.Time
	// crowd is for all writes on a node.
	crowd        crowd
	replyWriters replyWriters
	resources    *budget.Shared
	lobby        *admit.Lobby
	scripts      script.Cache
	turnstiles   turns.Turnstiles
	plenty       plenty
	valve        fair.Valve
	latestMap    atomic.Pointer[routeMap]
	closing      atomic.Bool
	// advised has the advice to operators that has been logged.
	advised    sync.Map
	running    sync.WaitGroup
	rejections atomic.Int32 // under way
	// life ends when the shutdown begins.
	life    context.Context
	endLife context.CancelFunc

	mu        sync.Mutex
	listeners []net.Listener
	places
	past monitor.Stats // of everything but the open connections
}

// NewServer returns a server that is ready to Serve.
func NewServer(c Config) *Server {
	c.Log = cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	if c.Guesses == nil {
		c.Guesses = auth.NewGuessLimiter(c.Log)
	}
	if c.Ledger == nil {
		c.Ledger = fair.NewLedger()
	}
	c.Version = cmp.Or(c.Version, "unknown")
	c.MaxConnections = cmp.Or(c.MaxConnections, 20_000)
	c.BufferBytes = cmp.Or(c.BufferBytes, 128<<20)
	c.Patience = cmp.Or(c.Patience, 15*time.Second)
	s := &Server{Config: c, started: time.Now(), places: newPlaces(c.MaxConnections)}
	s.life, s.endLife = context.WithCancel(context.Background())
	if c.Gateway != nil {
		s.Sockets = tcp.OpenLocalSockets()
	}
	s.resources = budget.NewShared(c.Ledger, int(c.BufferBytes), min(maxTunnels, c.MaxConnections/4), c.Backend)
	if backend, ok := c.Backend.(Paced); ok {
		s.valve.Known = backend.CommitTimes
	}
	s.lobby = admit.NewLobby(c.Patience)
	s.turnstiles.Init(c.Ledger)
	return s
}

// firstRole returns the role of a client that has not logged in.
func (s *Server) firstRole() auth.Role {
	if s.checksPasswords() {
		return auth.None
	}
	return auth.Admin
}

func (s *Server) checksPasswords() bool {
	if s.Gateway != nil {
		return s.Gateway.ChecksPasswords()
	}
	return s.Authenticate != nil
}

// Serve accepts clients until l is closed. It returns nil if Shutdown closed it.
func (s *Server) Serve(l net.Listener) error {
	s.mu.Lock()
	s.listeners = append(s.listeners, l)
	s.mu.Unlock()
	if s.closing.Load() {
		l.Close()
	}
	for failing := false; ; {
		socket, err := l.Accept()
		switch {
		case err == nil:
			s.admit(socket)
		case s.closing.Load():
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			if !failing {
				s.Log.Warn("cannot accept clients; check the limit on open files", "error", err)
			}
			time.Sleep(50 * time.Millisecond)
		}
		failing = err != nil
	}
}

// admit serves a new connection, or turns it away. Nobody is turned away for a stranger's sake:
// the stranger loses its place instead. While admit waits for that, others wait to be accepted.
func (s *Server) admit(socket net.Conn) {
	for {
		s.mu.Lock()
		full := s.placesTaken() >= s.MaxConnections
		if full && !s.closing.Load() {
			s.mu.Unlock()
			if s.lobby.MakeRoom() {
				continue
			}
			s.mu.Lock()
			full = s.placesTaken() >= s.MaxConnections
		}
		var hoarded *conn
		if full {
			hoarded = s.hoardedPlace(auth.Source(socket.RemoteAddr().String()))
		}
		switch {
		case s.closing.Load():
			s.mu.Unlock()
			s.reject(socket, "-TRYAGAIN this node is shutting down\r\n")
			return
		case hoarded != nil:
			s.takePlace(hoarded)
			s.mu.Unlock()
			hoarded.evict()
		case full:
			s.past.Rejected++
			s.mu.Unlock()
			s.reject(socket, "-ERR max number of clients reached\r\n")
			return
		default:
			s.start(socket)
			s.mu.Unlock()
			return
		}
	}
}

// start begins to serve a connection. It is called with mu held.
func (s *Server) start(socket net.Conn) {
	s.past.Accepted++
	c := newConn(s, socket, s.past.Accepted)
	s.conns[c] = struct{}{}
	s.count(c, 1)
	if _, secure := socket.(*tls.Conn); secure || c.role == auth.None {
		c.visit = newVisit(c)
	}
	s.running.Go(func() {
		c.serve()
		if c.visit != nil {
			c.visit.Leave(false)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.count(c, -1)
		delete(s.evicted, c)
		delete(s.conns, c)
		c.counters.AddTo(&s.past)
	})
}

// maxRejections bounds the sockets that are open beyond MaxConnections, to be told why not.
const maxRejections = 8

func (s *Server) reject(socket net.Conn, reply string) {
	if s.rejections.Add(1) > maxRejections {
		s.rejections.Add(-1)
		socket.Close()
		return
	}
	go func() {
		defer s.rejections.Add(-1)
		defer socket.Close()
		socket.SetDeadline(time.Now().Add(100 * time.Millisecond))
		socket.Write([]byte(reply))
	}()
}

// Shutdown stops reading, answers every request that has been read, and closes the
// connections. If ctx ends first, it closes them at once and returns ctx's error.
func (s *Server) Shutdown(ctx context.Context) error {
	s.closing.Store(true)
	s.endLife()
	s.mu.Lock()
	for _, l := range s.listeners {
		l.Close()
	}
	for c := range s.conns {
		c.socket.SetReadDeadline(time.Now())
	}
	s.mu.Unlock()

	done := make(chan struct{})
	go func() {
		s.running.Wait()
		close(done)
	}()
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		s.mu.Lock()
		defer s.mu.Unlock()
		for c := range s.conns {
			go c.socket.Close() // under TLS this writes, and so may block
		}
		return ctx.Err()
	}
}

// isNode reports whether the server is a node's, and not a gateway's.
func (s *Server) isNode() bool { return s.Gateway == nil }
