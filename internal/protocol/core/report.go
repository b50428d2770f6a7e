package core

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/room"
)

// reporter tells the root what it has to record. Nothing is acknowledged: the node keeps
// reporting until its own metadata shows the effect.
type reporter struct {
	unreported []*hosted
	reportDue  mono.Time
	// repeatAt is when everything outstanding is sent again; repeats counts such times in a row.
	repeatAt mono.Time
	repeats  int
	// mustReach is the revision that the root has named for this boot, or zero.
	mustReach meta.Revision
	// askedRootAt is when the root's leader was last asked to check its links.
	askedRootAt mono.Time
}

// reporting is one peer's part in that.
type reporting struct {
	listed   bool // in Core.unreported
	reported meta.Lead
}

func (c *Core) reportSoon(h *hosted) {
	if !h.listed {
		h.listed, c.unreported = true, append(c.unreported, h)
	}
	c.reportDue = min(c.reportDue, c.env.Now.Add(tickGap))
}

func (c *Core) tickReports() {
	env, state := &c.env, c.Meta()
	repeat := env.Now >= c.repeatAt
	if !repeat && env.Now < c.reportDue {
		return
	}
	c.reportDue = mono.Never
	report := meta.Report{Leads: c.leadsToReport(repeat)}
	for _, id := range env.Lost {
		if n := state.Node(id); n != nil && n.State < meta.Lost {
			report.Lost = append(report.Lost, id)
		}
	}
	var boot quorum.Boot
	if repeat {
		c.repeatAt = env.Now.Add(min(env.Leases.Period()/2, time.Second))
		_, silent := env.Leases.Neighbours(env.Now)
		report.Silent = slices.DeleteFunc(silent, func(id quorum.NodeID) bool {
			n := state.Node(id)
			return n == nil || n.Down || n.State == meta.Removed
		})
		report.Overfull = env.Health.Room >= room.Overfull
		self := state.Node(c.cfg.Self)
		report.RoomChanged = self != nil && self.Overfull != report.Overfull
		report.Aside = env.Health.Aside
		report.AsideChanged = self != nil && self.Aside != report.Aside
		if !c.Confirmed() {
			boot = c.cfg.Boot
		}
		if c.repeats++; report.Empty() && boot == 0 {
			c.repeats = 0
		}
	}
	if report.Empty() && boot == 0 {
		return
	}
	// If reports go unheeded, the root may have a leader that this node has not heard of.
	to := quorum.List{c.RootLeader()}
	if repeat && c.repeats > 1 {
		to = state.Ensemble(quorum.Root).View.Members()
	}
	c.buf = codec.AppendFixed(report.Append(c.start(tagReport)), boot)
	for _, id := range to {
		c.transmit(id, DataTraffic, c.buf)
	}
}

func (c *Core) leadsToReport(repeat bool) (leads []meta.Lead) {
	c.unreported = slices.DeleteFunc(c.unreported, func(h *hosted) bool {
		lead, leading := h.Lead()
		rec := c.Meta().Ensemble(h.id)
		news := leading && (rec == nil || rec.Leader.Less(lead.Epoch) || max(lead.Installed, lead.Stalled) >= rec.View.Version)
		if news && lead.Stalled > h.reported.Stalled && lead.Founder != 0 {
			c.cfg.Log.Warn("a node holds up the founding of an ensemble; check its network and MTU", "ensemble", h.id, "node", c.nameOf(lead.Founder))
		} else if news && lead.Stalled > h.reported.Stalled {
			c.cfg.Log.Warn("a move stands still, and will be called off; check the network and MTU of the node that it adds",
				"ensemble", h.id, "node", c.nameOf(h.View.New.Without(h.View.Old...)[0]))
		}
		if news && (repeat || lead != h.reported) {
			leads, h.reported = append(leads, lead), lead
		}
		h.listed = news || leading && h.View.Changing()
		return !h.listed
	})
	return leads
}

func (c *Core) onConfirm(from quorum.NodeID, boot quorum.Boot, revision meta.Revision) {
	if boot != c.cfg.Boot || c.Confirmed() {
		return
	}
	if c.mustReach == 0 {
		c.mustReach = revision
	}
	if c.checkConfirmed(); c.gossip.Merged() < c.mustReach {
		c.gossip.Ask(from)
	}
}

func (c *Core) checkConfirmed() {
	if c.mustReach != 0 && c.Meta().Revision >= c.mustReach {
		c.confirmed.Store(true)
	}
}

// relayReport deals with a report that reached this node although it does not lead the root.
// Reports come here when they go unheeded. Perhaps their sender cannot reach the leader, so they
// are passed on. Or perhaps the leader receives no data at all. It then has nothing to write, and
// would never find that it is stuck unless it is asked to check.
func (c *Core) relayReport(report meta.Report) {
	leader, now := c.RootLeader(), c.env.Now
	if !c.env.Leases.Neighbour(leader).Up {
		return
	}
	if len(report.Leads) > 0 {
		relayed := meta.Report{Leads: report.Leads}
		c.buf = relayed.Append(c.start(tagRelayedReport))
		c.transmit(leader, DataTraffic, c.buf)
	}
	if now >= c.askedRootAt.Add(c.env.Leases.Period()) {
		c.askedRootAt = now
		c.buf = c.start(tagCheckRoot)
		c.transmit(leader, LeaseTraffic, c.buf)
	}
}

func (c *Core) onCheckRoot() {
	if h := c.peer(quorum.Root); h != nil {
		h.mu.Lock()
		h.Watchdog.CheckLinks()
		c.release(h, c.env.Now)
	}
}
