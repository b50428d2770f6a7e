package core

import (
	"slices"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Routes returns where this node sends the clients of each ensemble. The pointer changes only
// when the contents do.
func (c *Core) Routes() *meta.Routes {
	routes := &meta.Routes{State: c.Meta(), Leaders: make([]meta.Route, len(c.peers)-1)}
	for i := range routes.Leaders {
		if routes.Leaders[i] = c.route(quorum.EnsembleID(i)); routes.Leaders[i].Node == 0 {
			routes.Leaders = nil
			break
		}
		h := c.peer(quorum.EnsembleID(i))
		routes.Leaders[i].Adrift = h != nil && h.Route().Node == 0 && h.Members().Has(c.cfg.Self)
	}
	routes.Stranded = len(c.hosted) > 0
	for _, h := range c.hosted {
		routes.Stranded = routes.Stranded && h.Route().Node == 0
	}
	if last := c.lastRoutes; last == nil || last.State != routes.State || last.Stranded != routes.Stranded || !slices.Equal(last.Leaders, routes.Leaders) {
		routes.Boots = make(map[quorum.NodeID]quorum.Boot)
		for _, h := range c.hosted {
			if leader := h.Route().Node; leader != 0 {
				routes.Boots[leader] = c.env.Leases.Neighbour(leader).Boot
			}
		}
		c.lastRoutes = routes
	}
	c.routes.Store(c.lastRoutes)
	return c.lastRoutes
}

// RootLeader returns the node that is thought to lead the root.
func (c *Core) RootLeader() quorum.NodeID { return c.route(quorum.Root).Node }

// route goes by what this node knows first-hand as a peer, then by the metadata and by hearsay.
func (c *Core) route(id quorum.EnsembleID) meta.Route {
	rec := c.Meta().Ensemble(id)
	if h := c.peer(id); h != nil && h.Route().Node != 0 {
		if h.Members() != nil || rec == nil || !c.believedUnable(h.Route().Node) {
			return h.Route()
		}
	}
	if rec == nil {
		return meta.Route{}
	}
	leader := c.hearsay.leaderOf(rec)
	route := meta.Route{Node: leader.Node, Epoch: leader.Number}
	if rec.View.Has(route.Node) && !c.believedUnable(route.Node) {
		return route
	}
	for next := range meta.Succession(id, rec.View.Members(), rec.Preferred) {
		if route.Node = next; !c.believedUnable(next) {
			break
		}
	}
	return route
}

// believedUnable reports whether a node is thought to be dead or set aside.
func (c *Core) believedUnable(id quorum.NodeID) bool {
	if n := c.env.Leases.Neighbour(id); n.Boot != 0 {
		return !n.Up || n.Aside
	}
	n := c.Meta().Node(id)
	return id != c.cfg.Self && (n == nil || n.Down || n.State >= meta.Lost)
}
