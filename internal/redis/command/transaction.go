package command

import (
	"bytes"
	"encoding/binary"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// Watch is the body of WATCH. Running it notes how its keys stand.
type Watch struct {
	keys   Args
	stamps []table.Seq
	// epoch is the leader's, and the watch ends with it. Its client may have gone on to the next leader, and what it
	// left behind must not pass for the watch of a later transaction. It is zero for a watch that a gateway keeps.
	epoch uint64
}

// NewWatch returns a watch on copies of the keys.
func NewWatch(keys Args) *Watch {
	w := &Watch{stamps: make([]table.Seq, len(keys))}
	for _, key := range keys {
		w.keys = append(w.keys, bytes.Clone(key))
	}
	return w
}

// Exec implements Body.
func (w *Watch) Exec(tx *kv.Txn, out *wire.Output) *wire.Error {
	w.epoch = tx.Epoch()
	for i, key := range w.keys {
		w.stamps[i] = tx.Watch(key)
	}
	out.OK()
	return nil
}

// A gateway cannot leave a watch on a node, which may fail before EXEC. It keeps the stamps itself,
// and sends them along with the transaction. A stamp means the same to every leader of its ensemble.
const stampBytes = 8

// stamp is TUTTI.STAMP, which returns the stamps of its keys as one string.
func stamp(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	var stamps []byte
	for _, key := range args[1:] {
		stamps = binary.BigEndian.AppendUint64(stamps, uint64(tx.Watch(key)))
	}
	out.Bulk(stamps)
	return nil
}

// Keys returns the watched keys.
func (w *Watch) Keys() Args { return w.keys }

// Command returns the command of the given name on the watched keys.
func (w *Watch) Command(name string) Args { return append(Args{[]byte(name)}, w.keys...) }

// AppendStamps appends the watch's stamps, as TUTTI.STAMP gives them.
func (w *Watch) AppendStamps(b []byte) []byte {
	for _, stamp := range w.stamps {
		b = binary.BigEndian.AppendUint64(b, uint64(stamp))
	}
	return b
}

// SetStamps takes the watch's stamps from the start of b, and returns the rest. It reports whether
// there were enough.
func (w *Watch) SetStamps(b []byte) (rest []byte, ok bool) {
	if len(b) < stampBytes*len(w.stamps) {
		return nil, false
	}
	for i := range w.stamps {
		w.stamps[i] = table.Seq(binary.BigEndian.Uint64(b))
		b = b[stampBytes:]
	}
	return b, true
}

// Intact reports whether no watched key has changed.
func Intact(watches []*Watch, tx *kv.Txn) bool {
	for _, w := range watches {
		if w.epoch != 0 && w.epoch != tx.Epoch() {
			return false
		}
		for i, key := range w.keys {
			if !tx.Untouched(key, w.stamps[i]) {
				return false
			}
		}
	}
	return true
}

// Unwatch is UNWATCH inside a transaction, where it comes too late to do anything.
var Unwatch = &Spec{Name: "unwatch", Arity: 1, exec: func(_ *kv.Txn, _ Args, out *wire.Output) *wire.Error {
	out.OK()
	return nil
}}

// Transaction is the body of EXEC: its calls become one write, unless a watched key has
// changed. As in Redis, a call that fails does not stop the others.
type Transaction struct {
	Watches []*Watch
	// The calls' arguments must never change: a reply may refer to what an earlier call set.
	Calls []Call
}

// Exec implements Body.
func (t *Transaction) Exec(tx *kv.Txn, out *wire.Output) *wire.Error {
	if !Intact(t.Watches, tx) {
		out.NullArray()
		return nil
	}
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
		if refusal := EndQueued(out, reply, err); refusal != nil {
			tx.RollBack(kv.Savepoint{})
			out.Rewind(start)
			return refusal
		}
	}
	return nil
}

// EndQueued writes the error, if any, of a transaction's call whose reply begins at a mark. If that reply is GUARDED, saved
// or not, it returns it, and the whole transaction must be undone. Otherwise a refund could be counted without its seat being freed.
func EndQueued(out *wire.Output, reply wire.Mark, err *wire.Error) *wire.Error {
	if err != nil {
		out.Error(err)
	}
	if refusal := out.ErrorSince(reply); refusal != nil && refusal.Code == wire.Guarded {
		return refusal
	}
	return nil
}
