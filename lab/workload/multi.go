package workload

import (
	"strconv"
	"strings"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/lab/history"
)

const (
	firstTransactor = firstScripter + scriptersAndEditors
	// These are what the history calls transactions with scripts.
	checkedScript, mixedScripts = "EXEC of a script that checks versions", "EXEC of scripts and commands"

	// transactScript has the counter as its first key, and the new value as its first argument.
	transactScript = `for i = 2, #KEYS do
			if redis.call('CAS.GET', KEYS[i])[1][2] ~= tonumber(ARGV[i]) then return false end
		end
		for i = 2, #KEYS do redis.call('SET', KEYS[i], ARGV[1]) end
		return redis.call('INCR', KEYS[1])`
)

// startTransactors adds a client that puts scripts between MULTI and EXEC, and with gateways another.
func (l *Load) startTransactors() {
	steady := l.newActor(firstTransactor)
	l.clients.Go(func() {
		steady.callOwnGateway(func(conn *Conn) { steady.transactInScripts(conn, l.others.pick(steady.random)) })
	})
	if len(l.cfg.Gateways) == 0 {
		return
	}
	caller := l.newActor(firstTransactor + 1)
	l.clients.Go(func() {
		caller.callGateways(l.cfg.Gateways, clientTimeout, func(conn *Conn) { caller.transactInScripts(conn, l.others.pick(caller.random)) })
	})
}

// transact is an optimistic transaction: it reads the keys, then sets them all and counts that, unless any has changed.
func (c *Conn) transact(keys []string, counter string) {
	read := c.Do(Read(keys...))
	if !read.Answered() {
		return
	}
	value, count := c.recorder.Unique("tx"), add(counter, 1)
	args := []string{value}
	for _, seat := range Seats(read) {
		args = append(args, strconv.FormatUint(seat.Version, 10))
	}
	c.atomically(checkedScript, []Command{{
		args: eval(transactScript, append([]string{counter}, keys...), args...),
		keys: append(Swap(value, 0, Seats(read)...).keys, count.keys...),
		read: func(op *history.Op, reply any) bool {
			if reply == nil {
				op.Outcome = history.Refused
			}
			return reply == nil || count.read(op, reply)
		},
	}})
}

func (a *actor) transactInScripts(conn *Conn, r row) {
	if a.random.IntN(2) == 0 {
		conn.transact(a.party(r), r.counter)
		return
	}
	order := a.random.Perm(len(r.seats))
	scripted, plain, regretted := r.seats[order[0]], r.seats[order[1]], r.seats[order[2]]

	// The script must see this increment, and so answers for both.
	increment := Command{args: []string{"INCR", r.counter}, read: func(_ *history.Op, reply any) bool {
		_, ok := reply.(int64)
		return ok
	}}
	count := add(r.counter, 2)
	count.args = eval(countScript, []string{r.counter})

	// A script that fails takes back its own change, and no other.
	regret := Command{args: eval(regretScript, []string{regretted}, a.Unique("lua")), read: func(_ *history.Op, reply any) bool {
		failure, _ := reply.(client.ServerError)
		return strings.HasPrefix(string(failure), regretError)
	}}
	// The first command has cached this script.
	look := byDigest(inScript(single(history.Access{Key: regretted}, seeing(sawValue), "GET", regretted)))

	conn.atomically(mixedScripts, []Command{
		inScript(Put(scripted, a.Unique("lua"))), increment, count, regret, look, Put(plain, a.Unique("tx")),
	})
}
