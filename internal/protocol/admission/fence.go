package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/prefetch"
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
//   - those that change one of its keys or check one that it changes, except for unsent ones that came within Grace, or with others by which a connection loads that key;
//   - those that have been launched as Prompt, and may change what it sees without naming it, as a claim's release changes a pool;
//   - all others of its slots that have been launched, unless their clients are its own, or are seen to be there still.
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

	shards [shardCount]shard
	// latest is the last permit's entered.
	latest atomic.Int64

	// awaited has the sleeps for which Insist works, and some that have ended. It is empty if no Insist is due.
	// It is under the locks of all shards, or else under that of one and awaiting.
	awaiting sync.Mutex
	awaited  []*sleep
}

// Connection is what a Fence knows of a client's.
type Connection struct {
	// HungUp must report true if the client had hung up by the given time, which is not in the future.
	HungUp func(by mono.Time) bool
	// Stuck, unless nil, reports whether an unsent write of some age is held up by trouble that other commands of the slot would not meet.
	// A wrong guess only changes which of the two fails. It runs under the locks of the Fence.
	Stuck func(write Footprint, age time.Duration, slot int) bool

	// commands counts those that are in the Fence, and writes some of them.
	commands, writes atomic.Int32
	inBulk           atomic.Bool
}

// Arrival is a command that is being taken in.
type Arrival struct {
	// Uses must not change until the Permit has left.
	Uses Footprint
	From *Connection
	Now  mono.Time
	// OnlyReads is set if no write has come together with it.
	OnlyReads bool
	// Room, unless nil, is the memory for its Permit. It may be used again once that has left.
	Room *Permit
}

// Enter takes a command in. Each Permit that is not nil must Leave.
func (f *Fence) Enter(a Arrival) *Permit {
	flushing := f.busy[everySlot].Load() > 0
	writes, busy, shards := false, flushing, shardSet(0)
	for _, u := range a.Uses {
		writes, busy, shards = writes || u.writes(), busy || f.isBusy(u), shards|shardOf(u.slot)
	}
	if !writes && !busy {
		return nil
	}
	if flushing {
		shards |= shardOf(everySlot)
	}
	f.lock(shards)
	defer f.unlock(shards)
	r := make(roll, 0, fewClients)
	for _, u := range a.Uses {
		if f.isBusy(u) {
			for _, c := range allInSlot {
				r = r.with(f.ofOthers(u, c, a.From), a.Now, fewClients)
			}
		}
	}
	f.callRoll(r, a.Now, shards)
	t := a.Room
	if t == nil {
		t = new(Permit)
	}
	t.begin(f, a, shards)
	mayWrite := !a.OnlyReads || writes || a.From.writes.Load() > 0
	if q := f.everything(flushing); q != nil {
		q.follow(t, mayWrite)
	}
	f.follow(t, a, mayWrite)
	if writes {
		t.uses = a.Uses
		f.take(t)
	} else if t.awaited == 0 {
		return nil
	}
	if a.From.commands.Add(1) > Depth {
		a.From.inBulk.Store(true)
	}
	if t.awaited == 0 {
		t.clear()
	}
	return t
}

func (f *Fence) isBusy(u Use) bool { return f.busy[u.slot].Load() > 0 }

// ofOthers returns the queue of a slot's launched writes, unless all are a connection's own. No command comes after its own hang-up.
func (f *Fence) ofOthers(u Use, c class, own *Connection) *queue {
	if q := f.find(u, c); q != nil && q.launcher != own {
		return q
	}
	return nil
}

// everything returns the queue of the writes of all keys, if its shard is locked.
func (f *Fence) everything(locked bool) *queue {
	if !locked {
		return nil
	}
	return f.find(Use{slot: everySlot}, writesOfKey)
}

// stamp returns a time that is no earlier than the given one, and later than any that it has returned.
func (f *Fence) stamp(now mono.Time) mono.Time {
	for {
		last := f.latest.Load()
		if next := max(last+1, int64(now)); f.latest.CompareAndSwap(last, next) {
			return mono.Time(next)
		}
	}
}

// follow has a new permit wait for the writes in its way. Only one whose client may be writing has any grace.
func (f *Fence) follow(t *Permit, a Arrival, hasGrace bool) {
	for _, u := range a.Uses {
		if !f.isBusy(u) {
			continue
		}
		for _, c := range conflicts[u.access].follows {
			if q := f.find(u, c); q != nil {
				q.follow(t, hasGrace)
			}
		}
		for _, c := range allInSlot {
			if q := f.ofOthers(u, c, a.From); q != nil && q.presentAt < a.Now {
				q.wait(t, forAbsent, t.entered-1)
			}
		}
	}
}

// take lists a new write under the keys that it names.
func (f *Fence) take(t *Permit) {
	t.from.writes.Add(1)
	for _, u := range t.uses {
		if class := conflicts[u.access].ofKey; class != noClass {
			if q := f.queueFor(u, class); q.taken.add(q, t, t.entered) {
				t.entries.counted = true
				q.writers.count(t.from, +1)
			}
		}
	}
}

// Leave ends the stay of a command, which has applied or never will. The time is when the cluster last answered it,
// or a command that it waited for. It may be zero.
func (f *Fence) Leave(t *Permit, answered mono.Time) (wakes []func()) {
	if t == nil {
		return nil
	}
	f.lock(t.shards)
	defer f.unlock(t.shards)
	for e := t.entries; e != nil; e = e.sibling {
		prefetch.Value(e.queue)
	}
	t.stage.Store(uint32(left))
	for e := t.entries; e != nil && t.launched && answered > t.cleared; e = e.sibling {
		if e.counted {
			e.queue.noteWrite(answered.Sub(t.cleared), answered)
		}
	}
	wakes = f.remove(t, answered, func(*entry) bool { return true }, nil)
	t.from.forget(t)
	t.endWait(nil)
	t.from, t.uses, t.spare, t.room = nil, nil, nil, [len(t.room)]entry{}
	return wakes
}

// Recall makes a write that has Landed count as unsent again. It must come before any wait that has no deadline. The time is as for Leave.
func (f *Fence) Recall(t *Permit, answered mono.Time) (wakes []func()) {
	if t == nil || !t.launched {
		return nil
	}
	f.lock(t.shards)
	defer f.unlock(t.shards)
	t.launched = false
	return f.remove(t, answered, func(e *entry) bool { return e.list == &e.queue.launched }, nil)
}

// remove takes some of a permit's entries out of their queues.
func (f *Fence) remove(t *Permit, answered mono.Time, goes func(*entry) bool, wakes []func()) []func() {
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
			e.queue.writers.count(t.from, -1)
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
	wakes = q.release(wakes)
	if q.writers.writes == 0 && q.launched.first == nil && q.live {
		f.drop(q)
	}
	return wakes
}

func (c *Connection) forget(t *Permit) {
	if t.uses != nil {
		c.writes.Add(-1)
	}
	if c.commands.Add(-1) == 0 {
		c.inBulk.Store(false)
	}
}
