package resp

import (
	"maps"
	"time"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Most cluster clients reload their map only after a redirect. With none, they would pay for a hop for ever, and their scans would
// leave out a node that was down when they last looked. So once a leader has settled, a connection that still needs forwarding is
// given a lesson: one slot is redirected, with all of its later commands, so none of those overtakes the first.

const (
	// lessonAfter is how long a connection must have been forwarded to an unchanged leader.
	lessonAfter = 5 * time.Second
	// A client that has had mostLessons does not learn.
	mostLessons = 64
)

// lessons are those of one connection, and belong to its goroutine.
type lessons struct {
	// routes is nil until a command has been forwarded. It is the node's as of since.
	routes *meta.Routes
	since  time.Time
	bySlot map[int]lesson
}

type lesson struct {
	leader   quorum.NodeID
	lastUsed time.Time
}

// lapsed reports whether the slot may be served again. It must be in the end, since the leader that the lesson names may have died.
func (l lesson) lapsed(routes *meta.Routes, at int, now time.Time) bool {
	return routeOf(routes, at).Node != l.leader && now.Sub(l.lastUsed) > quietAfterRedirect
}

// consider is told of a command that could be forwarded, on a connection with nothing under way. It may begin a lesson.
func (all *lessons) consider(routes *meta.Routes, at int, now time.Time) {
	if all.routes == nil || routeOf(all.routes, at) != routeOf(routes, at) {
		all.routes, all.since = routes, now
	}
	if now.Sub(all.since) < lessonAfter {
		return
	}
	all.routes = nil
	if all.bySlot == nil {
		all.bySlot = make(map[int]lesson)
	}
	maps.DeleteFunc(all.bySlot, func(at int, l lesson) bool { return l.lapsed(routes, at, now) })
	if _, has := all.bySlot[at]; !has && len(all.bySlot) < mostLessons {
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
