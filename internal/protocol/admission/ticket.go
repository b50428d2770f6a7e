package admission

import (
	"sync/atomic"

	"github.com/brightgate/tutti/internal/base/mono"
)

// Ticket is a command's stay in a Fence. The nil Ticket is that of a read which has passed at once.
type Ticket struct {
	fence *Fence
	stage atomic.Uint32
	// launched is set from its Launch until any Recall.
	launched bool
	// entered is the time, made unique.
	entered, answered mono.Time
	// cleared is about when it stopped Waiting.
	cleared mono.Time
	// awaited counts its entries that are waits.
	awaited int
	entries *entry
	// wake and until are as given to Await.
	wake  func()
	until mono.Time
	from  *Connection
	// uses is nil unless it writes.
	uses Footprint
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
	// Refused means that the write was Stuck in another command's way, and must never be sent.
	Refused
	left
)

// Pace is how soon a write can be expected to end once it has been launched.
type Pace uint8

const (
	// Prompt means within one commit in its only slot.
	Prompt Pace = iota
	// Slow means that a node may make it wait for others, or that it depends on several slots.
	Slow
)

// Stage returns the ticket's.
func (t *Ticket) Stage() Stage {
	if t == nil {
		return Clear
	}
	return Stage(t.stage.Load())
}

func (t *Ticket) move(from, to Stage) bool { return t.stage.CompareAndSwap(uint32(from), uint32(to)) }

func (t *Ticket) clear() bool {
	t.cleared = max(t.fence.latest, t.answered)
	return t.move(Waiting, Clear)
}

func (t *Ticket) endWait(wakes []func()) []func() {
	if t.wake != nil {
		wakes, t.wake = append(wakes, t.wake), nil
	}
	return wakes
}

// Answered is for a ticket whose wait has ended, and returns from when the command's time starts afresh. That is zero
// unless its connection is in bulk, and then the latest time with which a write in its way left.
func (t *Ticket) Answered() mono.Time {
	t.fence.mu.Lock()
	defer t.fence.mu.Unlock()
	if t.from == nil || !t.from.inBulk {
		return 0
	}
	return t.answered
}

// Launch must come before whatever could make a write apply, and before the last look for its client's hang-up.
// It reports whether the write may be sent.
func (t *Ticket) Launch(pace Pace) bool {
	if t == nil || t.uses == nil {
		return t.Stage() == Clear
	}
	f := t.fence
	f.mu.Lock()
	defer f.mu.Unlock()
	if t.move(Clear, Launched) && !t.launched {
		t.launched = true
		for u, class := range t.uses.classes(pace) {
			q := f.queueFor(u, class)
			q.launched.add(q, t, f.latest)
		}
	}
	return t.Stage() == Launched
}

// Land allows another Launch, once what was sent has applied or never will. Others go on waiting for the write.
func (t *Ticket) Land() {
	if t != nil {
		t.move(Launched, Clear)
	}
}
