package command

import (
	"bytes"
	"math"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/redis/wire"
)

const (
	millisecond kv.Wall = 1000
	second              = 1000 * millisecond
	// latestEnd is in the year 293,000 or so, and stands for any later time that Redis accepts. It leaves
	// room to add the skew allowance.
	latestEnd kv.Wall = 9_200_000_000_000_000_000
)

// lifetime is one of the ways to say when a key ends.
type lifetime uint8

const (
	forever lifetime = iota
	asBefore
	inSeconds
	inMilliseconds
	atSecond
	atMillisecond
)

// expiry returns when a new value ends, or zero if the lifetime has no amount.
func (l lifetime) expiry(tx *kv.Txn, name, amount []byte) (kv.Wall, *wire.Error) {
	if l == forever || l == asBefore {
		return 0, nil
	}
	return l.end(tx, name, amount, true)
}

// end returns the time that an amount stands for. It is never zero, which means no expiry.
func (l lifetime) end(tx *kv.Txn, name, amount []byte, positive bool) (kv.Wall, *wire.Error) {
	n, ok := wire.ParseInt(amount)
	if !ok {
		return 0, ErrInteger
	}
	unit := millisecond
	if l == inSeconds || l == atSecond {
		unit = second
	}
	var start kv.Wall
	if l == inSeconds || l == inMilliseconds {
		start = tx.Now()
	}
	// Redis refuses only a time that overflows its count of milliseconds.
	scale := int64(unit / millisecond)
	overflows := n > (math.MaxInt64-int64(start/millisecond))/scale || n < math.MinInt64/scale
	tooSoon := positive && n <= 0
	switch {
	case overflows || tooSoon:
		return 0, wire.Errorf(wire.Err, "invalid expire time in '%s' command", bytes.ToLower(name))
	case n > int64((latestEnd-start)/unit):
		return latestEnd, nil
	case n <= -int64(start/unit)-1:
		return 1, nil
	}
	return max(start+kv.Wall(n)*unit, 1), nil
}

// put sets a key, or deletes it if its time has already come. Stored, it could come back to
// life in the skew allowance that the next leader gives.
func put(tx *kv.Txn, key, value []byte, expiry kv.Wall) {
	if expiry != 0 && expiry <= tx.Now() {
		tx.Delete(key)
	} else {
		tx.Set(key, value, expiry)
	}
}

func ttl(unit kv.Wall) func(*kv.Txn, Args, *wire.Output) *wire.Error {
	return func(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
		switch e, ok := tx.Get(args[1]); {
		case !ok:
			out.Int(-2)
		case e.Expiry == 0:
			out.Int(-1)
		default:
			// A key in its skew allowance has no time left, but is still there.
			out.Int(int64((max(e.ExpiresAt()-tx.Now(), 0) + unit/2) / unit))
		}
		return nil
	}
}

func expiretime(unit kv.Wall) func(*kv.Txn, Args, *wire.Output) *wire.Error {
	return func(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
		switch e, ok := tx.Get(args[1]); {
		case !ok:
			out.Int(-2)
		case e.Expiry == 0:
			out.Int(-1)
		default:
			out.Int(int64((e.ExpiresAt() + unit/2) / unit))
		}
		return nil
	}
}

// expireOptions are the conditions that EXPIRE takes.
type expireOptions struct{ nx, xx, gt, lt bool }

func parseExpireOptions(args Args) (o expireOptions, err *wire.Error) {
	var word wire.Word
	for _, arg := range args {
		switch string(word.Lower(arg)) {
		case "nx":
			o.nx = true
		case "xx":
			o.xx = true
		case "gt":
			o.gt = true
		case "lt":
			o.lt = true
		default:
			return o, wire.Errorf(wire.Err, "Unsupported option %.64s", arg)
		}
	}
	switch {
	case o.nx && (o.xx || o.gt || o.lt):
		err = wire.Errorf(wire.Err, "NX and XX, GT or LT options at the same time are not compatible")
	case o.gt && o.lt:
		err = wire.Errorf(wire.Err, "GT and LT options at the same time are not compatible")
	}
	return o, err
}

func (o expireOptions) allow(old, next kv.Wall) bool {
	if old == 0 {
		return !o.xx && !o.gt
	}
	return !o.nx && (!o.gt || next > old) && (!o.lt || next < old)
}

func expire(life lifetime) func(*kv.Txn, Args, *wire.Output) *wire.Error {
	return func(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
		o, err := parseExpireOptions(args[3:])
		if err != nil {
			return err
		}
		end, err := life.end(tx, args[0], args[2], false)
		if err != nil {
			return err
		}
		e, ok := tx.Get(args[1])
		if ok = ok && o.allow(e.ExpiresAt(), end); ok {
			put(tx, args[1], e.Value, end)
		}
		out.Flag(ok)
		return nil
	}
}

func persist(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	e, _ := tx.Get(args[1])
	if e.Expiry != 0 {
		tx.Set(args[1], e.Value, 0)
	}
	out.Flag(e.Expiry != 0)
	return nil
}
