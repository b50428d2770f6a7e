package admission

import "github.com/brightgate/tutti/internal/base/mono"

// queue is the writes of one class that are in a Fence, and the commands that wait for some of them. All lists are oldest first.
type queue struct {
	name uint64
	// chain is the next of its shard's chain, or of its spares unless it is live.
	chain *queue
	// A write can be in either or both. In launched its time is that of its launch.
	taken, launched list
	waits           [waitKinds]list
	// launcher, unless nil, is the connection of all the launched writes.
	launcher *Connection
	// answered is the latest time with which a write has left.
	answered mono.Time
	// The clients of the launched writes were last asked at calledAt, and were all there at presentAt.
	calledAt, presentAt mono.Time
	insistedAt          mono.Time
	slot                uint16
	class               class
	live                bool
}

// waitKind is what a command waits for. Each kind has a list of its own, in which the waits end in order.
type waitKind int

const (
	forTaken waitKind = iota
	forLaunched
	// forAbsent is like forLaunched, but also ends when the writes' clients are seen to be there.
	forAbsent
	waitKinds
)

func (q *queue) awaitedBy(kind waitKind) *list {
	if kind < forLaunched {
		return &q.taken
	}
	return &q.launched
}

func (q *queue) take(t *Permit) {
	if others := q.lastOfOthers(t.from); q.taken.add(q, t, t.entered) {
		q.taken.last.others = others
	}
}

// lastOfOthers returns when the last write was taken in that is not a connection's own. Those keep their order by other means.
func (q *queue) lastOfOthers(own *Connection) mono.Time {
	switch last := q.taken.last; {
	case last == nil:
		return 0
	case last.permit.from == own:
		return last.others
	default:
		return last.at
	}
}

func (q *queue) launch(t *Permit, now mono.Time) {
	if q.launched.first == nil {
		q.launcher = t.from
	} else if q.launcher != t.from {
		q.launcher = nil
	}
	q.launched.add(q, t, now)
}

func (q *queue) follow(t *Permit) {
	q.wait(t, forLaunched, t.entered-1)
	q.wait(t, forTaken, q.lastOfOthers(t.from))
}

func (q *queue) wait(t *Permit, kind waitKind, upTo mono.Time) {
	if !q.awaitedBy(kind).hasAnyUpTo(upTo) {
		return
	}
	if last := q.waits[kind].last; last != nil {
		upTo = max(upTo, last.at) // The list stays in order.
	}
	if q.waits[kind].add(q, t, upTo) {
		t.awaited++
	}
}

// release ends the waits that are over.
func (q *queue) release(wakes []func()) []func() {
	for kind := range waitKinds {
		for e := q.waits[kind].first; e != nil; e = q.waits[kind].first {
			if q.awaitedBy(kind).hasAnyUpTo(e.at) && (kind != forAbsent || q.presentAt <= e.at) {
				break
			}
			e.unlink()
			t := e.permit
			t.ending.Lock()
			t.answered = max(t.answered, q.answered)
			if t.awaited--; t.awaited == 0 && t.clear() {
				wakes = t.endWait(wakes)
			}
			t.ending.Unlock()
		}
	}
	return wakes
}

type list struct{ first, last *entry }

// entry is a write with its time, or a wait for the writes up to a time.
type entry struct {
	permit *Permit
	at     mono.Time
	queue  *queue
	// list is nil once the entry has been taken out.
	list           *list
	previous, next *entry
	// sibling is the permit's next.
	sibling *entry
	// others is for a write in taken, and is what lastOfOthers gave before it.
	others mono.Time
}

func (l *list) hasAnyUpTo(at mono.Time) bool { return l.first != nil && l.first.at <= at }

// add reports false if the permit, which is the youngest, is there already.
func (l *list) add(q *queue, t *Permit, at mono.Time) bool {
	if l.last != nil && l.last.permit == t {
		return false
	}
	e := t.newEntry()
	*e = entry{permit: t, at: at, queue: q, list: l, previous: l.last, sibling: t.entries}
	if l.last == nil {
		l.first = e
	} else {
		l.last.next = e
	}
	l.last, t.entries = e, e
	return true
}

func (e *entry) unlink() {
	if e.list == nil {
		return
	}
	if e.previous == nil {
		e.list.first = e.next
	} else {
		e.previous.next = e.next
	}
	if e.next == nil {
		e.list.last = e.previous
	} else {
		e.next.previous = e.previous
	}
	e.list, e.previous, e.next = nil, nil, nil
}
