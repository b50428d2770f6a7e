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
	}
	if last := c.lastRoutes; last == nil || last.State != routes.State || !slices.Equal(last.Leaders, routes.Leaders) {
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
	for _, next := range c.Meta().Succession(new(meta.Order), id, rec.View.Members(), rec.Preferred) {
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
