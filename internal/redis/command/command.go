// Package command gives the commands on keys their meaning. Each is a pure function from
// its arguments and a transaction to a reply; sockets, routing and waiting are elsewhere.
package command

import (
	"bytes"
	"iter"
	"slices"
	"strings"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/participant"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// Body is something that runs atomically on the keys of one slot.
type Body interface {
	// Exec writes one reply, or else returns an error having written and changed nothing.
	// It may be called again, with a fresh transaction.
	Exec(tx *kv.Txn, out *wire.Output) *wire.Error
}

// Args is a request, with the command's name first.
type Args = [][]byte

// Spec describes a command.
type Spec struct {
	Name string
	// Arity counts the arguments, with the name. A negative one is a minimum.
	Arity  int
	Writes bool
	Keys   Keys

	exec func(tx *kv.Txn, args Args, out *wire.Output) *wire.Error
}

// Keys says where a command's keys are, in the terms of COMMAND: a negative Last counts from
// the end. A command without keys has First zero.
type Keys struct {
	First, Last, Step int
	// Counted means that the argument before First says how many keys there are.
	Counted bool
	// more says where the other keys are, if only parsing can find them. Clients route by the first alone.
	more moreKeys
}

var (
	oneKey  = Keys{First: 1, Last: 1, Step: 1}
	twoKeys = Keys{First: 1, Last: 2, Step: 1}
	allKeys = Keys{First: 1, Last: -1, Step: 1}
	pairs   = Keys{First: 1, Last: -1, Step: 2}
)

const reads, writes = false, true

// All lists the commands of this package.
var All = []*Spec{
	{"get", 2, reads, oneKey, oneValue.read},
	{"mget", -2, reads, allKeys, values.read},
	{"exists", -2, reads, allKeys, exists},
	{"strlen", 2, reads, oneKey, strlen},
	{"type", 2, reads, oneKey, typeOf},
	{"ttl", 2, reads, oneKey, ttl(second)},
	{"pttl", 2, reads, oneKey, ttl(millisecond)},
	{"expiretime", 2, reads, oneKey, expiretime(second)},
	{"pexpiretime", 2, reads, oneKey, expiretime(millisecond)},
	{"touch", -2, reads, allKeys, exists},

	{"set", -3, writes, oneKey, set},
	{"setnx", 3, writes, oneKey, msetnx},
	{"setex", 4, writes, oneKey, setex(inSeconds)},
	{"psetex", 4, writes, oneKey, setex(inMilliseconds)},
	{"getset", 3, writes, oneKey, getset},
	{"mset", -3, writes, pairs, mset},
	{"msetnx", -3, writes, pairs, msetnx},
	{"msetex", -4, writes, Keys{First: 2, Last: 2, Step: 2, Counted: true}, msetex},

	{"del", -2, writes, allKeys, del},
	{"unlink", -2, writes, allKeys, del},
	{"getdel", 2, writes, oneKey, getdel},
	{"delifeq", 3, writes, oneKey, delifeq},
	{"delex", -2, writes, oneKey, delex},

	{"expire", -3, writes, oneKey, expire(inSeconds)},
	{"pexpire", -3, writes, oneKey, expire(inMilliseconds)},
	{"expireat", -3, writes, oneKey, expire(atSecond)},
	{"pexpireat", -3, writes, oneKey, expire(atMillisecond)},
	{"persist", 2, writes, oneKey, persist},
	{"getex", -2, writes, oneKey, getex},

	{"rename", 3, writes, twoKeys, rename},
	{"renamenx", 3, writes, twoKeys, renamenx},
	{"copy", -3, writes, twoKeys, copyKey},

	{"getrange", 4, reads, oneKey, getrange},
	{"substr", 4, reads, oneKey, getrange},
	{"setrange", 4, writes, oneKey, setrange},
	{"append", 3, writes, oneKey, appendTo},

	{"getbit", 3, reads, oneKey, getbit},
	{"bitcount", -2, reads, oneKey, bitcount},
	{"bitpos", -3, reads, oneKey, bitpos},
	{"bitfield_ro", -2, reads, oneKey, bitfield(reads)},
	{"setbit", 4, writes, oneKey, setbit},
	{"bitfield", -2, writes, oneKey, bitfield(writes)},
	{"bitop", -4, writes, Keys{First: 2, Last: -1, Step: 1}, bitop},

	{"incr", 2, writes, oneKey, count(+1)},
	{"decr", 2, writes, oneKey, count(-1)},
	{"incrby", 3, writes, oneKey, count(+1)},
	{"decrby", 3, writes, oneKey, count(-1)},
	{"incrbyfloat", 3, writes, oneKey, incrbyfloat},

	{"cas.get", -2, reads, allKeys, ValuesAndVersions.read},
	// Stopping three from the end finds the same keys with and without "PX ms".
	{"cas.set", -4, writes, Keys{First: 1, Last: -3, Step: 3}, casSet},
	{"cas.del", -3, writes, Keys{First: 1, Last: -2, Step: 2}, casDel},

	{"once", -3, writes, firstKeyAnd(inCommand), once},
	{"cas.do", -4, writes, firstKeyAnd(inRequest), casDo},
	Cancel,

	{"pool.get", -2, reads, oneKey, poolGet},
	{"pool.set", 3, writes, oneKey, poolSet},
	{"pool.take", -4, writes, twoKeys, poolTake},

	{basket.OpenCommand, -3, reads, firstKeyAnd(inPart), open},
	{basket.KeepCommand, 3, reads, oneKey, atHome(participant.Keep)},
	{basket.CloseCommand, 3, reads, oneKey, atHome(participant.Close)},
	{basket.RenewCommand, 3, reads, oneKey, renew},
	{basket.LeaveCommand, 3, reads, oneKey, ofPart(participant.Leave)},
	{basket.DischargeCommand, 3, reads, oneKey, ofPart(participant.DischargePart)},
	{basket.PositionCommand, 2, reads, oneKey, position},
	{basket.LookCommand, -5, reads, firstKeyAnd(inPart), inSlot(participant.Look)},
	{basket.CheckCommand, -5, reads, firstKeyAnd(inPart), inSlot(participant.Check)},
	{basket.PrepareCommand, -3, writes, firstKeyAnd(inPart), inSlot(participant.Prepare)},
	{basket.DecideCommand, -3, writes, firstKeyAnd(inPart), decide},
	{basket.ApplyCommand, 3, writes, oneKey, apply},
	{basket.ReleaseCommand, 3, writes, oneKey, release},
	{basket.ForgetCommand, 3, reads, oneKey, atHome(participant.Forget)},

	{"ping", -1, reads, Keys{}, ping},
	{"echo", 2, reads, Keys{}, ping},
	Unwatch,
}

// Errors that more than one command gives.
var (
	ErrSyntax    = wire.Errorf(wire.Err, "syntax error")
	ErrInteger   = wire.Errorf(wire.Err, "value is not an integer or out of range")
	ErrCrossSlot = wire.Errorf(wire.CrossSlot, "Keys in request don't hash to the same slot; give them one tag, as in {row7}:a and {row7}:b")

	errKeySize   = wire.Errorf(wire.Err, "a key may hold at most %d bytes", table.MaxKeyBytes)
	errKeyName   = wire.Errorf(wire.Err, "Tutti keeps that key's name for itself; use another")
	errValueSize = wire.Errorf(wire.Err, "a value may hold at most %d bytes", table.MaxValueBytes)
	errManyKeys  = wire.Errorf(wire.Err, "a command may name at most %d keys", MaxKeys)
	errKeyCount  = wire.Errorf(wire.Err, "invalid numkeys value")
)

// ErrArity is the reply to the wrong number of arguments.
func ErrArity[S string | []byte](name S) *wire.Error {
	return wire.Errorf(wire.Err, "wrong number of arguments for '%s' command", strings.ToLower(string(name)))
}

// Accepts reports whether n arguments suit the command.
func (s *Spec) Accepts(n int) bool { return n == s.Arity || s.Arity < 0 && n >= -s.Arity }

// Call is a command with arguments that it Accepts.
type Call struct {
	Spec *Spec
	Args Args
}

// MaxKeys bounds the keys that one atomic step may name, and so the time for which it holds a lock.
const MaxKeys = 4096

// NoSlot is the slot of a call without keys, which can run without a transaction.
const NoSlot = -1

// Slot checks the sizes of the arguments, and returns the one slot of all the keys.
func (c *Call) Slot() (int, *wire.Error) {
	if c.Spec.Keys.First == 0 {
		return NoSlot, nil
	}
	for _, arg := range c.Args {
		if len(arg) > table.MaxValueBytes {
			return NoSlot, errValueSize
		}
	}
	if len(c.Args) > MaxKeys && c.KeyCount() > MaxKeys {
		return NoSlot, errManyKeys
	}
	var more Args
	if c.Spec.Keys.more != nowhere {
		var err *wire.Error
		if more, err = c.moreKeys(); err != nil {
			return NoSlot, err
		}
	}
	found := NoSlot
	var tagged []byte
	for key := range c.keysAnd(more) {
		if len(key) > table.MaxKeyBytes {
			return NoSlot, errKeySize
		}
		if table.IsReserved(key) {
			return NoSlot, errKeyName
		}
		if len(tagged) > 0 && bytes.HasPrefix(key, tagged) {
			continue
		}
		s, start := slot.OfTagged(key)
		if found != NoSlot && s != found {
			return NoSlot, ErrCrossSlot
		}
		found, tagged = s, start
	}
	if found == NoSlot {
		return NoSlot, errKeyCount
	}
	return found, nil
}

// KeyCount returns how many keys Keys yields.
func (c *Call) KeyCount() int {
	k := c.Spec.Keys
	last := k.last(c.Args)
	if k.First == 0 || last < k.First {
		return 0
	}
	return (last-k.First)/k.Step + 1 + len(c.parsedKeys())
}

// Keys yields the keys that the call names.
func (c *Call) Keys() iter.Seq[[]byte] { return c.keysAnd(nil) }

// keysAnd is Keys, for a caller that may have the result of parsedKeys already.
func (c *Call) keysAnd(more Args) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		k := c.Spec.Keys
		for i, last := k.First, k.last(c.Args); i > 0 && i <= last; i += k.Step {
			if !yield(c.Args[i]) {
				return
			}
		}
		rest := more
		if k.more != nowhere && rest == nil {
			rest = c.parsedKeys()
		}
		for _, key := range rest {
			if !yield(key) {
				return
			}
		}
	}
}

// last returns the last argument that can be a key, or zero if the count is impossible.
func (k Keys) last(args Args) int {
	switch {
	case k.Counted:
		n, ok := wire.ParseInt(args[k.First-1])
		if !ok || n < 1 || n > int64((len(args)-k.First)/k.Step) {
			return 0
		}
		return k.First + int(n-1)*k.Step
	case k.Last < 0:
		return len(args) + k.Last
	}
	return k.Last
}

// Exec implements Body, once Slot has accepted the call.
func (c *Call) Exec(tx *kv.Txn, out *wire.Output) *wire.Error {
	if tx == nil {
		return c.Spec.exec(tx, c.Args, out)
	}
	start, before := out.Mark(), tx.Save()
	err := c.Spec.exec(tx, c.Args, out)
	if refusal := tx.TakeRefusal(); refusal != nil {
		tx.RollBack(before)
		out.Rewind(start)
		return errorOf(refusal)
	}
	return err
}

func errorOf(err error) *wire.Error {
	if err == nil {
		return nil
	}
	return wire.Refusal(err.Error())
}

// CopyFrom makes c a copy of a call whose arguments are about to be overwritten. It reuses
// c's list of arguments, and returns the buffer that now holds their bytes.
func (c *Call) CopyFrom(from *Call, buffer []byte) []byte {
	buffer = slices.Grow(buffer[:0], from.Bytes())
	c.Spec, c.Args = from.Spec, slices.Grow(c.Args[:0], len(from.Args))
	for _, arg := range from.Args {
		buffer = append(buffer, arg...)
		c.Args = append(c.Args, buffer[len(buffer)-len(arg):len(buffer):len(buffer)])
	}
	return buffer
}

// Cost bounds the memory that a copy of the call and its reply take.
func (c *Call) Cost() int {
	const perArg = 64 + wire.MaxCopy
	return c.Bytes() + perArg*len(c.Args)
}

// Bytes returns the length of all the arguments.
func (c *Call) Bytes() (n int) {
	for _, arg := range c.Args {
		n += len(arg)
	}
	return n
}

func ping(_ *kv.Txn, args Args, out *wire.Output) *wire.Error {
	switch len(args) {
	case 1:
		out.Status("PONG")
	case 2:
		out.Bulk(args[1])
	default:
		return ErrArity(args[0])
	}
	return nil
}

// ErrSubcommand is the reply to a subcommand that is unknown, or has the wrong arguments.
func ErrSubcommand(args Args) *wire.Error {
	return wire.Errorf(wire.Err, "unknown subcommand or wrong number of arguments: Tutti does not support '%.64s %.64s' in this form", args[0], args[1])
}
