package command

import (
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// Unwatch does nothing, since there is no WATCH. Libraries send it when they clean up.
var Unwatch = &Spec{Name: "unwatch", Arity: 1, exec: func(_ *kv.Txn, _ Args, out *wire.Output) *wire.Error {
	out.OK()
	return nil
}}

// Transaction is the body of EXEC: its calls become one write. As in Redis, a call that fails does not stop the others.
type Transaction struct {
	// The calls' arguments must never change: a reply may refer to what an earlier call set.
	Calls []Call
}

// Exec implements Body.
func (t *Transaction) Exec(tx *kv.Txn, out *wire.Output) *wire.Error {
	start := out.Mark()
	out.Array(len(t.Calls))
	for i := range t.Calls {
		reply := out.Mark()
		err := t.Calls[i].Exec(tx, out)
		if err == ErrWork {
			// Redis has no such limit, so no client expects this to stop only some of its commands.
			tx.Discard()
			out.Rewind(start)
			return err
		}
		if refusal := t.Calls[i].EndQueued(out, reply, err); refusal != nil {
			tx.RollBack(kv.Savepoint{})
			out.Rewind(start)
			return refusal
		}
	}
	return nil
}

// EndQueued writes the error, if any, of a transaction's call whose reply begins at a mark. If that reply is GUARDED, saved
// or not, it returns it, and the whole transaction must be undone. Otherwise a refund could be counted without its seat being freed.
// A CAS.CANCEL only reports the reply of another request, and has been refused nothing.
func (c *Call) EndQueued(out *wire.Output, reply wire.Mark, err *wire.Error) *wire.Error {
	if err != nil {
		out.Error(err)
	}
	if refusal := out.ErrorSince(reply); refusal != nil && refusal.Code == wire.Guarded && c.Spec != Cancel {
		return refusal
	}
	return nil
}
