// Package node runs a core.Core against a real clock, store and transport.
//
// There is no event loop to hand work to. Whichever goroutine has an event, a connection's
// reader or a client's, takes the lock of the lane concerned, steps that, and starts what came out on its
// way. Rare events take the locks of all the lanes. The node's own goroutines sync batches, tick, pass
// committed writes to subscribers, and send heartbeats, which take no lane's lock.
package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/metric"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/network/transport"
	"github.com/brightgate/tutti/internal/protocol/compat"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/gossip"
	"github.com/brightgate/tutti/internal/protocol/lease"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/watch"
	"github.com/brightgate/tutti/internal/store"
)

var (
	// ErrNoCluster means that neither the store nor Config.Genesis has any metadata.
	ErrNoCluster = core.ErrNoCluster
	// ErrRemoved means that the cluster has removed this node.
	ErrRemoved = errors.New("this node has been removed from its cluster")
	// ErrExcluded is the ErrRemoved of a node that a new root has never heard of.
	ErrExcluded = fmt.Errorf("the root has been founded again, and %w", ErrRemoved)
	// ErrWentBack means that the node must be started again; see core.Core.Disproved.
	ErrWentBack = errors.New("a neighbour has seen this node get further than it remembers, as when a machine is resumed from a snapshot: start it again, and it catches up before it votes")
	// ErrClosed means that the node has stopped.
	ErrClosed = errors.New("this node is shutting down")
)

// Config says which node to run.
type Config struct {
	Self quorum.NodeID
	// Store stays the caller's, to close after the node.
	Store *store.Store
	// Token, Gate and Arriving are as in core.Config.
	Token *core.Token
	// Logbook is as in core.Config.
	Logbook *core.Logbook
	Gate    *compat.Gate
	// Migrate, unless it is nil, is shown the metadata of a store that has been found whole, before the node saves or sends anything.
	Migrate  func(*meta.State) error
	Arriving func() bool
	// Genesis is the first metadata, used only if the store is empty.
	Genesis meta.Delta
	// Founder is core.Config.Founder.
	Founder bool
	// TLS is for dialling other nodes; nil means plain TCP.
	TLS *tls.Config
	Log *slog.Logger
	// Keys stop growing when they take about MemoryLimit bytes. Zero is no limit.
	MemoryLimit int64
	// Faults is nil, except under fault tests.
	Faults Faults
}

// Faults stands between a node and the world. Package fault implements it.
type Faults interface {
	// WallOffset is added to the wall clock.
	WallOffset() time.Duration
	GossipMode() gossip.Mode
	// Loses reports whether a message to the named node should be dropped.
	Loses(receiver string, class core.Traffic, payload []byte) bool
	// Arriving and Gossiping pass a payload on: at once, later or never. Only Arriving may block,
	// and not beyond its context.
	Arriving(ctx context.Context, sender string, payload []byte, deliver func([]byte))
	Gossiping(payload []byte, send func([]byte))
	// Hinders reports whether Arriving does anything to what comes from the named node.
	Hinders(sender string) bool
}

// Node is one running node.
type Node struct {
	roundTrips metric.Durations

	// Gate is that of the Config, and never nil.
	Gate *compat.Gate

	cfg         Config
	ensembles   int
	incarnation quorum.Boot
	clock       *clock
	transport   *transport.Transport
	heartbeats  *heartbeats

	core  *core.Core
	lanes lanes
	// alarm is for the core's ticks, and needs the locks of all the lanes.
	alarm alarm
	// sorters has a core.Sorter for each goroutine that is receiving.
	sorters sync.Pool

	// judging is held by judgeDisk, so that an older verdict never replaces a newer.
	judging sync.Mutex
	// routing is held by whoever works out the routes.
	routing sync.Mutex

	batching batching

	hub *watch.Hub
	// opening is held by the one subscriber that is opening a feed.
	opening sync.Mutex
	// news has a token when the hub has work.
	news chan struct{}

	sync    chan struct{}
	failed  chan error
	closing context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
}

// Start reads the store and starts the node.
func Start(cfg Config) (*Node, error) {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	cfg.Gate = cmp.Or(cfg.Gate, compat.BaseGate())
	image, err := load(cfg.Store, cfg.Genesis)
	if err != nil {
		return nil, err
	}
	if cfg.Migrate != nil {
		state, err := image.Finish()
		if err == nil {
			err = cfg.Migrate(state)
		}
		if err != nil {
			return nil, err
		}
	}
	n := &Node{Gate: cfg.Gate, cfg: cfg, clock: newClock(), alarm: alarm{Timer: time.NewTimer(0)},
		sync: make(chan struct{}, 1), failed: make(chan error, 1)}
	n.incarnation = quorum.Boot(rand.Uint64() | 1)
	n.batching.worthwhile = make(chan struct{}, 1)
	n.news = make(chan struct{}, 1)
	n.hub = watch.NewHub(n.announce)
	receive := n.receive
	var gossipMode func() gossip.Mode
	if cfg.Faults != nil {
		n.clock.wallOffset, receive, gossipMode = cfg.Faults.WallOffset, n.receiveThroughFaults, cfg.Faults.GossipMode
	}
	var outlets []core.Outlet
	for range min(runtime.GOMAXPROCS(0), mostLanes) {
		l := &lane{node: n, batch: cfg.Store.NewBatch(), alarm: alarm{Timer: time.NewTimer(0)}}
		n.lanes, outlets = append(n.lanes, l), append(outlets, l)
	}
	n.sorters.New = func() any { return core.NewSorter(n.core) }
	n.core, err = core.New(core.Config{
		Self: cfg.Self, Boot: n.incarnation, Clock: n.clock, Oscillator: oscillatorName(), Lanes: outlets, Net: (*control)(n),
		Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Log: cfg.Log, MemoryLimit: cfg.MemoryLimit,
		BacklogBytes: cfg.Store.BacklogBytes(), DiskLags: cfg.Store.Lags, GossipMode: gossipMode, Token: cfg.Token, Logbook: cfg.Logbook, Arriving: cfg.Arriving, Hub: n.hub,
		Founder: cfg.Founder, Gate: cfg.Gate, Beacon: (*signs)(n), RoundTrip: func(took time.Duration) { n.roundTrips.Observe(1, took) },
	}, image)
	if err != nil {
		return nil, err
	}
	n.heartbeats = newHeartbeats(n.core.Heart(), n.clock)
	cluster := n.Meta().Cluster
	n.ensembles = cluster.Ensembles
	n.transport = transport.New(transport.Config{
		Self: cfg.Self, Cluster: cluster.ID, Meta: n.Meta, Receive: receive, TLS: cfg.TLS, Log: cfg.Log,
		FlashAfter: lease.FlashAfter(cluster.Lease), InUse: cfg.Gate.InUse, MayRead: n.mayRead,
		Refused: func(err error) { n.fail(whyRefused(err)) },
	})
	for i, l := range n.lanes {
		l.core, l.outbox = n.core.Lanes()[i], n.transport.NewOutbox()
	}
	n.batching.lull = time.AfterFunc(0, n.sendFrames)
	n.closing, n.stop = context.WithCancel(context.Background())
	n.judgeDisk()
	n.running.Go(n.syncBatches)
	n.running.Go(n.tick)
	for _, l := range n.lanes {
		n.running.Go(l.tick)
	}
	n.running.Go(func() { n.heartbeats.run(n.closing) })
	n.running.Go(n.watch)
	n.running.Go(n.deliverNews)
	n.running.Go(n.keepFeeds)
	return n, nil
}

// ServePeers accepts other nodes' connections until l or the node is closed.
func (n *Node) ServePeers(l net.Listener) { n.transport.Serve(l) }

// Failed yields the reason why the node cannot go on, if there comes to be one.
func (n *Node) Failed() <-chan error { return n.failed }

// Leave hands over everything that the node leads. It returns when that is done, when no peer
// is taking over any more, or when ctx ends.
func (n *Node) Leave(ctx context.Context) {
	n.lock()
	n.core.Leave()
	n.unlock()
	const poll, patience = 10 * time.Millisecond, time.Second
	for fewest, progress := n.ensembles+2, time.Now(); time.Since(progress) < patience; {
		switch stats := n.Stats(); {
		case stats.Leading+stats.Waiting == 0 || stats.Neighbours == 0:
			return
		case stats.Leading < fewest:
			fewest, progress = stats.Leading, time.Now()
		}
		select {
		case <-time.After(poll):
		case <-ctx.Done():
			return
		}
	}
}

// Close stops the node. Requests that it still holds are never finished.
func (n *Node) Close() error {
	n.stop()
	n.transport.Close()
	n.running.Wait()
	return nil
}

func (n *Node) receive(from quorum.NodeID, payload []byte) {
	var err error
	if core.IsForHeart(payload) {
		payload, err = nil, n.heartbeats.receive(from, payload)
	} else {
		defer n.flush()
	}
	for len(payload) > 0 {
		if core.IsForLanes(payload) {
			payload, err = n.deliver(from, payload, false)
		} else {
			payload, err = n.receiveAlone(from, payload)
		}
		n.syncIfNeeded()
	}
	if err != nil {
		n.cfg.Log.Warn("ignored a message", "err", err)
	}
}

// longestTurn bounds the time for which one link keeps all the lanes.
const longestTurn = 5 * time.Millisecond

// receiveAlone takes a payload that begins with a message for the whole node, and returns the rest. Having waited for the lanes, it may keep
// them for as long. Otherwise a link would wait for a busy lane at each change between the two kinds of message, and fall ever further behind.
func (n *Node) receiveAlone(from quorum.NodeID, payload []byte) (rest []byte, err error) {
	asked := n.clock.Now()
	n.lock()
	now := n.clock.Now()
	until := now.Add(min(now.Sub(asked), longestTurn))
	for rest, err = n.core.Receive(from, payload); len(rest) > 0 && n.clock.Now() < until; {
		if core.IsForLanes(rest) {
			rest, err = n.deliver(from, rest, true)
		} else {
			rest, err = n.core.Receive(from, rest)
		}
	}
	n.unlockQuietly()
	return rest, err
}

// deliver takes writes and acknowledgements to their lanes, and returns the rest of the payload. The caller may have locked them all.
func (n *Node) deliver(from quorum.NodeID, payload []byte, locked bool) (rest []byte, err error) {
	sorter := n.sorters.Get().(*core.Sorter)
	rest, err = sorter.Sort(from, payload)
	var addressed laneSet
	for i := range sorter.Parcels {
		switch p := &sorter.Parcels[i]; {
		case p.Empty():
		case locked:
			n.lanes[i].core.Deliver(from, p)
		default:
			addressed |= 1 << i
		}
	}
	n.lanes.visit(addressed, func(i int, l *lane) { l.core.Deliver(from, &sorter.Parcels[i]) })
	sorter.Clear()
	n.sorters.Put(sorter)
	return rest, err
}

func (n *Node) receiveThroughFaults(from quorum.NodeID, payload []byte) {
	n.cfg.Faults.Arriving(n.closing, n.nameOf(from), payload, func(payload []byte) { n.receive(from, payload) })
}

func (n *Node) nameOf(id quorum.NodeID) string {
	if rec := n.Meta().Node(id); rec != nil {
		return rec.Name
	}
	return ""
}

func (n *Node) tick() {
	for {
		select {
		case <-n.alarm.C:
		case <-n.heartbeats.tickNow:
		case <-n.closing.Done():
			return
		}
		n.lock()
		n.core.Tick()
		n.alarm.at = mono.Never
		n.batching.gap.Store(int64(gapFor(n.core.Queueing(), len(n.Meta().Nodes()), n.Meta().Cluster.Peers)))
		n.unlockQuietly()
		if n.core.Disproved() {
			n.fail(ErrWentBack)
		}
		n.heartbeats.coreTicked()
		n.follow()
	}
}

// watch looks, now and then, at what no event reports.
func (n *Node) watch() {
	for {
		if self := n.Meta().Node(n.cfg.Self); self != nil && self.State == meta.Removed {
			n.fail(ErrRemoved)
		}
		if n.core.Excluded() {
			n.fail(ErrExcluded)
		}
		n.followCluster()
		// Even with nothing to save, the disk's room may have changed, and the snapshot may have to go on.
		n.judgeDisk()
		signalIf(true, n.sync)
		select {
		case <-time.After(time.Second):
		case <-n.closing.Done():
			return
		}
	}
}

// whyRefused turns another node's refusal into this one's reason to stop.
func whyRefused(err error) error {
	if errors.Is(err, transport.ErrExcluded) {
		return ErrExcluded
	}
	return fmt.Errorf("%w: %w", ErrRemoved, err)
}

func (n *Node) fail(err error) {
	select {
	case n.failed <- err:
	default:
	}
}

func (n *Node) loses(to quorum.NodeID, class core.Traffic, payload []byte) bool {
	return n.cfg.Faults != nil && n.cfg.Faults.Loses(n.nameOf(to), class, payload)
}

// control is a Node as a core.Net, which is for heartbeats.
type control Node

func (c *control) Loss(to quorum.NodeID) float64 { return c.transport.Loss(to) }

func (c *control) Send(to quorum.NodeID, class core.Traffic, payload []byte) {
	if !(*Node)(c).loses(to, class, payload) {
		c.transport.Send(to, transport.Control, payload)
	}
}
