package admission

import (
	"sync"
	"sync/atomic"

	"github.com/brightgate/tutti/internal/base/mono"
)

// Permit is a command's stay in a Fence. The nil Permit is that of a read which has passed at once.
type Permit struct {
	fence  *Fence
	shards shardSet
	stage  atomic.Uint32
	// ending is held to end one of its waits, which is done under the lock of only that wait's shard.
	ending sync.Mutex
	// launched is set from its Launch until any Recall.
	launched bool
	// entered is the time, made unique.
	entered, answered mono.Time
	// cleared is about when it stopped Waiting.
	cleared mono.Time
	// awaited counts its entries that are waits.
	awaited int
	entries *entry
	// sleep is nil unless it is awaited.
	sleep *sleep
	from  *Connection
	// uses is nil unless it writes.
	uses Footprint
	// spare is for its next entries. At first that is room, which is enough for most writes.
	spare []entry
	room  [3]entry
}

func (t *Permit) begin(f *Fence, a Arrival, shards shardSet) {
	t.fence, t.shards, t.from, t.entered = f, shards, a.From, f.stamp(a.Now)
	t.launched, t.answered, t.awaited, t.entries, t.uses, t.spare = false, 0, 0, nil, nil, t.room[:]
	t.stage.Store(uint32(Waiting))
}

func (t *Permit) newEntry() *entry {
	if len(t.spare) == 0 {
		t.spare = make([]entry, max(2*len(t.uses), 1))
	}
	e := &t.spare[0]
	t.spare = t.spare[1:]
	return e
}

// Stage is how far a Permit has got.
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

// Stage returns the permit's.
func (t *Permit) Stage() Stage {
	if t == nil {
		return Clear
	}
	return Stage(t.stage.Load())
}

func (t *Permit) move(from, to Stage) bool { return t.stage.CompareAndSwap(uint32(from), uint32(to)) }

func (t *Permit) clear() bool {
	t.cleared = max(mono.Time(t.fence.latest.Load()), t.answered)
	return t.move(Waiting, Clear)
}

func (t *Permit) endWait(wakes []func()) []func() {
	if s := t.sleep; s != nil {
		wakes, *s, t.sleep = append(wakes, s.wake), sleep{}, nil
	}
	return wakes
}

// Answered is for a permit whose wait has ended, and returns from when the command's time starts afresh. That is zero
// unless its connection is in bulk, and then the latest time with which a write in its way left.
func (t *Permit) Answered() mono.Time {
	t.fence.lock(t.shards)
	defer t.fence.unlock(t.shards)
	if t.from == nil || !t.from.inBulk.Load() {
		return 0
	}
	return t.answered
}

// Launch must come before whatever could make a write apply, and before the last look for its client's hang-up.
// It reports whether the write may be sent.
func (t *Permit) Launch(pace Pace) bool {
	if t == nil || t.uses == nil {
		return t.Stage() == Clear
	}
	f := t.fence
	f.lock(t.shards)
	defer f.unlock(t.shards)
	if t.move(Clear, Launched) && !t.launched {
		t.launched = true
		now := mono.Time(f.latest.Load())
		for e := t.entries; e != nil; e = e.sibling {
			if e.counted {
				e.queue.launch(t, now)
			}
		}
		for _, u := range t.uses {
			for _, c := range conflicts[u.access].ofSlot {
				if pace == Slow {
					c = slowInSlot
				}
				f.queueFor(u, c).launch(t, now)
			}
		}
	}
	return t.Stage() == Launched
}

// Land allows another Launch, once what was sent has applied or never will. Others go on waiting for the write.
func (t *Permit) Land() {
	if t != nil {
		t.move(Launched, Clear)
	}
}
