package resp

import (
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/slot"
)

// A script is checked when it ends, and runs again if what it read has changed. Turns and gates only
// make that rare, and nothing depends on them for a right answer.
//
//   - The scripts that may write to one ensemble take turns, so they seldom conflict.
//   - If a script's write has been spoiled, it closes the ensemble's gate, and other writes wait, or are
//     told to try again, while it runs again.
//
// Both are held only for time that is paid for: a script gives them up before it waits to be given more.

// turnCost is nominal. Whoever has a turn is charged for the processor that it uses.
const turnCost = time.Nanosecond

// turnstiles has the turns and gates of a node's ensembles.
type turnstiles struct {
	ledger *fair.Ledger
	// closedGates lets a plain write pass with one atomic load.
	closedGates atomic.Int32
	// byEnsemble is filled as it is used.
	byEnsemble [slot.Count]atomic.Pointer[turnstile]
}

type turnstile struct {
	all  *turnstiles
	turn *fair.Queue
	// gate is nil while it is open.
	gate atomic.Pointer[closedGate]
	// openUntil belongs to whoever has the turn. A gate stays open for as long as it was closed, up to
	// longestRespite, so that a write which is told to try again soon gets through.
	openUntil time.Duration
}

type closedGate struct {
	since time.Duration
	// opened is closed when the gate opens.
	opened chan struct{}
}

func (all *turnstiles) of(ensemble int) *turnstile {
	place := &all.byEnsemble[ensemble]
	if place.Load() == nil {
		place.CompareAndSwap(nil, &turnstile{all: all, turn: all.ledger.NewQueue(fair.Capacity{Window: turnCost})})
	}
	return place.Load()
}

// awaitGate waits if the gate is closed. It is closed only while Lua is running.
func (t *turnstile) awaitGate() {
	if gate := t.gate.Load(); gate != nil {
		<-gate.opened
	}
}

// gateGrace is longer than a usual script needs.
const gateGrace = time.Millisecond

// longestRespite is ample for waiting writes to pass. A gate that was closed for longer has sat out a pause
// of this node, and scripts must not make up for that.
const longestRespite = 100 * time.Millisecond

// gateOpensSoon is like awaitGate, but gives up once the gate has been closed for gateGrace. It reports
// whether the gate has opened.
func (t *turnstile) gateOpensSoon() bool {
	gate := t.gate.Load()
	if gate == nil {
		return true
	}
	select {
	case <-gate.opened:
		return true
	case <-time.After(gate.since + gateGrace - t.all.ledger.Now()):
		return false
	}
}

// closeGate and openGate are for whoever has the turn.
func (t *turnstile) closeGate() {
	if t.gate.Load() != nil {
		return
	}
	time.Sleep(t.openUntil - t.all.ledger.Now())
	t.gate.Store(&closedGate{since: t.all.ledger.Now(), opened: make(chan struct{})})
	t.all.closedGates.Add(1)
}

func (t *turnstile) openGate() {
	gate := t.gate.Swap(nil)
	if gate == nil {
		return
	}
	if now := t.all.ledger.Now(); now-gate.since > gateGrace {
		t.openUntil = now + min(now-gate.since, longestRespite)
	}
	t.all.closedGates.Add(-1)
	close(gate.opened)
}

// ownGate returns the channel of the gate that the script has closed, or nil.
func (s *scripted) ownGate() <-chan struct{} {
	if s.hasTurn && s.turnstile.gate.Load() != nil {
		return s.turnstile.gate.Load().opened
	}
	return nil
}

// keptTurn is a turn that a script has left to the next of its pipeline. If pipelines on a hot key took turns script by
// script, each script would cost a wake-up, and its reply a packet. The zero keptTurn is none.
//
// It must be released before its connection waits for anything, or runs any other command.
type keptTurn struct {
	turnstile *turnstile
	account   *fair.Account
	since     time.Duration
}

func (k *keptTurn) release() {
	if k.turnstile != nil {
		k.turnstile.turn.Leave(k.account, turnCost, turnCost)
		*k = keptTurn{}
	}
}
