package core

import (
	"cmp"
	"slices"
	"sync/atomic"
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
	core       *Core
	unreported []*hosted
	// offers is sent only once.
	offers    []meta.Offer
	reportDue mono.Time
	// repeatAt is when everything outstanding is sent again; repeats counts such times in a row.
	repeatAt mono.Time
	repeats  int
	// mustReach is the revision that the root has named for this boot, or zero.
	mustReach meta.Revision
	// confirmed is set once the metadata has reached that. Any goroutine may read it.
	confirmed atomic.Bool
	// askedRootAt is when the root's leader was last asked to check its links.
	askedRootAt mono.Time
	hearsay     hearsay
	gauge       roomGauge
	// overfullSince is the first of the repeats that have all found the node overfull, or zero.
	overfullSince mono.Time
}

// reporting is one peer's part in that.
type reporting struct {
	listed   bool // in reporter.unreported
	reported meta.Lead
	// heedBy is when the root should have recorded its epoch.
	heedBy mono.Time
}

func (r *reporter) reportSoon(h *hosted) {
	if !h.listed {
		h.listed, r.unreported = true, append(r.unreported, h)
	}
	r.reportDue = min(r.reportDue, r.core.env.Now.Add(tickGap))
}

func (r *reporter) offer(o meta.Offer) { r.offers, r.reportDue = append(r.offers, o), 0 }

func (r *reporter) tickReports() {
	c := r.core
	env, state := &c.env, c.Meta()
	repeat := env.Now >= r.repeatAt
	if !repeat && env.Now < r.reportDue {
		return
	}
	r.reportDue = mono.Never
	report := meta.Report{Leads: r.leadsToReport(repeat), Offers: r.offers}
	r.offers = nil
	for _, id := range env.Lost {
		if n := state.Node(id); n != nil && n.State < meta.Lost {
			report.Lost = append(report.Lost, id)
		}
	}
	var boot quorum.Boot
	if repeat {
		r.repeatAt = env.Now.Add(min(env.Leases.Period()/2, time.Second))
		_, silent := env.Leases.Neighbours(env.Now)
		report.Silent = slices.DeleteFunc(silent, func(id quorum.NodeID) bool {
			n := state.Node(id)
			return n == nil || n.Down || n.State == meta.Removed
		})
		self := state.Node(c.cfg.Self)
		report.Overfull = r.staysOverfull(self != nil && self.Overfull)
		report.RoomChanged = self != nil && self.Overfull != report.Overfull
		if self != nil {
			report.Room = r.gauge.news(c, self.Room)
		}
		report.Aside = env.Health.Aside
		report.AsideChanged = self != nil && self.Aside != report.Aside
		if own := c.cfg.Gate.Standing(); self != nil && self.Versions != own {
			report.Versions = own
		}
		if !c.Confirmed() {
			boot = c.cfg.Boot
		}
		if r.repeats++; report.Empty() && boot == 0 {
			r.repeats = 0
		}
	}
	if report.Empty() && boot == 0 {
		return
	}
	// If reports go unheeded, the root may have a leader that this node has not heard of.
	to := quorum.List{c.RootLeader()}
	if repeat && r.repeats > 1 {
		to = state.Ensemble(quorum.Root).View.Members()
	}
	c.buf = codec.AppendFixed(report.Append(c.start(tagReport)), boot)
	for _, id := range to {
		c.transmit(id, DataTraffic, c.buf)
	}
}

func (r *reporter) leadsToReport(repeat bool) (leads []meta.Lead) {
	c := r.core
	r.unreported = slices.DeleteFunc(r.unreported, func(h *hosted) bool {
		lead, leading := h.Lead()
		rec := c.Meta().Ensemble(h.id)
		news := leading && (rec == nil || rec.Leader.Less(lead.Epoch) || max(lead.Installed, lead.Stalled) >= rec.View.Version)
		if news && lead.Stalled > h.reported.Stalled && lead.Founder != 0 {
			c.cfg.Log.Warn("a node holds up the founding of an ensemble; check its network and MTU", "ensemble", h.id, "node", c.nameOf(lead.Founder))
		} else if news && lead.Stalled > h.reported.Stalled {
			c.cfg.Log.Warn("a move stands still, and will be called off; check the network and MTU of the node that it adds",
				"ensemble", h.id, "node", c.nameOf(h.View.New.Without(h.View.Old...)[0]))
		}
		if news && lead.Epoch != h.reported.Epoch {
			h.heedBy = c.env.Now.Add(heededWithin * c.env.Leases.Period())
		} else if news && c.env.Now >= h.heedBy {
			c.hearsay.hear(c, lead)
		}
		if news && (repeat || lead != h.reported) {
			leads, h.reported = append(leads, lead), lead
		}
		h.listed = news || leading && h.View.Changing()
		return !h.listed
	})
	return leads
}

func (r *reporter) onConfirm(from quorum.NodeID, boot quorum.Boot, revision meta.Revision) {
	c := r.core
	if boot != c.cfg.Boot || c.Confirmed() {
		return
	}
	if r.mustReach == 0 {
		r.mustReach = revision
	}
	if r.checkConfirmed(); c.gossip.Merged() < r.mustReach {
		c.gossip.Ask(from)
	}
}

func (r *reporter) checkConfirmed() {
	if r.mustReach != 0 && r.core.Meta().Revision >= r.mustReach && r.releaseIsAccepted() {
		r.confirmed.Store(true)
	}
}

// releaseIsAccepted makes the root the judge between a node that goes back to an old release and an operator who
// finalizes the new one. Either it hears of the node first, and refuses the operator, or the node is never ready.
func (r *reporter) releaseIsAccepted() bool {
	state, release := r.core.Meta(), r.core.cfg.Gate.Standing().Range
	self := state.Node(r.core.cfg.Self)
	return state.Cluster.Required <= release.Newest && (self == nil || self.Versions.Range == release)
}

// relayReport deals with a report that reached this node although it does not lead the root.
// Reports come here when they go unheeded. Perhaps their sender cannot reach the leader, so they
// are passed on. Or perhaps the leader receives no data at all. It then has nothing to write, and
// would never find that it is stuck unless it is asked to check.
func (r *reporter) relayReport(report meta.Report) {
	c := r.core
	leader, now := c.RootLeader(), c.env.Now
	if !c.env.Leases.Neighbour(leader).Up {
		return
	}
	if len(report.Leads) > 0 {
		relayed := meta.Report{Leads: report.Leads}
		c.buf = relayed.Append(c.start(tagRelayedReport))
		c.transmit(leader, DataTraffic, c.buf)
	}
	if now >= r.askedRootAt.Add(c.env.Leases.Period()) {
		r.askedRootAt = now
		c.buf = c.start(tagCheckRoot)
		c.transmit(leader, LeaseTraffic, c.buf)
	}
}

// onRelayedReport does not relay it again, or two peers that each take the other for the leader would loop.
func (r *reporter) onRelayedReport(from quorum.NodeID, report meta.Report) {
	c := r.core
	if c.hearsay.hear(c, report.Leads...); c.term != nil {
		c.onReport(from, report, 0)
	}
}

func (c *Core) onCheckRoot() {
	if h := c.peer(quorum.Root); h != nil {
		h.mu.Lock()
		h.Watchdog.CheckLinks()
		c.release(h, c.env.Now)
	}
}

// passingShortage is for how many leases a node may be overfull before the root is told. The root calls off its moves, and all
// that they have copied is dropped. Waiting costs no room, since an overfull node pauses its copies by itself.
const passingShortage = 8

// staysOverfull reports whether the node's record should say that it is overfull, given whether it does.
func (r *reporter) staysOverfull(recorded bool) bool {
	env := &r.core.env
	if env.Health.Room < room.Overfull {
		r.overfullSince = 0
		return false
	}
	r.overfullSince = cmp.Or(r.overfullSince, env.Now)
	return recorded || !r.isMovedOnto() || env.Now >= r.overfullSince.Add(passingShortage*env.Leases.Period())
}

// isMovedOnto reports whether any change of view is adding this node.
func (r *reporter) isMovedOnto() bool {
	self := r.core.cfg.Self
	for e := range r.core.Meta().Ensembles() {
		if e.View.Has(self) && !e.View.Old.Has(self) {
			return true
		}
	}
	return false
}
