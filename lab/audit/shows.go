//go:build audit

package main

// A story of one show that is exported, deleted and imported, while the commands and the nodes are killed.

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	showSeats  = 10000
	otherSeats = 500
	bothShows  = showSeats + otherSeats + 2 // with the show's hold, and its key whose version is tried
)

func showOutAndIn(s *story) {
	s.open(scenario{nodes: 5, ens: 64, hooks: true, tokens: true})
	g, show := s.gates[0], seats("show:seat", showSeats)
	backup, file := filepath.Join(s.home, "backup"), filepath.Join(s.home, "show.jsonl")
	need(s.sell(at(g, 5*time.Second), show, "ann") == len(show), "not every seat was sold")
	s.sell(at(g, 5*time.Second), seats("other:seat", otherSeats), "bob")
	need(codeOf(ask(5*time.Second, g, "CAS.SET", "show:held", "0", "cat", "PX", "600000")) == "", "no seat was held")
	version := atoi(ask(5*time.Second, g, "CAS.SET", "show:versioned", "0", "dan"))
	s.require("backup", backup)
	sh("%s export %s --prefix show: > %s", *bin, backup, file)

	stop := every(d(10), func(int) { s.readSomeOf(g, show) })
	defer stop()
	s.interruptAndFinish("delete", "--prefix", "show:", "--yes")
	size := ask(patience, g, "DBSIZE")
	expect("P172", size == int64(otherSeats), "in %s, the delete left %v keys, where the other show has %d", s.name, size, otherSeats)
	s.interruptAndFinish("import", file)
	dialogue{g, "P171"}.says("PREFIXCLOSED", "GET %s", show[0])
	s.require("open", "--prefix", "show:")
	stop()

	s.settle("P170 P172", g, "after the import")
	left := ask(5*time.Second, g, "PTTL", "show:held")
	expect("P170", atoi(left) > 500_000 && atoi(left) <= 600_500, "in %s, a hold of ten minutes has %v ms left", s.name, left)
	x := ask(5*time.Second, g, "SET", show[0], "eve")
	expect("P170", codeOf(x) == "GUARDED", "in %s, a plain write of a sold seat got %v", s.name, x)
	x = ask(5*time.Second, g, "CAS.SET", "show:versioned", itoa(version), "eve")
	expect("P170", ask(5*time.Second, g, "GET", "show:versioned") == "dan", "in %s, a version from before the delete got %v", s.name, x)

	// The file is now out of date, and must not undo a resale.
	x = ask(5*time.Second, g, "CAS.DO", "resale", "IFEQ", show[0], "ann", "SET", show[0], "eve")
	expect("P170", ask(5*time.Second, g, "GET", show[0]) == "eve", "in %s, a resale got %v", s.name, x)
	s.sold[show[0]] = "eve"
	out, code := s.cli(patience, "import", file)
	expect("P173", code > 0, "in %s, an import over a resale exits %d: %s", s.name, code, oneLine(out))
	s.settle("P173", g, "after an import that differs")
}

// readSomeOf reads seats of many slots at one instant. The show must be there whole, or not at all.
func (s *story) readSomeOf(g *Proc, show []string) {
	args := []string{"MGET"}
	for range 4 {
		args = append(args, pick(show...))
	}
	x := ask(0, g, args...)
	if values, ok := x.([]any); ok {
		expect("P171", len(slices.Compact(slices.Clone(values))) == 1, "in %s, %v got %v", s.name, args, values)
	} else if codeOf(x) == "PREFIXCLOSED" {
		checked("P171", "reads that were refused", 1)
	}
}

// interruptAndFinish kills a command once it has changed some keys, cuts the power, and runs the command again.
func (s *story) interruptAndFinish(args ...string) {
	g := s.gates[0]
	slowSyncs := func(delay time.Duration) {
		for _, n := range s.nodes {
			n.afflict(func(f *faults) { f.SyncDelay = delay })
		}
	}
	before := ask(patience, g, "DBSIZE")
	slowSyncs(d(60)) // so that the command can be caught at work
	stop := launch(append(args, "--addr", strings.Join(s.addrs(), ","))...)
	defer stop()
	for t := now(); ask(patience, g, "DBSIZE") == before; {
		need(now()-t < int64(patience), "%s changed no key", args[0])
	}
	stop()
	slowSyncs(0)
	powerCut(s.nodes...)
	start(s.nodes...)
	size := atoi(ask(patience, g, "DBSIZE"))
	logf("%s was killed between %v keys and %d", args[0], before, size)
	if size > otherSeats && size < bothShows {
		checked("P171 P172", "commands that were killed half done", 1)
		x := ask(2*time.Second, g, "CAS.SET", "show:extra", "0", "eve")
		expect("P171", codeOf(x) == "PREFIXCLOSED", "in %s, a sale in half a show got %v", s.name, x)
		out, _ := s.cli(patience, "status")
		expect("P171", strings.Contains(out, "show:"), "in %s, status does not name the closed prefix: %s", s.name, oneLine(out))
		s.copyHalfAShow(args[0])
	}
	out, code := s.cli(2*patience, args...)
	expect("P172", code == 0, "in %s, the second %s exits %d: %s", s.name, args[0], code, oneLine(out))
}

// copyHalfAShow tries to list, watch and export a closed prefix.
func (s *story) copyHalfAShow(command string) {
	g, backup := s.gates[0], filepath.Join(s.home, "half-"+command)
	for _, scan := range []string{"SCAN 0", "SCAN 0 MATCH show:*"} {
		dialogue{g, "P171"}.says("PREFIXCLOSED", "%s", scan)
	}

	c := dial(g.addr())
	need(c != nil, "%s takes no connection", g)
	defer c.Close()
	var heard []any
	for err := c.send(2*time.Second, []string{"SUBSCRIBE", "watch:show:"}); err == nil; {
		var x any
		x, err = c.read()
		heard = append(heard, x)
	}
	expect("P171", !strings.Contains(fmt.Sprint(heard), `"snapshot"`), "in %s, a subscriber of half a show got %s", s.name, oneLine(fmt.Sprint(heard)))

	s.require("backup", backup)
	_, err := export(backup, "show:")
	expect("P171", err != nil, "in %s, half a show was exported", s.name)
}
