package resp

import (
	"cmp"
	"strconv"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/monitor"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// operation makes a kv.Op of a command's body. Each run replaces the reply of the last.
type operation struct {
	body   command.Body
	writes bool
	out    *wire.Output
	start  wire.Mark
	// A large reply borrows from the budget. Whoever sends it pays the loan back.
	budget *budget.Budget
	loan   *fair.Loan
	terms  terms
	toll   toll
	plenty basket.PlentyHint

	err     *wire.Error
	changed bool
}

// Run implements kv.Op.
func (o *operation) Run(tx *kv.Txn) {
	if !o.exec(tx) {
		tx.Discard()
	}
	o.changed = len(tx.Changes()) > 0
	o.plenty.Note(o.changed)
}

// maxReply bounds one reply. Values are sent by reference, but a reply keeps those that have
// since been replaced from being freed.
const maxReply = 32 << 20

var errLongReply = wire.Errorf(wire.Err, "the reply would exceed %d bytes, so nothing was done; ask for fewer keys at once", maxReply)

// exec runs the body, and reports whether it was paid for and there is room for its reply. If not, the
// result is an error, and the body's changes must be dropped.
func (o *operation) exec(tx *kv.Txn) bool {
	o.out.Rewind(o.start)
	if o.terms.IsBroken() {
		o.err = errEarlierFirst
		return false
	}
	if o.toll.begin(tx, o.writes) {
		o.err = o.body.Exec(tx, o.out)
	}
	copied, shared := o.out.Since(o.start)
	// A reply that is too long is never sent, and its values have not been touched.
	length := copied + shared
	if length > cmp.Or(o.terms.replyLimit, maxReply) {
		length = 0
	}
	o.toll.end(tx, o.writes, length)
	// The first value is free, so that any one key can be read however short memory is.
	weight := copied + max(shared-table.MaxValueBytes, 0)
	if _, isScripted := o.body.(*attempt); isScripted {
		weight = copied + shared // A script's reply shares nothing with the stored keys.
	}
	switch {
	case copied+shared > maxReply:
		o.err = errLongReply
	case o.terms.replyLimit > 0 && copied+shared > o.terms.replyLimit:
		o.err = wire.Errorf(wire.TooBig, "%d", copied+shared)
		o.terms.Break()
	case o.toll.short():
		o.err = errCostly
		if o.terms.shared {
			o.terms.Break()
		}
	case !o.budget.Cover(o.loan, weight):
		o.err = budget.ErrNoBuffer
		o.terms.Break()
	default:
		return true
	}
	o.out.Rewind(o.start)
	return false
}

func (o *operation) kind() monitor.Kind {
	switch {
	case o.err != nil:
		return monitor.Other
	case !o.writes:
		return monitor.Read
	case o.changed:
		return monitor.Write
	}
	return monitor.Refusal
}

// setOperation makes a body the operation in hand.
func (c *conn) setOperation(body command.Body, writes bool) {
	// A literal would be built on the stack and then copied, which a read notices.
	o := &c.op
	*o = operation{}
	o.body, o.writes, o.terms = body, writes, c.terms
	o.out, o.start = c.out, c.out.Mark()
	o.budget, o.loan = &c.budget, &c.replyLoan
}

// runKeyless runs a body that needs no store, as a gateway can too.
func (c *conn) runKeyless(body command.Body, writes bool) *wire.Error {
	c.setOperation(body, writes)
	c.op.exec(nil)
	return c.op.err
}

// runCall answers or submits the command in hand.
func (c *conn) runCall(slot int) *wire.Error {
	x, writes := c.executor, c.call.Spec.Writes
	if c.call.HasScript() {
		if done, err := x.tryScripts(slot, writes, nil); done {
			return err
		}
		if err := x.spellOut(); err != nil {
			return err
		}
	}
	done, err := x.try(slot, &c.call, writes)
	if !done {
		x.submit(job{slot: slot, body: &c.call, writes: writes, cost: c.call.Cost()})
	}
	return err
}

// keepPlace gives s the next place among the replies, and reports whether there is room for more requests.
func (c *conn) keepPlace(s *submitted) bool {
	room := c.replies.enqueue(c.out, s)
	c.outstanding.near(s.Slot).Add(1)
	c.queued = true
	return room
}

// ErrUnknown is the reply to a write whose outcome is not known.
var ErrUnknown = wire.Errorf(wire.Timeout, "the write may or may not have been applied, but if it has not, it never will be")

var failures = [...]*wire.Error{
	kv.Electing:   wire.Errorf(wire.TryAgain, "the slot's ensemble is electing a leader, or its leader does not know the time; see tutti status"),
	kv.Overloaded: wire.Errorf(wire.TryAgain, "the node is overloaded"),
	kv.Late:       wire.Errorf(wire.TryAgain, "the request could not start in time, because the node is overloaded, was paused or has restarted; it changed nothing"),
	kv.NoQuorum:   wire.Errorf(wire.ClusterDown, "too few of the slot's peers can be reached; see tutti status"),
	kv.Full:       wire.Errorf(wire.OutOfMemory, "the node is out of memory or disk space; reads and deletes still work"),
	kv.TooLarge:   wire.Errorf(wire.Err, "one write may hold at most %d bytes", table.MaxWriteBytes),
	kv.Undecided:  wire.Errorf(wire.TryAgain, "undecided: a request across slots has one of the keys, or is waiting for it"),
	kv.OverBudget: wire.Errorf(wire.OutOfMemory, "this client's share of the room for saved replies is used up; try again when some have ended, and give a shorter KEEP"),
	kv.Closed:     errClosed,
	kv.Renamed:    errRenamed,
	kv.Unknown:    ErrUnknown,
}

func (c *conn) writeScan(cursor uint64, keys [][]byte) *wire.Error {
	out, start := c.out, c.out.Mark()
	out.Array(2)
	out.Text(strconv.FormatUint(cursor, 10))
	out.Array(len(keys))
	for _, key := range keys {
		out.Value(key)
	}
	return c.borrowForReply(start)
}

// borrowForReply pays for what has been written since a mark, or else takes it back.
func (c *conn) borrowForReply(start wire.Mark) *wire.Error {
	if copied, shared := c.out.Since(start); !c.budget.Cover(&c.replyLoan, copied+shared) {
		c.out.Rewind(start)
		return budget.ErrNoBuffer
	}
	return nil
}
