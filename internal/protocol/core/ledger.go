package core

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/health"
	"github.com/brightgate/tutti/internal/protocol/lineage"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// ledger is all that a node's lanes share with each other, and with the goroutine that syncs. Any goroutine may
// use it at any time. Its lock is held only to copy a few words, at the start and the end of each step.
//
// So a step does not see what others are doing meanwhile, and a limit can be passed by one step for each lane.
// Dividing the limits among the lanes would starve a busy ensemble instead.
type ledger struct {
	core *Core
	// singleFile is held throughout each step that begins while nearlyFull is set, so that room is promised only once.
	singleFile sync.Mutex
	nearlyFull atomic.Bool
	memory     capacity

	mu sync.Mutex
	totals
	disk diskState
	// steppedAt is when the latest step began.
	steppedAt, wokeUntil mono.Time
	// syncTimes is how long each sync has taken since the whole node's last step, and syncs counts all.
	syncTimes []time.Duration
	syncs     uint64
	own       ownRecords

	waitingBytes atomic.Int64
	electedAt    atomic.Int64
	wantedCredit atomic.Int64
	pauses       atomic.Int64
}

// Pauses returns how often the node has stood still for a lease or more. Any goroutine may call it.
func (c *Core) Pauses() int64 { return c.ledger.pauses.Load() }

type totals struct {
	load    ensemble.Load
	needs   needs
	backlog backlog
}

type diskState struct {
	room     room.Level
	capacity capacity
	brim     int64
	credit   room.Credit
	// cutAt is when the last batch was stamped, and syncing is set until that is on the disk.
	cutAt   mono.Time
	syncing bool
	// progressAt is when the latest of that batch's syncs began.
	progressAt mono.Time
}

// ownRecords is what the node has saved apart from its peers, and how many of those it has.
type ownRecords struct {
	state   *meta.State
	lost    quorum.List
	lineage lineage.Record
	peers   int
}

// open starts a step.
func (g *ledger) open(s *step) {
	c := g.core
	if s.inSingleFile = g.nearlyFull.Load(); s.inSingleFile {
		g.singleFile.Lock()
	}
	s.Instant = c.instant()
	period := c.env.Leases.Period()

	g.mu.Lock()
	// Heartbeats make several steps in every period, so a whole one without any is a pause.
	idle := s.Now.Sub(g.steppedAt)
	if idle > period {
		g.wokeUntil = s.Now.Add(period / 2)
		g.pauses.Add(1)
	}
	g.steppedAt = max(g.steppedAt, s.Now)
	s.before, s.disk, s.WokeUntil = g.totals, g.disk, g.wokeUntil
	g.mu.Unlock()

	s.owners, s.quotas = &c.env.Budgets.Owners, c.env.Quotas
	s.Load, s.needs, s.backlog = s.before.load, s.before.needs, s.before.backlog
	s.memory, s.margin = g.memory, c.env.Margin
	s.measureRoom()
	if idle > period {
		c.cfg.Log.Warn("this node was paused", "for", idle.Round(time.Millisecond))
	}
	if s.Wall == 0 {
		c.wallNews.lapsed.Store(true)
	}
}

// close ends a step.
func (g *ledger) close(s *step) {
	g.mu.Lock()
	g.load.Add(&s.before.load, &s.Load)
	g.needs.replace(&s.before.needs, &s.needs)
	g.backlog.replace(s.before.backlog, s.backlog)
	g.publish()
	g.mu.Unlock()
	if s.inSingleFile {
		g.singleFile.Unlock()
	}
}

// publish brings up to date what is read without the lock. It writes only what has changed, which keeps that in all the caches.
func (g *ledger) publish() {
	headroom := g.needs.headroom(g.memory, g.disk.capacity)
	// A leader promises a quarter of the headroom. Half of it must cover a step of each lane, and so must the credit.
	mostPerStep, credit := int64(workPerStep+table.MaxWriteBytes), g.disk.credit.Bytes-int64(g.backlog.unsynced)
	if nearlyFull := min(headroom/2, credit) < mostPerStep*int64(len(g.core.lanes)); nearlyFull != g.nearlyFull.Load() {
		g.nearlyFull.Store(nearlyFull)
	}
	update(&g.core.pulse.heart.headroom, min(headroom, health.ShortBelow))
	budget := g.needs.budget(g.memory, g.disk.capacity)
	update(&g.core.pulse.heart.replies, int64(budget.Fill()))
	if said, hoard := &g.core.pulse.heart.hoard, g.core.env.Budgets.Owners.Hoard(&budget); said.Load() != hoard {
		said.Store(hoard)
	}
	update(&g.waitingBytes, int64(g.load.WaitingBytes))
}

func update(v *atomic.Int64, to int64) {
	if v.Load() != to {
		v.Store(to)
	}
}

func (g *ledger) start(c *Core, now mono.Time) {
	g.core, g.steppedAt = c, now
	g.disk.capacity, g.memory, g.disk.credit = unlimited, unlimited, room.Unlimited
	g.disk.brim = -1
	if limit := c.cfg.MemoryLimit; limit != 0 {
		g.memory = capacity{limit, limit + max(limit/2, 2*leastMargin)}
	}
}

// Lent returns how much of the node's budgets its clients' requests have now. It is zero once they have all ended, and their
// places and tickets have lapsed. It counts as a call of the Core.
func (c *Core) Lent() int64 {
	c.begin()
	defer c.end()
	return c.env.Budgets.Lent() + c.load.Lent()
}

// WaitingBytes returns the size of the writes that this node leads, and that are not committed yet.
func (g *ledger) WaitingBytes() int { return int(g.waitingBytes.Load()) }

// ElectedAt returns when this node last won an election that was no handover, or zero.
func (g *ledger) ElectedAt() mono.Time { return mono.Time(g.electedAt.Load()) }

// SetDiskRoom says which writes the disk has room for, and reports whether those are fewer than before.
func (g *ledger) SetDiskRoom(level room.Level) (fewer bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	fewer, g.disk.room = level > g.disk.room, level
	return fewer
}

// SetDiskCapacity says how many bytes of keys make the disk full, and how many leave it no room for repairs.
func (g *ledger) SetDiskCapacity(full, cramped int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.disk.capacity = capacity{full, cramped}
	g.publish()
}

// SetDiskBrim says how many bytes of keys the disk can have without being overfull.
func (g *ledger) SetDiskBrim(bytes int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.disk.brim = bytes
}

// DiskHolds returns about the most that a round of the snapshot takes now.
func (g *ledger) DiskHolds() int64 {
	// That is for a record of the metadata, or a peer's standing and mark.
	const smallRecordBytes = 256
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.needs.disk.held + smallRecordBytes*int64(g.own.peers+g.own.state.Cluster.Ensembles+len(g.own.state.Nodes()))
}

// DiskNeeds returns what the keys may come to take on disk, without any write that counts as growth.
func (g *ledger) DiskNeeds() int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.needs.disk.needed
}

func (g *ledger) addTo(s *Stats) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s.Syncs, s.Waiting, s.KeyBytes = g.syncs, g.load.Waiting, g.needs.memory.needed
}

func (g *ledger) setOwnRecords(own ownRecords) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.own = own
}

func (g *ledger) ownRecords() ownRecords {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.own
}

func (g *ledger) syncBegan(now mono.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.disk.cutAt, g.disk.progressAt, g.disk.syncing = now, now, true
}

func (g *ledger) syncProgressed(now mono.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.disk.progressAt = now
}

func (g *ledger) syncEnded(now mono.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.syncTimes, g.disk.syncing = append(g.syncTimes, now.Sub(g.disk.cutAt)), false
	g.syncs++
}

func (g *ledger) takeSyncTimes(take func(time.Duration)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, took := range g.syncTimes {
		take(took)
	}
	g.syncTimes = g.syncTimes[:0]
}

func (g *ledger) addBacklog(old, now backlog) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.backlog.replace(old, now)
}
