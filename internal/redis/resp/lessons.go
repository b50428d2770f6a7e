package resp

import (
	"maps"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// Most cluster clients reload their map only after a redirect. With none, they would pay for a hop for ever, and their scans would
// leave out a node that was down when they last looked. So once a leader has settled, a connection that still needs forwarding is
// given a lesson: one slot is redirected, with all of its later commands, so none of those overtakes the first.

const (
	// A read begins a lesson once its leader has lasted settledAfter. Until then nodes may disagree, and send clients to each other.
	settledAfter = time.Second
	// A write begins one only if the connection has been forwarded to an unchanged leader for lessonAfter. Most clients read
	// meanwhile, and then no write of theirs is ever redirected.
	lessonAfter = 5 * time.Second
	// A client that has had mostLessons does not learn.
	mostLessons = 64
)

var errLessonEnding = wire.Errorf(wire.TryAgain, "the slot's leader has changed just after a redirect, and this command must not overtake that one")

// lessons are those of one connection, and belong to its goroutine.
type lessons struct {
	// served is set by its first command on keys.
	served bool
	// routes is nil until a command has been forwarded. It is the node's as of since.
	routes *meta.Routes
	since  time.Time
	bySlot map[int]lesson
	swept  time.Time
}

// followRoutes keeps pastRoutes about settledAfter old, until the shutdown.
func (s *Server) followRoutes() {
	const samples = 4
	recent := slices.Repeat([]*meta.Routes{s.pastRoutes.Load()}, samples)
	for i := 0; wait.For(s.life, settledAfter/samples); i = (i + 1) % samples {
		s.pastRoutes.Store(recent[i])
		recent[i] = s.Backend.Routes()
	}
}

type lesson struct {
	leader   quorum.NodeID
	lastUsed time.Time
}

// lapsed reports whether the slot may be served again. It must be in the end, since the leader that the lesson names may have died.
func (l lesson) lapsed(routes *meta.Routes, at int, now time.Time) bool {
	return routeOf(routes, at).Node != l.leader && now.Sub(l.lastUsed) > quietAfterRedirect
}

// areOverdue is told of a command that could be forwarded. It reports whether that should begin a lesson even if it writes.
func (all *lessons) areOverdue(routes *meta.Routes, at int, now time.Time) bool {
	if all.routes == nil || routeOf(all.routes, at) != routeOf(routes, at) {
		all.routes, all.since = routes, now
	}
	return now.Sub(all.since) >= lessonAfter
}

func (all *lessons) haveRoom(routes *meta.Routes, now time.Time) bool {
	if len(all.bySlot) >= mostLessons && now.Sub(all.swept) > quietAfterRedirect {
		maps.DeleteFunc(all.bySlot, func(at int, l lesson) bool { return l.lapsed(routes, at, now) })
		all.swept = now
	}
	return len(all.bySlot) < mostLessons
}

// begin starts a lesson, unless the slot has one.
func (all *lessons) begin(routes *meta.Routes, at int, now time.Time) {
	all.routes = nil
	if all.bySlot == nil {
		all.bySlot = make(map[int]lesson)
	}
	if _, has := all.bySlot[at]; !has {
		all.bySlot[at] = lesson{routeOf(routes, at).Node, now}
	}
}

// bind reports whether a lesson keeps a command from being served. If so it must go to the given node, or be refused if that is zero.
func (all *lessons) bind(routes *meta.Routes, at int, now time.Time) (to quorum.NodeID, bound bool) {
	switch l, has := all.bySlot[at]; {
	case !has:
		return 0, false
	case l.lapsed(routes, at, now):
		delete(all.bySlot, at)
		return 0, false
	case routeOf(routes, at).Node != l.leader:
		return 0, true
	default:
		all.bySlot[at] = lesson{l.leader, now}
		return l.leader, true
	}
}

func (all *lessons) has(at int) bool {
	_, has := all.bySlot[at]
	return has
}
