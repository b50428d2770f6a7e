// Package turns keeps the scripts of one ensemble from spoiling each other's runs.
//
// A script is checked when it ends, and runs again if what it read has changed. Turns and gates only
// make that rare, and nothing depends on them for a right answer.
//
//   - The scripts that may write to one ensemble take turns, so they seldom conflict.
//   - If a script's write has been spoiled, it closes the ensemble's gate, and other writes wait, or are
//     told to try again, while it runs again.
//
// Both are held only for time that is paid for: a script gives them up before it waits to be given more.
package turns

import (
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/redis/budget"
)

// Turnstiles has the turns and gates of a node's ensembles.
type Turnstiles struct {
	ledger *fair.Ledger
	// closedGates lets a plain write pass with one atomic load.
	closedGates atomic.Int32
	// byEnsemble is filled as it is used.
	byEnsemble [slot.Count]atomic.Pointer[Turnstile]
}

// Turnstile has the turn and the gate of one ensemble.
type Turnstile struct {
	all  *Turnstiles
	Turn *fair.Queue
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

// Init comes before any other use.
func (all *Turnstiles) Init(ledger *fair.Ledger) { all.ledger = ledger }

// AnyClosed reports whether any gate is.
func (all *Turnstiles) AnyClosed() bool { return all.closedGates.Load() > 0 }

// Of returns the turnstile of an ensemble.
func (all *Turnstiles) Of(ensemble int) *Turnstile {
	place := &all.byEnsemble[ensemble]
	if place.Load() == nil {
		place.CompareAndSwap(nil, &Turnstile{all: all, Turn: all.ledger.NewQueue(fair.Capacity{Window: budget.TurnCost})})
	}
	return place.Load()
}

// Opened returns a channel that is closed when the gate opens, or nil if it is open.
func (t *Turnstile) Opened() <-chan struct{} {
	if gate := t.gate.Load(); gate != nil {
		return gate.opened
	}
	return nil
}

// AwaitGate waits if the gate is closed. It is closed only while Lua is running.
func (t *Turnstile) AwaitGate() {
	if gate := t.gate.Load(); gate != nil {
		<-gate.opened
	}
}

// gateGrace is longer than a usual script needs.
const gateGrace = time.Millisecond

// longestRespite is ample for waiting writes to pass. A gate that was closed for longer has sat out a pause
// of this node, and scripts must not make up for that.
const longestRespite = 100 * time.Millisecond

// GateOpensSoon is like AwaitGate, but gives up once the gate has been closed for gateGrace. It reports
// whether the gate has opened.
func (t *Turnstile) GateOpensSoon() bool {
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

// CloseGate and OpenGate are for whoever has the turn.
func (t *Turnstile) CloseGate() {
	if t.gate.Load() != nil {
		return
	}
	time.Sleep(t.openUntil - t.all.ledger.Now())
	t.gate.Store(&closedGate{since: t.all.ledger.Now(), opened: make(chan struct{})})
	t.all.closedGates.Add(1)
}

func (t *Turnstile) OpenGate() {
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

// Kept is a turn that a script has left to the next of its pipeline. If pipelines on a hot key took turns script by
// script, each script would cost a wake-up, and its reply a packet. The zero Kept is none.
//
// It must be released before its connection waits for anything, or runs any other command.
type Kept struct {
	Turnstile *Turnstile
	Account   *fair.Account
	Since     time.Duration
}

func (k *Kept) Release() {
	if k.Turnstile != nil {
		k.Turnstile.Turn.Leave(k.Account, budget.TurnCost, budget.TurnCost)
		*k = Kept{}
	}
}
