//go:build audit

package main

// The model of a stall: five seats, a counter, and a pool with four claims, in up to four slots.
// All are one object to the checker, so a history that is linearizable is strictly serializable.

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// These number a stall's keys. The seats come first.
const (
	counter    = 5
	firstClaim = 6
	resizable  = 9 // the claim that RESIZE changes. POOL.TAKE avoids it, since another amount is an error there.
	stallKeys  = 10

	anHour = 3_600_000
)

var placeOf = [stallKeys]int{0, 0, 1, 2, 3, 1, 2, 2, 2, 2} // which of the slots each is in

// amountOf returns what a claim takes at first.
func amountOf(claim int) int64 { return int64(claim%3 + 1) }

type clause struct {
	verb  string // as in CAS.DO, or KEEPTTL for that form of SET, INCR, or empty for a key that is read
	key   int
	n, px int64 // n is a version, a value or an amount
}

func (c clause) writes() bool   { return c.verb != "" && c.verb[:2] != "IF" }
func (c clause) usesPool() bool { return c.verb == "TAKE" || c.verb == "RESIZE" }

// A move is a deal at a stall. Every command is described by the clauses that would do the same.
type move struct {
	*deal
	command  string // without any ONCE
	clauses  []clause
	capacity int64 // of POOL.SET, or the MAX of its takes and resizes
}

type stallState struct {
	k        [stallKeys]key
	capacity int64
	fleeting bool  // OF makes the pool, so it exists only while it has claims
	limited  bool  // it is fleeting, and each request has a MAX of its own
	now      int64 // as in state
}

// A turn is a move, as the checker is given it.
type turn struct {
	*move
	try
	latest int64 // when the timer that it sets must have ended
}

func (s *stallState) sums() (held, sold int64) {
	for _, k := range s.k[firstClaim:] {
		held, sold = held+k.val*b2i(k.lo != 0), sold+k.val*b2i(k.lo == 0)
	}
	return held, sold
}
func (s *stallState) left(t turn) int64 {
	held, sold := s.sums()
	if s.limited {
		return max(t.capacity-held-sold, 0)
	}
	return max(s.capacity-held-sold, 0)
}
func (s *stallState) pool() any {
	if held, sold := s.sums(); !s.fleeting && s.capacity > 0 || held+sold > 0 {
		return []any{s.capacity, held, sold}
	}
	return nil
}

// isPool reports whether a reply is that of POOL.GET. A limited pool has the capacity of whichever take made it, even one that was undone.
func (s *stallState) isPool(reply any) bool {
	want := s.pool()
	if got, ok := reply.([]any); ok && want != nil && s.limited {
		return slices.Equal(got[1:], want.([]any)[1:])
	}
	return reflect.DeepEqual(reply, want)
}
func (s *stallState) value(i int) any {
	if s.k[i].val == 0 {
		return nil
	}
	return itoa(s.k[i].val)
}

// shows reports whether a key can have the version that a reply gives it.
func (s *stallState) shows(i int, reply any) bool {
	v, ok := reply.(int64)
	if k := &s.k[i]; k.ver == -1 && v > k.floor && v < 1<<53 {
		k.ver, k.floor = v, v
	}
	return ok && s.k[i].ver == v
}

// write runs all the clauses that can run, and returns the numbers of the others. The documents do not say
// whether PERSIST gives a new version to a key that has no timer, so renew does.
func (s *stallState) write(t turn, renew bool) (failed []int64) {
	before := *s
	for n, c := range t.clauses {
		k, ok := &s.k[c.key], true
		put := func(v int64) {
			if *k = (key{val: v, ver: -1, floor: k.floor, guarded: k.guarded}); c.px > 0 {
				k.lo, k.hi = t.call+c.px*ms, t.latest
			}
		}
		switch c.verb {
		case "IFVER":
			ok = before.k[c.key].ver == c.n
		case "IFEQ":
			ok = before.k[c.key].val == c.n && c.n != 0
		case "SET":
			put(c.n)
		case "KEEPTTL":
			k.val, k.ver = c.n, -1
		case "INCR":
			put(k.val + 1)
		case "INCRBY":
			k.val, k.ver = k.val+c.n, -1
		case "RESIZE":
			if ok = k.val != 0 && c.n-k.val <= s.left(t); ok {
				k.val, k.ver = c.n, -1
			}
		case "DEL":
			*k = key{floor: k.floor}
		case "PEXPIRE", "PERSIST":
			if ok = k.val != 0; ok && (renew || c.px > 0 || k.lo != 0) {
				put(k.val)
			}
		case "TAKE":
			if ok = k.val == 0 && s.left(t) >= amountOf(c.key); ok {
				put(amountOf(c.key))
			}
		}
		if !ok {
			failed = append(failed, int64(n+1))
		} else if c.writes() && c.verb != "INCRBY" && k.val != 0 && (t.command == "CAS.DO" || t.command == "CAS.SET" || c.verb == "TAKE") {
			k.guarded = true
		}
	}
	return failed
}

// bars reports whether a move would change a guarded key without naming its version or its value. For a claim, any key that it writes will do.
func (s *stallState) bars(t turn) bool {
	isChecked := func(c clause) bool {
		return c.writes() && slices.ContainsFunc(t.clauses, func(check clause) bool {
			return check.key == c.key && (check.verb == "IFEQ" || check.verb == "IFVER" && check.n != 0)
		})
	}
	return slices.ContainsFunc(t.clauses, func(c clause) bool {
		harmless := c.verb == "TAKE" || c.verb == "PERSIST" && (c.key >= firstClaim || s.k[c.key].lo == 0)
		unlocked := isChecked(c) || c.key >= firstClaim && slices.ContainsFunc(t.clauses, isChecked)
		return c.writes() && s.k[c.key].guarded && !harmless && !unlocked
	})
}

// play returns the state after a move, and false if its reply cannot have come from this one.
func (s stallState) play(t turn, renew bool) (stallState, bool) {
	after, first := s, 0
	failed := after.write(t, renew)
	if failed == nil && s.bars(t) {
		return s, false
	}
	if t.command == "POOL.SET" {
		after.capacity = t.capacity
	} else if failed != nil {
		after = s
	}
	if t.out != OK {
		return after, failed == nil
	}
	var values []any
	var present int64
	for _, c := range t.clauses {
		first, values, present = t.clauses[0].key, append(values, s.value(c.key)), present+b2i(s.k[c.key].val != 0)
	}
	list, _ := t.reply.([]any)
	var ok bool
	switch t.command {
	case "MGET":
		ok = slices.Equal(list, values)
	case "backup":
		ok = slices.Equal(list[:stallKeys], values) && s.isPool(list[stallKeys])
	case "POOL.GET":
		ok = s.isPool(t.reply)
	case "CAS.GET":
		pair := list[0].([]any)
		ok = pair[0] == values[0] && after.shows(first, pair[1])
	case "GET", "GETSET":
		ok = t.reply == values[0]
	case "EXISTS", "DEL", "UNLINK":
		ok = t.reply == present
	case "MSET", "POOL.SET":
		ok = t.reply == "OK"
	case "MSETNX", "CAS.DEL", "PEXPIRE":
		ok = t.reply == b2i(failed == nil)
	case "PERSIST":
		ok = t.reply == b2i(s.k[first].lo != 0)
	case "INCR", "EVAL":
		ok = t.reply == after.k[first].val
	case "CAS.SET":
		ok = failed != nil && t.reply == nil || failed == nil && after.shows(first, t.reply)
	case "POOL.TAKE":
		if ok = t.reply == nil; after.k[first].val != 0 {
			ok = len(list) == 2 && after.shows(first, list[0]) && 0 <= atoi(list[1]) && atoi(list[1]) <= after.left(t)
		}
	case "CAS.DO":
		if failed != nil {
			ok = len(list) == 2 && list[0] == int64(0) && slices.Contains(failed, atoi(list[1]))
			break
		}
		written := slices.DeleteFunc(slices.Clone(t.clauses), func(c clause) bool { return c.verb[:2] == "IF" })
		ok = len(list) == 1+len(written) && list[0] == int64(1)
		for n, c := range written {
			if c.verb == "INCRBY" {
				ok = ok && list[1+n] == after.k[c.key].val
			} else {
				ok = ok && after.shows(c.key, list[1+n])
			}
		}
	default:
		panic(t.command)
	}
	return after, ok
}

// lapse returns the states in which a move can find its keys. A timer ends at one instant within a slot, but not across slots.
func (s stallState) lapse(t turn) []stallState {
	states := []stallState{s}
	for i, k := range s.k {
		met := i >= firstClaim && t.command == "POOL.GET" || slices.ContainsFunc(t.clauses, func(c clause) bool { return c.key == i || c.usesPool() && i >= firstClaim })
		restored := t.command == "backup" && k.lo < t.ret+anHour/2*ms // it is read when the short timers have ended
		if !met || k.lo == 0 || k.lo > t.ret && !restored {
			continue
		}
		var next []stallState
		for _, u := range states {
			if u.k[i].lo != 0 && k.hi >= t.call && !restored {
				next = append(next, u)
			}
			for j := range u.k {
				if u.k[j].lo == k.lo && placeOf[j] == placeOf[i] {
					u.k[j], u.now = key{floor: u.k[j].floor}, max(u.now, k.lo)
				}
			}
			next = append(next, u)
		}
		states = next
	}
	return states
}

func (s stallState) step(t turn) (next []any) {
	if t.out != OK && !t.witnessed {
		next = append(next, s)
	}
	if t.ret < s.now {
		return next
	}
	ways := 1 + b2i(t.command == "CAS.DO" && slices.ContainsFunc(t.clauses, func(c clause) bool { return c.verb == "PERSIST" }))
	for _, u := range s.lapse(t) {
		for way := range ways {
			if after, ok := u.play(t, way == 1); ok && t.command == "backup" {
				return []any{s}
			} else if ok {
				next = append(next, after)
			}
		}
	}
	return next
}

// turns returns the moves that were answered or may have applied.
func turns(moves []*move) (all []turn) {
	const settling = 3000 * ms // A timer may start only when its slot hears of the commit, which a failover delays.
	for _, m := range moves {
		t := turn{move: m, try: m.whole()}
		for _, c := range m.clauses {
			if c.px > 0 && t.out != No {
				t.latest = latestEnd(t.call, t.ret+settling*b2i(m.command == "CAS.DO"), c.px*ms)
			}
		}
		if t.out == OK || t.out != No && m.writes {
			all = append(all, t)
		}
	}
	return all
}

func (s stallState) check(all []turn, limit time.Duration) porcupine.CheckResult {
	var h []porcupine.Operation
	for _, t := range all {
		h = append(h, porcupine.Operation{Input: t, Call: t.call, Return: t.ret})
	}
	return porcupine.CheckOperationsTimeout((&porcupine.NondeterministicModel{
		Init: func() []any { return []any{s} },
		Step: func(s, in, _ any) []any { return s.(stallState).step(in.(turn)) },
	}).ToModel(), h, limit)
}

// selftestStalls feeds that checker good and bad histories.
func selftestStalls() {
	at := func(call int64, out Outcome, reply any) try {
		return try{call: call * ms, ret: (call + 1) * ms, out: out, reply: reply}
	}
	ints := func(ns ...int64) (list []any) {
		for _, n := range ns {
			list = append(list, n)
		}
		return list
	}
	do := func(command string, clauses []clause, tries ...try) *move {
		return &move{deal: &deal{tries: tries, writes: true}, command: command, clauses: clauses}
	}
	both := []clause{{"SET", 0, 7, 50}, {"SET", 2, 7, 50}}
	get := func(call int64, i int, v any) *move { return do("GET", []clause{{key: i}}, at(call, OK, v)) }
	take := func(call int64, i int, reply any) *move {
		return do("POOL.TAKE", []clause{{verb: "TAKE", key: i}}, at(call, OK, reply))
	}
	unless := func(i, j int) *move {
		return do("CAS.DO", []clause{{verb: "IFVER", key: i}, {"SET", j, 7, 0}}, at(1, OK, ints(1, 1)))
	}
	slow := do("CAS.DO", both, try{call: ms, ret: 9 * ms, reply: ints(1, 1, 1)})
	twice := do("INCR", []clause{{verb: "INCR", key: counter}}, at(1, Final, nil), at(3, OK, int64(2)))
	number := func(call, n int64) *move {
		return do("CAS.DO", []clause{{"INCRBY", counter, 1, 0}}, at(call, OK, ints(1, n)))
	}
	resize := func(n int64) *move {
		return do("CAS.DO", []clause{{"IFVER", 8, 1, 0}, {"RESIZE", 8, n, 0}}, at(3, OK, ints(1, 2)))
	}
	for name, moves := range map[string][]*move{
		"good: a write between two reads": {slow, get(2, 0, nil), get(4, 2, "7")},
		"good: timers that end apart":     {slow, get(60, 0, nil), get(62, 2, "7")},
		"good: a pool that runs out":      {take(1, 8, ints(1, 1)), take(3, 7, nil)},
		"good: numbers in a row":          {number(1, 1), number(3, 2)},
		"good: a claim that grows":        {take(1, 8, ints(1, 1)), resize(4)},
		"a gap in the numbers":            {number(1, 1), number(3, 3)},
		"a claim that outgrows its pool":  {take(1, 8, ints(1, 1)), resize(5)},
		"half a write":                    {slow, get(2, 0, "7"), get(4, 2, nil)},
		"an early end":                    {slow, get(40, 0, nil)},
		"write skew":                      {unless(0, 2), unless(2, 0)},
		"a refusal without a cause":       {do("CAS.DO", []clause{{verb: "IFVER"}}, at(1, OK, ints(0, 1)))},
		"a timeout that is not final":     {do("CAS.DO", both, at(1, Final, nil)), get(3, 0, nil), get(5, 2, "7")},
		"a refused write that applies":    {do("CAS.DO", both, at(1, No, nil)), get(3, 0, "7")},
		"a blind delete of a sale":        {unless(0, 2), do("DEL", []clause{{verb: "DEL", key: 2}}, at(3, OK, int64(1)))},
		"a copy that applies":             {twice},
		"a pool that oversells":           {take(1, 8, ints(1, 1)), take(3, 7, ints(2, 0))},
		"too few, with enough":            {take(1, 8, ints(1, 1)), take(3, 6, nil)},
		"wrong sums":                      {take(1, 8, ints(1, 1)), do("POOL.GET", nil, at(3, OK, ints(4, 3, 0)))},
	} {
		if legal := (stallState{capacity: 4}).check(turns(moves), time.Minute) == porcupine.Ok; legal != (name[:4] == "good") {
			must(fmt.Errorf("selftest: %q is legal: %v", name, legal))
		}
	}
}
