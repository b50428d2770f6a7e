package admission

import (
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

// queue is the writes of one class that are in a Fence, and the commands that wait for some of them. All lists are oldest first.
type queue struct {
	name uint64
	// chain is the next of its shard's chain, or of its spares unless it is live.
	chain *queue
	// A write can be in either or both. In launched its time is that of its launch.
	taken, launched list
	waits           [waitKinds]list
	// writers has those of a key that are in the Fence, even if they are no longer in taken.
	writers writers
	// launcher, unless nil, is the connection of all the launched writes.
	launcher *Connection
	// answered is the latest time with which a write has left.
	answered mono.Time
	// took is about the longest that a write has lately needed, once its way was clear.
	took time.Duration
	// The clients of the launched writes were last asked at calledAt, and were all there at presentAt.
	calledAt, presentAt mono.Time
	insistedAt          mono.Time
	slot                uint16
	class               class
	live                bool
}

// writers counts writes by their connections. Most keys have one of those, and need no map.
type writers struct {
	writes, connections int32
	first               *Connection
	ofFirst             int32
	ofOthers            map[*Connection]int32
}

func (w *writers) of(c *Connection) int32 {
	if c == w.first {
		return w.ofFirst
	}
	return w.ofOthers[c]
}

func (w *writers) count(c *Connection, change int32) {
	if w.writes == 0 {
		w.first = c
	}
	had := w.of(c)
	switch has := had + change; {
	case c == w.first:
		w.ofFirst = has
	case has == 0:
		delete(w.ofOthers, c)
	case w.ofOthers == nil:
		w.ofOthers = map[*Connection]int32{c: has}
	default:
		w.ofOthers[c] = has
	}
	if w.writes += change; had == 0 || had+change == 0 {
		w.connections += change
	}
	if w.writes == 0 {
		w.first, w.ofOthers = nil, nil
	}
}

// waitKind is what a command waits for. Each kind has a list of its own, in which the waits end in order.
type waitKind int

const (
	forTaken waitKind = iota
	forTakenBeforeGrace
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

// noteWrite comes before answered is brought up to date.
func (q *queue) noteWrite(took time.Duration, answered mono.Time) {
	const fading = 4
	q.took = min(max(took, q.took-max(answered.Sub(q.answered), 0)/fading), LongestGrace/2)
}

func (q *queue) launch(t *Permit, now mono.Time) {
	if q.launched.first == nil {
		q.launcher = t.from
	} else if q.launcher != t.from {
		q.launcher = nil
	}
	q.launched.add(q, t, now)
}

func (q *queue) follow(t *Permit, hasGrace bool) {
	q.passLoad()
	if q.wait(t, forLaunched, t.entered-1); hasGrace {
		q.wait(t, forTakenBeforeGrace, t.entered.Add(-max(Grace, 2*q.took)))
	} else {
		q.wait(t, forTaken, t.entered-1)
	}
}

func (q *queue) wait(t *Permit, kind waitKind, upTo mono.Time) {
	if !q.awaitedBy(kind).hasAnyUpTo(upTo) {
		return
	}
	if last := q.waits[kind].last; last != nil {
		upTo = max(upTo, last.at) // The list stays in order though the grace has grown.
	}
	if q.waits[kind].add(q, t, upTo) {
		t.awaited++
	}
}

// passLoad stops listing the first writes as taken, if their connections are loading the key. Otherwise each command on a
// pool would wait for whole pipelines of takes.
func (q *queue) passLoad() {
	for w := &q.writers; w.writes-w.connections > Depth && q.taken.first != nil && w.of(q.taken.first.permit.from) > 1; {
		q.taken.first.unlink()
	}
}

// release ends the waits that are over.
func (q *queue) release(wakes []func()) []func() {
	q.passLoad()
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
	// counted is set if it is one of its queue's writes.
	counted bool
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
