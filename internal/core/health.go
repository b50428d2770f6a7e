package core

import (
	"github.com/brightgate/tutti/internal/lease"
	"github.com/brightgate/tutti/internal/meta"
	"github.com/brightgate/tutti/internal/quorum"
)

// health is what decides whether this node is fit to lead.
type health struct {
	leaving, diskFull bool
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

	timeChanged := c.tickWall()
	health := lease.Health{
		// A paused node has not given its disk a chance.
		Stalled: c.cutAt != 0 && env.Now >= max(c.cutAt.Add(2*period), env.WokeUntil),
		Full:    c.diskFull || c.cfg.MemoryLimit > 0 && c.keyBytes >= c.cfg.MemoryLimit,
	}
	health.Aside = c.cause != nil
	self := c.Meta().Node(c.cfg.Self)
	health.Fit = c.wall.Status().Known && !health.Stalled && !health.Full && !c.leaving &&
		env.Now >= env.Leases.QuietUntil() && self != nil && self.State == meta.Active
	health.Fit = health.Fit && !health.Aside
	if health.Stalled && !env.Health.Stalled {
		log.Warn("the disk has stalled; this node will not lead until it recovers", "for", env.Now.Sub(c.cutAt))
	}
	if health.Full && !env.Health.Full {
		log.Warn("no room to grow: free some disk, raise the memory limit or add nodes", "disk_full", c.diskFull, "key_bytes", c.keyBytes)
	}
	changed := health != env.Health || timeChanged
	env.Health = health
	return changed
}
