package admission

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/slot"
)

// A write that has not been launched may be passed in three cases, in which waiting would let one client stop the others.
// Only its client's hang-up stops it then.
const (
	// Grace is for how long it may be passed by clients that write too. Otherwise pipelines that arrive together would run one after another.
	Grace = 100 * time.Millisecond
	// Depth is how many of a connection's unanswered writes are waited for in every case. A further one is waited for only under
	// the keys that it names, and under each of those, only Depth further ones are.
	Depth = 16
	// Patience is for how long it is waited for on account of keys that one of the two does not name.
	Patience = time.Second
)

// Fence makes a client's own timeout final. Such a client may go on to read its key on another connection, and need not
// have given any sign of leaving. So a command waits until these earlier writes have applied or never will:
//
//   - those of its keys, whether or not they have been launched;
//   - those of its slots that have been launched, unless their clients are seen to be there still.
//
// Whoever launches a write looks for its client's hang-up afterwards. So a command that comes after a hang-up either
// waits for the write, or the write is never sent.
//
// A command's time does not run out here. The writes that it waits for have deadlines, and hand on any time that they gain.
//
// The zero Fence is ready, and its methods may be called on any goroutine. Those that return functions have ended the
// waits that were awaited with them, and the caller must run them.
type Fence struct {
	// busy counts the queues of each slot, and spares most reads the lock.
	busy [slot.Count + 1]atomic.Int32

	mu     sync.Mutex
	queues map[uint64]*queue
	// latest is the last ticket's entered.
	latest mono.Time
	// awaited has the tickets for which Insist works, and some that have stopped Waiting. It is empty if no Insist is due.
	awaited []*Ticket
}

// Connection is what a Fence knows of a client's.
type Connection struct {
	// HungUp must report true if the client had hung up by the given time, which is not in the future.
	HungUp func(by mono.Time) bool

	// writes counts those that are in the Fence. deep counts those of them that came beyond Depth, by the name of their queue.
	writes int
	deep   map[uint64]int
}

// Arrival is a command that is being taken in.
type Arrival struct {
	// Uses must not change until the Ticket has left.
	Uses Footprint
	From *Connection
	Now  mono.Time
	// OnlyReads is set if no write has come together with it.
	OnlyReads bool
	// Stuck, unless nil, reports whether the write is known not to be getting on, and if so a time as for Leave.
	// It runs under the lock of the Fence.
	Stuck func() (stuck bool, answered mono.Time)
}

// Enter takes a command in. Each Ticket that is not nil must Leave.
func (f *Fence) Enter(a Arrival) *Ticket {
	writes, busy := slices.ContainsFunc(a.Uses, Use.writes), f.busy[everySlot].Load() > 0
	for _, u := range a.Uses {
		if f.busy[u.slot].Load() > 0 {
			busy = true
			f.callRoll(u.name(allInSlot), a.Now, fewClients)
		}
	}
	if !writes && !busy {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.latest = max(f.latest+1, a.Now)
	t := &Ticket{fence: f, entered: f.latest}
	if a.OnlyReads && !writes && a.From.writes == 0 {
		f.follow(t, a, t.entered-1)
	} else {
		f.follow(t, a, t.entered.Add(-Grace))
	}
	if writes {
		t.from, t.uses, t.stuck = a.From, a.Uses, a.Stuck
		f.take(t)
	} else if t.awaited == 0 {
		return nil
	}
	if t.awaited == 0 {
		t.move(Waiting, Clear)
	}
	return t
}

// follow has a new ticket wait for the writes in its way that have been launched, or were taken in up to some time.
func (f *Fence) follow(t *Ticket, a Arrival, takenUpTo mono.Time) {
	follow := func(u Use, c class) {
		if q := f.queues[u.name(c)]; q != nil {
			q.follow(t, takenUpTo)
		}
	}
	if f.busy[everySlot].Load() > 0 {
		follow(Use{slot: everySlot}, writesOfKey)
	}
	for _, u := range a.Uses {
		if f.busy[u.slot].Load() == 0 {
			continue
		}
		for _, c := range conflicts[u.access].follows {
			follow(u, c)
		}
		if q := f.queues[u.name(allInSlot)]; q != nil && q.presentAt < a.Now {
			q.wait(t, forAbsent, t.entered-1)
		}
	}
}

// take lists a new write.
func (f *Fence) take(t *Ticket) {
	c := t.from
	c.writes++
	if t.deep = c.writes > Depth; t.deep && c.deep == nil {
		c.deep = map[uint64]int{}
	}
	for u, class := range t.uses.classes {
		if t.deep && class.isOfKey() {
			c.deep[u.name(class)]++
		}
		if !t.deep || class.isOfKey() && c.deep[u.name(class)] <= Depth {
			q := f.queueFor(u, class)
			q.taken.add(q, t, t.entered)
		}
	}
}

func (f *Fence) queueFor(u Use, c class) *queue {
	q := f.queues[u.name(c)]
	if q == nil {
		if f.queues == nil {
			f.queues = map[uint64]*queue{}
		}
		q = &queue{name: u.name(c), slot: u.slot, class: c}
		f.queues[q.name] = q
		f.busy[q.slot].Add(1)
	}
	return q
}

// Leave ends the stay of a command, which has applied or never will. The time is when the cluster last answered it,
// or a command that it waited for. It may be zero.
func (f *Fence) Leave(t *Ticket, answered mono.Time) (wakes []func()) {
	if t == nil {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	t.answered = max(t.answered, answered)
	t.pass()
	return f.remove(t, nil)
}

func (f *Fence) remove(t *Ticket, wakes []func()) []func() {
	for e := t.entries; e != nil; e = e.sibling {
		if q := e.queue; e.list == &q.taken || e.list == &q.launched {
			q.answered = max(q.answered, t.answered)
		}
		e.unlink()
	}
	for e := t.entries; e != nil; e = e.sibling {
		wakes = f.release(e.queue, wakes)
	}
	if t.from != nil {
		t.from.forget(t)
	}
	t.entries, t.wake, t.from = nil, nil, nil
	return wakes
}

// release ends the waits of a queue that are over, and drops it if it is empty.
func (f *Fence) release(q *queue, wakes []func()) []func() {
	if q.taken.first == nil && q.launched.first == nil && f.queues[q.name] == q {
		delete(f.queues, q.name)
		f.busy[q.slot].Add(-1)
	}
	return q.release(wakes)
}

func (c *Connection) forget(t *Ticket) {
	if c.writes--; c.writes == 0 {
		c.deep = nil
		return
	}
	for u, class := range t.uses.classes {
		if name := u.name(class); t.deep && class.isOfKey() {
			if c.deep[name]--; c.deep[name] == 0 {
				delete(c.deep, name)
			}
		}
	}
}
