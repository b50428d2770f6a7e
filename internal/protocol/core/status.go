package core

import (
	"context"
	"log/slog"
	"slices"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/lease"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/wallclock"
)

// Status is what a node can tell an operator.
type Status struct {
	Leaving, DiskStalled, Full, Exhausted bool
	Clock                                 wallclock.Status
	// Needed and Headroom are as in ensemble.Env.
	Needed, Headroom int64
	// OldDisk is set from when a neighbour shows that the disk is an old copy until the node has caught up.
	OldDisk bool
	// Aside says why the node is set aside, and is empty if it is not.
	Aside string
	// Probation is set if it seems well again, and only has to stay so.
	Probation bool
	// AsideNeighbours lists the neighbours that say that they are set aside.
	AsideNeighbours quorum.List
	// Heard lists the neighbours that it can hear, Silent the rest, and Lost the nodes gone for good.
	Heard, Silent, Lost quorum.List
	// Peers has one entry for each ensemble that it is a member of.
	Peers []ensemble.Status
	// Closed has those of them that refuse clients until an operator opens them.
	Closed map[quorum.EnsembleID]bool
	// Ahead has the views that its peers have had from others, and gossip has not yet brought.
	Ahead []*meta.Ensemble
	// Elections lists the last few that it won, oldest first.
	Elections []Election
}

// Election is one leadership that a node gained.
type Election struct {
	Ensemble quorum.EnsembleID
	Epoch    quorum.Epoch
	At       table.Wall
	// Handover is set if the last leader chose this one.
	Handover bool
}

// Stats is a node's counters since it started, and its gauges.
type Stats struct {
	// Elections does not include Handovers.
	Elections, Handovers                           uint64
	GossipSentBytes, LeaseSentBytes, DataSentBytes uint64
	RepairBytes, Syncs                             uint64
	// SetAside counts the times that the node has been set aside.
	SetAside uint64

	// Waiting is the number of clients' requests that the node holds.
	Waiting    int
	Neighbours int
	// KeyBytes is what the memory limit applies to.
	KeyBytes int64
	Census
}

const recentElections = 128

// Status describes the node.
func (c *Core) Status() Status {
	c.begin()
	defer c.end()
	env := &c.env
	s := Status{Leaving: c.leaving, Clock: c.wall.Status(), DiskStalled: env.Health.Stalled, Full: env.Now < c.seemsFullUntil,
		Exhausted: env.Health.Room >= room.Exhausted,
		Lost:      env.Lost, Elections: slices.Clone(c.elections[max(0, len(c.elections)-recentElections):])}
	s.Needed, s.Headroom = env.Needed, env.Headroom
	s.Aside, s.OldDisk = c.monitor.reason(), c.lineage.book.Old()
	s.Probation = s.Aside != "" && !c.monitor.ailing
	s.AsideNeighbours = c.monitor.asideNeighbours()
	s.Heard, s.Silent = env.Leases.Neighbours(env.Now)
	s.Closed = map[quorum.EnsembleID]bool{}
	for _, h := range c.hosted {
		if rec := c.Meta().Ensemble(h.id); rec == nil && h.View.Version > 0 || rec != nil && rec.View.Version < h.View.Version {
			s.Ahead = append(s.Ahead, &meta.Ensemble{ID: h.id, View: h.View})
		}
		if h.Members() != nil {
			h.mu.Lock()
			s.Peers = append(s.Peers, h.Status())
			h.mu.Unlock()
			if h.closed() {
				s.Closed[h.id] = true
			}
		}
	}
	return s
}

// Stats returns the node's counters and gauges.
func (c *Core) Stats() Stats {
	s := c.Counters()
	s.Census = c.Census()
	return s
}

// Counters is Core.Stats without the Census, and counts as a call of the Core.
func (c *Core) Counters() Stats {
	s := c.stats
	s.LeaseSentBytes += c.pulse.heart.sentBytes.Load()
	s.RepairBytes = c.env.RepairedBytes
	c.ledger.addTo(&s)
	for _, l := range c.lanes {
		s.DataSentBytes += l.sentBytes
	}
	up, silent := c.env.Leases.Neighbours(c.env.Now)
	s.Neighbours = len(up) + len(silent)
	return s
}

// Peer returns this node's peer of an ensemble, or nil, for checkers to look at.
func (c *Core) Peer(id quorum.EnsembleID) *ensemble.Peer {
	if h := c.peer(id); h != nil {
		return &h.Peer
	}
	return nil
}

// Leases returns what the peers know of the heartbeats, for checkers to look at.
func (c *Core) Leases() *lease.View { return c.env.Leases }

func (c *Core) countElection(h *hosted, handover bool) {
	if handover {
		c.stats.Handovers++
	} else {
		c.stats.Elections++
		c.ledger.electedAt.Store(int64(c.env.Now))
	}
	if rec := c.Meta().Ensemble(h.id); rec != nil && c.cfg.Log.Enabled(context.Background(), slog.LevelDebug) {
		c.cfg.Log.Debug("elected", "ensemble", h.id, "handover", handover, "after_lease", c.env.Leases.Unsupported(rec.Leader.Node, c.env.Now))
	}
	if len(c.elections) == 2*recentElections {
		c.elections = slices.Delete(c.elections, 0, recentElections)
	}
	c.elections = append(c.elections, Election{h.id, h.Committed().Epoch, c.roughTime(), handover})
}
