package resp

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// Only a redirect makes a cluster client look elsewhere. So a node that is stopping, or is stranded, dismisses
// its stock connections. That is for good: each slot is from then on sent to one and the same node, and never runs here again. So no later
// command of the connection can overtake a redirected one, however late it comes.

const (
	// A stranded node redirects a connection for choiceLasts, since the peers that it has chosen may be cut off too.
	choiceLasts = 3 * time.Second
	// It closes the connection quietAfterRedirect after the last redirect. A library may answer a close by sending a whole pipeline again,
	// with the commands that it has just been told to take elsewhere.
	quietAfterRedirect = 500 * time.Millisecond
)

// dismissal is one connection's. All but refused belongs to its goroutine.
type dismissal struct {
	// refused is set once a request has found no majority or no leader, until the node is seen not to be stranded.
	refused atomic.Bool
	// routes is nil until the connection is dismissed. It and choice fix where each slot is sent.
	routes *meta.Routes
	choice int
	// stranded is set if that was the cause.
	stranded bool
	began    time.Time
	// lastUsed is nil until a stranded node has redirected the connection.
	lastUsed *lastRedirect
	// inputs counts the times that input has been read since. Every other one is refused, so that no client is sent round for ever.
	inputs int
}

// Dismiss sends stock clients to the new leaders. It is for a node that has handed its leaderships over, and is about to stop.
func (s *Server) Dismiss() { s.leaving.Store(true) }

// check returns the reply to the request in hand, unless that may be served.
func (d *dismissal) check(c *conn, routes *meta.Routes, at int) *wire.Error {
	s := c.server
	if d.routes == nil && !d.begin(s, routes) {
		return nil
	}
	mayRedirect, to := mayBeRedirected(c), d.destination(s.Backend.Self(), at)
	if earlier, bound := c.local.lessons.bySlot[at]; bound && !earlier.lastUsed.isPast(c) {
		mayRedirect = mayRedirect && to == earlier.to
	}
	switch now := time.Now(); {
	case !d.stranded && (to == s.Backend.Self() || c.guard.declared):
		return nil
	case !d.stranded && !mayRedirect:
		return failures[kv.Electing]
	case !d.stranded:
	case !routes.Stranded || now.Sub(d.began) > choiceLasts:
		c.quitting = c.quitting || d.lastUsed == nil || d.lastUsed.isPast(c)
		return failures[kv.NoQuorum]
	case !mayRedirect || d.inputs%2 == 1 || to == s.Backend.Self():
		return failures[kv.NoQuorum]
	default:
		d.lastUsed = new(redirectedNow(c))
	}
	return s.redirect(d.routes.State, at, to)
}

// begin dismisses the connection if there is cause, and reports whether there is.
func (d *dismissal) begin(s *Server, routes *meta.Routes) bool {
	if d.refused.Load() && !routes.Stranded {
		d.refused.Store(false)
	}
	d.stranded = routes.Stranded && d.refused.Load() && s.Backend.Confirmed()
	if len(routes.Leaders) == 0 || !d.stranded && !s.leaving.Load() {
		return false
	}
	d.routes, d.choice, d.began, d.inputs = routes, rand.Int(), time.Now(), 0
	return true
}

// destination returns self if there is no other.
func (d *dismissal) destination(self quorum.NodeID, at int) quorum.NodeID {
	if d.stranded {
		return otherPeer(d.routes, at, self, d.choice)
	}
	return routeOf(d.routes, at).Node
}

// otherPeer returns one of a slot's, or self if there is none.
func otherPeer(routes *meta.Routes, at int, self quorum.NodeID, choice int) quorum.NodeID {
	state := routes.State
	ensemble := state.Ensemble(quorum.EnsembleID(slot.Ensemble(at, len(routes.Leaders))))
	if ensemble == nil {
		return self
	}
	others := slices.DeleteFunc(slices.Concat(ensemble.View.Old, ensemble.View.New), func(id quorum.NodeID) bool {
		return id == self || state.Node(id) == nil
	})
	if len(others) == 0 {
		return self
	}
	return others[choice%len(others)]
}
