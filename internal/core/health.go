package core

import (
	"github.com/brightgate/tutti/internal/base/room"
	"github.com/brightgate/tutti/internal/kv"
	"github.com/brightgate/tutti/internal/lease"
	"github.com/brightgate/tutti/internal/meta"
	"github.com/brightgate/tutti/internal/quorum"
)

// fitness is what the driver says of whether this node is fit to lead.
type fitness struct {
	leaving     bool
	diskRoom    room.Level
	diskCramped bool
}

// Leave makes the node hand over what it leads, and stand last in elections.
func (c *Core) Leave() { c.leaving, c.peersDue = true, 0 }

// SetDiskRoom says which writes the disk has room for.
func (c *Core) SetDiskRoom(level room.Level) { c.diskRoom = level }

// SetDiskCramped says whether repairs must pause, to leave the disk room to delete.
func (c *Core) SetDiskCramped(cramped bool) { c.diskCramped = cramped }

// needs is the room that keys will take once they have gained all that a full cluster allows them.
type needs struct{ memory, disk int64 }

// recordOverhead is the most that a key takes on disk beyond its name and value.
const recordOverhead = 32

func needsOf(keys *kv.Table) needs {
	// A table keeps spare room in proportion to what it holds.
	return needs{memory: int64(keys.Footprint() + keys.Reserved()*3/2),
		disk: int64(keys.Bytes() + keys.Reserved() + keys.Len()*recordOverhead)}
}

func (c *Core) account(h *hosted) {
	n := needsOf(&h.Keys)
	if h.Draft != nil {
		// The two share whatever the repair has not changed. The rest is kept twice.
		draft, drafted := needsOf(h.Draft), int64(h.Drafted())
		unshared := min(drafted+int64(max(h.Keys.Copied(), h.Draft.Copied())), int64(h.Draft.Footprint()))
		n = needs{max(n.memory+unshared, draft.memory), max(n.disk+drafted, draft.disk)}
	}
	c.needs.memory += n.memory - h.needs.memory
	c.needs.disk += n.disk - h.needs.disk
	h.needs = n
}

// DiskNeeds returns what the keys may come to take on disk, if nothing about them can be compressed,
// without any write that counts as growth.
func (c *Core) DiskNeeds() int64 { return c.needs.disk }

// leastMargin is for writes that were under way when the node became full.
const leastMargin = 16 << 20

// memoryCramped reports whether repairs have used up what the memory limit leaves for them.
func (c *Core) memoryCramped() bool {
	limit := c.cfg.MemoryLimit
	return limit != 0 && c.needs.memory-limit >= max(limit/2, 2*leastMargin)
}

// memoryRoom judges the keys against the memory limit.
func (c *Core) memoryRoom() room.Level {
	switch limit := c.cfg.MemoryLimit; {
	case limit == 0 || c.needs.memory < limit:
		return room.Plenty
	case c.needs.memory-limit < max(limit/8, leastMargin):
		return room.Full
	}
	return room.Overfull
}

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
		Room:    max(c.diskRoom, c.memoryRoom()),
	}
	health.Aside = c.monitor.standing.Aside()
	health.Resigning = c.monitor.standing.Resigning(env.Now)
	self := c.Meta().Node(c.cfg.Self)
	health.Fit = c.wall.Status().Known && !health.Stalled && health.Room == room.Plenty && !c.leaving &&
		env.Now >= env.Leases.QuietUntil() && self != nil && self.State == meta.Active
	health.Fit = health.Fit && !health.Aside
	if !health.Stalled {
		env.StalledBytes = 0
	}
	if health.Stalled && !env.Health.Stalled {
		log.Warn("the disk has stalled; this node will not lead until it recovers", "for", env.Now.Sub(c.cutAt))
	}
	if health.Room > room.Plenty && env.Health.Room == room.Plenty {
		log.Warn("no room to grow: free some disk, raise the memory limit or add nodes", "disk_full", c.diskRoom > room.Plenty, "key_bytes", c.needs.memory)
	}
	cramped := c.diskCramped || c.memoryCramped()
	if cramped && !env.Cramped {
		log.Warn("large repairs are paused until there is more room", "disk_full", c.diskCramped, "key_bytes", c.needs.memory)
	}
	env.Cramped = cramped
	changed := health != env.Health || timeChanged
	env.Health = health
	return changed
}
