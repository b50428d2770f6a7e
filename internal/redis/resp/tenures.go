package resp

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// tenures knows for how long each ensemble's route has been as it is, and which nodes clients' maps may lack.
type tenures struct{ latest atomic.Pointer[routeHistory] }

// routeHistory is immutable.
type routeHistory struct {
	routes     *meta.Routes
	byEnsemble []tenure
	byNode     map[quorum.NodeID]presence
}

type tenure struct {
	route meta.Route
	since time.Time
	// onceOwn is set if the route has ever named this node.
	onceOwn bool
}

// presence is a node's in the maps, which list only those that lead. The zero presence has long been missing.
type presence struct {
	leads, hasLed bool
	// boot is the one in which it last led, or zero if that is not known.
	boot quorum.Boot
	// left is when it last led, or zero if it has been down since. returned is when it last stopped being missing.
	left, returned time.Time
	// resumed is when it last ended a time in which it led nothing.
	resumed time.Time
}

// missing reports whether clients are likely to have loaded a map without the node, which has the given boot now.
func (p presence) missing(boot quorum.Boot, now time.Time) bool {
	restarted := p.boot != 0 && boot != 0 && boot != p.boot
	return restarted || !p.leads && now.Sub(p.left) >= lessonAfter
}

// observe takes a node's routes. Its calls must not overlap.
func (all *tenures) observe(routes *meta.Routes, self quorum.NodeID, now time.Time) {
	last := all.latest.Load()
	if len(routes.Leaders) == 0 || last != nil && last.routes == routes {
		return
	}
	next := &routeHistory{routes, make([]tenure, len(routes.Leaders)), map[quorum.NodeID]presence{}}
	if last != nil {
		copy(next.byEnsemble, last.byEnsemble)
	}
	for i, route := range routes.Leaders {
		if t := next.byEnsemble[i]; t.route != route {
			next.byEnsemble[i] = tenure{route, now, t.onceOwn || route.Node == self}
		}
		next.byNode[route.Node] = presence{leads: true}
	}
	for _, node := range routes.State.Nodes() {
		p, leads := presence{leads: true}, next.byNode[node.ID].leads
		if last != nil {
			p = last.byNode[node.ID]
		}
		switch {
		case leads && p.missing(routes.Boots[node.ID], now):
			p.returned = now
		case !leads && node.Down:
			p.left = time.Time{}
		case p.leads:
			p.left = now
		}
		if leads && !p.leads && p.hasLed {
			p.resumed = now
		}
		p.leads, p.hasLed, p.boot = leads, p.hasLed || leads, cmp.Or(routes.Boots[node.ID], p.boot)
		next.byNode[node.ID] = p
	}
	all.latest.Store(next)
}

// of returns zero for a route that is new.
func (all *tenures) of(routes *meta.Routes, at int, now time.Time) (lasted time.Duration, onceOwn bool) {
	if known := all.latest.Load(); known != nil {
		if t := known.byEnsemble[slot.Ensemble(at, len(known.byEnsemble))]; t.route == routeOf(routes, at) {
			return now.Sub(t.since), t.onceOwn
		}
	}
	return 0, false
}

// lately outlasts the wait for an ordinary lesson.
const lately = 2 * lessonAfter

// isNewcomer reports whether a slot's leader has lately been missing.
func (all *tenures) isNewcomer(routes *meta.Routes, at int, now time.Time) bool {
	known, leader := all.latest.Load(), routeOf(routes, at).Node
	if known == nil {
		return false
	}
	p := known.byNode[leader]
	return p.missing(routes.Boots[leader], now) || now.Sub(p.returned) < lately
}

// wasIdle reports whether a slot's leader has lately led nothing, however briefly.
func (all *tenures) wasIdle(routes *meta.Routes, at int, now time.Time) bool {
	known := all.latest.Load()
	if known == nil {
		return false
	}
	p := known.byNode[routeOf(routes, at).Node]
	return p.hasLed && !p.leads || now.Sub(p.resumed) < lately
}
