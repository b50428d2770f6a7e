package core

import (
	"sync/atomic"

	"github.com/brightgate/tutti/internal/kv"
	"github.com/brightgate/tutti/internal/lease"
	"github.com/brightgate/tutti/internal/meta"
	"github.com/brightgate/tutti/internal/mono"
	"github.com/brightgate/tutti/internal/quorum"
)

// health is what decides whether this node is fit to lead.
type health struct {
	leaving, diskFull bool
	wall              wallClock
}

// Leave makes the node hand over what it leads, and stand last in elections.
func (c *Core) Leave() { c.leaving, c.peersDue = true, 0 }

// SetDiskFull says whether the disk is too full for the keys to grow.
func (c *Core) SetDiskFull(full bool) { c.diskFull = full }

// MarkLost records that a node's disk is gone for good, and calls saved once that is on disk.
func (c *Core) MarkLost(id quorum.NodeID, saved func()) {
	c.begin()
	c.gossip.MarkLost(quorum.List{id})
	c.afterSync(saved)
	c.end()
}

// checkHealth brings the Env up to date, and reports whether anything changed.
func (c *Core) checkHealth() bool {
	env, log := &c.env, c.cfg.Log
	period := env.Leases.Period()

	wasTrusted := env.Wall != 0
	c.wall.publish(c.clockTrusted())
	env.Wall = c.wall.at(env.Now)
	trusted := env.Wall != 0
	if wasTrusted && env.Now < c.wall.distrustUntil {
		log.Warn("the wall clock has jumped or disagrees with its neighbours'; this node will not lead until it agrees: check NTP")
	}

	health := lease.Health{
		// A paused node has not given its disk a chance.
		Stalled: c.cutAt != 0 && env.Now >= max(c.cutAt.Add(2*period), env.WokeUntil),
		Full:    c.diskFull || c.cfg.MemoryLimit > 0 && c.keyBytes >= c.cfg.MemoryLimit,
	}
	health.Aside = c.cause != nil
	self := c.Meta().Node(c.cfg.Self)
	health.Fit = trusted && !health.Stalled && !health.Full && !c.leaving &&
		env.Now >= env.Leases.QuietUntil() && self != nil && self.State == meta.Active
	health.Fit = health.Fit && !health.Aside
	if health.Stalled && !env.Health.Stalled {
		log.Warn("the disk has stalled; this node will not lead until it recovers", "for", env.Now.Sub(c.cutAt))
	}
	if health.Full && !env.Health.Full {
		log.Warn("no room to grow: free some disk, raise the memory limit or add nodes", "disk_full", c.diskFull, "key_bytes", c.keyBytes)
	}
	changed := health != env.Health || trusted != wasTrusted
	env.Health = health
	return changed
}

// clockTrusted judges the wall clock. Agreeing with most of the nodes that can be heard is not
// enough, since in a partition two wrong clocks may be most of them. So after a start, a step
// or a disagreement, as many nodes as make a quorum must agree with it at once.
func (c *Core) clockTrusted() bool {
	env, w := &c.env, &c.wall
	if jumped := w.jumped(c.cfg.Clock); jumped || !env.Leases.ClockAgrees(env.Now) {
		w.distrustUntil, w.witnesses = env.Now.Add(2*env.Leases.Period()), 0
	}
	if env.Now < w.distrustUntil {
		return false
	}
	w.witnesses = max(w.witnesses, env.Leases.ClockWitnesses(env.Now))
	return 2*w.witnesses > min(1+c.fellows, c.Meta().Cluster.Peers)
}

// wallClock tells the time of day as the monotonic clock plus an offset. So a step of the
// system's clock cannot end a hold: it takes effect only once it has been noticed, and then
// the clock is distrusted until the neighbours have had their say.
type wallClock struct {
	offset        kv.Wall
	distrustUntil mono.Time
	// witnesses is the most nodes that have agreed with the clock at once, since it was last in doubt.
	witnesses int
	// trusted is the offset, or zero while the clock is distrusted.
	trusted atomic.Int64
}

// stepTolerance is the largest step of the system's clock that is simply ignored.
const stepTolerance kv.Wall = 20_000

func micros(t mono.Time) kv.Wall { return kv.Wall(t / 1000) }

func (w *wallClock) start(clock Clock) {
	// The second reading corrects the first, should that have been interrupted.
	w.jumped(clock)
	w.jumped(clock)
}

// jumped reads the system's clock, and adopts a new offset if it has been stepped.
func (w *wallClock) jumped(clock Clock) bool {
	before, wall, after := clock.Now(), clock.Wall(), clock.Now()
	least, most := wall-micros(after), wall-micros(before)
	if least-stepTolerance <= w.offset && w.offset <= most+stepTolerance {
		return false
	}
	w.offset = least
	return true
}

func (w *wallClock) publish(trusted bool) {
	if trusted {
		w.trusted.Store(int64(w.offset | 1))
	} else {
		w.trusted.Store(0)
	}
}

// at returns the time of day, or zero if the clock is distrusted. Any goroutine may call it.
func (w *wallClock) at(now mono.Time) kv.Wall {
	if offset := w.trusted.Load(); offset != 0 {
		return micros(now) + kv.Wall(offset)
	}
	return 0
}
