package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/lab/history"
)

// Command is a request, with what it means to the checker.
type Command struct {
	// name is what the history calls it, if not its first word.
	name string
	args []string
	// request is the key that names a ONCE or a CAS.DO.
	request string
	// route, if it is set, says where to send it in place of the first of keys.
	route string
	keys  []history.Access
	// guards is set for CAS.SET, CAS.DO and POOL.TAKE.
	guards bool
	// blind is as in history.Op.
	blind bool
	// read fills in op from a reply that is not an error, and reports whether it had the right shape.
	read func(op *history.Op, reply any) bool
	// expected gives the meaning of errors that start with its keys, for a command that invites them.
	expected map[string]history.Outcome
}

// Args returns the words of the request.
func (c Command) Args() []string { return c.args }

// Begin returns the record of the command as it is sent.
func (c Command) Begin(who int, now time.Duration) *history.Op {
	home := slot.Of(cmp.Or(c.request, c.keys[0].Key))
	return &history.Op{Client: who, Command: cmp.Or(c.name, c.args[0]), Request: c.request, Guards: c.guards, Keys: slices.Clone(c.keys), Start: now,
		Blind: c.blind, Cancels: c.args[0] == "CAS.CANCEL", Spans: slices.ContainsFunc(c.keys, func(a history.Access) bool { return slot.Of(a.Key) != home })}
}

// Finish completes the record, given what client.Do would return. It reports whether that is as documented.
func (c Command) Finish(op *history.Op, now time.Duration, reply any, err error) (wellFormed bool) {
	op.End = now
	if err != nil {
		op.Outcome, wellFormed = c.outcomeOf(err)
		op.Error, op.Barred, op.Cancelled = err.Error(), errors.Is(err, client.ErrGuarded), errors.Is(err, client.ErrRequestCancelled)
	} else if wellFormed = c.read(op, reply); !wellFormed {
		op.Outcome, op.Error = history.Abandoned, fmt.Sprintf("%#v", reply)
		op.Keys = slices.Clone(c.keys)
	} else if c.request != "" {
		op.Reply = strings.Replace(fmt.Sprint(reply), "[<nil>]", "<nil>", 1) // CAS.CANCEL wraps a null.
	}
	return wellFormed
}

// Seat is a key with the version that it must have.
type Seat struct {
	Key     string
	Version uint64
}

// Seats returns the keys of an answered Read, with the versions that it found.
func Seats(read *history.Op) (seats []Seat) {
	for _, a := range read.Keys {
		seats = append(seats, Seat{a.Key, a.Saw.Version})
	}
	return seats
}

// Read is CAS.GET.
func Read(keys ...string) Command {
	return lookAt("CAS.GET", keys, func(reply any) (history.Sight, bool) {
		pair, _ := reply.([]any)
		if len(pair) != 2 {
			return history.Sight{}, false
		}
		value, present := pair[0].(string)
		version, ok := pair[1].(int64)
		return history.SawEntry(value, uint64(version)), ok && present == (version > 0)
	})
}

// Swap is CAS.SET, giving all the seats one value.
func Swap(value string, ttl time.Duration, seats ...Seat) Command {
	c := Command{args: []string{"CAS.SET"}, guards: true, read: func(op *history.Op, reply any) bool {
		version, _ := reply.(int64)
		if op.Version = uint64(version); reply == nil {
			op.Outcome = history.Refused
		}
		return reply == nil || version > 0
	}}
	for _, s := range seats {
		c.args = append(c.args, s.Key, strconv.FormatUint(s.Version, 10), value)
		c.keys = append(c.keys, history.Access{
			Key: s.Key, If: history.VersionIs, IfVersion: s.Version, Then: history.Set, Value: value, TTL: ttl,
		})
	}
	c.args = withTTL(c.args, ttl)
	return c
}

// Release is CAS.DEL.
func Release(seats ...Seat) Command {
	c := Command{args: []string{"CAS.DEL"}, read: oneOrRefused}
	for _, s := range seats {
		c.args = append(c.args, s.Key, strconv.FormatUint(s.Version, 10))
		c.keys = append(c.keys, history.Access{Key: s.Key, If: history.VersionIs, IfVersion: s.Version, Then: history.Delete})
	}
	return c
}

// Put is SET with GET, which shows the value that it replaced.
func Put(key, value string) Command {
	return single(history.Access{Key: key, Then: history.Set, Value: value}, seeing(sawValue), "SET", key, value, "GET")
}

// set is SET with the options that a describes.
func set(a history.Access) Command {
	args := []string{"SET", a.Key, a.Value}
	args = append(args, map[history.Condition][]string{
		history.Absent: {"NX"}, history.Present: {"XX"},
		history.ValueIs: {"IFEQ", a.IfValue}, history.ValueIsNot: {"IFNE", a.IfValue},
	}[a.If]...)
	if a.Then == history.Replace {
		args = append(args, "KEEPTTL")
	}
	return single(a, okOrRefused, withTTL(args, a.TTL)...)
}

// setAll is MSET, MSETNX or MSETEX.
func setAll(keys []string, value string, condition history.Condition, ttl time.Duration) Command {
	var c Command
	for _, key := range keys {
		c.args = append(c.args, key, value)
		c.keys = append(c.keys, history.Access{Key: key, If: condition, Then: history.Set, Value: value, TTL: ttl})
	}
	switch {
	case ttl != 0:
		c.args, c.read = append([]string{"MSETEX", strconv.Itoa(len(keys))}, c.args...), oneOrRefused
		if condition == history.Absent {
			c.args = append(c.args, "NX")
		}
		c.args = withTTL(c.args, ttl)
	case condition == history.Absent:
		c.args, c.read = append([]string{"MSETNX"}, c.args...), oneOrRefused
	default:
		c.args, c.read = append([]string{"MSET"}, c.args...), okOrRefused
	}
	return c
}

// deleteAll is DEL, whose reply counts the keys that it found.
func deleteAll(keys []string) Command { return counting("DEL", history.Delete, keys) }

// countAll is EXISTS.
func countAll(keys []string) Command { return counting("EXISTS", history.Nothing, keys) }

func counting(name string, then history.Change, keys []string) Command {
	c := Command{args: append([]string{name}, keys...), read: func(op *history.Op, reply any) bool {
		found, ok := reply.(int64)
		if ok {
			op.Found = new(int(found))
		}
		return ok
	}}
	for _, key := range keys {
		c.keys = append(c.keys, history.Access{Key: key, Then: then})
	}
	return c
}

func add(key string, delta int64) Command {
	args := []string{"INCRBY", key, strconv.FormatInt(delta, 10)}
	switch delta {
	case 1:
		args = []string{"INCR", key}
	case -1:
		args = []string{"DECR", key}
	case -2:
		args = []string{"DECRBY", key, "2"}
	}
	return single(history.Access{Key: key, Then: history.Add, Delta: delta}, func(op *history.Op, reply any) bool {
		sum, ok := reply.(int64)
		op.Keys[len(op.Keys)-1].Value = strconv.FormatInt(sum, 10)
		return ok
	}, args...)
}

func single(a history.Access, read func(*history.Op, any) bool, args ...string) Command {
	return Command{args: args, keys: []history.Access{a}, read: read}
}

// lookAt is a read whose reply has an element for each key.
func lookAt(name string, keys []string, see func(any) (history.Sight, bool)) Command {
	c := Command{args: append([]string{name}, keys...), read: func(op *history.Op, reply any) bool {
		replies, _ := reply.([]any)
		ok := len(replies) == len(keys)
		for i := 0; ok && i < len(keys); i++ {
			op.Keys[i].Saw, ok = see(replies[i])
		}
		return ok
	}}
	for _, key := range keys {
		c.keys = append(c.keys, history.Access{Key: key})
	}
	return c
}

func seeing(see func(any) (history.Sight, bool)) func(*history.Op, any) bool {
	return func(op *history.Op, reply any) (ok bool) {
		op.Keys[0].Saw, ok = see(reply)
		return ok
	}
}

func sawValue(reply any) (history.Sight, bool) {
	value, present := reply.(string)
	return history.Sight{Shows: history.Value, Present: present, Value: value}, present || reply == nil
}

func sawPresence(reply any) (history.Sight, bool) {
	return history.Sight{Shows: history.Presence, Present: reply == int64(1)}, reply == int64(0) || reply == int64(1)
}

func sawTimer(reply any) (history.Sight, bool) {
	left, ok := reply.(int64)
	return history.Sight{Shows: history.Timer, Present: left != -2, Timer: left >= 0}, ok && left >= -2
}

var (
	okOrRefused  = either("OK", nil)
	oneOrRefused = either(int64(1), int64(0))
)

func either(done, refused any) func(*history.Op, any) bool {
	return func(op *history.Op, reply any) bool {
		if reply == refused {
			op.Outcome = history.Refused
		}
		return reply == done || reply == refused
	}
}

func withTTL(args []string, ttl time.Duration) []string {
	if ttl == 0 {
		return args
	}
	return append(slices.Clip(args), "PX", milliseconds(ttl))
}

func milliseconds(d time.Duration) string { return strconv.FormatInt(d.Milliseconds(), 10) }
