package resp

import (
	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

var (
	errAborted = wire.Errorf(wire.ExecAbort, "Transaction discarded because of previous errors.")
	errTooLong = wire.Errorf(wire.Err, "the transaction is too large")
	errExpired = wire.Errorf(wire.ExecAbort, "Transaction discarded because it was large, and took too long or memory was short.")
	errNoRoom  = wire.Errorf(wire.Err, "the node has no room for the transaction; start again from WATCH")
)

// transaction is what a client has watched and queued. It all lies in one slot.
type transaction struct {
	command.Transaction
	slot    int
	open    bool // MULTI has been sent
	failed  bool // EXEC will not run it, so it keeps no watches or calls
	expired bool // it failed by holding borrowed memory for too long, or in a shortage
	// guarded is set if it depends on a watch. Then it must never get an error that invites a
	// resend: some clients send MULTI to EXEC again without the WATCH, and that applies regardless.
	guarded bool
	// failedWatches counts the WATCH requests that have arrived and not succeeded. The client may have
	// sent EXEC behind one without waiting for its reply, so EXEC replies null unless this is zero.
	failedWatches int
	// refusal, unless nil, is the reply to EXEC, because the transaction may have lost a watch.
	refusal *wire.Error
	// confined is set if it may write only the keys that it watches.
	confined bool
	// watched has the keys of Watches, if admitWrite has needed them.
	watched map[string]bool
	// route is the slot's as of a node's WATCH, which ends with it. A cluster client may go on to the next leader, and what it
	// leaves behind must not pass for the watch of a later transaction.
	route meta.Route

	split    bool // a command was queued for another slot; as in Redis, EXEC says so
	writes   bool
	scripted bool // it has a script
	cost     int
	keys     int // watched and queued; a call without keys counts as one
	bytes    int // of the queued calls' arguments
	budget   *budget
	loan     fair.Loan
	reviews  int // for which it has held a loan
}

// followsWatch reports whether the client meant the transaction to be guarded, whether or not it is.
func (t *transaction) followsWatch() bool { return t.guarded || t.failedWatches > 0 }

func (s *session) inMulti() bool { return s.multi != nil && s.multi.open }

func (c *conn) transaction() *transaction {
	if c.multi == nil {
		c.multi = &transaction{slot: command.NoSlot, budget: &c.budget}
	}
	return c.multi
}

func (s *session) endTransaction() {
	if s.multi != nil {
		s.multi.budget.cover(&s.multi.loan, 0)
		s.multi = nil
	}
}

// fail dooms the transaction, and lets go of all that it holds.
func (t *transaction) fail() {
	t.failed = true
	t.Transaction, t.watched = command.Transaction{}, nil
	t.cost, t.keys = 0, 0
	t.budget.cover(&t.loan, 0)
}

func (t *transaction) expire() {
	t.expired = true
	t.fail()
}

func (t *transaction) excludes(at int) bool {
	return at != command.NoSlot && t.slot != command.NoSlot && at != t.slot
}

// makeRoom counts a call as part of the transaction, or returns why it cannot be.
func (t *transaction) makeRoom(call *command.Call) *wire.Error {
	if t.failed {
		return nil
	}
	cost := t.cost + call.Cost()
	keys := t.keys + max(call.KeyCount(), 1)
	if cost > wire.MaxTransaction || keys > command.MaxKeys {
		return errTooLong
	}
	// If every call went to the ledger, a crowd of long transactions would keep everybody waiting for its lock.
	const step = 32 << 10
	if cost > allowance+int(t.loan) && !t.budget.cover(&t.loan, (cost+step-1)/step*step) {
		return errNoBuffer
	}
	t.cost, t.keys = cost, keys
	return nil
}

// isWatch reports whether a request is meant as a WATCH, however malformed it is.
func isWatch(args command.Args) bool {
	const by, watch = "tutti.by", "watch"
	for len(args) > 3 && wire.Is(args[0], by) {
		args = args[3:]
	}
	return wire.Is(args[0], watch)
}

// watch serves WATCH, which handle has counted as failed. Only its last step takes that back.
func (c *conn) watch(args command.Args) *wire.Error {
	if c.inMulti() {
		return wire.Errorf(wire.Err, "WATCH inside MULTI is not allowed")
	}
	if err := c.admitWatch(); err != nil {
		return err
	}
	at := slot.Of(args[1])
	if c.transaction().excludes(at) {
		return command.ErrCrossSlot
	}
	x, err := executorFor(c, at)
	if err != nil {
		return err
	}
	t := c.multi
	costBefore, keysBefore := t.cost, t.keys
	if err := t.makeRoom(&c.call); err != nil {
		return err
	}
	w := command.NewWatch(args[1:])
	done, err := x.try(at, w, false)
	watching := done && err == nil
	if !done {
		// What the next requests mean depends on how this one ends.
		x.submit(job{slot: at, body: w, succeeded: &watching})
		c.settle()
	}
	if !watching {
		t.cost, t.keys = costBefore, keysBefore
		c.budget.cover(&t.loan, t.cost)
		return err
	}
	t.guarded, t.confined = true, true
	t.slot, t.route = at, steeredRoute(c, at)
	if !t.failed {
		t.Watches = append(t.Watches, w)
	}
	t.failedWatches--
	return nil
}

func (c *conn) unwatch(command.Args) *wire.Error {
	if !c.inMulti() {
		c.guard.noteUnwatch()
	}
	c.endTransaction()
	c.out.OK()
	return nil
}

func (c *conn) begin(command.Args) *wire.Error {
	if c.inMulti() {
		return wire.Errorf(wire.Err, "MULTI calls can not be nested")
	}
	t := c.transaction()
	t.open = true
	t.refusal = c.admitTransaction()
	if t.refusal != nil {
		t.failedWatches++ // This keeps its commands from being redirected to a node that knows of no refusal.
		t.fail()
	}
	c.out.OK()
	return nil
}

// queue adds the call in hand to the transaction, or else dooms the transaction.
func (c *conn) queue(h *handler, at int) *wire.Error {
	t := c.multi
	if c.call.HasScript() {
		// If this fails, the call stays as it is, and a node reports the error in its place in EXEC's reply.
		c.executor.spellOut()
	}
	err := t.makeRoom(&c.call)
	if !h.queueable() {
		err = wire.Errorf(wire.Err, "Tutti does not support '%s' inside a transaction", h.Name)
	}
	if err == nil {
		err = t.admitWrite(&c.call)
	}
	if t.followsWatch() && err.Verdict() == wire.Passing {
		err = errNoRoom
	}
	if err == nil && at != command.NoSlot && !t.followsWatch() && steers(c) {
		// Stock clients expect the redirect here, not from EXEC.
		err = sendAway(c, c.server.Backend.Routes(), at)
	}
	if err != nil {
		t.fail()
		return err
	}
	if !t.failed {
		t.addCall(&c.call)
	}
	t.addSlot(at)
	c.out.Status("QUEUED")
	return nil
}

// addCall queues a copy of a call.
func (t *transaction) addCall(from *command.Call) {
	var call command.Call
	call.CopyFrom(from, nil)
	t.Calls = append(t.Calls, call)
	t.bytes += call.Bytes()
	t.writes = t.writes || call.Spec.Writes
	t.scripted = t.scripted || from.HasScript()
}

func (t *transaction) addSlot(at int) {
	if at != command.NoSlot {
		t.split = t.split || t.excludes(at)
		t.slot = at
	}
}

func (c *conn) exec(command.Args) *wire.Error {
	if !c.inMulti() {
		return wire.Errorf(wire.Err, "EXEC without MULTI")
	}
	t := c.multi
	defer c.endTransaction()
	switch {
	case t.refusal != nil:
		return t.refusal
	case t.split:
		return command.ErrCrossSlot
	case t.expired && t.followsWatch():
		c.out.NullArray() // As when a watched key has changed, the client starts again.
		return nil
	case t.expired:
		return errExpired
	case t.failed:
		return errAborted
	case t.failedWatches > 0:
		fallthrough
	case t.guarded && t.route != steeredRoute(c, t.slot):
		c.out.NullArray()
		return nil
	}
	x, err := executorFor(c, t.slot)
	var done bool
	if err != nil {
		done = true
	} else if t.scripted {
		done, err = x.tryScripts(t.slot, t.writes, t)
	} else {
		done, err = x.try(t.slot, t, t.writes)
	}
	if t.guarded && err.Verdict() == wire.Passing {
		c.out.NullArray()
		return nil
	}
	if !done {
		x.submit(job{slot: t.slot, body: t, writes: t.writes, cost: t.cost, guarded: t.guarded})
	}
	return err
}

func (c *conn) discard(args command.Args) *wire.Error {
	if !c.inMulti() {
		return wire.Errorf(wire.Err, "DISCARD without MULTI")
	}
	return c.unwatch(args)
}
