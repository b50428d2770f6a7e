package command

import (
	"bytes"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// These commands hand a timer to another key. It is the very same timer, so the new key ends with the
// rest of its group, and not before.

var (
	errNoKey    = wire.Errorf(wire.Err, "no such key")
	errSameKey  = wire.Errorf(wire.Err, "source and destination objects are the same")
	errDatabase = wire.Errorf(wire.Err, "DB index is out of range")
)

// move reports whether the key went to its new name.
func move(tx *kv.Txn, from, to []byte, c condition) (bool, *wire.Error) {
	e, present := tx.Get(from)
	if !present {
		return false, errNoKey
	}
	if bytes.Equal(from, to) || !c.holds(tx.Get(to)) {
		tx.Forgo(len(e.Value))
		return false, nil
	}
	tx.Delete(from)
	tx.Replace(to, e.Value, e)
	return true, nil
}

func rename(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	_, err := move(tx, args[1], args[2], condition{test: always})
	if err == nil {
		out.OK()
	}
	return err
}

func renamenx(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	moved, err := move(tx, args[1], args[2], condition{test: ifAbsent})
	if err == nil {
		out.Flag(moved)
	}
	return err
}

func copyKey(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	destination := condition{test: ifAbsent}
	for rest := args[3:]; len(rest) > 0; rest = rest[1:] {
		switch {
		case wire.Is(rest[0], "replace"):
			destination.test = always
		case wire.Is(rest[0], "db") && len(rest) > 1:
			rest = rest[1:]
			database, ok := wire.ParseInt(rest[0])
			if !ok {
				return ErrInteger
			}
			if database != 0 {
				return errDatabase
			}
		default:
			return ErrSyntax
		}
	}
	if bytes.Equal(args[1], args[2]) {
		return errSameKey
	}
	e, present := tx.Get(args[1])
	copies := present && destination.holds(tx.Get(args[2]))
	if !copies {
		tx.Forgo(len(e.Value))
	} else if tx.Replace(args[2], e.Value, e); e.Guarded {
		tx.Guard(args[2]) // The copy of a sale is a sale.
	}
	out.Flag(copies)
	return nil
}
