package command

import (
	"bytes"
	"math"
	"strconv"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// Timers count in microseconds.
const (
	millisecond int64 = 1000
	second            = 1000 * millisecond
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
func (l lifetime) expiry(tx *kv.Txn, name, amount []byte) (table.Timer, *wire.Error) {
	if l == forever || l == asBefore {
		return 0, nil
	}
	return l.end(tx, name, amount, true)
}

// end returns the timer that an amount stands for. It is never zero, which means no expiry.
func (l lifetime) end(tx *kv.Txn, name, amount []byte, positive bool) (table.Timer, *wire.Error) {
	n, ok := wire.ParseInt(amount)
	if !ok {
		return 0, ErrInteger
	}
	unit := millisecond
	if l == inSeconds || l == atSecond {
		unit = second
	}
	isDuration, most := l == inSeconds || l == inMilliseconds, table.LatestEnd/unit
	// Redis refuses only a time that overflows its count of milliseconds since 1970.
	var start int64
	if isDuration && n > most {
		start = int64(tx.Now()) / millisecond
	}
	scale := unit / millisecond
	if n > (math.MaxInt64-start)/scale || n < math.MinInt64/scale || positive && n <= 0 {
		return 0, wire.Errorf(wire.Err, "invalid expire time in '%s' command", bytes.ToLower(name))
	}
	microseconds := min(max(n, 0), most) * unit
	if isDuration {
		return tx.After(microseconds), nil
	}
	return table.Date(table.Wall(microseconds)), nil
}

// put sets a key, or deletes it if its time has already come. Stored, it could come back to
// life under a leader whose clock is a little behind.
func put(tx *kv.Txn, terms kv.Terms, key, value []byte, expiry table.Timer) {
	if expiry != 0 && tx.Left(expiry) <= 0 {
		tx.On(terms).Delete(key)
	} else {
		tx.On(terms).Set(key, value, expiry)
	}
}

func ttl(unit int64) func(*kv.Txn, Args, *wire.Output) *wire.Error {
	return tellTimer(unit, func(tx *kv.Txn, t table.Timer) int64 { return max(tx.Left(t), 0) })
}

func expiretime(unit int64) func(*kv.Txn, Args, *wire.Output) *wire.Error {
	return tellTimer(unit, func(tx *kv.Txn, t table.Timer) int64 { return int64(tx.EndsAt(t)) })
}

func tellTimer(unit int64, microseconds func(*kv.Txn, table.Timer) int64) func(*kv.Txn, Args, *wire.Output) *wire.Error {
	return func(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
		switch e, ok := tx.Get(args[1]); {
		case !ok:
			out.Int(-2)
		case e.Expiry == 0:
			out.Int(-1)
		default:
			out.Int((microseconds(tx, e.Expiry) + unit/2) / unit)
		}
		return nil
	}
}

// WriteTime writes the reply to TIME.
func WriteTime(out *wire.Output, now table.Wall) {
	out.Array(2)
	out.Text(strconv.FormatInt(int64(now)/second, 10))
	out.Text(strconv.FormatInt(int64(now)%second, 10))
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

func (o expireOptions) allow(tx *kv.Txn, old, next table.Timer) bool {
	if old == 0 {
		return !o.xx && !o.gt
	}
	return !o.nx && (!o.gt || tx.Compare(next, old) > 0) && (!o.lt || tx.Compare(next, old) < 0)
}

func (o expireOptions) terms() kv.Terms {
	if o.xx {
		return kv.Retiming
	}
	return kv.Blind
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
		if ok = ok && o.allow(tx, e.Expiry, end); ok {
			put(tx, o.terms(), args[1], e.Value, end)
		}
		out.Flag(ok)
		return nil
	}
}

func persist(tx *kv.Txn, args Args, out *wire.Output) *wire.Error {
	e, _ := tx.Get(args[1])
	if e.Expiry != 0 {
		tx.On(kv.Retiming).Set(args[1], e.Value, 0)
	}
	out.Flag(e.Expiry != 0)
	return nil
}

// LongestWait keeps times from overflowing. A longer wait is refused.
const LongestWait = 365 * 24 * time.Hour

// ParseWait reads the milliseconds for which a command is to wait.
func ParseWait(arg []byte) (time.Duration, *wire.Error) {
	ms, ok := wire.ParseInt(arg)
	if !ok || ms < 0 || ms > LongestWait.Milliseconds() {
		return 0, wire.Errorf(wire.Err, "the time to wait must be from 0 to %d milliseconds", LongestWait.Milliseconds())
	}
	return time.Duration(ms) * time.Millisecond, nil
}
