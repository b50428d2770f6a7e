// Package admin is what operators talk to: a node's HTTP interface, and a client for it.
package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/brightgate/tutti/internal/admin/console"
	"github.com/brightgate/tutti/internal/base/recent"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/admit"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/node"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/redis/resp"
	"github.com/brightgate/tutti/internal/store"
)

// The paths that the Client uses.
const (
	healthPath  = "/healthz"
	statusPath  = "/v1/status"
	planPath    = "/v1/plan"
	initPath    = "/v1/init"
	commandPath = "/v1/command"
	refoundPath = "/v1/refound-root"
	lostPath    = "/v1/lost"
)

// The paths that members call on each other's peer ports. No release before 0.5 has any of them.
const (
	peerReportPath  = "/member/v2/report"
	peerRefoundPath = "/member/v2/refound-root"
	peerCommandPath = "/member/v2/command"
)

// Config is what a Server needs from the process around it.
type Config struct {
	Self  *meta.Node
	Store *store.Store
	// Arrival is the node's, and is ended by Arrive.
	Arrival *Arrival
	// MemoryLimit is the node's, for its metrics.
	MemoryLimit int64
	// Peers calls other nodes' peer ports.
	Peers       rpc.Caller
	Credentials auth.Node
	Guesses     *auth.GuessLimiter
	// Loopback says that the node listens on loopback only.
	Loopback bool
	// Dev says that `tutti dev` has started the node, so that commands need no name.
	Dev     bool
	Pprof   bool
	Version string
	Init    func(context.Context, InitRequest) (InitResult, error)
	// ReserveStamp sets aside the room on disk that the end of an upgrade needs.
	ReserveStamp func() error
	// Inviter returns the last member that has come looking for this node, or the zero address.
	Inviter func() address.Address
	Log     *slog.Logger
}

// Server answers operators, and other nodes that are answering operators.
type Server struct {
	cfg     Config
	node    atomic.Pointer[node.Node]
	front   *resp.Server // set before node
	leaving atomic.Bool
	// gathering bounds how many requests for status call every node at once.
	gathering                   chan struct{}
	refounding                  sync.Mutex
	pins                        pins
	adminsCutter, readersCutter cutter
	overviews                   overviewCache
	activity                    activityLog
	// importEpochs has, for an ensemble, an epoch of this node's in which it has caught up with the root.
	importEpochs sync.Map
	// checkup is the last answer of examineSelf.
	checkup   recent.Value[error]
	userCheck userCheck
}

// NewServer returns a Server for a node that may not be in a cluster yet.
func NewServer(cfg Config) *Server {
	s := &Server{cfg: cfg, gathering: make(chan struct{}, 4)}
	s.pins = pins{node: s.node.Load, cuts: map[uint64]*keptCut{}}
	s.activity.server = s
	return s
}

// Attach gives the server its node, once that belongs to a cluster.
func (s *Server) Attach(n *node.Node, front *resp.Server) {
	s.front = front
	s.node.Store(n)
}

var (
	errNoCluster   = errors.New("not in a cluster yet: the node is waiting for `tutti init`, or to join")
	errInvited     = errors.New("not in its cluster")
	errUnconfirmed = errors.New("the root has not yet confirmed this node's metadata; `tutti status` works without it")
	errRestoring   = errors.New("the cluster is being restored from a backup")
)

// largestRequest bounds every body but an import's, by the role that its path needs. Decoded, one can take twelve times as much.
// A reader's names some nodes, and an admin's may list every node and every ensemble.
var largestRequest = map[auth.Role]int64{auth.Read: 64 << 10, auth.Admin: 1 << 20}

// Handler serves the HTTP port.
func (s *Server) Handler() http.Handler {
	mux := http.NewServeMux()
	handle := func(pattern string, role auth.Role, h http.Handler) {
		mux.Handle(pattern, s.require(role, http.MaxBytesHandler(h, largestRequest[role])))
	}
	change := func(path string, h http.Handler) {
		handle("POST "+path, auth.Admin, s.asMember(withDeadline(s.pins.readClock, h)))
	}
	handle("GET "+healthPath, auth.None, rpc.Get(s.health))
	handle("GET /readyz", auth.None, s.asMember(rpc.Get(s.ready)))
	handle("GET /metrics", auth.Read, s.metrics())
	handle("GET /v1/views", auth.Read, s.asMember(rpc.Get(s.views)))
	handle("GET "+statusPath, auth.Read, s.asMember(rpc.Get(s.status)))
	handle("GET "+identityPath, auth.Read, s.asMember(rpc.Get(s.identity)))
	handle("GET "+planPath, auth.Read, s.asMember(rpc.Get(s.plan)))
	handle("GET "+clockPath, auth.Read, s.asMember(rpc.Get(s.pins.readClock)))
	handle("POST "+okToStopPath, auth.Read, s.asMember(rpc.Post(s.okToStop)))
	initClock := newInitClock()
	handle("GET "+initClockPath, auth.Admin, rpc.Get(initClock))
	handle("POST "+initPath, auth.Admin, withDeadline(initClock, audited(s.cfg.Log, s.cfg.Init)))
	change(commandPath, audited(s.cfg.Log, s.command))
	change(lostPath, audited(s.cfg.Log, s.markLost))
	change(refoundPath, audited(s.cfg.Log, s.refoundRoot))
	handle("GET "+unresolvedPath, auth.Admin, s.asMember(rpc.Get(s.listUnresolved)))
	change(unresolvedPath, audited(s.cfg.Log, s.resolve))
	handle("GET "+usersPath, auth.Read, s.asMember(rpc.Get(s.users)))
	handle("GET "+latestUsersPath, auth.Admin, s.asMember(rpc.Get(s.latestUsers)))
	change(usersPath, audited(s.cfg.Log, s.changeUser))
	handle("GET "+feedsPath, auth.Read, s.asMember(rpc.Get(s.feeds)))
	handle("GET "+leadersPath, auth.Read, s.asMember(rpc.Get(s.leaders)))
	handle("GET "+exportPath, auth.Read, rpc.Within(s.cluster, http.HandlerFunc(s.pins.export)))
	handle("GET "+changesPath, auth.Read, rpc.Within(s.cluster, http.HandlerFunc(s.pins.exportChanges)))
	handle("POST "+cutPath, auth.Read, rpc.Within(s.cluster, rpc.Get(s.makeCut)))
	handle("POST "+keepCutPath, auth.Read, rpc.Within(s.cluster, rpc.Post(s.pins.keep)))
	handle("POST "+dropCutPath, auth.Read, rpc.Within(s.cluster, rpc.Post(s.pins.drop)))
	handle("POST "+guardPath, auth.Admin, rpc.Within(s.cluster, rpc.Post(s.guardPage)))
	mux.Handle("POST "+importPath, s.require(auth.Admin, rpc.Within(s.cluster, rpc.Rationed(rpc.Post(s.importEntries)))))
	mux.Handle("POST "+bulkPath, s.require(auth.Admin, rpc.Within(s.cluster, rpc.Rationed(rpc.Post(s.bulkStep)))))
	handle("GET /{$}", auth.Read, console.Handler())
	handle("GET /console/", auth.Read, console.Handler())
	handle("GET "+overviewPath, auth.Read, s.asMember(http.HandlerFunc(s.overview)))
	handle("GET "+activityPath, auth.Read, s.asMember(&s.activity))
	handle("GET "+ensemblePath, auth.Read, s.asMember(rpc.Get(s.inspect)))
	if s.cfg.Pprof {
		handle("GET /debug/pprof/", auth.Admin, http.HandlerFunc(pprof.Index))
		handle("GET /debug/pprof/profile", auth.Admin, http.HandlerFunc(pprof.Profile))
		handle("GET /debug/pprof/trace", auth.Admin, http.HandlerFunc(pprof.Trace))
	}
	return closeStrangers(s.guard(rpc.RefuseOlder(s.unlessMisdirected(mux))))
}

// PeerHandler serves other members. Its caller has checked that they, and this node, are members.
func (s *Server) PeerHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET "+peerReportPath, rpc.Get(func(*http.Request) (*report, error) { return s.report(), nil }))
	mux.Handle("GET "+peerIdentityPath, rpc.Get(s.identity))
	mux.Handle("POST "+peerDiaryPath, rpc.Post(s.activity.read))
	mux.Handle("POST "+peerFeedsPath, rpc.Post(s.reportFeeds))
	mux.Handle("POST "+peerWelcomePath, rpc.Post(s.welcome))
	mux.Handle("POST "+peerReserveStampPath, rpc.Post(s.prepareToFinalize))
	mux.Handle("POST "+peerCommandPath, rpc.Post(s.decide))
	mux.Handle("POST "+peerRefoundPath, rpc.Post(s.refoundRoot))
	mux.Handle("GET "+peerDoubtsPath, rpc.Get(s.ownDoubts))
	mux.Handle("POST "+peerVerdictPath, rpc.Post(s.storeVerdict))
	mux.Handle("POST "+peerReservePath, rpc.Post(s.pins.reserve))
	mux.Handle("GET "+peerClockPath, rpc.Get(s.pins.readClock))
	mux.Handle("POST "+peerOrderPath, rpc.Post(s.pins.order))
	mux.Handle("POST "+peerDropCutPath, rpc.Post(s.pins.drop))
	return s.asMember(s.unlessMistaken(withDeadline(s.pins.readClock, mux)))
}

// peers calls the members of this node's cluster, and nobody else.
func (s *Server) peers() rpc.Caller {
	c := s.cfg.Peers
	c.Cluster = s.cluster()
	return c
}

func (s *Server) cluster() meta.ClusterID {
	if n := s.node.Load(); n != nil {
		return n.Meta().Cluster.ID
	}
	return 0
}

func (s *Server) asMember(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.node.Load() == nil {
			rpc.Fail(w, s.whyNoMember())
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (s *Server) whyNoMember() error {
	if !s.invited() {
		return errNoCluster
	}
	return fmt.Errorf("a cluster has come looking for this node, whose data directory is empty, so do not run `tutti init`. "+
		"It may have started without its volume. Ask that cluster what it needs: tutti status --addr %s", s.cfg.Inviter())
}

// invited reports whether this node is in no cluster, although one counts it as its own.
func (s *Server) invited() bool {
	return s.node.Load() == nil && s.cfg.Inviter != nil && s.cfg.Inviter() != address.Address{}
}

// require passes on the requests of callers that have a role. A connection is kept for further
// requests only once it has authenticated, so a stranger holds nothing after its answer.
func (s *Server) require(needed auth.Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Checking a password that is not needed would give guessers another place to try one.
		if needed == auth.None {
			next.ServeHTTP(w, r)
			return
		}
		wrong := unauthorized(r, s.node.Load()) // first, so that it claims no newer list of users than the one that judges
		grant, err := s.authenticate(r)
		if err != nil {
			rpc.Fail(w, err)
			return
		}
		if grant == nil {
			w.Header().Set("WWW-Authenticate", `Basic realm="Tutti"`)
			rpc.Fail(w, wrong)
			return
		}
		admit.FromContext(r.Context()).TrustAs(grant.Role)
		w.Header().Del("Connection")
		who := caller{grant.Rights, r.RemoteAddr, r.URL.Path}
		if err := mayCall(grant.Rights, needed); err != nil {
			// This is not OnRecord, or any reader could crowd the commands out of the log.
			who.named(s.cfg.Log).Warn("a request was beyond its caller's rights")
			rpc.Fail(w, err)
			return
		}
		// An export must not outlast its password. A command is short, and gets its answer even if it revokes its own caller.
		if conn := admit.FromContext(r.Context()); conn != nil && r.Method != http.MethodPost {
			defer grant.AfterRevoke(func() { conn.Close() })()
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, who)))
	})
}

func (s *Server) authenticate(r *http.Request) (*auth.Grant, error) {
	if !s.cfg.Credentials.HasPasswords() {
		return auth.NewGrant(auth.Rights{User: auth.DefaultUser, Role: auth.Admin}), nil
	}
	user, password := rpc.Credentials(r)
	// A browser's first request has no password, and is not a guess.
	if password == "" {
		return nil, nil
	}
	if !auth.IsBuiltIn(user) {
		if err := s.AwaitUsers(r.Context()); err != nil {
			return nil, err
		}
	}
	return s.cfg.Guesses.Attempt(r.Context(), r.RemoteAddr, func() *auth.Grant { return s.cfg.Credentials.Authenticate(user, password) })
}

// closeStrangers ends a stranger's connection after its answer, unless require finds a password.
func closeStrangers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !admit.FromContext(r.Context()).Trusted() {
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, r)
	})
}

// guard stops other sites' pages from using an operator's browser against the node.
func (s *Server) guard(next http.Handler) http.Handler {
	next = http.NewCrossOriginProtection().Handler(next)
	// A page can point its own name at this machine, and is then no longer cross-origin. TLS
	// and passwords defeat that; a node that relies on loopback alone must check the name.
	checkHost := s.cfg.Loopback && !s.cfg.Credentials.HasPasswords()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if checkHost && !s.answersTo(r.Host) {
			rpc.Fail(w, &rpc.Error{Code: http.StatusForbidden, Message: "call this node by its IP address, as localhost, or by the name that it advertises"})
			return
		}
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("X-Frame-Options", "DENY")
		next.ServeHTTP(w, r)
	})
}

func (s *Server) answersTo(hostPort string) bool {
	host, _, err := net.SplitHostPort(hostPort)
	if err != nil {
		host = hostPort
	}
	_, err = netip.ParseAddr(host)
	return err == nil || address.Loopback(host) || host == address.Of(s.cfg.Self).Host
}

// health says that the process is alive. It is all that a stranger can learn.
type health struct {
	Member  bool `json:"member"`
	Invited bool `json:"invited,omitzero"`
	// Knows is missing before release 0.5.
	Knows compat.Range `json:"cluster_versions"`
}

func (s *Server) health(*http.Request) (health, error) {
	return health{Member: s.node.Load() != nil, Invited: s.invited(), Knows: compat.Release}, nil
}

// Leave makes the node report that it is not ready.
func (s *Server) Leave() { s.leaving.Store(true) }
