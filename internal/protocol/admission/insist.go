package admission

import (
	"cmp"
	"math"
	"slices"

	"github.com/brightgate/tutti/internal/base/mono"
)

// fewClients is how many are asked for the sake of one command that has just arrived. Each question is a system call.
const fewClients = 8

// callRoll asks the clients of the launched writes of a queue whether they are there, unless they are too many.
// If all are, commands that had arrived by now need not wait for those writes as such.
func (f *Fence) callRoll(name uint64, now mono.Time, most int) {
	clients := make([]*Connection, 0, fewClients+1)
	f.mu.Lock()
	q := f.queues[name]
	due := q != nil && q.calledAt < now
	if due {
		q.calledAt = now
		for e := q.launched.first; e != nil && len(clients) <= most; e = e.next {
			if e.previous == nil || e.previous.ticket.from != e.ticket.from {
				clients = append(clients, e.ticket.from)
			}
		}
	}
	f.mu.Unlock()
	if !due || len(clients) > most {
		return
	}
	for _, c := range clients {
		if c.HungUp(now) {
			return
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	q.presentAt = max(q.presentAt, now)
}

// Await reports whether a ticket is still Waiting. If so, wake is returned by the call that ends the wait.
// If first is set, the caller must begin to Insist.
func (f *Fence) Await(t *Ticket, wake func()) (waiting, first bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if t.Stage() != Waiting {
		return false, false
	}
	t.wake, f.awaited = wake, append(f.awaited, t)
	return true, len(f.awaited) == 1
}

// Insist must be called from time to time, for as long as it returns again. It takes out of the awaited commands' way the writes
// of other keys whose clients are there, and the unsent ones that are Stalled or whose Patience is up.
func (f *Fence) Insist(now mono.Time) (wakes []func(), again bool) {
	queues, again := f.inTheWay(now)
	for _, q := range queues {
		if slices.Contains(allInSlot, q.class) {
			f.callRoll(q.name, now, math.MaxInt)
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, q := range queues {
		q.passUnsent(now.Add(-cmp.Or(f.Patience, Patience)))
		wakes = f.release(q, wakes)
	}
	return wakes, again
}

// inTheWay returns the queues in which awaited tickets wait, and whether there are such tickets.
func (f *Fence) inTheWay(now mono.Time) (queues []*queue, some bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.awaited = slices.DeleteFunc(f.awaited, func(t *Ticket) bool { return t.Stage() != Waiting })
	for _, t := range f.awaited {
		for e := t.entries; e != nil; e = e.sibling {
			if q := e.queue; e.list != nil && e.list != &q.taken && e.list != &q.launched && q.insistedAt != now {
				q.insistedAt = now
				queues = append(queues, q)
			}
		}
	}
	return queues, len(f.awaited) > 0
}

// passUnsent drops the unsent writes that are Stalled, or were taken in up to some time.
func (q *queue) passUnsent(upTo mono.Time) {
	for e := q.taken.first; e != nil; {
		w, next := e.ticket, e.next
		if !w.launched && (e.at <= upTo || w.stalled != nil && w.stalled()) {
			e.unlink()
		}
		e = next
	}
}
