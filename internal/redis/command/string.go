package command

import (
	"slices"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// A stored value never changes, so a command that edits part of one makes a new value, and a short
// request can cause much work. Each such command first pays for the bytes that it will go through.

// ErrWork fails a whole request, also if that is a transaction.
var ErrWork = errorOf(kv.ErrOverspent)

var (
	errOffset  = wire.Errorf(wire.Err, "offset is out of range")
	errTooLong = wire.Errorf(wire.Err, "string exceeds maximum allowed size (a value may hold at most %d bytes)", table.MaxValueBytes)
)

// editable returns a copy of a value, padded with zeros to at least the given length.
func editable(tx *kv.Txn, value []byte, length int64) ([]byte, *wire.Error) {
	if length > table.MaxValueBytes {
		return nil, errTooLong
	}
	size := max(len(value), int(length))
	if !tx.Spend(size) {
		return nil, ErrWork
	}
	edited := make([]byte, size)
	copy(edited, value)
	return edited, nil
}

// overwrite writes part into a key's value at an offset, keeps its timer, and replies with its length.
func overwrite(tx *kv.Txn, key []byte, old table.Entry, offset int64, part []byte, out *wire.Output) *wire.Error {
	if offset > table.MaxValueBytes {
		return errTooLong
	}
	edited, err := editable(tx, old.Value, offset+int64(len(part)))
	if err != nil {
		return err
	}
	copy(edited[offset:], part)
	tx.Replace(key, edited, old)
	out.Int(int64(len(edited)))
	return nil
}

func appendTo(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	old, _ := tx.Get(args[1])
	return overwrite(tx, args[1], old, int64(len(old.Value)), args[2], out)
}

func setrange(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	offset, ok := wire.ParseInt(args[2])
	if !ok {
		return ErrInteger
	}
	if offset < 0 {
		return errOffset
	}
	old, _ := tx.Get(args[1])
	if len(args[3]) == 0 {
		out.Int(int64(len(old.Value)))
		return nil
	}
	return overwrite(tx, args[1], old, offset, args[3], out)
}

// span is a range of positions that includes both ends. As a client gives it, a negative position
// counts from the end.
type span struct{ first, last int64 }

func parseSpan(first, last []byte) (span, *wire.Error) {
	from, fromOK := wire.ParseInt(first)
	to, toOK := wire.ParseInt(last)
	if !fromOK || !toOK {
		return span{}, ErrInteger
	}
	return span{from, to}, nil
}

func (s span) isEmpty() bool { return s.first > s.last }

// isBackwards reports whether a span is empty although within might move both its ends to the start.
func (s span) isBackwards() bool { return s.first < 0 && s.isEmpty() }

// within returns the span's positions in something of the given length.
func (s span) within(length int64) span {
	resolve := func(position int64) int64 {
		if position < 0 {
			return max(position+length, 0)
		}
		return position
	}
	return span{resolve(s.first), min(resolve(s.last), length-1)}
}

func getrange(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	asked, err := parseSpan(args[2], args[3])
	if err != nil {
		return err
	}
	e, _ := tx.Get(args[1])
	found := asked.within(int64(len(e.Value)))
	if asked.isBackwards() || found.isEmpty() {
		out.Text("")
		return nil
	}
	part := e.Value[found.first : found.last+1]
	if 2*len(part) < len(e.Value) {
		// A reply that referred to the value would keep all of it alive, and be charged for only a part.
		if !tx.Spend(len(part)) {
			return ErrWork
		}
		part = slices.Clone(part)
	}
	out.Value(part)
	return nil
}

func getex(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	isPersist := func(arg []byte) bool { return wire.Is(arg, "persist") }
	persists := len(args) > 2 && !slices.ContainsFunc(args[2:], func(arg []byte) bool { return !isPersist(arg) })
	var o options
	if !persists {
		var err *wire.Error
		o, err = parseOptions(args[2:])
		if err != nil || o.get || o.test != always || o.lifetime == asBefore {
			return ErrSyntax
		}
	}
	e, present := tx.Get(args[1])
	if !present {
		out.Null()
		return nil
	}
	expiry, err := o.lifetime.expiry(tx, args[0], o.amount)
	if err != nil {
		return err
	}
	clearsTimer := persists && e.Expiry != 0
	if expiry != 0 || clearsTimer {
		put(tx, kv.Blind, args[1], e.Value, expiry)
	}
	out.Value(e.Value)
	return nil
}
