package resp

import (
	"sync"
	"sync/atomic"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// A cluster client sends each redirected command on by itself, so a later command of its pipeline that runs here, or
// is sent elsewhere, overtakes it. Whatever had been read before the redirect cannot be an answer to it, and so may be
// of that pipeline. All of that goes the same way, even if the slot's leader changes meanwhile.

// errDetoured ends the run of a request that must take a detour. It is never sent.
var errDetoured = wire.Errorf(wire.TryAgain, "an earlier command was redirected, and this one must follow it")

// detour is how a slot's requests were turned away.
type detour struct {
	// outcome is kv.Moved, or kv.NoQuorum, which a stock client may be given as a redirect.
	outcome kv.Outcome
	leader  quorum.NodeID
	// lastInput is the number of the last input that had been read by then.
	lastInput uint64
}

// detours are those of one connection. Its methods may be called on any goroutine, and under the backend's locks.
type detours struct {
	// inputs counts the times that input has been read.
	inputs atomic.Uint64
	// unanswered counts the submitted requests that have not finished, and the input in hand as one more.
	unanswered atomic.Int32
	// latest is the highest lastInput in bySlot, or zero. It spares other requests the lock.
	latest atomic.Uint64

	mu     sync.Mutex
	bySlot map[int]detour
}

// hold keeps the detours until release.
func (d *detours) hold() { d.unanswered.Add(1) }

func (d *detours) release() {
	if d.unanswered.Add(-1) > 0 || d.latest.Load() == 0 {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.unanswered.Load() == 0 {
		d.bySlot = nil
		d.latest.Store(0)
	}
}

// ticket is a request's standing among the detours. The zero ticket is bound by none.
type ticket struct {
	detours *detours
	input   uint64
	slot    int
}

// ticketFor returns the ticket of the request in hand. Smart clients keep their own order, and share
// a connection among many callers.
func (l *local) ticketFor(slot int) ticket {
	if l.conn.smart {
		return ticket{}
	}
	return ticket{&l.detours, l.detours.inputs.Load(), slot}
}

// hold is for a request that is submitted. It must be followed by finish.
func (t ticket) hold() {
	if t.detours != nil {
		t.detours.hold()
	}
}

// finish takes the outcome of a request and the error of its last run, and returns the outcome to be reported.
func (t ticket) finish(outcome kv.Outcome, leader quorum.NodeID, err *wire.Error) (kv.Outcome, quorum.NodeID) {
	if t.detours == nil {
		return outcome, leader
	}
	defer t.detours.release()
	if outcome == kv.Done && err == errDetoured {
		way, _ := t.bound()
		return way.outcome, way.leader
	}
	return t.turnAway(outcome, leader)
}

// bound returns the detour that the request must take, if there is one.
func (t ticket) bound() (detour, bool) {
	d := t.detours
	if d == nil || d.latest.Load() < t.input {
		return detour{}, false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	way := d.bySlot[t.slot]
	return way, way.lastInput >= t.input
}

// turnAway takes the outcome of a request, and returns the one to be reported. If that is a new detour, it binds the rest.
func (t ticket) turnAway(outcome kv.Outcome, leader quorum.NodeID) (kv.Outcome, quorum.NodeID) {
	d := t.detours
	if d == nil || outcome != kv.Moved && outcome != kv.NoQuorum {
		return outcome, leader
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	way := d.bySlot[t.slot]
	if way.lastInput < t.input {
		way = detour{outcome, leader, d.inputs.Load()}
		if d.bySlot == nil {
			d.bySlot = make(map[int]detour)
		}
		d.bySlot[t.slot] = way
		d.latest.Store(way.lastInput)
	}
	return way.outcome, way.leader
}
