package command

import (
	"bytes"
	"math"
	"strconv"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/wire"
)

var (
	errDigest    = wire.Errorf(wire.Err, "Tutti does not support IFDEQ or IFDNE; use IFEQ, IFNE or the CAS commands")
	errOverflow  = wire.Errorf(wire.Err, "increment or decrement would overflow")
	errDecrement = wire.Errorf(wire.Err, "decrement would overflow")
)

// condition is what a key must be like for a write to go ahead.
type condition struct {
	test    test
	operand []byte
}

type test uint8

const (
	always test = iota
	ifAbsent
	ifPresent
	ifEqual
	ifUnequal
)

func (c condition) holds(e table.Entry, present bool) bool {
	switch c.test {
	case ifAbsent, ifPresent:
		return present == (c.test == ifPresent)
	case ifEqual, ifUnequal:
		return (present && bytes.Equal(e.Value, c.operand)) == (c.test == ifEqual)
	}
	return true
}

// terms returns those of a write whose condition holds. Only IFEQ names what the write replaces.
func (c condition) terms(tx *kv.Txn, key []byte) kv.Terms {
	if c.test == ifEqual {
		return tx.TermsByValue(key)
	}
	return kv.Blind
}

// options are what may follow the values in SET, and in its relatives.
type options struct {
	condition
	get      bool
	lifetime lifetime
	amount   []byte // of the lifetime
}

// parseOptions follows Redis: an option may be repeated, but not contradicted.
func parseOptions(args Args) (o options, err *wire.Error) {
	var word wire.Word
	for ; len(args) > 0; args = args[1:] {
		test, life := o.test, o.lifetime
		var operand *[]byte
		switch string(word.Lower(args[0])) {
		case "get":
			o.get = true
		case "nx":
			test = ifAbsent
		case "xx":
			test = ifPresent
		case "ifeq":
			test, operand = ifEqual, &o.operand
		case "ifne":
			test, operand = ifUnequal, &o.operand
		case "ex":
			life, operand = inSeconds, &o.amount
		case "px":
			life, operand = inMilliseconds, &o.amount
		case "exat":
			life, operand = atSecond, &o.amount
		case "pxat":
			life, operand = atMillisecond, &o.amount
		case "keepttl":
			life = asBefore
		case "ifdeq", "ifdne":
			return o, errDigest
		default:
			return o, ErrSyntax
		}
		if o.test != always && o.test != test || o.lifetime != forever && o.lifetime != life {
			return o, ErrSyntax
		}
		o.test, o.lifetime = test, life
		if operand != nil {
			if args = args[1:]; len(args) == 0 {
				return o, ErrSyntax
			}
			*operand = args[0]
		}
	}
	return o, nil
}

// store sets every key of a list of keys and values if the condition holds for them all.
func (o *options) store(tx *kv.Txn, name []byte, pairs Args) (stored bool, err *wire.Error) {
	expiry, err := o.lifetime.expiry(tx, name, o.amount)
	if err != nil {
		return false, err
	}
	for i := 0; o.test != always && i < len(pairs); i += 2 {
		if !o.holds(tx.Get(pairs[i])) {
			return false, nil
		}
	}
	for i := 0; i < len(pairs); i += 2 {
		if terms := o.terms(tx, pairs[i]); o.lifetime == asBefore {
			old, _ := tx.Get(pairs[i])
			tx.On(terms).Replace(pairs[i], pairs[i+1], old)
		} else {
			put(tx, terms, pairs[i], pairs[i+1], expiry)
		}
	}
	return true, nil
}

func set(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	o, err := parseOptions(args[3:])
	if err != nil {
		return err
	}
	var old table.Entry
	var present bool
	if o.get {
		old, present = tx.Get(args[1])
	}
	switch stored, err := o.store(tx, args[0], args[1:3]); {
	case err != nil:
		return err
	case o.get:
		value(out, old, present)
	case stored:
		out.OK()
	default:
		out.Null()
	}
	return nil
}

func setex(life lifetime) func(*kv.Txn, Args, *wire.Output) *wire.Error {
	return func(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
		expiry, err := life.expiry(tx, args[0], args[2])
		if err == nil {
			put(tx, kv.Blind, args[1], args[3], expiry)
			out.OK()
		}
		return err
	}
}

func getset(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	oneValue.read(tx, args[:2], out)
	tx.Set(args[1], args[2], 0)
	return nil
}

func mset(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	if len(args)%2 == 0 {
		return ErrArity(args[0])
	}
	for i := 1; i < len(args); i += 2 {
		tx.Set(args[i], args[i+1], 0)
	}
	out.OK()
	return nil
}

func msetnx(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	if len(args)%2 == 0 {
		return ErrArity(args[0])
	}
	o := options{condition: condition{test: ifAbsent}}
	return o.storeAll(tx, args[0], args[1:], out)
}

func msetex(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	keys, _ := wire.ParseInt(args[1]) // checked by Slot
	end := 2 + 2*keys
	o, err := parseOptions(args[end:])
	if err != nil {
		return err
	}
	if o.get || o.test >= ifEqual {
		return ErrSyntax
	}
	return o.storeAll(tx, args[0], args[2:end], out)
}

func (o *options) storeAll(tx *kv.Txn, name []byte, pairs Args, out *wire.Output) *wire.Error {
	stored, err := o.store(tx, name, pairs)
	if err == nil {
		out.Flag(stored)
	}
	return err
}

// count makes INCR and INCRBY, or with a negative sign DECR and DECRBY.
func count(sign int64) func(*kv.Txn, Args, *wire.Output) *wire.Error {
	return func(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
		step, ok := int64(1), true
		if len(args) == 3 {
			if step, ok = wire.ParseInt(args[2]); !ok {
				return ErrInteger
			}
		}
		if sign < 0 && step == math.MinInt64 {
			return errDecrement
		}
		step *= sign
		var n int64
		old, present := tx.Get(args[1])
		if present {
			if n, ok = wire.ParseInt(old.Value); !ok {
				return ErrInteger
			}
		}
		if (n+step < n) != (step < 0) {
			return errOverflow
		}
		tx.Replace(args[1], strconv.AppendInt(nil, n+step, 10), old)
		out.Int(n + step)
		return nil
	}
}
