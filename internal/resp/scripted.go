package resp

import (
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/auth"
	"github.com/brightgate/tutti/internal/kv"
	"github.com/brightgate/tutti/internal/redis/script"
	"github.com/brightgate/tutti/internal/resp/command"
	"github.com/brightgate/tutti/internal/resp/wire"
	"github.com/brightgate/tutti/internal/slot"
)

// Lua never runs under a lock of the backend's. The connection's goroutine runs it on a kv.Draft,
// and then submits an attempt: an ordinary op that checks the draft and makes its write. If the
// draft no longer holds, the script is run again. The connection goes on to its next request once
// an attempt has been accepted, without waiting for the commit.

// scripted is a request that has Lua in it.
type scripted struct {
	slot   int
	writes bool
	// It is either one script or a transaction.
	only        *command.Call
	transaction *transaction
}

// briefKeys and briefBytes bound a draft that is checked and written as quickly as a usual command.
const briefKeys, briefBytes = 64, 16 << 10

// gatedRuns is how many times in a row a script may run with its ensemble's gate closed. One is enough
// unless a write had just passed the gate, or a key that the script reads has ended.
const gatedRuns = 3

var errConflict = wire.Errorf(wire.TryAgain, "the script's keys changed before its write could start")

// runScripted answers or submits a request.
func (c *conn) runScripted(request scripted) *wire.Error {
	// Earlier requests take effect first.
	if len(c.unsent) > 0 || c.heldBack >= submitBatch {
		c.submitUnsent()
	}
	if c.terms.wouldOvertake() {
		return errEarlierFirst
	}
	ensemble := noEnsemble
	if request.slot != command.NoSlot {
		ensemble = c.server.ensembleOf(request.slot)
	}
	if err := c.turn.take(c, ensemble); err != nil {
		return err
	}
	room, err := c.runUntilAccepted(request)
	c.turn.end()
	if !room || c.turn.wasLong {
		c.breakBatch()
	}
	return err
}

func (s *Server) ensembleOf(at int) int { return slot.Ensemble(at, s.Backend.Meta().Cluster.Ensembles) }

// runUntilAccepted also reports whether the connection has room for more requests.
func (c *conn) runUntilAccepted(request scripted) (room bool, err *wire.Error) {
	t := &c.turn
	for run := 0; t.timeLeft() > 0; run++ {
		if c.startBy != 0 && request.writes && c.server.Backend.Now() >= c.startBy {
			return true, failures[kv.Late]
		}
		if err := t.start(); err != nil {
			return true, err
		}
		if run%(gatedRuns+1) == 0 {
			t.openGate()
		} else {
			t.closeGate()
		}
		a, err := c.prepare(request)
		if err != nil {
			return true, err
		}
		if len(a.draft.Changes()) == 0 {
			done, err := c.try(request.slot, a, request.writes)
			if done && !a.outdated {
				return true, err
			}
		}
		room = c.submitAttempt(request, a)
		if a.verdict.Load() != runAgain {
			return room, nil
		}
		c.queued = false
	}
	return true, errConflict
}

// prepare runs a request on a draft.
func (c *conn) prepare(request scripted) (*attempt, *wire.Error) {
	a := &attempt{keyless: request.slot == command.NoSlot, terms: c.terms}
	a.reply.RESP3 = c.resp3
	session := &a.session
	*session = script.Session{Slot: request.slot, MayWrite: c.role >= auth.Write, Pause: c.turn.pause}
	if !a.keyless {
		session.Draft = &a.draft
		peek := func(op kv.Op) {
			c.tx.MayPass = false
			c.server.Backend.Read(request.slot, &c.tx, op)
		}
		leads := a.draft.Start(peek)
		if !leads && c.terms.briefOnly {
			return nil, ErrNotBrief
		}
		if !leads {
			// Submitting the attempt finds out where the leader is, or waits until it is here.
			return a, nil
		}
	}
	if request.only != nil {
		a.err = c.runScript(session, request.only, &a.reply)
	} else {
		a.watches = request.transaction.Watches
		a.err = c.runQueued(session, request.transaction, &a.reply)
	}
	if deniesRun(a.err) {
		return nil, a.err
	}
	keys, bytes := a.draft.Size()
	a.cost = bytes + keys*keyCost + min(a.reply.Len(), allowance) // A longer reply has a loan of its own.
	if keys > briefKeys || bytes > briefBytes {
		if err := c.turn.pause(); err != nil {
			return nil, err
		}
	}
	if c.turn.running == withPermit {
		// It keeps the permit while it submits, so that few such writes ever wait for the node's lock.
		c.turn.owed += restFor(session.Allocated(), keys, bytes)
	} else {
		c.turn.stopRunning()
	}
	return a, nil
}

// keyCost is the memory that a draft needs for a key, besides its name.
const keyCost = 128

func (c *conn) runScript(session *script.Session, call *command.Call, out *wire.Output) *wire.Error {
	compiled, err := c.findScript(call)
	if err != nil {
		return err
	}
	arguments, keys := call.Args[scriptKeys.First:], call.KeyCount()
	return session.Run(script.Invocation{Script: compiled, Keys: arguments[:keys], Argv: arguments[keys:], ReadOnly: !call.Spec.Writes}, out)
}

// runQueued is command.Transaction.Exec for a transaction with scripts. A script that fails takes
// back its own changes, and does not stop the other calls.
func (c *conn) runQueued(session *script.Session, t *transaction, out *wire.Output) *wire.Error {
	out.Array(len(t.Calls))
	for i := range t.Calls {
		if i%briefKeys == briefKeys-1 {
			if err := c.turn.pause(); err != nil {
				return err
			}
		}
		var err *wire.Error
		if call := &t.Calls[i]; isScript(call) {
			err = c.runScript(session, call, out)
		} else {
			err = session.Exec(call, out)
		}
		if deniesRun(err) {
			return err
		}
		if err != nil {
			out.Error(err)
		}
	}
	err := session.CheckWrite()
	if err != nil {
		session.Draft.RollBack(kv.Savepoint{})
	}
	return err
}

// submitAttempt returns once the attempt has a verdict, and reports whether there is room for more requests.
func (c *conn) submitAttempt(request scripted, a *attempt) (room bool) {
	// A request is answered within a quarter of a second more than the backend's own patience.
	const freeWait = 250 * time.Millisecond
	// senderRecheck is well within the time for which the backend trusts what a sender has said.
	const senderRecheck = 500 * time.Microsecond
	a.decided = make(chan struct{})
	s := c.newSubmitted()
	s.op.body = a
	s.op.writes = request.writes
	s.cost = a.cost
	s.guarded = request.transaction != nil && request.transaction.guarded
	s.Waited = max(c.turn.elapsed()-freeWait, 0)
	// Scripts are submitted one by one, but those of a pipeline can still share packets and a sync.
	s.More = true
	c.heldBack++
	room = c.lineUp(request.slot, s)
	// The scripts of a pipeline arrive together, so they can share a question to their sender.
	s.Arrived = c.tx.Arrived
	if now := c.server.Backend.Now(); s.Sender != nil && !c.sender.SeenAfter(max(s.Arrived, now.Add(-senderRecheck))) {
		c.sender.Connected(now)
	}
	c.handOver()
	if a.verdict.Load() == undecided {
		c.turn.standAside()
		<-a.decided
	}
	return room
}

// attempt is the command.Body that checks a draft, and makes its write and its reply the request's.
type attempt struct {
	draft   kv.Draft
	session script.Session
	keyless bool
	watches []*command.Watch
	reply   wire.Output
	err     *wire.Error
	cost    int
	terms   terms

	// outdated is set by a run that found that the draft does not hold.
	outdated bool
	// decided is nil until the attempt is submitted. It is closed when verdict is set, which happens once.
	decided chan struct{}
	verdict atomic.Int32
}

const (
	undecided = iota
	// answered means that the request gets its reply from this attempt, whatever the outcome.
	answered
	// runAgain means that the attempt has had no effect, and gives no reply.
	runAgain
)

// decide gives a submitted attempt its verdict, unless it has one.
func (a *attempt) decide(verdict int32) {
	if a.decided != nil && a.verdict.CompareAndSwap(undecided, verdict) {
		close(a.decided)
	}
}

// Exec implements command.Body.
func (a *attempt) Exec(tx *kv.Txn, out *wire.Output) *wire.Error {
	if !command.Intact(a.watches, tx) {
		a.decide(answered)
		out.NullArray()
		return nil
	}
	if !a.keyless && !a.draft.ApplyTo(tx) {
		// The transaction is empty, so the backend finishes the request here and now.
		if a.decided == nil {
			a.outdated = true
			return nil
		}
		a.decide(runAgain)
		if a.verdict.Load() == runAgain {
			return nil
		}
		// It held once, but was made to wait, as during a handover. Its connection has gone on since.
		a.terms.refuse()
		return errConflict
	}
	a.decide(answered)
	switch {
	case a.err != nil:
		return a.err
	case a.reply.Len() > allowance:
		out.Share(&a.reply)
	default:
		out.Append(&a.reply)
	}
	return nil
}
