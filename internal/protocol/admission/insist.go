package admission

import (
	"cmp"
	"math"
	"slices"

	"github.com/brightgate/tutti/internal/base/mono"
)

// fewClients is how many are asked for the sake of one command that has just arrived. Each question is a system call.
const fewClients = 8

// roll is the clients of the launched writes of some queues, who are to be asked whether they are there.
type roll []rolled

type rolled struct {
	queue  *queue
	client *Connection
}

// with adds a queue's clients, unless they are too many or have been asked. It is called under the lock.
func (r roll) with(q *queue, now mono.Time, most int) roll {
	if q == nil || q.calledAt >= now {
		return r
	}
	before := len(r)
	q.calledAt = now
	for e := q.launched.first; e != nil; e = e.next {
		if e.previous != nil && e.previous.ticket.from == e.ticket.from {
			continue
		}
		if len(r)-before == most {
			return r[:before]
		}
		r = append(r, rolled{q, e.ticket.from})
	}
	return r
}

// callRoll asks the clients. If all of a queue's are there, commands that had arrived by now need not wait for its writes as such.
// It is called under the lock, which it gives up meanwhile.
func (f *Fence) callRoll(r roll, now mono.Time) {
	if len(r) == 0 {
		return
	}
	f.mu.Unlock()
	present, allThere := r[:0], true
	for i, one := range r {
		allThere = allThere && !one.client.HungUp(now)
		if i+1 == len(r) || r[i+1].queue != one.queue {
			if allThere {
				present = append(present, one)
			}
			allThere = true
		}
	}
	f.mu.Lock()
	for _, one := range present {
		one.queue.presentAt = max(one.queue.presentAt, now)
	}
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
	f.mu.Lock()
	defer f.mu.Unlock()
	queues, again := f.inTheWay(now)
	var r roll
	for _, q := range queues {
		if slices.Contains(allInSlot, q.class) {
			r = r.with(q, now, math.MaxInt)
		}
	}
	f.callRoll(r, now)
	for _, q := range queues {
		q.passUnsent(now.Add(-cmp.Or(f.patience, Patience)))
		wakes = f.release(q, wakes)
	}
	return wakes, again
}

// inTheWay returns the queues in which awaited tickets wait, and whether there are such tickets.
func (f *Fence) inTheWay(now mono.Time) (queues []*queue, some bool) {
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
