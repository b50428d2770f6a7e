package resp

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// A cluster client sends each redirected command on by itself, so whatever runs of the rest of its pipeline overtakes that
// command. A node cannot see where a pipeline ends. So it steers a stock client's commands itself: it runs those of the slots that
// it leads, and forwards the others. Two rules keep a connection's commands on one slot in order.
//
//   - They go one way at a time. Before they change ways, the connection waits for all its replies.
//   - If the backend turns one away, it runs none of the later ones. They are forwarded together, once the earlier ones have ended.

// errBounced ends the run of a request behind one that has been turned away. It is never sent.
var errBounced = wire.Errorf(wire.TryAgain, "an earlier command is to be forwarded, and this one must follow it")

// helm is what the steering of all a node's connections shares.
type helm struct {
	// onward is what Config.Embed has returned, or nil.
	onward          Onward
	forwardedWrites forwardedWrites
	heldWrites      heldWrites
	tenures         tenures
	runningTime     runningTime
	leaving         atomic.Bool // set by Dismiss
}

// steering is one connection's. Its methods may be called on any goroutine, and under the backend's locks.
type steering struct {
	// bouncing counts the stays that have a firstBounced, and spares other requests the lock.
	bouncing atomic.Int32
	// forwarding is the sum of the stays' forwarded.
	forwarding atomic.Int32
	// hasOverlapped is set for good once a slot has had two unfinished requests.
	hasOverlapped atomic.Bool

	mu    sync.Mutex
	stays map[int]stay
	// grown is set if stays is too large for an idle connection to keep.
	grown bool
	// last is the position of the latest request.
	last uint64
	// rerouted waits to be forwarded, and rerouting is set while a goroutine has that job.
	rerouted  []*submitted
	rerouting bool
}

// stay is a connection's unfinished requests on one slot.
type stay struct {
	// local counts those that the backend has, and forwarded those that have left it or never went there.
	local, forwarded int
	// bounced has been turned away, and waits for local to be zero.
	bounced []*submitted
	// These are positions, or zero. lastRun is that of the latest request that has taken effect here, or may have.
	firstBounced, lastRun uint64
}

// forwardedWrites counts those of all a node's connections, by class of slot.
type forwardedWrites [4096]atomic.Int32

func (w *forwardedWrites) near(slot int) *atomic.Int32 { return &w[uint(slot)%uint(len(w))] }

// steers reports whether the request in hand is a stock client's on a node. Nothing that has been forwarded is, so nothing goes round in
// circles. Nor is a TUTTI command, whose deadline is on this node's clock.
func steers(c *conn) bool { return isStockAtNode(c) && !c.addition }

func isStockAtNode(c *conn) bool { return !c.smart && c.server.onward != nil && !c.tunnelled.Load() }

// executorFor returns where the request in hand is to run, or else its reply. It may wait.
func executorFor(c *conn, at int) (executor, *wire.Error) {
	if at == command.NoSlot || c.local == nil {
		return c.executor, nil
	}
	if isStockAtNode(c) {
		if x, err := steer(c, at); x != c.executor || err != nil {
			return x, err
		}
	}
	return c.executor, passAnnouncements(c, at)
}

// steer is executorFor for a stock client.
func steer(c *conn, at int) (executor, *wire.Error) {
	l, node := c.local, c.server.Backend
	if !steers(c) {
		if l.staysOn(at) {
			c.settle()
		}
		return l, nil
	}
	if err := awaitHeld(c); err != nil {
		return nil, err
	}
	routes := node.Routes()
	if err := sendAway(c, routes, at); err != nil {
		return nil, err
	}
	away := ledElsewhere(node, routes, at)
	if st := l.stayOf(at); st.firstBounced != 0 || away && st.local > 0 || !away && st.forwarded > 0 {
		c.settle()
	}
	if away {
		if l.passage.outdated(routes.State) {
			l.closePassage()
		}
		return c.forwarder, nil
	}
	if c.server.forwardedWrites.near(at).Load() == 0 {
		return l, nil
	}
	// This node has just become the leader, and has taken in writes whose callers may have given up.
	var err *wire.Error
	arrived := c.forwarder.arrival()
	betweenBatches(c, func() { err = c.server.onward.AwaitWrites(at, arrived) })
	return l, err
}

// sendAway returns a redirect or a refusal, unless the request in hand may be served.
func sendAway(c *conn, routes *meta.Routes, at int) *wire.Error {
	if err := c.local.dismissal.check(c, routes, at); err != nil {
		return err
	}
	return c.local.lessons.check(c, routes, at)
}

// ErrOldLeader refuses a command that can be neither forwarded nor redirected.
var ErrOldLeader = wire.Errorf(wire.TryAgain, "the slot's leader runs an earlier release, to which a node forwards no writes; reload the map of slots")

// takesAnnouncements reports whether the release of a slot's leader does.
func takesAnnouncements(routes *meta.Routes, at int) bool {
	leader := routes.State.Node(routeOf(routes, at).Node)
	return leader == nil || leader.Versions.Newest != 1
}

func ledElsewhere(node Backend, routes *meta.Routes, at int) bool {
	leader := routeOf(routes, at).Node
	return leader != 0 && leader != node.Self()
}

// routeOf returns zero until the ensembles exist.
func routeOf(routes *meta.Routes, at int) meta.Route {
	if len(routes.Leaders) == 0 {
		return meta.Route{}
	}
	return routes.Leaders[slot.Ensemble(at, len(routes.Leaders))]
}

// steeredRoute returns zero unless the connection is a stock client's on a node.
func steeredRoute(c *conn, at int) meta.Route {
	if !isStockAtNode(c) {
		return meta.Route{}
	}
	return routeOf(c.server.Backend.Routes(), at)
}

func (l *local) stayOf(at int) stay {
	if l.conn.outstanding.near(at).Load() == 0 {
		return stay{}
	}
	l.steering.mu.Lock()
	defer l.steering.mu.Unlock()
	return l.steering.stays[at]
}

// staysOn reports whether the connection has requests on a slot that may yet be forwarded, or have been.
func (l *local) staysOn(at int) bool {
	if !isStockAtNode(l.conn) {
		return false
	}
	st := l.stayOf(at)
	return st.local+st.forwarded > 0
}

// mayLookUp reports whether a read may do without executorFor, if this node leads its slot.
func (l *local) mayLookUp(p *parsed) bool {
	c, at := l.conn, p.slot
	if c.server.announcements.AnyIn(at) {
		return false
	}
	return !isStockAtNode(c) || l.dismissal.routes == nil && !l.lessons.has(at) && c.server.forwardedWrites.near(at).Load() == 0 &&
		!l.staysOn(at) && !isHeldUp(c, p)
}

func (g *steering) busy() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.stays) > 0
}

// course is a request's part in its connection's steering. The zero course has none.
type course struct {
	steering *steering
	slot     int
	position uint64
}

// join is for a request that is about to start, either way. It must be followed by end.
func (g *steering) join(s *submitted) {
	const keptStays = 8
	g.mu.Lock()
	defer g.mu.Unlock()
	st, overlaps := g.stays[s.Slot]
	if overlaps {
		g.hasOverlapped.Store(true)
	}
	if s.forwarded == nil {
		st.local++
	} else {
		st.countForwarded(s, 1)
	}
	if g.stays == nil {
		g.stays = make(map[int]stay)
	}
	g.stays[s.Slot] = st
	g.grown = g.grown || len(g.stays) > keptStays
	g.last++
	s.op.course = course{g, s.Slot, g.last}
}

func (st *stay) countForwarded(s *submitted, more int) {
	s.conn.local.steering.forwarding.Add(int32(more))
	if st.forwarded += more; s.op.writes {
		s.conn.server.forwardedWrites.near(s.Slot).Add(int32(more))
	}
}

// bound reports whether the request must not run here, because an earlier one has been turned away.
func (c course) bound() bool {
	g := c.steering
	if g == nil || g.bouncing.Load() == 0 {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	first := g.stays[c.slot].firstBounced
	return first != 0 && first < c.position
}

// end takes the outcome of a request, and reports whether that is to be forwarded instead of being answered.
func (g *steering) end(s *submitted, outcome kv.Outcome) (bounces bool) {
	if outcome == kv.NoQuorum || s.forwarded != nil && s.op.err.Verdict() == wire.Passing {
		s.conn.local.dismissal.refused.Store(true)
	}
	turnedAway := outcome == kv.Moved || outcome == kv.NoQuorum || outcome == kv.Done && s.op.err == errBounced
	bounces = turnedAway && s.origin() != nil
	g.mu.Lock()
	defer g.mu.Unlock()
	at, position := s.Slot, s.op.course.position
	st := g.stays[at]
	switch {
	case s.forwarded != nil:
		st.countForwarded(s, -1)
	case bounces:
		if st.local--; st.firstBounced == 0 {
			g.bouncing.Add(1)
		}
		st.firstBounced, st.bounced = min(cmp.Or(st.firstBounced, position), position), append(st.bounced, s)
	default:
		if st.local--; outcome == kv.Done || outcome == kv.Unknown {
			st.lastRun = max(st.lastRun, position)
		}
	}
	if st.local == 0 && len(st.bounced) > 0 {
		g.reroute(&st)
	}
	if st.local+st.forwarded > 0 {
		g.stays[at] = st
		return bounces
	}
	if delete(g.stays, at); st.firstBounced != 0 {
		g.bouncing.Add(-1)
	}
	if g.grown && len(g.stays) == 0 {
		g.stays, g.grown = nil, false
	}
	return bounces
}

// reroute has a stay's bounced requests forwarded in their order. It is called with mu held.
func (g *steering) reroute(st *stay) {
	slices.SortFunc(st.bounced, func(a, b *submitted) int { return cmp.Compare(a.op.course.position, b.op.course.position) })
	for _, s := range st.bounced {
		// It may have run, and been given up while it waited for a commit. It cannot run again behind a later one.
		s.overtaken = s.op.course.position < st.lastRun
		st.countForwarded(s, 1)
	}
	g.rerouted, st.bounced = append(g.rerouted, st.bounced...), nil
	if !g.rerouting {
		g.rerouting = true
		go g.forwardRerouted(g.rerouted[0].conn)
	}
}

func (g *steering) takeRerouted() (some []*submitted) {
	g.mu.Lock()
	defer g.mu.Unlock()
	some, g.rerouted, g.rerouting = g.rerouted, nil, len(g.rerouted) > 0
	return some
}

func (g *steering) forwardRerouted(c *conn) {
	for some := g.takeRerouted(); len(some) > 0; some = g.takeRerouted() {
		stranded := c.server.Backend.Routes().Stranded
		var commands []*Forwarded
		for _, s := range some {
			ended := s.overtaken || s.guarded // A watch ends with its leader.
			switch f := s.replace(); {
			case stranded:
				f.Fail(failures[kv.NoQuorum])
			case ended:
				f.Fail(failures[kv.Electing])
			default:
				commands = append(commands, f)
			}
		}
		if len(commands) > 0 {
			c.local.passage.Forward(commands)
		}
	}
}

// origin returns what the client has asked for, or nil if s is only a try at that, which its connection repeats.
func (s *submitted) origin() command.Body {
	a, isScripted := s.op.body.(*attempt)
	switch {
	case !isScripted:
		return s.op.body
	case a.verdict.Load() == runAgain:
		return nil
	}
	return a.origin
}

// replace returns a command that takes over all of a bounced request, and ends that without a reply.
func (s *submitted) replace() *Forwarded {
	f := newForwarded()
	f.describe(job{slot: s.Slot, body: s.origin(), writes: s.op.writes}, s.reply.RESP3)
	f.Received, f.Arrived = s.arrived.Add(-s.Waited), s.arrived.Add(-s.Waited)

	next := &f.request
	next.Slot, next.spec = s.Slot, s.spec
	next.op.writes, next.op.course = s.op.writes, s.op.course
	next.reply.RESP3, next.audience, next.guarded = s.reply.RESP3, s.audience, s.guarded
	next.succeeded, s.succeeded = s.succeeded, nil
	next.underWay, s.underWay = s.underWay, next.underWay
	s.handOn(0, next, f.Uses.Bytes())

	s.op = operation{out: &s.reply}
	s.reply.Rewind(wire.Mark{})
	s.Finish(kv.Done, 0)
	return f
}
