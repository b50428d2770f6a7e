package core

import (
	"slices"

	"github.com/brightgate/tutti/internal/protocol/gossip"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// effects is a Core as its gossip sees it: gossip.Effects.
type effects Core

func (e *effects) core() *Core { return (*Core)(e) }

func (e *effects) Gossip(to quorum.List, m *gossip.Message) {
	e.buf = m.Append(e.core().start(tagGossip))
	for _, id := range to {
		e.core().transmit(id, GossipTraffic, e.buf)
	}
}

func (e *effects) SaveMeta(records []meta.Record, revision meta.Revision, saved func()) {
	e.home.open.saved += e.home.records.meta(records, revision)
	e.home.afterSync(saved)
}

func (e *effects) SaveLost(lost quorum.List) {
	c := e.core()
	c.home.open.saved += c.home.records.lost(lost)
	c.env.Lost, c.reportDue = lost, 0
	c.updateRoster()
}

func (e *effects) Learned(news []meta.Record) {
	c := e.core()
	// The root goes by the metadata, so the frames that carry its records must not lag behind that.
	c.cfg.Gate.UseIfStamped(c.gossip.State().Cluster.Version)
	leadersIn := c.Meta().Cluster.LeadersIn
	c.state.Store(c.gossip.State())
	c.env.ResumeAfter, c.env.TrustsDisks = c.Meta().Cluster.ResumeAfter, c.Meta().Cluster.ResumeWithMajority
	c.env.LastLoss.Store(c.Meta().Name().Generation)
	c.routes.Store(nil)
	c.cfg.Log.Debug("learned", "revision", c.Meta().Revision, "records", len(news))
	for _, rec := range news {
		switch rec := rec.(type) {
		case *meta.Ensemble:
			c.learn(rec)
		case *meta.Cluster:
			c.reserveForFeeds()
			// The end of a restore can arrive after the records that open its ensembles.
			for _, h := range c.hosted {
				h.mu.Lock()
				h.noteOpening(c.Meta())
				h.mu.Unlock()
				if h.Proven() && h.ProvenAt == 0 && c.env.DatesProofs() {
					c.LaneOf(h.id).tickSoon(h)
				}
			}
			if rec.LeadersIn != leadersIn {
				c.steward.lookSoon()
			}
		}
	}
	if slices.ContainsFunc(news, isNode) {
		c.downtimes.Note(c.env.Now, c.Meta())
		c.updateRoster()
	}
	c.checkConfirmed()
	if c.term != nil {
		c.term.due = c.env.Now
	}
}
