package workload

import (
	"slices"
	"strconv"
	"time"

	"github.com/brightgate/tutti/lab/history"
)

// Once is ONCE.
func Once(request string, c Command) Command {
	c.name, c.request = "ONCE", request
	c.args = append([]string{"ONCE", request}, c.args...)
	return c
}

// Basket is CAS.DO, with the check and the write of each access. It adds the pools to the keys.
func Basket(request string, keys ...history.Access) Command {
	c := Command{args: []string{"CAS.DO", request}, request: request, guards: true, keys: withPools(keys)}
	// These have the index of an access for each clause, and for each that writes.
	var clauses, writes []int
	for i, a := range keys {
		if check := checkClause(a); check != nil {
			c.args, clauses = append(c.args, check...), append(clauses, i)
		}
		if a.Then != history.Nothing {
			c.args, clauses, writes = append(c.args, writeClause(a)...), append(clauses, i), append(writes, i)
		}
	}
	c.read = func(op *history.Op, reply any) bool {
		numbers := integers(reply)
		if len(numbers) == 2 && numbers[0] == 0 && numbers[1] >= 1 && int(numbers[1]) <= len(clauses) {
			op.Outcome, op.Keys[clauses[numbers[1]-1]].Blamed = history.Refused, true
			return true
		}
		ok := len(numbers) == 1+len(writes) && numbers[0] == 1
		for i := 0; ok && i < len(writes); i++ {
			a := &op.Keys[writes[i]]
			a.Got = uint64(numbers[1+i])
			ok = (a.Got == 0) == (a.Then == history.Delete)
		}
		return ok
	}
	return c
}

func withPools(keys []history.Access) []history.Access {
	all := slices.Clone(keys)
	for _, a := range keys {
		if pool := (history.Access{Key: a.Taking.Pool}); pool.Key != "" && !slices.Contains(all, pool) {
			all = append(all, pool)
		}
	}
	return all
}

// checkClause returns nil for a condition that is part of the write.
func checkClause(a history.Access) []string {
	switch a.If {
	case history.VersionIs:
		return []string{"IFVER", a.Key, strconv.FormatUint(a.IfVersion, 10)}
	case history.ValueIs:
		return []string{"IFEQ", a.Key, a.IfValue}
	}
	return nil
}

func writeClause(a history.Access) []string {
	switch {
	case a.Then == history.Set:
		return withTTL([]string{"SET", a.Key, a.Value}, a.TTL)
	case a.Then == history.Replace:
		return []string{"SET", a.Key, a.Value, "KEEPTTL"}
	case a.Then == history.Delete:
		return []string{"DEL", a.Key}
	case a.Then == history.Expire && a.TTL == 0:
		return []string{"PERSIST", a.Key}
	case a.Then == history.Expire:
		return []string{"PEXPIRE", a.Key, milliseconds(a.TTL)}
	}
	words := []string{"TAKE", a.Taking.Pool, a.Key, a.Value}
	if a.Taking.Of != 0 {
		words = append(words, "OF", strconv.FormatInt(a.Taking.Of, 10))
	}
	return withTTL(words, a.TTL)
}

// integers returns nil unless a reply is an array of numbers, none of them negative.
func integers(reply any) (numbers []int64) {
	elements, _ := reply.([]any)
	for _, e := range elements {
		n, ok := e.(int64)
		if !ok || n < 0 {
			return nil
		}
		numbers = append(numbers, n)
	}
	return numbers
}

// HoldFree is the access of a basket that takes a seat.
func HoldFree(key, value string, ttl time.Duration) history.Access {
	return history.Access{Key: key, If: history.VersionIs, Then: history.Set, Value: value, TTL: ttl}
}

// Claim is the access that takes from a pool, under a key that must be absent.
func Claim(from history.Taking, key string, amount int, ttl time.Duration) history.Access {
	return history.Access{Key: key, If: history.Absent, Then: history.Claim, Value: strconv.Itoa(amount), TTL: ttl, Taking: from}
}

// Stock is POOL.SET.
func Stock(pool string, capacity int) Command {
	value := strconv.Itoa(capacity)
	return single(history.Access{Key: pool, Then: history.Stock, Value: value}, okOrRefused, "POOL.SET", pool, value)
}

// takeFromPool is POOL.TAKE.
func takeFromPool(claim history.Access) Command {
	args := append([]string{"POOL.TAKE"}, writeClause(claim)[1:]...)
	return Command{args: args, guards: true, keys: withPools([]history.Access{claim}), read: func(op *history.Op, reply any) bool {
		a, numbers := &op.Keys[0], integers(reply)
		if reply == nil {
			op.Outcome, a.Blamed = history.Refused, true
		} else if len(numbers) == 2 {
			a.Got, a.Taking.Left, a.Taking.TellsLeft = uint64(numbers[0]), numbers[1], true
		}
		return a.Blamed || a.Got > 0
	}}
}

// Sums is POOL.GET.
func Sums(pool string) Command {
	return single(history.Access{Key: pool}, seeing(func(reply any) (history.Sight, bool) {
		sight := history.Sight{Shows: history.Value | history.Sums}
		if numbers := integers(reply); len(numbers) == 3 {
			sight.Present, sight.Value, sight.Held, sight.Sold = true, strconv.FormatInt(numbers[0], 10), numbers[1], numbers[2]
		}
		return sight, sight.Present || reply == nil
	}), "POOL.GET", pool)
}

// ReadValues is MGET.
func ReadValues(keys ...string) Command { return lookAt("MGET", keys, sawValue) }

// forbidden is a write that must get an error. The history files it under a key.
func forbidden(key string, args ...string) Command {
	c := single(history.Access{Key: key}, func(*history.Op, any) bool { return false }, args...)
	c.name, c.blind, c.expected = "forbidden "+args[0], true, map[string]history.Outcome{"ERR": history.NotApplied}
	return c
}

// barred is a blind write of a key that is known to be guarded, which must get an error.
func barred(c Command) Command {
	c.name, c.read = "barred "+c.args[0], func(*history.Op, any) bool { return false }
	return c
}

// Cancel is CAS.CANCEL of a ONCE or a CAS.DO. It counts as one more send of that, which is answered but starts nothing.
func Cancel(c Command) Command {
	read := c.read
	c.name, c.args, c.route = "CAS.CANCEL", []string{"CAS.CANCEL", c.request}, c.request
	c.read = func(op *history.Op, reply any) bool {
		if list, _ := reply.([]any); len(list) == 1 && list[0] == nil {
			reply = nil
		} else if reply == nil {
			op.Outcome, op.Cancelled = history.NotApplied, true
			return true
		}
		return read(op, reply)
	}
	return c
}
