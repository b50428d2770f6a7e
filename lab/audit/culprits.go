//go:build audit

package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// culprits slows a disk and has one client flood one tag. The operator's tools must name all three.
func culprits(s *story) {
	s.open(scenario{nodes: 5, ens: 16, hooks: true})
	slow := s.shuffled()[0]
	slow.afflict(func(f *faults) { f.SyncDelay = d(15) })
	defer s.trade(at(s.gates[0], time.Second), "seat")()
	w := dialGo(s.Cluster, "127.0.0.1", false)
	defer w.Close()

	var over atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer over.Store(true)
	for name, batch := range map[string]int{"bot": 100, "fan": 5} {
		readers.Go(func() {
			key := "{" + name + "-row}1"
			reads := slices.Repeat([][]string{{"GET", key}}, batch)
			for !over.Load() { // The leader may change.
				c := dial(leaderOf(s.Cluster, w, key).addr())
				c.call("CLIENT", "SETNAME", name)
				for range 100 {
					c.do(time.Second, reads...)
					time.Sleep(d(10))
				}
				c.Close()
			}
		})
	}
	for _, finding := range []string{`Slow disk:.* on ` + slow.name, `Hot tag:.*bot-row`, `Busiest client:.*\bbot\b`} {
		var out string
		named := until(30*time.Second, func() bool {
			out, _ = s.cli(20*time.Second, "top")
			return regexp.MustCompile(finding).MatchString(out)
		})
		expect("P124", named, "in %s, top has nothing like %q: %s", s.name, finding, oneLine(out))
	}
}

// killedClient ends a connection whose write is waiting for slow disks.
func killedClient(s *story) {
	defer asAdmin()()
	s.open(scenario{nodes: 5, ens: 16, hooks: true})
	w := dialGo(s.Cluster, "127.0.0.1", false)
	defer w.Close()
	leader := leaderOf(s.Cluster, w, "seat")
	victim := dial(leader.addr())
	need(victim.call("CLIENT", "SETNAME", "victim") == "OK", "%s does not serve", leader)
	shows := func(want string, args ...string) {
		x := ask(0, leader, args...)
		expect("P124", strings.Contains(fmt.Sprint(x), want), "in %s, %v has no %q: %.300v", s.name, args, want, x)
	}
	shows("name=victim", "CLIENT", "LIST")
	for _, n := range s.nodes {
		n.afflict(func(f *faults) { f.SyncDelay = d(250) })
	}
	victim.send(5*time.Second, []string{"SET", "seat", "sold"})
	time.Sleep(d(100))
	dialogue{leader, "P124"}.says("1", "CLIENT KILL NAME victim")
	reply, err := victim.read()
	need(ask(5*time.Second, leader, "GET", "seat") == "sold", "the write had not started")
	expect("P124", reply == "OK", "in %s, a write that had started got %v (%v)", s.name, reply, err)
	expect("P124", victim.call("PING") != "PONG", "in %s, the connection lives on", s.name)
	shows("seat", "SLOWLOG", "GET")
}
