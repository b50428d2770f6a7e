// Package core is a whole node as a state machine: its peers of every ensemble, its gossip and, while it
// leads the root, the root's decisions. Its heartbeats are a second one, the Heart. Bytes and ticks go
// in; bytes for the disk and the network come out. Package node drives it with real ones,
// and package sim with simulated ones.
//
// The peers are divided among lanes, which take steady writes side by side. Calls of one Lane must not overlap
// each other, and a call of the Core must overlap no call of it or of any Lane. The exceptions say so, and are
// also Prefetch, Join, Current and those in read.go and ledger.go: any goroutine may make them at any time.
package core

import (
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/gossip"
	"github.com/brightgate/tutti/internal/protocol/lease"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/quota"
	"github.com/brightgate/tutti/internal/protocol/repair"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/internal/protocol/succession"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/wallclock"
	"github.com/brightgate/tutti/internal/protocol/watch"
)

// ErrNoCluster means that the disk holds no metadata yet.
var ErrNoCluster = errors.New("this node is not part of a cluster yet")

// Clock tells the time. Any goroutine may call it.
type Clock interface {
	Now() mono.Time
	// Awake is Now, and also the machine's oscillator alone. That leaves out any time suspended, which
	// may have been measured by a clock that can be set. It goes on from one process to the next.
	Awake() (now mono.Time, oscillator time.Duration)
	// Read reads all of the machine's clocks, within a millisecond of each other.
	Read() wallclock.Reading
}

// Config is a Core's surroundings.
type Config struct {
	Self  quorum.NodeID
	Boot  quorum.Boot
	Clock Clock
	Rand  *rand.Rand
	// Oscillator names the one that Clock.Awake reads.
	Oscillator elapsed.Oscillator
	// Logbook is nil if the machine has no place for one. Timers then stand still between two processes.
	Logbook *Logbook
	// Lanes has the outlet of each lane. Their number is stored and sent nowhere, so it may differ between starts.
	Lanes []Outlet
	// Net is for LeaseTraffic.
	Net Net
	Log *slog.Logger
	// RoundTrip, unless it is nil, is told the time of each ping, which travels with the data.
	RoundTrip func(time.Duration)
	// Beacon is for the Heart.
	Beacon Beacon
	// Token is the one that the node's last run was given, or nil if the node keeps none.
	Token *Token
	// Founder says that this process was running before any node had started in the cluster, and that it has not done so itself until now.
	Founder bool
	// Gate is nil for a node that knows only compat.Base. Its driver keeps it up to date.
	Gate *compat.Gate
	// MemoryLimit is roughly how many bytes the keys may take, or zero.
	MemoryLimit int64
	// BacklogBytes, unless zero, takes the place of maxBacklogBytes for a small disk.
	BacklogBytes int
	// Arriving, unless nil, reports whether the node cannot be dialled, or has yet to catch up. It then leads only where nobody else will.
	Arriving func() bool
	// GossipMode is gossip.Config.Mode.
	GossipMode func() gossip.Mode
	// DiskLags is ensemble.Env.DiskLags.
	DiskLags func() bool
	// Hub is ensemble.Env.Hub. It may be nil if Watch is never called.
	Hub *watch.Hub
	// RepairLimits is zero, for the defaults, except where a test wants many steps from few keys.
	RepairLimits repair.Limits
}

const (
	repairBytesPerSecond = 96 << 20
	choresPerSecond      = 1500
	reachesPerSecond     = 100
)

// hosted is one of this node's peers. Its lock is held for every call that changes the peer,
// which is what lets reads bypass the rest of the node.
type hosted struct {
	// Each write uses all from here on, up to the peer's keys. Its acknowledgements use all from mu on.
	// Nothing else may come first, since a check for nil reads that.
	needs  needs        // as counted in the ledger
	owners *room.Owners // as counted in the node's
	tally  *quota.Tally // likewise
	mu     sync.Mutex
	id     quorum.EnsembleID
	// seat is its index in its lane's dues.
	seat uint32
	// opened is the latest of its generations that the metadata has shown open to clients.
	opened    uint32
	markDirty bool
	ensemble.Peer

	reporting
	gauging
	// proofChanges counts the times that it has become proven or unproven.
	proofChanges uint32
	// listedStuck is set while it is in monitor.stuck.
	listedStuck bool
}

// Core is the state of one node.
type Core struct {
	cfg    Config
	env    ensemble.Env
	gossip *gossip.Gossip
	hasher table.Hasher

	peers  []atomic.Pointer[hosted] // indexed by id+1
	hosted []*hosted
	lanes  []*Lane
	// home is the root's lane. The node's own records and messages go with it.
	home *Lane
	// whole is the state of the whole node's steps, which env refers to.
	whole step
	ledger
	Syncs Syncs
	scratch
	pulse pulse

	clocks
	fitness
	reporter
	witness
	Cuts    Cuts
	monitor monitor
	steward steward
	books   bookkeeper
	term    *term

	// What other goroutines may read.
	state  atomic.Pointer[meta.State]
	routes atomic.Pointer[meta.Routes] // nil when out of date

	lastRoutes *meta.Routes
	lineage    lineageKeeper
	stats      Stats
	// broadcasts is the settler's.
	broadcasts broadcasts
	// asksPaidAt is when the answers to overdue parts will have had no more than their share of the time.
	asksPaidAt mono.Time
	elections  []Election
	feeding    feeding
}

// New returns a node that has just started with the given disk.
func New(cfg Config, image *Image) (*Core, error) {
	state, err := image.Finish()
	if err != nil {
		return nil, err
	}
	if cfg.Token == nil {
		cfg.Token = new(Token)
	}
	cfg.Gate = cmp.Or(cfg.Gate, compat.BaseGate())
	// The disk may hold formats that its metadata does not show. Going by the stamp would cut off nodes that still lack theirs.
	cfg.Gate.UseIfStamped(max(image.inUse, state.Cluster.Version))
	cfg.Logbook = cmp.Or(cfg.Logbook, new(Logbook))
	now := cfg.Clock.Now()
	c := &Core{cfg: cfg, peers: make([]atomic.Pointer[hosted], state.Cluster.Ensembles+1)}
	c.lineage = newLineageKeeper(c, image)
	c.pulse = newPulse(c, state.Cluster.Lease)
	c.Cuts = newCuts(c)
	c.Syncs.core, c.reporter.core, c.witness.core, c.clocks.core = c, c, c, c
	c.Odometer = odometer{core: c, Odometer: resumeOdometer(&cfg, image)}
	c.hasher = table.NewHasher(state.Cluster.Secret)
	c.whole.Commons = &ensemble.Commons{
		Repairs: ensemble.Throttle{PerSecond: repairBytesPerSecond},
		Chores:  ensemble.Throttle{PerSecond: choresPerSecond},
		Probes:  ensemble.Throttle{PerSecond: probeBytesPerSecond},
		Reaches: ensemble.Throttle{PerSecond: reachesPerSecond},
	}
	c.env = ensemble.Env{Step: &c.whole.Step, Host: &ensemble.Host{
		Self: cfg.Self, Boot: cfg.Boot, Clock: cfg.Clock.Now, RoughTime: c.roughTime, Meta: c.Meta, Gate: cfg.Gate,
		Lost:         image.lost,
		Leases:       lease.NewView(state.Cluster.Lease, now),
		Margin:       int64(min(cmp.Or(cfg.BacklogBytes, leastMargin), leastMargin)),
		ResumeAfter:  state.Cluster.ResumeAfter,
		TrustsDisks:  state.Cluster.ResumeWithMajority,
		Lineage:      c.lineage.book,
		DatesProofs:  func() bool { return cfg.Gate.InUse() >= compat.V4 },
		RepairLimits: cmp.Or(cfg.RepairLimits, repair.DefaultLimits),
		DiskLags:     cfg.DiskLags,
		Hub:          cfg.Hub,
		Pace:         new(succession.Pace),
		Budgets:      new(ensemble.Budgets),
	}}
	c.env.Tips = newTips(state.Cluster)
	c.env.LastLoss.Store(state.Name().Generation)
	c.ledger.start(c, now)
	for _, outlet := range cfg.Lanes {
		c.lanes = append(c.lanes, newLane(c, outlet))
	}
	c.home = c.LaneOf(quorum.Root)
	c.gossip = gossip.New(gossip.Config{Effects: (*effects)(c), Self: cfg.Self, Rand: cfg.Rand, Mode: cfg.GossipMode}, state, image.lost)
	c.state.Store(state)
	c.downtimes = root.Downtimes{}
	c.downtimes.Note(now, state)
	c.monitor = newMonitor(c, state.Cluster.Lease)
	c.steward = steward{core: c, measuredAt: now}
	c.env.SyncTime = c.monitor.syncTime
	c.wall = wallclock.New(wallclock.Config{Self: cfg.Self, Boot: cfg.Boot, Lease: state.Cluster.Lease, Rand: cfg.Rand, Ask: c.askTime},
		wallclock.RosterOf(state, image.lost))
	c.wallNews.unknownSince = now
	c.adoptToken(image, state)
	c.begin()
	c.reserveForFeeds()
	stillProven := 0
	for _, p := range image.peers() {
		if c.host(p.id, p.Durable, cfg.Token.vouchesFor(p.id)).Proven() {
			stillProven++
		}
	}
	if stillProven > 0 {
		cfg.Log.Info("the runtime directory shows that the disk is current", "peers_still_proven", stillProven)
	}
	c.hostFounder(state)
	for rec := range state.Ensembles() {
		c.learn(rec)
	}
	c.end()
	return c, nil
}

// Tick does whatever is due.
func (c *Core) Tick() {
	beliefs := c.pulse.collect()
	c.begin()
	env := &c.env
	changed := c.pulse.listen(beliefs)
	c.Odometer.tick()
	c.lineage.tick()
	c.tickWitness()
	c.monitor.tick()
	if c.checkHealth() || changed {
		c.neighboursChanged()
	}
	c.steward.tick()
	for _, l := range c.lanes {
		l.prompted = false
		l.tickPeers()
	}
	c.pulse.tell()
	c.settle()
	c.tickRoot()
	c.books.tick(c)
	c.tickReports()
	c.hearsay.tick(c)
	c.gossip.Tick(env.Now)
	c.end()
}

// Due returns when Tick must next be called. Any call may bring it forward, and so may the Heart or a Lane.
func (c *Core) Due() mono.Time {
	if c.pulse.heart.Prompts() || slices.ContainsFunc(c.lanes, (*Lane).Prompts) {
		return 0
	}
	due := min(c.gossip.Due(), c.wall.Due(), c.reportDue, c.Cuts.due, c.steward.due(), c.books.due(c))
	if c.term != nil {
		due = min(due, c.term.due)
	}
	return due
}

func (c *Core) peer(id quorum.EnsembleID) *hosted {
	if i := int(id) + 1; i >= 0 && i < len(c.peers) {
		return c.peers[i].Load()
	}
	return nil
}

func (c *Core) host(id quorum.EnsembleID, d ensemble.Durable, proven bool) *hosted {
	h := &hosted{id: id}
	c.LaneOf(id).seat(h)
	h.Start(&c.LaneOf(id).env, id, d, proven)
	h.mu.Lock()
	c.peers[id+1].Store(h)
	c.hosted = append(c.hosted, h)
	if rec := c.Meta().Ensemble(id); rec != nil {
		h.Learn(rec)
		h.noteOpening(c.Meta())
	}
	c.release(h, c.env.Now)
	return h
}

func (c *Core) hostEmpty(id quorum.EnsembleID) *hosted {
	return c.host(id, ensemble.Durable{Keys: table.NewTable(c.hasher)}, false)
}

// learn passes a record to its peer, which it creates if the view names this node.
func (c *Core) learn(rec *meta.Ensemble) {
	if h := c.peer(rec.ID); h != nil {
		h.mu.Lock()
		h.Learn(rec)
		h.noteOpening(c.Meta())
		if h.Leads() && rec.Preferred != c.cfg.Self {
			c.steward.lookSoon()
		}
		c.release(h, c.env.Now)
	} else if rec.View.Has(c.cfg.Self) && int(rec.ID)+1 < len(c.peers) {
		c.hostEmpty(rec.ID)
	}
}

// release is Lane.release.
func (c *Core) release(h *hosted, tickBy mono.Time) { c.LaneOf(h.id).release(h, tickBy) }

func (c *Core) neighboursChanged() {
	env := &c.env
	up, _ := env.Leases.Neighbours(env.Now)
	c.gossip.Meet(up)
	c.wall.Meet(up)
	isFull := func(id quorum.NodeID) bool { return env.Leases.Neighbour(id).Room > room.Plenty }
	env.AnyFull.Store(env.Health.Room > room.Plenty || slices.ContainsFunc(up, isFull))
	for _, h := range c.hosted {
		c.LaneOf(h.id).tickSoon(h)
	}
	c.routes.Store(nil)
}
