package command

import (
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/wire"
)

func exists(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	var n int64
	for _, key := range args[1:] {
		if _, ok := tx.GetValue(key); ok {
			n++
		}
	}
	out.Int(n)
	return nil
}

func strlen(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	e, _ := tx.GetValue(args[1])
	out.Int(int64(len(e.Value)))
	return nil
}

func typeOf(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	if _, ok := tx.GetValue(args[1]); ok {
		out.Status("string")
	} else {
		out.Status("none")
	}
	return nil
}

func value(out *wire.Output, e table.Entry, present bool) {
	if present {
		out.Value(e.Value)
	} else {
		out.Null()
	}
}
