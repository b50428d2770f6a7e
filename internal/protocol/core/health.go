package core

import (
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/lease"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/room"
)

// fitness is what the driver says of whether this node is fit to lead.
type fitness struct {
	leaving bool
	cramped bool
	// seemsFullUntil is for operators, to whom a node that hovers at its limit is full.
	seemsFullUntil mono.Time
}

// Leave makes the node hand over what it leads, and stand last in elections.
func (c *Core) Leave() { c.leaving, c.home.prompted = true, true }

// MarkLost records that a node's disk is gone for good, and calls saved once that is on disk.
func (c *Core) MarkLost(id quorum.NodeID, saved func()) {
	c.begin()
	c.gossip.MarkLost(quorum.List{id})
	c.home.afterSync(saved)
	c.end()
}

// checkHealth brings the Env up to date, and reports whether anything changed.
func (c *Core) checkHealth() bool {
	env, log := &c.env, c.cfg.Log
	disk, needs := &c.whole.disk, &c.whole.needs

	timeChanged := c.tickWall()
	health := lease.Health{
		// A paused node has not given its disk a chance.
		Stalled: disk.syncing && env.Now >= max(disk.progressAt.Add(env.Leases.Patience(2)), env.WokeUntil),
		Room:    c.whole.room(),
	}
	health.Aside = c.monitor.standing.Aside()
	health.Resigning = c.monitor.standing.Resigning(env.Now)
	self := c.Meta().Node(c.cfg.Self)
	health.Fit = !health.Stalled && health.Room == room.Plenty && !c.leaving &&
		env.Now >= env.Leases.QuietUntil() && self != nil && self.State == meta.Active
	health.Fit = health.Fit && !health.Aside
	mayStandIn := !health.Stalled && health.Room <= room.Full && !c.leaving && !health.Aside &&
		self != nil && self.State < meta.Lost
	if c.cfg.Arriving != nil && c.cfg.Arriving() {
		health.Fit, mayStandIn = false, false
	}
	if !health.Stalled {
		env.StalledBytes = 0
	}
	if health.Stalled && !env.Health.Stalled {
		log.Warn("the disk has stalled; this node will not lead until it recovers", "for", env.Now.Sub(disk.progressAt))
	}
	if health.Room > room.Plenty && env.Health.Room == room.Plenty {
		env.FullSince = env.Now
	}
	if health.Room > room.Plenty && env.Now >= c.seemsFullUntil {
		log.Warn("no room to grow: free some disk, raise the memory limit or add nodes", "disk_full", disk.room > room.Plenty, "key_bytes", needs.memory.needed)
	}
	if health.Room > room.Plenty {
		c.seemsFullUntil = env.Now.Add(4 * env.Leases.Period())
	}
	cramped := env.RepairRoom < 0 && needs.memory.drafts+needs.disk.drafts > 0
	if cramped && !c.cramped {
		log.Warn("large repairs are paused until there is more room", "disk_full", disk.room > room.Plenty, "key_bytes", needs.memory.needed)
	}
	c.cramped = cramped
	changed := health != env.Health || timeChanged || mayStandIn != env.MayStandIn || c.leaving != env.Leaving
	env.Health, env.MayStandIn, env.Leaving = health, mayStandIn, c.leaving
	return changed
}
