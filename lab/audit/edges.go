//go:build audit

package main

// Stories of moments that the load seldom meets: just after a timer, a hang-up or a change of leader, and just short of a majority.

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/brightgate/tutti/client"
)

// lapsed reads a hold just after its time, in ensembles that have had no reason yet to sweep promptly.
func lapsed(s *story) {
	s.open(scenario{nodes: 5, ens: 64})
	changes := func() float64 { return s.total("tutti_elections_total", "tutti_handovers_total") }
	for round := range 4 {
		time.Sleep(2 * time.Second)
		before, shown := changes(), make([]any, s.ens/4)
		parallel(len(shown), len(shown), func(i int) {
			key, p := "{"+s.tagIn("lapse", 4*i+round)+"}", []*Proc{s.gates[0], s.nodes[0]}[i%2]
			ask(5*time.Second, p, "SET", key, "hold", "PX", "100")
			time.Sleep(d(101))
			shown[i] = ask(5*time.Second, p, "GET", key)
		})
		if changes() == before {
			checked("P9", "holds read just after their time, under one leader", len(shown))
			expect("P9", !slices.Contains(shown, "hold"), "in %s, holds were read after their time, under one leader: %v", s.name, shown)
			return
		}
	}
	need(false, "leaders kept changing")
}

// timeless ends dates while two clocks are wrong, and then durations while no two agree.
func timeless(s *story) {
	s.open(scenario{nodes: 5, ens: 16, hooks: true})
	// ends sets keys with a timer of a second. None may be gone earlier, or be there later, than it allows.
	ends := func(ids string, early, late int64, timer func() []string) {
		parallel(s.ens, s.ens, func(e int) {
			key, began := "{"+s.tagIn(ids, e)+"}", now()
			args := append([]string{"SET", key, "hold"}, timer()...)
			latest := now()
			x := ask(5*time.Second, s.gates[0], args...)
			if expect(ids, x == "OK", "in %s, %v got %v", s.name, args, x); args[3] == "PX" {
				latest = now()
			}
			for ; x != nil; nap(20, 60) {
				asked := now()
				x = ask(5*time.Second, s.gates[0], "GET", key)
				if !expect(ids, x == nil && now() > began+1000*ms-early || x != nil && asked < latest+1000*ms+late, "in %s, after %.3f s of %v, it is %v", s.name, secs(asked-began), args, x) {
					return
				}
			}
		})
	}
	setClocks := func(ns []*Proc) {
		for i, n := range ns {
			n.afflict(func(f *faults) { f.WallOffset = time.Duration(i+1) * time.Hour })
		}
		kill(s.nodes...)
		start(s.nodes...)
	}
	setClocks(s.shuffled()[:2])
	s.require("status", "--wait", "30s")
	ends("P98", 251*ms, 251*ms, func() []string { return []string{"PXAT", itoa(time.Now().UnixMilli() + 1000)} })
	setClocks(s.nodes)
	parallel(s.ens, s.ens, func(e int) { ask(20*time.Second, s.gates[0], "GET", "{"+s.tagIn("up", e)+"}") })
	x := ask(0, s.gates[0], "SET", "date", "1", "PXAT", itoa(time.Now().UnixMilli()+1000))
	expect("P19 P98", codeOf(x) == "NOTAPPLIED", "in %s, no two clocks agree, and a date got %v", s.name, x)
	ends("P99", 0, grace, func() []string { return []string{"PX", "1000"} })
}

// hangUpsAtAGateway hangs up on writes that a gateway has sent to a paused leader, and reads at that gateway.
func hangUpsAtAGateway(s *story) {
	s.open(scenario{nodes: 5, ens: 16})
	w, g := dialGo(s.Cluster, "127.0.0.1", false), s.gates[0]
	defer w.Close()
	for i := range 30 {
		key := fmt.Sprint("hangup", i)
		p, writer, reader := leaderOf(s.Cluster, w, key), dial(g.addr()), dial(g.addr())
		need(writer.call("DEL", key) == int64(0) && reader.call("GET", key) == nil, "%s does not serve", g)
		freeze(p)
		writer.send(time.Second, []string{"SET", key, pad[:pick(1, 20000)]})
		time.Sleep(d(10))
		writer.Close()
		reader.send(5*time.Second, []string{"EXISTS", key})
		time.Sleep(d(5 + 2*i))
		thaw(p)
		first, _ := reader.read()
		reader.Close()
		time.Sleep(d(150))
		later := ask(5*time.Second, g, "EXISTS", key)
		checked("P102", "abandoned writes that applied", b2i(later == int64(1)))
		expect("P102", first != int64(0) || later != int64(1), "in %s, a write applied after a later read at its gateway", s.name)
	}
}

// oneDoor has clients that give no name, or an earlier cluster's, try the nodes of a first cluster, of one that is restored
// from it, and of a second. All have the same addresses.
func oneDoor(s *story) {
	s.open(scenario{nodes: 5, ens: 16})
	first, backup := s.ownName(), filepath.Join(s.home, "backup")
	s.require("backup", backup)
	for _, step := range []string{"first", "restored", "second"} {
		if step != "first" {
			kill(slices.Concat(s.nodes, s.gates)...)
			s.Cluster = s.machines(scenario{nodes: 5, ens: 16})
		}
		if step == "restored" {
			s.require("restore", backup, "--expect", "5")
			s.require("open")
		} else if step == "second" {
			s.found()
		}
		for _, n := range s.nodes {
			c := dialNameless("127.0.0.1", n.addr(), false)
			need(c != nil, "%s takes no connection", n)
			for _, command := range []string{"GET seat", "CAS.SET seat 0 bob", "CAS.DO {seat}r SET seat bob", "EVAL return(redis.call('SET',KEYS[1],1)) 1 seat", "CLUSTER SLOTS"} {
				x := c.call(strings.Fields(command)...)
				expect("P135", codeOf(x) != "" && codeOf(x) != "MOVED", "in %s, %s of the %s cluster answered a stock client's %s with %v", s.name, n, step, command, x)
			}
			c.Close()
		}
		for _, name := range map[bool][]string{true: {""}, false: {"", first + "@"}}[step == "first"] {
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			w, err := client.Dial(ctx, client.Options{Addrs: []string{name + strings.Join(s.addrs(), ",")}, Password: login.password, Dial: dialer("127.0.0.1", false)})
			if cancel(); !expect("P135", err != nil, "in %s, the %s cluster took a Go client with the name %q", s.name, step, name) {
				w.Close()
			}
		}
		x := ask(5*time.Second, s.openGateway(), "GET", "seat")
		expect("P135", x == nil, "in %s, the %s cluster's seat is %v", s.name, step, x)
	}
}

// shortLists runs init with too few nodes, and then stops nodes for as long as ok-to-stop allows it.
func shortLists(s *story) {
	s.Cluster = s.machines(scenario{nodes: 4, ens: 32})
	_, code := s.cli(10*time.Second, "init", "--expect", "4", "--ensembles", itoa(s.ens))
	if !expect("P106", code != 0, "in %s, init founded ensembles of five on four nodes", s.name) {
		return
	}
	start(s.addNode(), s.addNode(), s.addNode())
	s.found()
	g := s.openGateway()
	doc, _ := newViews().poll(s.nodes[0])
	expect("P106", len(doc.Ensembles) > s.ens && !slices.ContainsFunc(doc.Ensembles, func(v view) bool { return len(v.Lists[0]) < 5 }), "in %s, a list is short", s.name)
	stopped := 0
	for _, n := range s.shuffled() {
		if _, code := s.cli(20*time.Second, "ok-to-stop", n.name, "--wait", "1s"); code == 0 {
			stopped++
			[]func(...*Proc){kill, freeze, term}[s.r.IntN(3)](n)
		}
	}
	need(stopped > 0, "no node could be stopped")
	parallel(s.ens, s.ens, func(e int) {
		x := ask(10*time.Second, g, "SET", "{"+s.tagIn("t", e)+"}", "1")
		expect("P112", x == "OK", "in %s, after %d nodes were stopped with leave, a write got %v", s.name, stopped, x)
	})
}

// passVersions has a script use versions, which after a restore are too long for the 14 digits that Lua usually prints.
func passVersions(w goClient) {
	version := fmt.Sprint(w.hold("passed"))
	x, err := w.insist("ONCE", "{passed}once", "EVAL", `local v = redis.call('CAS.GET', KEYS[1])[1][2]
		return {v, tostring(v), '' .. tonumber(ARGV[1]), redis.call('CAS.DEL', KEYS[1], v)}`, "1", "passed", version)
	expect("P100", fmt.Sprint(x) == fmt.Sprint([]any{version, version, version, 1}), "a script made %v of version %s: %v", x, version, err)
}
