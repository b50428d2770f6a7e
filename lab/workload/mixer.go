package workload

import (
	"fmt"
	"strings"
	"time"

	"github.com/brightgate/tutti/lab/history"
)

// Mixers put baskets and pools among all the other commands. Their rows each have an annex in a second slot, and
// share nothing with other rows, so that a search can judge them.

func (l *Load) startMixers(run string) {
	mixed := &rows{name: "mixed" + run}
	m := &Market{Think: thinkTime, Hold: 400 * time.Millisecond}
	for who := firstMixer; who < firstMixer+2; who++ {
		a := l.newActor(who)
		s := a.shopper(m, true)
		// This one sends its writes under ONCE.
		careful := l.newActor(who)
		careful.random, careful.do = a.random, func(c Command) *history.Op {
			if c.keys[0].Then == history.Nothing {
				return a.do(c)
			}
			if len(c.keys) == 1 && s.oneIn(3) {
				c = inScript(c)
			}
			return s.insist(Once(m.RequestBeside(c.keys[0].Key), c))
		}
		steps := []func(row){s.mix, s.mix, s.mixPool, s.mixSeveral, a.tinkerWith, careful.tinkerWith}
		l.repeat(a.think, func() { steps[a.random.IntN(len(steps))](mixed.pick(a.random)) })
	}
	a := l.newActor(firstMixer + 2)
	l.clients.Go(func() {
		a.callOwnGateway(func(conn *Conn) {
			r := mixed.pick(a.random)
			a.tinkerWith(r)
			a.transactInScripts(conn, r)
		})
	})
}

// annex returns a key in the row's second slot.
func (r row) annex(name string) string {
	tag, _, _ := strings.Cut(r.counter, "}")
	return tag + ".annex}" + name
}

// mixedClaim returns one of a few claims that are used again and again, each always for the same amount.
func (s *Shopper) mixedClaim(r row) history.Access {
	from := history.Taking{Pool: r.annex("pool")}
	if s.oneIn(2) {
		from = history.Taking{Pool: r.counter + "limit", Of: 4}
	}
	amount := 1 + s.Random.IntN(3)
	return Claim(from, fmt.Sprint(from.Pool, amount), amount, []time.Duration{0, s.ttl()}[s.Random.IntN(2)])
}

// mix sends a basket of any clauses.
func (s *Shopper) mix(r row) {
	seats := []string{r.seats[0], r.seats[1], r.seats[2], r.annex("a"), r.annex("b")}
	s.Random.Shuffle(len(seats), func(i, j int) { seats[i], seats[j] = seats[j], seats[i] })
	value := s.Market.Unique("mix")
	var keys []history.Access
	for _, found := range s.read(seats[:1+s.Random.IntN(3)]) {
		a := history.Access{Key: found.Key}
		if s.oneIn(2) {
			a = unchanged(found)
		}
		changes := []history.Change{history.Set, history.Set, history.Replace, history.Delete, history.Expire, history.Nothing}
		a.Then, a.Value = changes[s.Random.IntN(len(changes))], value
		if a.Then == history.Nothing {
			a = unchanged(found)
		}
		keys = append(keys, s.withTimer(a))
	}
	claim := s.mixedClaim(r)
	if then := []history.Change{history.Claim, history.Claim, history.Delete, history.Expire}[s.Random.IntN(4)]; then != history.Claim {
		claim = s.withTimer(history.Access{Key: claim.Key, Then: then})
	}
	if len(keys) == 0 || s.oneIn(2) {
		keys = append(keys, claim)
	}
	s.insist(Basket(s.Market.RequestBeside(seats[0]), keys...))
}

func (s *Shopper) withTimer(a history.Access) history.Access {
	if a.Then == history.Expire {
		a.If = history.Present
	}
	if (a.Then == history.Set || a.Then == history.Expire) && s.oneIn(2) {
		a.TTL = s.ttl()
	}
	return a
}

// mixSeveral sends one of Redis's commands across slots.
func (s *Shopper) mixSeveral(r row) {
	keys, value := []string{r.seats[s.Random.IntN(rowSeats)], r.annex("a")}, s.Market.Unique("mix")
	commands := []Command{setAll(keys, value, history.Always, 0), setAll(keys, value, history.Absent, 0), deleteAll(keys), countAll(keys)}
	s.Do(commands[s.Random.IntN(len(commands))])
}

func (s *Shopper) mixPool(r row) {
	claim := s.mixedClaim(r)
	claim.If = history.Always
	commands := []Command{takeFromPool(claim), takeFromPool(claim), deleteAll([]string{claim.Key}), deleteByAmount(claim), Stock(r.annex("pool"), s.Random.IntN(7))}
	if i := s.Random.IntN(len(commands) + 1); i < len(commands) {
		s.Do(commands[i])
	} else {
		s.releaseClaim(claim.Key)
	}
	s.Do(Sums(claim.Taking.Pool))
}
