//go:build audit

package main

// A story of a user who has reached its limit on memory, and goes on trying through elections, a repair and a power cut.

import (
	"path/filepath"
	"strings"
	"time"
)

func userAtItsLimit(s *story) {
	const limit, size = 2 << 20, 4000
	keys := filepath.Join(s.home, "credentials")
	password := useCredentials(keys)["write"]
	s.open(scenario{nodes: 5, ens: 32, hooks: true, tokens: true})
	s.require("user", "add", "arena", "--role", "write", "--prefix", "arena:", "--max-memory", itoa(limit>>20)+"MiB", "--new-password-file", filepath.Join(keys, "write.password"))
	g := s.gates[0]
	// arena resends a request until it has run, or has been refused for want of room.
	arena := func(args ...string) (x any) {
		until(patience, func() bool {
			countAnswer("story")
			c := dial(g.addr())
			if x = c.call("AUTH", "arena", password); x == "OK" {
				x = c.call(args...)
			}
			if c != nil {
				c.Close()
			}
			return codeOf(x) == "" || codeOf(x) == "OOM"
		})
		return x
	}
	basket := func(clauses ...string) any {
		return arena(append([]string{"CAS.DO", "arena:request" + itoa(newID(0))}, clauses...)...)
	}
	for _, seat := range []string{"arena:paid", "arena:released"} {
		need(applied(basket("SET", seat, "hold", "PX", "600000")), "no seat was held")
	}

	stored, value := 0, strings.Repeat("x", size)
	grow := func(when string) {
		for refusals := 0; refusals < 100 && stored <= 2*limit; {
			a, b := "arena:a"+itoa(newID(0)), "arena:b"+itoa(newID(0))
			x := basket("SET", a, value, "SET", b, value)
			if applied(x) {
				stored += 2 * size
				s.sold[a], s.sold[b] = value, value
				continue
			}
			refusals++
			left := ask(patience, g, "EXISTS", a, b)
			if !expect("P154", codeOf(x) == "OOM" && left == int64(0), "in %s, a basket got %v %s, and left %v keys", s.name, x, when, left) {
				return
			}
		}
		// One request at a time is under way, and may pass the limit.
		expect("P154", stored > limit/2 && stored <= limit+2*size, "in %s, the user has %d bytes of values %s, with a limit of %d", s.name, stored, when, limit)
	}
	grow("at first")
	ns := s.shuffled()
	kill(ns[:2]...)
	grow("after two nodes were killed")
	ns[0].wipe()
	start(ns[:2]...)
	grow("during a repair")
	s.require("status", "--healthy", "--wait", "60s")
	powerCut(ns...)
	start(ns...)
	grow("after a power cut")
	s.settle("P154", g, "at a user's limit")

	x := basket("IFEQ", "arena:paid", "hold", "SET", "arena:paid", "sold")
	expect("P154", applied(x), "in %s, a confirm got %v", s.name, x)
	x = basket("IFEQ", "arena:released", "hold", "DEL", "arena:released")
	expect("P154", applied(x), "in %s, a release got %v", s.name, x)
	x = basket("IFEQ", "arena:paid", "sold", "DEL", "arena:paid")
	expect("P154", applied(x), "in %s, a delete got %v", s.name, x)
	expect("P154", s.sell(at(g, 5*time.Second), seats("club:", 50), "bob") == 50, "in %s, another seller was refused", s.name)
}
