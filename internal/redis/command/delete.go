package command

import (
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/wire"
)

func del(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	var n int64
	for _, key := range args[1:] {
		if tx.Delete(key) {
			n++
		}
	}
	out.Int(n)
	return nil
}

func getdel(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	oneValue.read(tx, args[:2], out)
	tx.Delete(args[1])
	return nil
}

func delifeq(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	out.Flag(condition{ifEqual, args[2]}.delete(tx, args[1]))
	return nil
}

func delex(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	if len(args) != 2 && len(args) != 4 {
		return ErrArity(args[0])
	}
	o, err := parseOptions(args[2:])
	if err != nil {
		return err
	}
	if len(args) == 4 && o.test < ifEqual {
		return ErrSyntax
	}
	out.Flag(o.delete(tx, args[1]))
	return nil
}

func (c condition) delete(tx *kv.Txn, key []byte) bool {
	return c.holds(tx.Get(key)) && tx.On(c.terms(tx, key)).Delete(key)
}
