package workload

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/brightgate/tutti/lab/history"
)

// actor is one client of a Load, with one request at a time.
type actor struct {
	*Load
	random *rand.Rand
	// spoiled is set if its plain connections are those of Config.DialRemote.
	spoiled bool
	do      func(Command) *history.Op
}

func (a *actor) think() time.Duration { return time.Duration(a.random.Int64N(int64(thinkTime))) }

// ttl is mostly short enough to end during the run. The long one would end early only on a
// wall clock that is wrong.
func (a *actor) ttl() time.Duration {
	if a.random.IntN(8) == 0 {
		return 30 * time.Minute
	}
	return time.Duration(20+a.random.IntN(700)) * time.Millisecond
}

// party picks adjacent seats.
func (a *actor) party(r row) []string {
	size := 1 + a.random.IntN(3)
	first := a.random.IntN(len(r.seats) - size + 1)
	return r.seats[first : first+size]
}

// shop is one fan's visit.
func (a *actor) shop() {
	keys := a.party(a.seats.pick(a.random))
	read := a.do(Read(keys...))
	if !read.Answered() {
		return
	}
	// Refunds keep seats coming free. Holds are left to their timers.
	if strings.HasPrefix(read.Keys[0].Saw.Value, "sold") && a.random.IntN(2) == 0 {
		a.do(Release(Seats(read)[0]))
		return
	}
	var seats []Seat
	for _, key := range keys {
		seats = append(seats, Seat{Key: key})
	}
	ttl := a.ttl()
	hold := a.do(Swap(a.Unique("hold"), ttl, seats...))
	if hold.Outcome != history.Done {
		return
	}
	for i := range seats {
		seats[i].Version = hold.Version
	}
	a.sleep(a.think())
	switch choice := a.random.IntN(8); {
	case choice < 4:
		a.do(Swap(a.Unique("sold"), 0, seats...))
	case choice < 7:
		a.do(Release(seats...))
	}
}

// tinker reads a key, and sends one of the other commands.
func (a *actor) tinker() { a.tinkerWith(a.others.pick(a.random)) }

func (a *actor) tinkerWith(r row) {
	keys := a.party(r)
	key, value := keys[0], a.Unique("v")
	seen := a.do(single(history.Access{Key: key}, seeing(sawValue), "GET", key)).Keys[0].Saw.Value
	var ttl time.Duration
	if a.random.IntN(3) == 0 {
		ttl = a.ttl()
	}
	condition := history.Condition(a.random.IntN(int(history.ValueIsNot) + 1))
	access := func(condition history.Condition, then history.Change, ttl time.Duration) history.Access {
		return history.Access{Key: key, If: condition, IfValue: seen, Then: then, Value: value, TTL: ttl}
	}
	look, remove := history.Access{Key: key}, access(history.Always, history.Delete, 0)
	removeSeen, expire := access(history.ValueIs, history.Delete, 0), access(history.Always, history.Expire, a.ttl())
	commands := []Command{
		single(access(history.Always, history.Set, time.Second), okOrRefused, "SET", key, value, "EX", "1"),
		a.setUntil(access(history.Always, history.Set, a.ttl()), "EXAT", time.Second),
		a.setUntil(access(history.Always, history.Set, a.ttl()), "PXAT", time.Millisecond),
		single(access(history.Always, history.Expire, time.Second), seeing(sawPresence), "EXPIRE", key, "1"),
		single(look, seeing(sawTimer), "TTL", key),
		deleteAll(keys),
		set(access(condition, history.Set, ttl)),
		set(access(condition, history.Set, 0)),
		set(access(condition, history.Replace, 0)),
		Put(key, value),
		single(access(history.Absent, history.Set, 0), oneOrRefused, "SETNX", key, value),
		setAll(keys, value, history.Always, ttl),
		setAll(keys, value, history.Absent, ttl),
		single(remove, seeing(sawPresence), "DEL", key),
		single(remove, seeing(sawValue), "GETDEL", key),
		single(removeSeen, oneOrRefused, "DELIFEQ", key, seen),
		single(removeSeen, oneOrRefused, "DELEX", key, "IFEQ", seen),
		single(expire, seeing(sawPresence), "PEXPIRE", key, milliseconds(expire.TTL)),
		single(access(history.Always, history.Expire, 0), persisted, "PERSIST", key),
		single(look, seeing(sawPresence), "EXISTS", key),
		single(look, seeing(sawTimer), "PTTL", key),
		lookAt("MGET", append(slices.Clone(r.seats), r.counter), sawValue),
		add(r.counter, 1),
		add(r.counter, a.random.Int64N(7)-3),
	}
	a.do(commands[a.random.IntN(len(commands))])
}

// setUntil is SET with an option that names a time of day, in the given unit.
func (a *actor) setUntil(access history.Access, option string, unit time.Duration) Command {
	now := time.Now()
	end := now.Add(access.TTL + unit).Truncate(unit)
	access.EndsAt = now.Sub(a.began) + end.Sub(now)
	return single(access, okOrRefused, "SET", access.Key, access.Value, option, strconv.FormatInt(end.UnixNano()/int64(unit), 10))
}

// persisted reads PERSIST's reply, whose zero means either no key or no timer.
func persisted(op *history.Op, reply any) bool {
	if reply == int64(1) {
		op.Keys[0].Saw = history.Sight{Shows: history.Timer, Present: true, Timer: true}
	}
	return reply == int64(0) || reply == int64(1)
}

func (a *actor) actAsStockClient() {
	a.callOwnGateway(func(conn *Conn) {
		r := a.others.pick(a.random)
		transact := func() { conn.transact(a.party(r), r.counter) }
		setTimers := func() {
			send := []func([]string, time.Duration){conn.holdInTransaction, conn.extendInTransaction}[a.random.IntN(2)]
			send(a.party(r), a.ttl())
		}
		steps := []func(){a.shop, a.tinker, transact, setTimers}
		steps[a.random.IntN(len(steps))]()
	})
}

// unsent stands for a request for which there was no connection. It is in no history.
func (a *actor) unsent() *history.Op {
	return &history.Op{Start: a.Now(), End: a.Now(), Outcome: history.NotApplied, Keys: make([]history.Access, 1)}
}
