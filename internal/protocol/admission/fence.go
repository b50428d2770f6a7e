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
	// Grace is for how long a write may be passed while it is unread, and again while it waits beside others.
	// So a timeout of twice as long is final even if the process cannot see that its client has given up.
	Grace = 250 * time.Millisecond
	// Patience is how long a write that is not on its way may hold up other commands.
	Patience = time.Second
)

// Fence makes a client's own timeout final. Such a client may read its key on another connection, and need not have
// given any sign of leaving. So the fence asks nobody: a command waits for the writes of its keys that were taken in before
// it, until each has applied or never will. Those of its own connection are left to the Order.
//
// One pair is not ordered: a write does not wait for one that is itself still waiting here, and came within Grace of
// it. A busy key would otherwise take one write for each commit. Whoever sends the earlier one must then look for its
// client's hang-up, as it must for a write that has only just been read from a socket, or has been in a Tail.
//
// The zero Fence is ready, and its methods may be called on any goroutine. Those that return functions have cleared the
// tickets that were awaited with them, oldest first, and the caller must run them.
type Fence struct {
	slots [slot.Count]struct {
		// queues counts the slot's, and spares most reads the lock.
		queues atomic.Int32
		// hasPool is set once a command has named a pool here. Any key may then be one, and end with its last claim.
		hasPool atomic.Bool
		visits  visits
	}

	mu     sync.Mutex
	queues map[uint64]*queue
	// latest is the last ticket's entered.
	latest mono.Time
}

// Ticket is a command's stay in a Fence. The nil Ticket is that of a read which has passed at once.
type Ticket struct {
	stage atomic.Uint32
	// entered is the time, made unique.
	entered mono.Time
	// awaited counts its entries that are waits.
	awaited int
	entries *entry
	wake    func()
	stuck   func() bool
	// deferred is nil unless the stage is Deferred.
	deferred *deferral
}

// Stage is how far a Ticket has got.
type Stage uint32

const (
	// Waiting means that an earlier write may still apply.
	Waiting Stage = iota
	// Clear means that the command may be sent.
	Clear
	// Launched means that the write may be on its way.
	Launched
	// Passed means that a later command has passed the write, which must never be sent.
	Passed
	// Deferred means that the write is in a Tail.
	Deferred
)

// Stage returns the ticket's.
func (t *Ticket) Stage() Stage {
	if t == nil {
		return Clear
	}
	return Stage(t.stage.Load())
}

func (t *Ticket) move(from, to Stage) bool { return t.stage.CompareAndSwap(uint32(from), uint32(to)) }

// Launch must come before whatever could make a write apply. It reports whether that is allowed.
func (t *Ticket) Launch() bool { return t == nil || t.move(Clear, Launched) || t.Stage() == Launched }

// Land undoes Launch, once what was sent has applied or never will.
func (t *Ticket) Land() {
	if t != nil {
		t.move(Launched, Clear)
	}
}

// Arrival is a command that is being taken in.
type Arrival struct {
	Uses Footprint
	// Connection tells the process's connections apart.
	Connection uint32
	// Since is when the command may have reached the process. That is long before Now after a pause, or a wait to be read.
	Since, Now mono.Time
	// Stuck, unless nil, reports whether the write is known not to be getting on. It runs under the lock of the Fence.
	Stuck func() bool
}

// Enter takes a command in. Each Ticket that is not nil must Leave. A write that has lain unread for longer than Grace
// is Passed if another connection has used one of its slots meanwhile.
func (f *Fence) Enter(a Arrival) *Ticket {
	writes := slices.ContainsFunc(a.Uses, Use.writes)
	// A read is noted before it looks for writes, and a write is listed before it looks for visits. So one sees the other.
	if !writes && !f.visit(a) {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	t := f.enter(new(Ticket), a, writes)
	if writes && t.Stage() != Passed {
		f.visit(a)
	}
	return t
}

func (f *Fence) enter(t *Ticket, a Arrival, writes bool) *Ticket {
	f.latest = max(f.latest+1, a.Now)
	t.entered, t.stuck = f.latest, a.Stuck
	follow := func(name uint64) {
		if q := f.queues[name]; q != nil {
			q.follow(t, a.Connection, writes)
		}
	}
	for _, u := range a.Uses {
		for _, c := range conflicts[u.access].follows {
			follow(u.name(c))
		}
		if f.slots[u.slot].hasPool.Load() {
			follow(u.name(releasesInSlot))
		}
	}
	if !writes && t.awaited == 0 {
		return nil
	}
	for _, u := range a.Uses {
		for _, c := range conflicts[u.access].joins {
			f.queueFor(u, c).join(t, a.Connection)
		}
	}
	switch {
	case writes && f.passedUnread(a):
		t.stage.Store(uint32(Passed))
		f.remove(t, nil) // Nobody has had the chance to wait for it.
		return t
	case t.awaited == 0:
		t.clear()
	default:
		t.stage.Store(uint32(Waiting))
	}
	return t
}

// visit notes a command in its slots, and reports whether any of them has a write.
func (f *Fence) visit(a Arrival) (busy bool) {
	for _, u := range a.Uses {
		s := &f.slots[u.slot]
		s.visits.note(a.Connection, a.Now)
		if u.access == Takes || u.access == ReadsPool {
			s.hasPool.Store(true)
		}
		busy = busy || s.queues.Load() > 0
	}
	return busy
}

func (f *Fence) passedUnread(a Arrival) bool {
	return a.Now.Sub(a.Since) > Grace && slices.ContainsFunc(a.Uses, func(u Use) bool {
		return u.writes() && f.slots[u.slot].visits.byAnother(a.Connection, a.Since)
	})
}

func (f *Fence) queueFor(u Use, c class) *queue {
	q := f.queues[u.name(c)]
	if q == nil {
		if f.queues == nil {
			f.queues = map[uint64]*queue{}
		}
		q = &queue{name: u.name(c), slot: u.slot}
		f.queues[q.name] = q
		f.slots[q.slot].queues.Add(1)
	}
	return q
}

func (t *Ticket) clear() {
	for e := t.entries; e != nil; e = e.sibling {
		if q := e.queue; e.list == &q.writes {
			q.lastCleared = max(q.lastCleared, t.entered)
		}
	}
	t.stage.Store(uint32(Clear))
}

// Await reports whether a ticket is still Waiting. If so, wake replaces any earlier function.
func (f *Fence) Await(t *Ticket, wake func()) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	t.wake = wake
	return t.Stage() == Waiting
}

// Leave ends the stay of a command, which has applied or never will.
func (f *Fence) Leave(t *Ticket) (wakes []func()) {
	if t == nil {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.remove(t, nil)
}

func (f *Fence) remove(t *Ticket, wakes []func()) []func() {
	for e := t.entries; e != nil; e = e.sibling {
		e.unlink()
	}
	for e := t.entries; e != nil; e = e.sibling {
		q := e.queue
		if wakes = q.release(wakes); q.writes.first == nil && f.queues[q.name] == q {
			delete(f.queues, q.name)
			f.slots[q.slot].queues.Add(-1)
		}
	}
	t.entries, t.wake, t.deferred = nil, nil, nil
	return wakes
}

// Insist is for a command that is kept waiting. The writes in its way that are not Launched are Passed if they have used
// up their Patience, or are Stuck, as when their client takes no replies, or another of their slots is down.
func (f *Fence) Insist(t *Ticket, now mono.Time) (wakes []func()) {
	// However many insist, a queue is gone through only this often.
	const every = 2 * time.Millisecond
	f.mu.Lock()
	defer f.mu.Unlock()
	var passed []*Ticket
	for e := t.entries; e != nil; e = e.sibling {
		q := e.queue
		if e.list == nil || e.list == &q.writes || now.Sub(q.insistedAt) < every {
			continue
		}
		q.insistedAt = now
		for w := q.writes.first; w != nil; w = w.next {
			if stuck := w.ticket.stuck; now.Sub(w.at) < Patience && (stuck == nil || !stuck()) {
				continue
			}
			if w.ticket.move(Clear, Passed) {
				passed = append(passed, w.ticket)
			}
		}
	}
	for _, write := range passed {
		wakes = f.remove(write, wakes)
	}
	return wakes
}
