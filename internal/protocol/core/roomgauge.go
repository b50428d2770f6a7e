package core

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// roomGauge keeps the node's recorded meta.Room roughly right. Each change is a decision of the root, so small ones are not reported.
type roomGauge struct{ readAt mono.Time }

const (
	roomReadEvery = time.Second
	// The record may be out by one part of the limit in these. The limit of a disk changes with all that shares it.
	limitParts, useParts = 20, 50
)

// news returns what the record should say, or zero if it will do.
func (g *roomGauge) news(c *Core, recorded meta.Room) meta.Room {
	env := &c.env
	limit := max(env.Needed+env.Headroom, 1)
	if env.Now < g.readAt.Add(roomReadEvery) || limit > unlimited.full/2 {
		return meta.Room{}
	}
	g.readAt = env.Now
	var peers, used int64
	for _, h := range c.hosted {
		// A peer that has yet to get its keys says nothing of their size.
		if h.id != quorum.Root && h.View.Old.Has(c.cfg.Self) && !h.Mark.IsZero() {
			peers, used = peers+1, used+h.needs.memory.needed-h.needs.memory.drafts
		}
	}
	actual := meta.Room{Limit: limit, PerPeer: used / max(peers, 1)}
	// The root takes peers that have not been measured to be like other nodes', so even empty ones are news once any node has reported.
	if peers > 0 && slices.ContainsFunc(c.Meta().Nodes(), func(n *meta.Node) bool { return n.Room.IsMeasured() }) {
		if actual.PerPeer = max(actual.PerPeer, 1); !recorded.IsMeasured() {
			return actual
		}
	}
	apart := func(a, b int64) int64 { return max(a-b, b-a) }
	if apart(limit, recorded.Limit) <= limit/limitParts && apart(used, peers*recorded.PerPeer) <= limit/useParts {
		return meta.Room{}
	}
	return actual
}
