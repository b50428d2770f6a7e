package admission

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/slot"
)

// Nothing bounds how long a write stays unsent: it may be behind replies that its client is slow to take, or behind a slot that
// is down. So it is waited for only within these limits. Beyond them it is passed, and only its client's hang-up stops it.
const (
	// Grace is for how long it may be passed by clients that write too. Otherwise pipelines that arrive together would run one after another.
	Grace = 100 * time.Millisecond
	// Depth is how many of a connection's unanswered writes are waited for in every case. Under each key, only Depth further ones are.
	// Otherwise every command on a key would take all of Patience for as long as a client loads it.
	Depth = 16
	// Patience is for how long it is waited for, from when it was taken in.
	Patience = 250 * time.Millisecond
)

// Fence makes a client's own timeout final. Such a client may go on to read its key on another connection, and need not
// have given any sign of leaving. So a command waits until these earlier writes have applied or never will:
//
//   - those that name one of its keys, if they have been launched or are within the limits above;
//   - those that have been launched as Prompt, and may change what it sees without naming it, as a claim's release changes a pool;
//   - all others of its slots that have been launched, unless their clients are seen to be there still.
//
// Whoever launches a write looks for its client's hang-up afterwards. So a command that comes after a hang-up either
// waits for the write, or the write is never sent.
//
// The Fence refuses nothing, and a command's time does not run out here. Launched writes have deadlines, and hand on any time that they gain.
//
// The zero Fence is ready, and its methods may be called on any goroutine. Those that return functions have ended the
// waits that were awaited with them, and the caller must run them.
type Fence struct {
	// patience, unless zero, replaces Patience. It is under mu.
	patience time.Duration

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
	// Stalled, unless nil, reports whether the write is known not to be launched soon, so that nobody need use up Patience on it.
	// It runs under the lock of the Fence.
	Stalled func() bool
}

// SetPatience replaces Patience for this Fence.
func (f *Fence) SetPatience(d time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.patience = d
}

// Enter takes a command in. Each Ticket that is not nil must Leave.
func (f *Fence) Enter(a Arrival) *Ticket {
	if len(a.Uses) > mostKeys {
		a.Uses = a.Uses.coarsened()
	}
	writes := slices.ContainsFunc(a.Uses, Use.writes)
	busy := f.busy[everySlot].Load() > 0 || slices.ContainsFunc(a.Uses, f.isBusy)
	if !writes && !busy {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	r := make(roll, 0, fewClients)
	for _, u := range a.Uses {
		if f.isBusy(u) {
			for _, c := range allInSlot {
				r = r.with(f.queues[u.name(c)], a.Now, fewClients)
			}
		}
	}
	f.callRoll(r, a.Now)
	f.latest = max(f.latest+1, a.Now)
	t := &Ticket{fence: f, entered: f.latest}
	if a.OnlyReads && !writes && a.From.writes == 0 {
		f.follow(t, a, t.entered-1)
	} else {
		f.follow(t, a, t.entered.Add(-Grace))
	}
	if writes {
		t.from, t.uses, t.stalled = a.From, a.Uses, a.Stalled
		f.take(t)
	} else if t.awaited == 0 {
		return nil
	}
	if t.awaited == 0 {
		t.move(Waiting, Clear)
	}
	return t
}

func (f *Fence) isBusy(u Use) bool { return f.busy[u.slot].Load() > 0 }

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
		if !f.isBusy(u) {
			continue
		}
		for _, c := range conflicts[u.access].follows {
			follow(u, c)
		}
		for _, c := range allInSlot {
			if q := f.queues[u.name(c)]; q != nil && q.presentAt < a.Now {
				q.wait(t, forAbsent, t.entered-1)
			}
		}
	}
}

// take lists a new write under the keys that it names.
func (f *Fence) take(t *Ticket) {
	c := t.from
	c.writes++
	if t.deep = c.writes > Depth; t.deep && c.deep == nil {
		c.deep = map[uint64]int{}
	}
	for u, class := range t.uses.keyClasses {
		if t.deep {
			c.deep[u.name(class)]++
		}
		if !t.deep || c.deep[u.name(class)] <= Depth {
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
	t.stage.Store(uint32(left))
	wakes = f.remove(t, answered, func(*entry) bool { return true })
	if t.from != nil {
		t.from.forget(t)
	}
	t.wake, t.from = nil, nil
	return wakes
}

// Recall makes a write that has Landed count as unsent again. It must come before any wait that has no deadline. The time is as for Leave.
func (f *Fence) Recall(t *Ticket, answered mono.Time) (wakes []func()) {
	if t == nil || !t.launched {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	t.launched = false
	return f.remove(t, answered, func(e *entry) bool { return e.list == &e.queue.launched })
}

// remove takes some of a ticket's entries out of their queues.
func (f *Fence) remove(t *Ticket, answered mono.Time, goes func(*entry) bool) (wakes []func()) {
	t.answered = max(t.answered, answered)
	var gone *entry
	for link := &t.entries; *link != nil; {
		e := *link
		if !goes(e) {
			link = &e.sibling
			continue
		}
		if q := e.queue; e.list == &q.taken || e.list == &q.launched {
			q.answered = max(q.answered, t.answered)
		}
		e.unlink()
		*link, e.sibling, gone = e.sibling, gone, e
	}
	for e := gone; e != nil; e = e.sibling {
		wakes = f.release(e.queue, wakes)
	}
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
	for u, class := range t.uses.keyClasses {
		if name := u.name(class); t.deep {
			if c.deep[name]--; c.deep[name] == 0 {
				delete(c.deep, name)
			}
		}
	}
}
