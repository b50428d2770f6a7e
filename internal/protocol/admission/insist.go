package admission

import (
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
		if e.previous != nil && e.previous.permit.from == e.permit.from {
			continue
		}
		if len(r)-before == most {
			return r[:before]
		}
		r = append(r, rolled{q, e.permit.from})
	}
	return r
}

// callRoll asks the clients. If all of a queue's are there, commands that had arrived by now need not wait for its writes as such.
// It is called under some locks, which it gives up meanwhile.
func (f *Fence) callRoll(r roll, now mono.Time, locked shardSet) {
	if len(r) == 0 {
		return
	}
	f.unlock(locked)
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
	f.lock(locked)
	for _, one := range present {
		one.queue.presentAt = max(one.queue.presentAt, now)
	}
}

// sleep is what Await has been given. It is zero once that is over, since the permit's memory may be used again.
type sleep struct {
	permit *Permit
	until  mono.Time
	wake   func()
}

// Await reports whether a permit is still Waiting. If so, wake is returned by the call that changes that. Unless its connection is
// in bulk, wake is also returned by the first Insist from the given time on. If first is set, the caller must begin to Insist.
func (f *Fence) Await(t *Permit, until mono.Time, wake func()) (waiting, first bool) {
	f.lock(t.shards)
	defer f.unlock(t.shards)
	if t.Stage() != Waiting {
		return false, false
	}
	f.awaiting.Lock()
	defer f.awaiting.Unlock()
	t.sleep = &sleep{t, until, wake}
	f.awaited = append(f.awaited, t.sleep)
	return true, len(f.awaited) == 1
}

// Insist must be called from time to time, for as long as it returns again. It takes out of the awaited commands' way the writes
// of other keys whose clients are there, and refuses those that are Stuck.
func (f *Fence) Insist(now mono.Time) (wakes []func(), again bool) {
	f.lock(allShards)
	defer f.unlock(allShards)
	queues, again := f.inTheWay(now)
	var r roll
	for _, q := range queues {
		if slices.Contains(allInSlot, q.class) {
			r = r.with(q, now, math.MaxInt)
		}
	}
	f.callRoll(r, now, allShards)
	moving := map[writeInSlot]bool{}
	for _, q := range queues {
		wakes = f.clearWay(q, now, moving, wakes)
	}
	for _, s := range f.awaited {
		if t := s.permit; t != nil && s.until <= now && !t.from.inBulk.Load() {
			t.answered, wakes = now, t.endWait(wakes)
		}
	}
	return wakes, again
}

// inTheWay returns the queues in which awaited permits wait, and whether there are such permits.
func (f *Fence) inTheWay(now mono.Time) (queues []*queue, some bool) {
	f.awaited = slices.DeleteFunc(f.awaited, func(s *sleep) bool { return s.permit == nil })
	for _, s := range f.awaited {
		for e := s.permit.entries; e != nil; e = e.sibling {
			if q := e.queue; e.list != nil && e.list != &q.taken && e.list != &q.launched && q.insistedAt != now {
				q.insistedAt = now
				queues = append(queues, q)
			}
		}
	}
	return queues, len(f.awaited) > 0
}

type writeInSlot struct {
	write *Permit
	slot  uint16
}

// clearWay refuses the first writes of a queue for as long as they are Stuck, and ends the waits that are over.
// Those that are not go into moving, since a wide write is first in many queues.
func (f *Fence) clearWay(q *queue, now mono.Time, moving map[writeInSlot]bool, wakes []func()) []func() {
	for {
		before := q.taken.first
		if q.passLoad(); q.taken.first != before {
			q.answered = now
		}
		if wakes = f.release(q, wakes); q.taken.first == nil {
			return wakes
		}
		w := q.taken.first.permit
		if w.launched || !q.awaits(w) || moving[writeInSlot{w, q.slot}] {
			return wakes
		}
		if w.from.Stuck == nil || !w.from.Stuck(w.uses, now.Sub(w.entered), int(q.slot)) {
			moving[writeInSlot{w, q.slot}] = true
			return wakes
		}
		w.stage.Store(uint32(Refused))
		wakes = f.remove(w, now, func(*entry) bool { return true }, w.endWait(wakes))
	}
}

// awaits reports whether some command waits for an unsent write.
func (q *queue) awaits(w *Permit) bool {
	return slices.ContainsFunc(q.waits[:forLaunched], func(l list) bool { return l.last != nil && l.last.at >= w.entered })
}
