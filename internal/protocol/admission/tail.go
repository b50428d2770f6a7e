package admission

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
)

// Stall is how long a connection may go without a reply before its Tail enters the Fence.
const Stall = 100 * time.Millisecond

// Tail has the writes of one connection that wait for its own earlier commands. They stay outside the Fence for as long
// as the client is being answered, since others would otherwise wait for a whole pipeline. They enter when their turn
// comes, or when the answers stop, which is when a client gives up. The zero Tail is ready.
type Tail struct {
	tickets []*Ticket
	// until is when the tickets must enter, unless there has been another reply. It is zero if no Review is due.
	until mono.Time
}

type deferral struct {
	Arrival
	tail *Tail
}

// Defer is Enter for a write that cannot be sent before an earlier command of its connection.
// If review is set, the caller must call Review after Stall.
func (f *Fence) Defer(tail *Tail, a Arrival) (t *Ticket, review bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if t = new(Ticket); f.passedUnread(a) {
		t.stage.Store(uint32(Passed))
		return t, false
	}
	// Its visit is now, and not when it enters, or tails that enter together after a pause would pass each other.
	f.visit(a)
	t.deferred = &deferral{a, tail}
	t.stage.Store(uint32(Deferred))
	if review = tail.until == 0; review {
		tail.until = a.Now.Add(Stall)
	}
	tail.tickets = append(tail.tickets, t)
	return t, review
}

// Promote enters a ticket if it is Deferred. Those ahead of it in its slots must have entered, or two connections could wait for each other.
func (f *Fence) Promote(t *Ticket, now mono.Time) {
	if t.Stage() == Deferred {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.promote(t, now)
	}
}

func (f *Fence) promote(t *Ticket, now mono.Time) {
	if d := t.deferred; d != nil {
		// If the process has paused past the Tail's time, the write is as good as unread since then.
		t.deferred, d.Since, d.Now = nil, min(d.tail.until, now), now
		f.enter(t, d.Arrival, true)
	}
}

// Review enters a whole Tail if its client, which was last sent a reply at replied, has stalled.
// It returns how soon it must be called again, or zero.
func (f *Fence) Review(tail *Tail, replied, now mono.Time) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	// A reply after a pause says nothing of the time before it.
	if now.Sub(tail.until) <= Grace {
		tail.until = max(tail.until, replied.Add(Stall))
	}
	tail.tickets = slices.DeleteFunc(tail.tickets, func(t *Ticket) bool { return t.deferred == nil })
	if now < tail.until && len(tail.tickets) > 0 {
		return tail.until.Sub(now)
	}
	for _, t := range tail.tickets {
		f.promote(t, now)
	}
	*tail = Tail{}
	return 0
}
