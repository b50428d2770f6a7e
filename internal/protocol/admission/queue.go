package admission

import "github.com/brightgate/tutti/internal/base/mono"

// queue is the writes of one class that are in a Fence, and the commands that wait for some of them. All three lists are oldest first.
type queue struct {
	name   uint64
	writes list
	// A waiting read must not hold up the writes behind it, which wait for less.
	waitingReads, waitingWrites list
	// lastCleared is when the youngest write entered that has been cleared.
	lastCleared mono.Time
	// All the writes that entered after soleSince are of the connection sole.
	soleSince  mono.Time
	insistedAt mono.Time
	sole       uint32
	slot       uint16
}

func (q *queue) join(t *Ticket, connection uint32) {
	if last := q.writes.last; last != nil && connection != q.sole {
		q.soleSince = last.at
	}
	q.sole = connection
	q.writes.add(q, t, t.entered)
}

// follow has a new ticket wait for those of the queue's writes that it must not pass.
func (q *queue) follow(t *Ticket, connection uint32, writes bool) {
	upTo, waiting := t.entered-1, &q.waitingReads
	if writes {
		upTo, waiting = max(q.lastCleared, t.entered.Add(-Grace)), &q.waitingWrites
	}
	if connection == q.sole {
		upTo = min(upTo, q.soleSince)
	}
	if q.hasAnyUpTo(upTo) && waiting.add(q, t, upTo) {
		t.awaited++
	}
}

func (q *queue) hasAnyUpTo(entered mono.Time) bool {
	return q.writes.first != nil && q.writes.first.at <= entered
}

// release ends the waits whose writes have all left.
func (q *queue) release(wakes []func()) []func() {
	for _, waiting := range [...]*list{&q.waitingReads, &q.waitingWrites} {
		for e := waiting.first; e != nil && !q.hasAnyUpTo(e.at); e = waiting.first {
			e.unlink()
			t := e.ticket
			if t.awaited--; t.awaited > 0 {
				continue
			}
			if t.clear(); t.wake != nil {
				wakes = append(wakes, t.wake)
			}
		}
	}
	return wakes
}

type list struct{ first, last *entry }

// entry is a write that entered at a time, or a wait for those that entered up to it.
type entry struct {
	ticket *Ticket
	at     mono.Time
	queue  *queue
	// list is nil once the entry has been taken out.
	list           *list
	previous, next *entry
	// sibling is the ticket's next.
	sibling *entry
}

// add reports false if the ticket, which is the youngest, is there already.
func (l *list) add(q *queue, t *Ticket, at mono.Time) bool {
	if l.last != nil && l.last.ticket == t {
		return false
	}
	e := &entry{ticket: t, at: at, queue: q, list: l, previous: l.last, sibling: t.entries}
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
