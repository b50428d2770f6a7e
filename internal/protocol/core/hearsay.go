package core

import (
	"maps"
	"slices"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/gossip"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Nodes outside an ensemble learn its leader from the metadata, which only the root can change. So a leadership
// that the root fails to record goes from node to node instead, until it does. That guides clients, and never safety.

const (
	// heededWithin is how many leases the root is given to record a leader.
	heededWithin = 2
	// News is told to hearsayFanout nodes in each of hearsayRounds rounds, half a lease apart. After that one node
	// is told in each gossip.Interval, for the sake of those that have restarted or were cut off.
	hearsayFanout, hearsayRounds = 4, 4
)

// hearsay has the leaderships that are later than the metadata's.
type hearsay struct {
	leaders map[quorum.EnsembleID]quorum.Epoch
	// rounds is how many are left for the latest news.
	rounds int
	toldAt mono.Time
}

func isUnrecorded(state *meta.State, id quorum.EnsembleID, epoch quorum.Epoch) bool {
	rec := state.Ensemble(id)
	return rec != nil && id != quorum.Root && !rec.View.Founding() && rec.Leader.Less(epoch)
}

func (h *hearsay) hear(c *Core, leads ...meta.Lead) {
	for _, l := range leads {
		if !h.leaders[l.Ensemble].Less(l.Epoch) || !isUnrecorded(c.Meta(), l.Ensemble, l.Epoch) {
			continue
		}
		if h.leaders == nil {
			h.leaders = map[quorum.EnsembleID]quorum.Epoch{}
		}
		h.leaders[l.Ensemble], h.rounds = l.Epoch, hearsayRounds
		c.routes.Store(nil)
	}
}

// leaderOf returns the latest epoch that is known to have led.
func (h *hearsay) leaderOf(rec *meta.Ensemble) quorum.Epoch {
	if heard := h.leaders[rec.ID]; rec.Leader.Less(heard) {
		return heard
	}
	return rec.Leader
}

func (h *hearsay) tick(c *Core) {
	pause, fanout := gossip.Interval, 1
	if h.rounds > 0 {
		pause, fanout = c.env.Leases.Period()/2, hearsayFanout
	}
	if len(h.leaders) == 0 || c.env.Now < h.toldAt.Add(pause) {
		return
	}
	h.toldAt, h.rounds = c.env.Now, max(h.rounds-1, 0)
	state := c.Meta()
	var report meta.Report
	for _, id := range slices.Sorted(maps.Keys(h.leaders)) {
		if epoch := h.leaders[id]; isUnrecorded(state, id, epoch) {
			report.Leads = append(report.Leads, meta.Lead{Ensemble: id, Epoch: epoch})
		} else {
			delete(h.leaders, id)
		}
	}
	if report.Empty() {
		return
	}
	// One that is recorded as down may have returned since there was a root.
	others := slices.DeleteFunc(slices.Clone(state.Nodes()), func(n *meta.Node) bool { return n.ID == c.cfg.Self || n.State >= meta.Lost })
	c.cfg.Rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	c.buf = report.Append(c.start(tagRelayedReport))
	for _, n := range others[:min(fanout, len(others))] {
		c.transmit(n.ID, DataTraffic, c.buf)
	}
}
