package command

import (
	"bytes"

	"github.com/brightgate/tutti/internal/kv"
	"github.com/brightgate/tutti/internal/resp/wire"
)

// Watch is the body of WATCH. Running it notes how its keys stand.
type Watch struct {
	keys   Args
	stamps []kv.Seq
}

// NewWatch returns a watch on copies of the keys.
func NewWatch(keys Args) *Watch {
	w := &Watch{stamps: make([]kv.Seq, len(keys))}
	for _, key := range keys {
		w.keys = append(w.keys, bytes.Clone(key))
	}
	return w
}

// Exec implements Body.
func (w *Watch) Exec(tx *kv.Txn, out *wire.Output) *wire.Error {
	for i, key := range w.keys {
		w.stamps[i] = tx.Stamp(key)
	}
	out.OK()
	return nil
}

func (w *Watch) intact(tx *kv.Txn) bool {
	for i, key := range w.keys {
		if tx.Stamp(key) != w.stamps[i] {
			return false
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
	for _, w := range t.Watches {
		if !w.intact(tx) {
			out.NullArray()
			return nil
		}
	}
	out.Array(len(t.Calls))
	for i := range t.Calls {
		if err := t.Calls[i].Exec(tx, out); err != nil {
			out.Error(err)
		}
	}
	return nil
}
