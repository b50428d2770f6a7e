//go:build audit

package main

// Stories of room that is kept for somebody: for a hold's payment and for a small seller. And of a limit on writes.

import (
	"path/filepath"
	"sync/atomic"
	"time"
)

// holdOf and paymentOf make the two requests of an order. Their request keys begin with the seat's, and so share its owner.
func holdOf(seat string, more ...string) []string {
	return append([]string{"CAS.DO", seat + ":hold", "KEEP", "20000", "IFVER", seat, "0", "SET", seat, "held", "PX", "600000"}, more...)
}
func paymentOf(seat string, more ...string) []string {
	return append([]string{"CAS.DO", seat + ":pay", "KEEP", "20000", "IFEQ", seat, "held", "SET", seat, "sold"}, more...)
}

// throughFaults does something in a calm, with two nodes dead, and after a power cut.
func (s *story) throughFaults(do func(round int, when string)) {
	do(0, "in a calm")
	kill(s.shuffled()[:2]...)
	do(1, "with two nodes dead")
	start(s.nodes...)
	s.require("status", "--healthy", "--wait", "60s")
	powerCut(s.nodes...)
	start(s.nodes...)
	s.require("status", "--healthy", "--wait", "60s")
	do(2, "after a power cut")
}

// reservedPayments pays for holds on a full cluster, with records in other slots that take all of their reserves.
func reservedPayments(s *story) {
	const each, reserve = 100, 8192
	s.open(scenario{nodes: 5, ens: 32, hooks: true, flags: "--memory-limit 16MiB"})
	g, held := at(s.gates[0], 0), seats("seat", 3*each)
	for _, seat := range held {
		need(applied(untilAnswered(g, holdOf(seat, "RESERVE", itoa(reserve))...)), "%s was not held", seat)
	}
	need(applied(untilAnswered(g, holdOf("unreserved")...)), "no seat was held")
	s.throughFaults(func(round int, when string) {
		s.require("status", "--wait", "10s")
		s.fill()
		x := untilAnswered(g, paymentOf("unreserved", "SET", "record", pad[:200_000])...)
		expect("P13", codeOf(x) == "OOM", "in %s, a payment without a reserve got %v %s", s.name, x, when)
		x = untilAnswered(g, holdOf("late", "RESERVE", "200000")...)
		expect("P141", codeOf(x) == "OOM", "in %s, a hold whose reserve does not fit got %v %s", s.name, x, when)
		for i, seat := range held[round*each:][:each] {
			if i%4 == 0 {
				x := untilAnswered(g, "CAS.DO", seat+":extend", "IFEQ", seat, "held", "PEXPIRE", seat, "700000")
				expect("P141", applied(x), "in %s, an extension got %v %s", s.name, x, when)
			}
			key := "outbox:" + seat
			record := pad[:reserve-len(key)-128]
			x := untilAnswered(g, paymentOf(seat, "SET", key, record)...)
			if expect("P141", applied(x), "in %s, a payment within its reserve got %v %s", s.name, x, when) {
				s.sold[seat], s.sold[key] = "sold", record
			}
		}
	})
	s.settle("P141", s.gates[0], "on a full cluster")
}

// A seller is a user that may write the keys that begin with its name.
type seller struct {
	name, password string
	gateway        *Proc
}

// openToSellers opens a cluster with credentials, and returns a way to add sellers to it.
func (s *story) openToSellers(sc scenario) (add func(name string, flags ...string) seller) {
	keys := filepath.Join(s.home, "credentials")
	password := useCredentials(keys)["write"]
	s.open(sc)
	return func(name string, flags ...string) seller {
		s.require(append([]string{"user", "add", name, "--role", "write", "--prefix", name + ":", "--new-password-file", filepath.Join(keys, "write.password")}, flags...)...)
		return seller{name, password, s.gates[0]}
	}
}

func (u seller) pipeline(commands ...[]string) []any {
	c := dial(u.gateway.addr())
	if c != nil && c.call("AUTH", u.name, u.password) != "OK" {
		c.Close()
	}
	return pipeline(c, commands)
}
func (u seller) till(args ...string) any { return u.pipeline(args)[0] }

// takeAll sends what order makes of ever new keys, until several batches in a row have got nothing but OOM and refusals.
func (u seller) takeAll(order func(key string) [][]string) {
	for began, refused := now(), 0; refused < 3; {
		need(now()-began < int64(patience), "%s was never refused", u.name)
		var batch [][]string
		for range 50 {
			batch = append(batch, order(u.name+":"+itoa(newID(0)))...)
		}
		refused++
		for _, x := range u.pipeline(batch...) {
			if x == "OK" || applied(x) || codeOf(x) != "" && codeOf(x) != "OOM" {
				refused = 0
			}
		}
		time.Sleep(d(200 * refused))
	}
}

// sellersShares has a large seller take all that it can, by plain keys and then by sales. A small one must still sell.
func sellersShares(s *story) {
	add := s.openToSellers(scenario{nodes: 5, ens: 32, hooks: true, flags: "--memory-limit 32MiB"})
	arena, club := add("arena"), add("club")
	sell := func(u seller, n int, when string) {
		for range n {
			seat := u.name + ":" + itoa(newID(0))
			x := untilAnswered(u.till, holdOf(seat)...)
			if applied(x) {
				x = untilAnswered(u.till, paymentOf(seat)...)
			}
			if expect("P155", applied(x), "in %s, a sale of %s got %v %s", s.name, u.name, x, when) {
				s.sold[seat] = "sold"
			}
		}
	}
	s.throughFaults(func(round int, when string) {
		arena.takeAll(func(key string) [][]string { return [][]string{{"SET", key, pad[:4000]}} })
		if round == 0 {
			sell(arena, 50, "when its plain keys were refused")
		}
		arena.takeAll(func(key string) [][]string {
			return [][]string{holdOf(key), paymentOf(key, "SET", key+":record", pad[:4000])}
		})
		sell(club, 50, when)
	})
	s.settle("P155", s.gates[0], "beside a large seller")
}

// userAtItsRate writes several times as fast as its limit allows, and pays for holds meanwhile.
func userAtItsRate(s *story) {
	const limit, each = 200, 20
	add := s.openToSellers(scenario{nodes: 5, ens: 32, hooks: true})
	arena, held := add("arena", "--max-writes", itoa(limit)), seats("arena:seat", 3*each)
	for _, seat := range held {
		need(applied(untilAnswered(arena.till, holdOf(seat)...)), "%s was not held", seat)
		time.Sleep(d(20))
	}
	s.throughFaults(func(round int, when string) {
		var taken atomic.Int64
		began := now()
		stop := every(d(20), func(int) {
			var writes [][]string
			for range 20 {
				writes = append(writes, []string{"SET", "arena:" + itoa(newID(0)), "1"})
			}
			for _, x := range arena.pipeline(writes...) {
				taken.Add(b2i(x == "OK"))
			}
		})
		for _, seat := range held[round*each:][:each] {
			time.Sleep(d(250))
			x := untilAnswered(arena.till, paymentOf(seat)...)
			if expect("P154", applied(x), "in %s, a payment got %v %s", s.name, x, when) {
				s.sold[seat] = "sold"
			}
		}
		stop()
		// A quarter of a second's writes may come at once, and a flood that begins gets two seconds' more.
		took := secs(now() - began)
		expect("P154", float64(taken.Load()) <= limit*(took+2.25), "in %s, %d writes were taken in %.1f s %s, with a limit of %d a second", s.name, taken.Load(), took, when, limit)
		expect("P154", taken.Load() >= limit, "in %s, only %d writes were taken in %.1f s %s", s.name, taken.Load(), took, when)
	})
	s.settle("P154", s.gates[0], "at a limit on writes")
}
