package resp

import (
	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

var (
	errAborted = wire.Errorf(wire.ExecAbort, "Transaction discarded because of previous errors.")
	errTooLong = wire.Errorf(wire.Err, "the transaction is too large")
	errExpired = wire.Errorf(wire.ExecAbort, "Transaction discarded because it was large, and took too long or memory was short.")

	// A watch would belong to its connection. Libraries change and share connections unseen, and a transaction
	// that has lost its watch looks just like one that never had any.
	errNoWatch = wire.Errorf(wire.NoWatch, "Tutti has no WATCH, because a client can lose one unseen: "+
		"read with CAS.GET and write with CAS.SET, or use CAS.DO or a script")
	errAfterWatch = wire.Errorf(wire.ExecAbort, "Transaction discarded, as is every one on a connection that has sent WATCH. %s", errNoWatch.Text)
)

// transaction is what a client has queued since MULTI. It all lies in one slot.
type transaction struct {
	command.Transaction
	slot     int
	failed   bool // EXEC will not run it, so it keeps no calls
	expired  bool // it failed by holding borrowed memory for too long, or in a shortage
	split    bool // a command was queued for another slot; as in Redis, EXEC says so
	writes   bool
	scripted bool // it has a script
	stepwise bool // its MULTI may be phpredis's
	cost     int
	keys     int // a call without keys counts as one
	bytes    int // of the queued calls' arguments
	budget   *budget.Budget
	loan     fair.Loan
	reviews  int // for which it has held a loan
}

func (s *session) inMulti() bool { return s.multi != nil }

func (c *conn) beginTransaction() *transaction {
	c.multi = &transaction{slot: command.NoSlot, budget: &c.budget}
	return c.multi
}

func (s *session) endTransaction() {
	if s.multi != nil {
		s.multi.budget.Cover(&s.multi.loan, 0)
		s.multi = nil
	}
}

// fail dooms the transaction, and lets go of all that it holds.
func (t *transaction) fail() {
	t.failed = true
	t.Transaction = command.Transaction{}
	t.cost, t.keys = 0, 0
	t.budget.Cover(&t.loan, 0)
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
	if cost > budget.Allowance+int(t.loan) && !t.budget.Cover(&t.loan, (cost+step-1)/step*step) {
		return budget.ErrNoBuffer
	}
	t.cost, t.keys = cost, keys
	return nil
}

// refuseWatch serves WATCH, however malformed it is.
func (c *conn) refuseWatch(command.Args) *wire.Error {
	c.refusedWatch = true
	return errNoWatch
}

func (c *conn) begin(command.Args) *wire.Error {
	if c.inMulti() {
		return wire.Errorf(wire.Err, "MULTI calls can not be nested")
	}
	c.beginTransaction().stepwise = string(c.input) == loneMulti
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
	if c.refusedWatch {
		err = errNoWatch // If only EXEC failed, phpredis would need a new connection, which knows of no refusal.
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
	case c.refusedWatch:
		return errAfterWatch
	case t.split:
		return command.ErrCrossSlot
	case t.expired:
		return errExpired
	case t.failed:
		return errAborted
	}
	x := c.executor
	var done bool
	var err *wire.Error
	if t.scripted {
		done, err = x.tryScripts(t.slot, t.writes, t)
	} else {
		done, err = x.try(t.slot, t, t.writes)
	}
	if !done {
		x.submit(job{slot: t.slot, body: t, writes: t.writes, cost: t.cost})
	}
	return err
}

func (c *conn) discard(command.Args) *wire.Error {
	if !c.inMulti() {
		return wire.Errorf(wire.Err, "DISCARD without MULTI")
	}
	c.endTransaction()
	return wire.Confirm(c.out, nil)
}
