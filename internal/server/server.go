// Package server is one node's process: its data directory, its listeners, and how it comes
// to belong to a cluster. journal/identity.md gives the reasons.
package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/network/beacon"
	"github.com/brightgate/tutti/internal/network/hosts"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/node"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/redis/resp"
	"github.com/brightgate/tutti/internal/store"
)

const (
	// leaveTimeout bounds the handovers at shutdown.
	leaveTimeout = 3 * time.Second
	// redirectGrace is how long a node that has handed over stays to tell clients where to go.
	redirectGrace = 300 * time.Millisecond
)

// Config describes a node.
type Config struct {
	Name, Zone, Data  string
	Listen, Advertise address.Address
	// RuntimeDir, if set, is where the node keeps its core.Token.
	RuntimeDir string
	// Join lists nodes through which to find the cluster.
	// With a name, the node joins no other cluster, and founds none.
	Join        address.Cluster
	Credentials auth.Node
	// Insecure allows listening beyond loopback without credentials.
	Insecure bool
	// MemoryLimit is as in node.Config, and DiskReserve is store.Options.KeepFree.
	MemoryLimit int64
	DiskReserve int64
	Pprof       bool
	// Dev is as in resp.Config.
	Dev     bool
	Version string
	Log     *slog.Logger
	// Faults is nil in a release.
	Faults Faults
}

// Faults makes a node's disk, network and clock misbehave. Only a binary with the tag lab has any.
type Faults interface {
	node.Faults
	// Disk is the store's filesystem.
	Disk() vfs.FS
	// Calling is rpc.Caller.Before.
	Calling(ctx context.Context, hostPort string)
}

// Refusal is an error that starting again will not cure. It says what will.
type Refusal string

func (r Refusal) Error() string { return string(r) }

func refusal(format string, args ...any) error { return Refusal(fmt.Sprintf(format, args...)) }

var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

func (c Config) check() error {
	switch {
	case !plainName.MatchString(c.Name) || c.Zone != "" && !plainName.MatchString(c.Zone):
		return refusal("--name and --zone take up to 63 letters, digits, dots, dashes and underscores")
	case !address.Loopback(c.Listen.Host) && !c.Credentials.HasTLS() && !c.Insecure:
		return refusal("refusing to listen on %s, where anyone could read, write and join: make credentials with `tutti certs` and give --credentials, or give --insecure", c.Listen)
	case c.Advertise.Wildcard():
		return refusal("other nodes and clients cannot be sent to %s: give --advertise HOST:PORT", c.Advertise)
	}
	if err := c.Credentials.Covers(c.Advertise.Host); err != nil {
		return refusal("clients would refuse this node's certificate: %v; make one with `tutti certs --hosts`, and name every node's host", err)
	}
	if err := c.Credentials.CheckWildcards(); err != nil {
		c.Log.Warn("some clients may refuse this node's certificate", "why", err)
	}
	if c.Credentials.HasTLS() && !c.Credentials.IsCurrent() {
		c.Log.Error("by the system clock, the node's certificate has ended or not yet begun: set the clock or, if it is right, run `tutti certs` on a machine whose clock is right too", "ends", c.Credentials.Expiry())
	}
	return nil
}

type server struct {
	Config
	self      meta.Node
	store     *store.Store
	token     *core.Token // nil without a runtime directory
	logbook   *core.Logbook
	listeners *listeners
	shares    descriptors
	// guesses is shared by the ports that take passwords.
	guesses *auth.GuessLimiter
	caller  rpc.Caller
	admin   *admin.Server
	arrival admin.Arrival
	born    time.Time
	// runID tells this process from every other.
	runID uint64
	// former is the cluster that the node was in before it started on an empty directory, or zero.
	former meta.ClusterID
	// ctx ends when the process should; its cause is why.
	ctx  context.Context
	fail context.CancelCauseFunc
	// wake asks for another attempt to join.
	wake chan struct{}

	// member is nil until the node belongs to a cluster. It is set once, under mu.
	member atomic.Pointer[member]

	mu  sync.Mutex
	dir *dataDir
	// founding is the cluster that this node's own init is trying to create.
	founding meta.ClusterID
	// claimedFor is the cluster for which an init has claimed this very process. No node starts in it before all are claimed.
	// The claim on the disk does not say as much, since the disk may be an old copy.
	claimedFor meta.ClusterID
	// waiters are the nodes that have asked to join before there was a cluster, and when.
	waiters map[address.Address]time.Time
	// inviter is the last member that came looking for a node of this name.
	inviter address.Address
}

// member is the part of a server that exists only within a cluster.
type member struct {
	*node.Node
	front *resp.Server
}

// Run runs a node until ctx ends, and then hands its leaderships over; or until it fails.
func Run(ctx context.Context, cfg Config) (err error) {
	if err := cfg.check(); err != nil {
		return err
	}
	if beacon.UntestedGo {
		cfg.Log.Warn("this release of Go is untested, so an overloaded node is likelier to lose its leaderships; build with Go 1.26")
	}
	mostProcessors := processorsToBorrow()
	SizeHeap()
	s := &server{Config: cfg, born: time.Now(), runID: randomID(), wake: make(chan struct{}, 1), waiters: map[address.Address]time.Time{}}
	s.Credentials.FleetTime, s.Credentials.Meta = s.fleetTime, s.metadata
	s.arrival.Expired = s.Credentials.HasEnded
	s.ctx, s.fail = context.WithCancelCause(ctx)
	defer s.fail(nil)
	go s.Credentials.Follow(s.ctx, cfg.Advertise.Host, cfg.Log)
	go collectEarly(s.ctx, func() int {
		if s.member.Load() == nil {
			return 0 // Parts of the node are still being sized by its processors.
		}
		return mostProcessors
	})
	go gatherHugePages(s.ctx)
	s.guesses = auth.NewGuessLimiter(cfg.Log)
	if err := s.shareDescriptors(); err != nil {
		return err
	}
	files := vfs.Default
	if cfg.Faults != nil {
		files = cfg.Faults.Disk()
	}
	if s.dir, err = openDataDir(files, cfg.Data, cfg.Name, cfg.Advertise); err != nil {
		return err
	}
	defer s.dir.lock.Close()
	defer hosts.Known.Keep(filepath.Join(cfg.Data, hostsFile), cfg.Log)()
	if err := s.checkJoinName(); err != nil {
		return err
	}
	if err := s.recallCluster(); err != nil {
		return err
	}
	if cfg.RuntimeDir != "" {
		token, lock, err := openRuntimeDir(cfg.RuntimeDir, s.dir.ID, cfg.Log)
		if err != nil {
			return err
		}
		defer lock.Close()
		s.token = token
	}
	if s.logbook, err = openLogbook(cfg.RuntimeDir, s.dir.ID); err != nil {
		s.Log.Warn("holds may end late after this process restarts: give --runtime-dir a directory in memory", "why", err)
	}
	s.self = meta.Node{
		ID: s.dir.ID, Name: cfg.Name, Zone: cfg.Zone, Versions: compat.Standing{Range: compat.Release}, Room: meta.Room{Limit: cfg.MemoryLimit},
		ClientAddr: cfg.Advertise.Client(), PeerAddr: cfg.Advertise.Peer(), HTTPAddr: cfg.Advertise.HTTP(),
	}
	if s.listeners, err = listen(cfg.Listen, s.Credentials, s.shares, cfg.Log); err != nil {
		return err
	}
	defer s.listeners.close()
	disk := store.Options{Log: cfg.Log, KeepFree: cfg.DiskReserve, Check: func() error { return s.dir.check(s.self.ID) },
		Convert: node.NewConverter(s.permitConversion), Converted: s.shutOutOlderReleases}
	s.caller = rpc.NewCaller(s.Credentials.PeerTLS())
	defer s.caller.Close()
	if cfg.Faults != nil {
		s.Log.Warn("the parent process may inject faults into this node")
		disk.FS, s.caller.Before = files, cfg.Faults.Calling
	}
	if s.store, err = store.Open(s.dir.storePath(), disk); err != nil {
		return s.explain(err)
	}
	defer func() { err = errors.Join(err, s.store.Close()) }()
	s.admin = admin.NewServer(admin.Config{
		Self: &s.self, Peers: s.caller, Credentials: s.Credentials, Guesses: s.guesses, Pprof: cfg.Pprof, Version: cfg.Version,
		Loopback: address.Loopback(cfg.Listen.Host), Dev: cfg.Dev, Init: s.initCluster, Inviter: s.invitedBy, Log: cfg.Log,
		Store: s.store, MemoryLimit: cfg.MemoryLimit, Arrival: &s.arrival, ReserveStamp: s.reserveStamp,
	})
	return s.serve(ctx)
}

// metadata returns nil until the node belongs to a cluster.
func (s *server) metadata() *meta.State {
	if m := s.member.Load(); m != nil {
		return m.Meta()
	}
	return nil
}

func (s *server) fleetTime() (now time.Time, known bool) {
	m := s.member.Load()
	if m == nil {
		return time.Time{}, false
	}
	second, err := m.UnixSecond()
	return time.Unix(int64(second), 0), err == nil
}

func (s *server) shareDescriptors() error {
	limit, err := descriptorLimit()
	if err != nil {
		return err
	}
	s.shares, err = divideDescriptors(limit)
	if err == nil && s.shares.clients < mostClients {
		s.Log.Info("the limit on open files allows fewer clients than usual", "open_files", limit, "clients", s.shares.clients)
	}
	return err
}

// serve returns nil if it was the end of ctx that stopped it.
func (s *server) serve(ctx context.Context) error {
	defer s.stop()
	// Nobody is answered before this. Otherwise a node that had committed an init, and then
	// restarted, could seem to have abandoned it.
	switch err := s.start(meta.Delta{}); {
	case errors.Is(err, node.ErrNoCluster) && s.dir.Cluster == 0:
		s.Log.Info("waiting for `tutti init`, or to join a cluster", "name", s.Name, "id", s.self.ID, "addr", s.Advertise, "join", s.Join)
	case err != nil:
		return s.explain(err)
	}
	peers, operators := rpc.NewServer(s.peerHandler(), s.Log), rpc.NewServer(s.admin.Handler(), s.Log)
	defer peers.Close()
	defer operators.Close()
	go peers.Serve(s.listeners.calls)
	go operators.Serve(s.listeners.http)

	if s.findCluster() {
		var tasks sync.WaitGroup
		tasks.Go(func() { s.admin.Arrive(s.ctx) })
		tasks.Go(s.checkSeeds)
		tasks.Go(s.updateRecord)
		tasks.Go(s.watchRing)
		tasks.Go(s.learnHosts)
		tasks.Go(s.narrate)
		tasks.Go(func() { s.admin.KeepDiary(s.ctx) })
		select {
		case err := <-s.member.Load().Failed():
			s.retire(err)
		case <-s.ctx.Done():
		}
		tasks.Wait()
	}
	if err := context.Cause(s.ctx); err != context.Cause(ctx) {
		return err
	}
	if m := s.member.Load(); m != nil {
		s.leave(m)
	}
	return nil
}

// start makes this node a member, from its store and the given metadata. The caller holds
// mu, or is still alone.
func (s *server) start(given meta.Delta) error {
	n, err := node.Start(node.Config{
		Founder: s.claimedFor != 0 && s.claimedFor == s.dir.Claim.Cluster,
		Self:    s.self.ID, Store: s.store, Genesis: given, TLS: s.Credentials.PeerTLS(), Log: s.Log,
		MemoryLimit: s.MemoryLimit, Faults: s.Faults, Token: s.token, Logbook: s.logbook, Gate: s.newGate(), Migrate: s.migration(), Arriving: s.arrival.Undialable,
	})
	if err != nil {
		return err
	}
	if err := s.recordMembership(n.Meta()); err != nil {
		return errors.Join(err, n.Close())
	}
	s.rememberCluster(n.Meta())
	m := &member{Node: n, front: s.newFront(n)}
	s.member.Store(m)
	s.admin.Attach(n, m.front)
	go n.ServePeers(s.listeners.peers)
	go m.front.Serve(s.listeners.clients.open())
	s.Log.Info("serving", "name", s.Name, "id", s.self.ID, "addr", s.Advertise, "cluster", n.Meta().Name(), "version", s.Version)
	return nil
}

func (s *server) recordMembership(state *meta.State) error {
	id := s.dir.identity
	switch own := state.Node(id.ID); {
	case own == nil || id.Cluster != 0 && id.Cluster != state.Cluster.ID:
		return s.dir.damaged(fmt.Errorf("its store is another node's, of cluster %s", state.Cluster.ID))
	case own.State == meta.Removed:
		return s.dir.removed()
	case id.Cluster != 0:
		return nil
	}
	id.Cluster, id.Claim = state.Cluster.ID, claim{}
	return s.dir.save(id)
}

func (s *server) newFront(n *node.Node) *resp.Server {
	cfg := resp.Config{Backend: n, Log: s.Log, Version: s.Version, MaxConnections: s.shares.clients, Guesses: s.guesses, Dev: s.Dev}
	cfg.FellowTLS = s.Credentials.PeerTLS()
	if s.Credentials.HasPasswords() {
		cfg.Authenticate, cfg.AwaitUsers = s.Credentials.Authenticate, s.admin.AwaitUsers
	}
	return resp.NewServer(cfg)
}

// explain turns what is wrong with the data directory into what to do about it.
func (s *server) explain(err error) error {
	switch {
	case errors.Is(err, node.ErrNoCluster):
		return s.dir.damaged(errors.New("its store has been emptied"))
	case errors.Is(err, node.ErrExcluded):
		return refusal("the cluster has been recovered by nodes that had not heard of node %s, so data directory %s can never be used again. "+
			"It may hold writes that were given up. To add this machine as a new node, move the directory aside and start again", s.Name, s.Data)
	case errors.Is(err, node.ErrRemoved):
		return s.dir.removed()
	case errors.Is(err, store.ErrCorrupt), errors.Is(err, core.ErrDamaged):
		return s.dir.damaged(err)
	case errors.Is(err, store.ErrFormat), errors.Is(err, core.ErrLayout), errors.Is(err, compat.ErrRelease):
		return s.dir.unusable(err)
	}
	return err
}

// retire ends the process of a node that has failed. One that has been removed remembers
// it, since its own metadata may never say so.
func (s *server) retire(cause error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.explain(cause)
	if id := s.dir.identity; errors.Is(cause, node.ErrRemoved) {
		id.Removed = true
		err = errors.Join(err, s.dir.save(id))
	}
	s.fail(err)
}

func (s *server) leave(m *member) {
	s.Log.Info("handing leaderships over before stopping")
	ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
	defer cancel()
	s.admin.Leave()
	m.Leave(ctx)
	time.Sleep(redirectGrace)
}

func (s *server) stop() {
	s.fail(nil)
	// Whoever takes mu from now on sees that ctx has ended, and starts nothing.
	s.mu.Lock()
	m := s.member.Load()
	s.mu.Unlock()
	if m == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), lastRepliesTimeout(m.Meta().Cluster.Lease))
	defer cancel()
	if err := errors.Join(m.front.Shutdown(ctx), m.Close()); err != nil {
		s.Log.Warn("the node did not close cleanly", "err", err)
	}
	s.Log.Info("stopped")
}

// lastRepliesTimeout outlasts a request that cannot commit, which is answered after two leases and
// a little more. The stop timeouts in deploy/ allow for it at the longest lease.
func lastRepliesTimeout(lease time.Duration) time.Duration {
	return max(3*time.Second, 2*lease+2*time.Second)
}

// cluster returns the cluster that this node belongs to, or zero.
func (s *server) cluster() meta.ClusterID {
	if m := s.member.Load(); m != nil {
		return m.Meta().Cluster.ID
	}
	return 0
}
