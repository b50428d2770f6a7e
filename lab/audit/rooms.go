//go:build audit

package main

// Stories of nodes that are short of room, or of descriptors.

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// repairFills overwrites an ensemble that takes 55% of each disk while two nodes are away. Their repairs cannot keep both
// the old values and the new. Once everything has been deleted, they must catch up.
func repairFills(s *story) {
	const width, size = 50, 2000
	const rows = 128 << 20 * 55 / 100 / (width * size)
	s.open(scenario{nodes: 5, ens: 64, tokens: true, disk: "128m"})
	defer s.unmount()
	g, used := s.gates[0], 0
	keys := func(row int) []string { return seats(fmt.Sprintf("{gig}:%d:", row), width) }
	writeAll := func() {
		for row := range rows {
			args := []string{"MSET"}
			for _, key := range keys(row) {
				used = (used + size) % (1 << 20)
				args = append(args, key, pad[used:][:size])
			}
			x := ask(20*time.Second, g, args...)
			need(x == "OK", "row %d of %d got %v", row, rows, x)
		}
	}
	writeAll()
	s.require("status", "--healthy", "--wait", "30s")
	away := s.shuffled()[:2]
	term(away...)
	writeAll()
	start(away...)
	s.cli(patience, "status", "--healthy", "--wait", "12s")
	for row := range rows {
		if x := ask(20*time.Second, g, append([]string{"DEL"}, keys(row)...)...); !expect("P81", codeOf(x) == "", "in %s, a delete got %v", s.name, x) {
			return
		}
	}
	out, code := s.cli(patience, "status", "--healthy", "--wait", "40s")
	checked("P81", "repairs that did not fit", len(away))
	expect("P81", code == 0, "in %s, 40 s after every key was deleted, status says: %s", s.name, oneLine(out))
}

// fullPowerCut has another program take every free byte of the disks, until even deletes are refused. The end of a hold is
// still written then, and the power is cut when only the leaders have that. Every sale must be readable afterwards.
func fullPowerCut(s *story) {
	const spares, holdTime = 5000, 12 * time.Second
	s.open(scenario{nodes: 5, ens: 16, hooks: true, disk: "64m"})
	defer s.unmount()
	g := s.gates[0]
	s.sell(at(g, d(2000)), seats("seat", 200), "ann")
	tag := func(i int) string { return "{" + s.tagIn("t", i%s.ens) + "}" }
	spare := func(i int) string { return tag(i) + pad[i*200:][:900] } // long names make large deletes
	parallel(spares, 16, func(i int) { ask(5*time.Second, g, "SET", spare(i), "1") })
	ends := time.Now().Add(holdTime)
	for e := range s.ens {
		need(ask(5*time.Second, g, "SET", tag(e), "hold", "PXAT", itoa(ends.UnixMilli())) == "OK", "a hold failed")
	}
	var others []*os.File
	for _, n := range s.nodes {
		f, err := os.Create(filepath.Join(n.dir, "../other"))
		must(err)
		defer f.Close()
		others = append(others, f)
	}
	defer crowd(len(others), func(i int) {
		if _, err := others[i].WriteString(pad); err != nil {
			time.Sleep(d(1))
		}
	})()
	time.Sleep(2 * time.Second)
	var refused atomic.Int64
	parallel(spares, 4, func(i int) {
		if time.Until(ends) > 2*time.Second {
			refused.Add(b2i(codeOf(ask(0, g, "DEL", spare(i))) == "OOM"))
		}
	})
	time.Sleep(time.Until(ends) - d(100))
	lost := map[string]filter{}
	for _, n := range s.nodes {
		lost[n.name] = filter{Data: true}
	}
	s.afflictAll(func(f *faults) { f.To = lost })
	time.Sleep(time.Until(ends) + d(100))
	parallel(s.ens, s.ens, func(e int) {
		if c := dial(g.addr()); c != nil {
			c.do(d(100), []string{"GET", tag(e)})
			c.Close()
		}
	})
	kill(s.nodes...) // a simulated power cut needs room; without a runtime directory the nodes know no more after this
	for _, n := range s.nodes {
		os.Remove(n.dir + "/store/table.tmp") // a start would do this, and race the other program for its room
	}
	time.Sleep(d(300))
	s.afflictAll(func(f *faults) { f.To = nil })
	start(s.nodes...)
	logf("%d deletes were refused", refused.Load())
	checked("P1 P13", "power cuts with disks too full for a delete", b2i(refused.Load() > 0))
	s.settle("P1 P13", g, "after a power cut with full disks")
}

// overfullReboots has two followers without room fall behind, and reboot in turn. A third node then dies. When the two
// have room again, four nodes run, and two of them have every write.
func overfullReboots(s *story) {
	s.open(scenario{nodes: 5, ens: 1, hooks: true})
	g := s.gates[0]
	leader, _ := s.leaderOf("k")
	ns := without(s.shuffled(), leader)
	for _, n := range ns[:2] {
		n.afflict(func(f *faults) { f.LowSpace = true })
	}
	time.Sleep(3 * time.Second)
	s.sell(at(g, d(2000)), seats("seat", 2000), fmt.Sprintf("%x", pad[:2000]))
	for _, n := range ns[:2] {
		powerCut(n)
		start(n)
		time.Sleep(4 * time.Second)
	}
	need(ask(5*time.Second, g, "SET", "k", "1") == "OK", "three sound nodes do not serve")
	kill(ns[2])
	time.Sleep(2 * time.Second)
	s.afflictAll(func(f *faults) { *f = faults{} })
	x := ask(20*time.Second, g, "SET", "k", "2")
	expect("P81", x == "OK", "in %s, four nodes of five run and have had room for 20 s, and a write gets %v", s.name, x)
	start(ns[2])
	s.settle("P81", g, "after followers without room had rebooted")
}

// fewFiles runs a node under the least limit on open files that it accepts, until its store has many files. It must start again.
func fewFiles(s *story) {
	s.Cluster = s.machines(scenario{ens: 4096})
	n := s.addNode()
	n.args[slices.Index(n.args, "--join")+1] = n.addr()
	n.program, n.env = []string{"prlimit", "--nofile=512", *bin}, []string{"GOMAXPROCS=16"}
	start(n)
	s.found("--peers", "1")
	s.sell(at(n, d(2000)), seats("seat", 100), "ann")
	c := dial(n.addr())
	need(c != nil, "%s takes no connection", n)
	defer c.Close()
	write := func(prefix string, count, size int, more ...[]string) {
		for i, key := range seats(prefix, count) {
			more = append(more, []string{"SET", key, pad[(i*size+slotOf(prefix)*50)%(1<<20):][:size]})
		}
		_, err := c.do(patience, more...)
		need(err == nil, "%v", err)
	}
	for row := range 200 {
		write(fmt.Sprint(row, ":"), 1000, 200)
	}
	// Overwrites make the log go through many files.
	big, most := []string{"SET", "big", strings.Repeat("\x00", 1<<20)}, 0
	for turn := 0; turn < 450 && most < 190; turn++ {
		write(fmt.Sprint(turn, ":"), 30, 1, big, big, big, big)
		files, _ := filepath.Glob(n.dir + "/store/segment-*")
		most = max(most, len(files))
	}
	term(n)
	start(n)
	checked("P63", "worst number of the store's files under a limit of 512 files", most)
	if until(30*time.Second, func() bool { code, _ := n.get("/readyz"); return code == 200 || !n.alive() }); n.alive() {
		s.settle("P63", n, "after a restart with few descriptors")
	}
}
