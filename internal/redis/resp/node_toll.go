package resp

import (
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// toll keeps an operation within what has been paid for it. Its cost cannot be told from the request,
// since SETBIT copies a value of any length. So it is run, stopped as soon as it goes beyond its means,
// and run again when more has been paid. The zero toll lets everything pass.
type toll struct {
	levied bool
	// sent is the length of the arguments. A write pays for that even if its condition fails, since
	// the run that counts comes later, and by then the condition may hold.
	args, sent int
	// due is the cost of the last run, as far as that got.
	paid, due time.Duration
}

func (t *toll) short() bool { return t.due > t.paid }

// begin comes before a run, and reports whether it may take place.
func (t *toll) begin(tx *kv.Txn, writes bool) bool {
	if !t.levied {
		return true
	}
	t.due = budget.PriceOfArgs(t.args)
	if writes {
		tx.LimitWork(budget.FreeWrittenBytes + int(t.paid/budget.PerWrittenByte))
	} else {
		tx.LimitWork(budget.FreeReadBytes + int(t.paid/budget.PerReadByte))
	}
	return !t.short()
}

// end follows a run whose reply, of the given length, is to be sent. What is due stays well below
// costlyPatience, since everybody else must wait that long once it has been paid.
func (t *toll) end(tx *kv.Txn, writes bool, reply int) {
	switch {
	case !t.levied:
	case writes:
		// Work counts a value each time that it is set, even if nothing is copied, and so has no bound.
		bytes := min(tx.Work(), kv.MaxWorkBytes)
		for _, change := range tx.Changes() {
			bytes += len(change.Key)
		}
		t.due += budget.PriceOfWrite(len(tx.Changes()), max(bytes, t.sent)) + budget.PriceOfRead(reply)
	default:
		t.due += budget.PriceOfRead(tx.Work() + reply)
	}
}

// tryPaying runs the operation in hand again and again, until what has been paid for it is enough.
func (l *local) tryPaying(slot int) (done bool, err *wire.Error) {
	c := l.conn
	t := &c.op.toll
	for t.short() && err == nil {
		// Paying for more than is known to be due keeps the runs few. What is left over is given back.
		more := 2*t.due + t.due/4 - t.paid
		if c.op.writes && c.tooLate(c.server.Backend) {
			err = failures[kv.Late]
		} else {
			err = c.pay(c.budget.Store, more)
		}
		if err == nil {
			t.paid += more
			c.op.out = c.out
			c.op.start = c.out.Mark()
			done = l.read(slot)
		}
	}
	c.budget.Store.Adjust(c.budget.Account, min(t.due-t.paid, 0))
	if err == nil && !done && c.op.writes && t.due > budget.HugePrice {
		// That run does not count, so its reply must not be sent while this waits.
		c.out.Rewind(c.op.start)
		c.budget.Cover(&c.replyLoan, 0)
		err = c.pay(c.budget.HugeWrites, budget.PriceOfHuge(t.due))
		if err == nil && c.tooLate(c.server.Backend) {
			// It will stall nothing. If it paid all the same, its repeat would have to wait just as long, and be late too.
			c.budget.HugeWrites.Adjust(c.budget.Account, -budget.PriceOfHuge(t.due))
			err = failures[kv.Late]
		}
		c.op.out = c.out
		c.op.start = c.out.Mark()
	}
	// It may make a value long, and the next request's cost must be reckoned with that.
	l.unsentCost += submitBatchCost
	return done, err
}

// tooLate reports whether the request in hand can no longer start a write, so that paying for one is futile.
func (r *request) tooLate(b Backend) bool { return r.startBy != 0 && b.Now() >= r.startBy }

// tollFor returns the toll of a body, which was made from the given call.
func tollFor(body command.Body, call *command.Call) toll {
	switch body := body.(type) {
	case *attempt:
		return toll{} // A script pays as it goes.
	case *transaction:
		return toll{levied: true, args: 2 * body.keys, sent: body.bytes}
	}
	return toll{levied: true, args: len(call.Args), sent: call.Bytes()}
}

// isPlainWrite reports whether a body is known to be ordinary without being run.
func isPlainWrite(body command.Body) bool {
	call, isCall := body.(*command.Call)
	if !isCall {
		return false
	}
	switch call.Spec.Name {
	case "cas.set", "cas.del", "set", "del", "pool.take":
		return isSmall(call)
	}
	return false
}

func isSmall(call *command.Call) bool {
	return len(call.Args) <= budget.FreeArgs && call.Bytes() <= budget.FreeWrittenBytes
}
