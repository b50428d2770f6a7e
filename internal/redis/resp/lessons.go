package resp

import (
	"maps"
	"math/rand/v2"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// Most cluster clients reload their map only after a redirect. With none, they would pay for a hop for ever, and their scans would
// leave out a node that was down when they last looked. So once a leader has settled, a connection that still needs forwarding is
// given a lesson: one slot is redirected, with all of its later commands, so none of those overtakes the first.
// A leader that such a map may lack is not given time to settle.
// If this node's peer is adrift, a lesson names another peer, which may be on the larger side of a partition.

const (
	// A read begins a lesson once its leader has lasted settledAfter. Until then nodes may disagree, and send clients to each other.
	settledAfter = time.Second
	// A write waits for lessonAfter. Most clients read meanwhile, and then no write of theirs is ever redirected.
	lessonAfter = 5 * time.Second
	// A client that has had mostLessons does not learn.
	mostLessons = 64
	bulkyCost   = 3 << 20
)

var errLessonEnding = wire.Errorf(wire.TryAgain, "a command of this slot has just been redirected, and this one must not overtake it")

// lessons are those of one connection, and belong to its goroutine.
type lessons struct {
	// served is set by its first command on keys.
	served bool
	// readsAhead is set if the lookahead has a read. Forwarded, a pipeline that mixes reads and writes takes a commit for each pair.
	readsAhead bool
	// routes is nil until a command has been forwarded. It is the node's as of since.
	routes *meta.Routes
	since  time.Time
	bySlot map[int]stickyRedirect
	swept  time.Time
	// listened is for how long the connection has waited for input since it was first redirected.
	listened time.Duration
	// refers changes with each input that meets a peer which is adrift, so that no client is sent round for ever.
	refers   bool
	adriftAt time.Time
}

type stickyRedirect struct {
	to       quorum.NodeID
	began    time.Time
	lastUsed lastRedirect
	adrift   bool
}

// holds reports whether the lesson's redirect is still the one to give.
func (l stickyRedirect) holds(route meta.Route, now time.Time) bool {
	if l.adrift {
		return route.Adrift && now.Sub(l.began) < choiceLasts
	}
	return route.Node == l.to
}

// lapsed reports whether the slot may be served again. It must be in the end, since the node that the lesson names may have died.
func (l stickyRedirect) lapsed(c *conn, route meta.Route) bool {
	return !l.holds(route, c.forwarder.received) && l.lastUsed.isPast(c)
}

// check returns a redirect or a refusal, unless the request in hand may be served.
func (all *lessons) check(c *conn, routes *meta.Routes, at int) *wire.Error {
	node, route, now := c.server.Backend, routeOf(routes, at), c.forwarder.received
	away, first := ledElsewhere(node, routes, at), !all.served
	all.served = true
	l, bound := all.bySlot[at]
	if !away && !route.Adrift && !bound {
		return nil
	}
	mayRedirect := mayBeRedirected(c)
	if bound && (l.lapsed(c, route) || !mayRedirect && l.lastUsed.isPast(c)) {
		delete(all.bySlot, at)
		l, bound = stickyRedirect{}, false
	}
	if route.Adrift && !now.Equal(all.adriftAt) {
		all.refers, all.adriftAt = !all.refers && !all.adriftAt.IsZero(), now
	}
	switch {
	case bound:
	case route.Adrift:
		if mayRedirect && all.refers && node.Confirmed() && all.haveRoom(c, routes) {
			l = stickyRedirect{to: otherPeer(routes, at, node.Self(), rand.Int()), began: now, adrift: true}
		}
	case !away:
	case !takesAnnouncements(routes, at) && !mayRedirect:
		// After a close, a library reloads its map, or at least reads on a connection that may be redirected. The declaration makes that safe.
		c.quitting = c.quitting || c.guard.declared
		return ErrOldLeader
	case !takesAnnouncements(routes, at), mayRedirect && all.isDue(c, routes, at, first) && all.haveRoom(c, routes):
		l.to, all.routes = route.Node, nil
	}
	switch {
	case l.to == 0 || l.to == node.Self():
		return nil
	case route.Adrift && l.adrift && !all.refers:
		return failures[kv.NoQuorum]
	case !mayRedirect || !l.holds(route, now):
		if route.Adrift {
			return failures[kv.NoQuorum]
		}
		return errLessonEnding
	}
	if all.bySlot == nil {
		all.bySlot = make(map[int]stickyRedirect)
	}
	l.lastUsed = redirectedNow(c)
	all.bySlot[at] = l
	return c.server.redirect(routes.State, at, l.to)
}

// isDue reports whether the request in hand, which could be forwarded, should begin a lesson instead.
func (all *lessons) isDue(c *conn, routes *meta.Routes, at int, first bool) bool {
	now := c.forwarder.received
	if all.routes == nil || routeOf(all.routes, at) != routeOf(routes, at) {
		all.routes, all.since = routes, now
	}
	lasted, onceOwn := c.server.tenures.of(routes, at, now)
	switch {
	case isBulky(c):
		return true
	case isAboutToLead(c.server, routes, at, now):
		return false // The leader would send the client straight back, to be refused until the lesson lapses.
	case c.server.tenures.isNewcomer(routes, at, now) && (!c.local.staysOn(at) || lasted >= settledAfter):
		return true // The client would not look there for the keys that it writes. A pipeline that has begun gets time to end.
	case c.local.steering.forwarding.Load() > 0:
		return false // With a new map, the client's next commands could overtake those.
	case c.server.tenures.wasIdle(routes, at, now) && !c.local.steering.hasOverlapped.Load():
		return true // Few maps lack that leader, but this client has no order to lose.
	case !c.call.Spec.Writes && !c.inMulti():
		return first || lasted >= settledAfter // A new connection's first read may be asking who leads.
	case all.readsAhead && lasted >= settledAfter:
		return true
	}
	// Unless an old map may have named this node, the time counts from when the client came.
	return onceOwn && lasted >= lessonAfter || now.Sub(all.since) >= lessonAfter
}

// isAboutToLead reports whether the node has just started, and a slot is due to be handed back to it.
func isAboutToLead(s *Server, routes *meta.Routes, at int, now time.Time) bool {
	if now.Sub(s.started) >= lessonAfter {
		return false
	}
	e := routes.State.Ensemble(quorum.EnsembleID(slot.Ensemble(at, len(routes.Leaders))))
	return e != nil && e.Preferred == s.Backend.Self()
}

// isBulky reports whether the call in hand, together with any transaction that it joins, should not take memory and time at two nodes.
func isBulky(c *conn) bool {
	cost := c.call.Cost()
	if c.inMulti() {
		cost += c.multi.cost
	}
	return cost > bulkyCost
}

func (all *lessons) haveRoom(c *conn, routes *meta.Routes) bool {
	if now := c.forwarder.received; len(all.bySlot) >= mostLessons && now.Sub(all.swept) > quietAfterRedirect {
		maps.DeleteFunc(all.bySlot, func(at int, l stickyRedirect) bool { return l.lapsed(c, routeOf(routes, at)) })
		all.swept = now
	}
	return len(all.bySlot) < mostLessons
}

func (all *lessons) has(at int) bool {
	_, has := all.bySlot[at]
	return has
}
