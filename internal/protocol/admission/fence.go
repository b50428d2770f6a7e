package admission

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/slot"
)

const (
	// Grace is how close together the commands of clients that write must come to count as simultaneous. Neither then waits
	// for the other to be sent. Otherwise a busy key would take only one write for each commit.
	// Its queue would grow without end if a write took longer than that, so a key's own grace is twice what its writes have lately
	// taken, from Grace up to LongestGrace.
	Grace, LongestGrace = 100 * time.Millisecond, time.Second
	// Depth tells bulk loads from ordinary use. A connection is in bulk from when it has more commands than this in the Fence until it
	// has none. A key is being loaded while more of its writes than this come on top of another from the same connection.
	Depth = 16
)

// Fence makes a client's own timeout final. Such a client may go on to read its key on another connection, and need not
// have given any sign of leaving. So a command waits until these earlier writes have applied or never will:
//
//   - those that name one of its keys, except for unsent ones that came within Grace, or with others by which a connection loads that key;
//   - those that have been launched as Prompt, and may change what it sees without naming it, as a claim's release changes a pool;
//   - all others of its slots that have been launched, unless their clients are seen to be there still.
//
// Whoever launches a write looks for its client's hang-up afterwards. So a command that comes after a hang-up either
// waits for the write, or the write is never sent.
//
// No length of time lets a command pass. If the write in its way is Stuck, that is Refused, and can never be launched. Otherwise
// the command waits until its own time is up. Only that of a connection in bulk does not run out here.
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
	// Stuck, unless nil, reports whether an unsent write of some age is held up by trouble that other commands of the slot would not meet.
	// A wrong guess only changes which of the two fails. It runs under the lock of the Fence.
	Stuck func(write Footprint, age time.Duration, slot int) bool

	// commands counts those that are in the Fence, and writes some of them. writesOf counts the writes by the name of their queue.
	commands, writes int
	writesOf         map[uint64]int32
	inBulk           bool
}

// Arrival is a command that is being taken in.
type Arrival struct {
	// Uses must not change until the Ticket has left.
	Uses Footprint
	From *Connection
	Now  mono.Time
	// OnlyReads is set if no write has come together with it.
	OnlyReads bool
}

// Enter takes a command in. Each Ticket that is not nil must Leave.
func (f *Fence) Enter(a Arrival) *Ticket {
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
	t := &Ticket{fence: f, entered: f.latest, from: a.From}
	mayWrite := !a.OnlyReads || writes || a.From.writes > 0
	f.follow(t, a, mayWrite)
	if writes {
		t.uses = a.Uses
		f.take(t)
	} else if t.awaited == 0 {
		return nil
	}
	if a.From.commands++; a.From.commands > Depth {
		a.From.inBulk = true
	}
	if t.awaited == 0 {
		t.clear()
	}
	return t
}

func (f *Fence) isBusy(u Use) bool { return f.busy[u.slot].Load() > 0 }

// follow has a new ticket wait for the writes in its way. Only one whose client may be writing has any grace.
func (f *Fence) follow(t *Ticket, a Arrival, hasGrace bool) {
	follow := func(u Use, c class) {
		if q := f.queues[u.name(c)]; q != nil {
			q.follow(t, hasGrace)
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
	if c.writes++; c.writesOf == nil {
		c.writesOf = map[uint64]int32{}
	}
	for u, class := range t.uses.keyClasses {
		q := f.queueFor(u, class)
		if !q.taken.add(q, t, t.entered) {
			continue
		}
		t.entries.counted = true
		if q.writes++; c.writesOf[q.name] == 0 {
			q.writers++
		}
		c.writesOf[q.name]++
	}
}

// uncount undoes the counting of one of a write's entries.
func (c *Connection) uncount(q *queue) {
	q.writes--
	if c.writesOf[q.name]--; c.writesOf[q.name] == 0 {
		q.writers--
		delete(c.writesOf, q.name)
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
	for e := t.entries; e != nil && t.launched && answered > t.cleared; e = e.sibling {
		if e.counted {
			e.queue.noteWrite(answered.Sub(t.cleared), answered)
		}
	}
	wakes = f.remove(t, answered, func(*entry) bool { return true }, nil)
	t.from.forget(t)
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
	return f.remove(t, answered, func(e *entry) bool { return e.list == &e.queue.launched }, nil)
}

// remove takes some of a ticket's entries out of their queues.
func (f *Fence) remove(t *Ticket, answered mono.Time, goes func(*entry) bool, wakes []func()) []func() {
	t.answered = max(t.answered, answered)
	var gone *entry
	for link := &t.entries; *link != nil; {
		e := *link
		if !goes(e) {
			link = &e.sibling
			continue
		}
		if q := e.queue; e.counted || e.list == &q.launched {
			q.answered = max(q.answered, t.answered)
		}
		if e.counted {
			t.from.uncount(e.queue)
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
	if q.writes == 0 && q.launched.first == nil && f.queues[q.name] == q {
		delete(f.queues, q.name)
		f.busy[q.slot].Add(-1)
	}
	return q.release(wakes)
}

func (c *Connection) forget(t *Ticket) {
	if t.uses != nil {
		c.writes--
	}
	if c.commands--; c.commands == 0 {
		c.writesOf, c.inBulk = nil, false
	}
}
