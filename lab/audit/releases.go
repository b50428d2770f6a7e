//go:build audit

package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// fromRelease sells seats on each earlier release, and then upgrades as the changelog says, with crashes during the conversion.
func fromRelease(s *story) {
	if *released == "" {
		logf("no binary of an earlier release, so P122 is not checked")
		return
	}
	for i, binary := range strings.Fields(*released) {
		clear(s.sold)
		s.upgradeFrom(binary, filepath.Join(s.home, fmt.Sprint("backup", i)))
		kill(slices.Concat(s.nodes, s.gates)...)
	}
}

func (s *story) upgradeFrom(binary, backup string) {
	current := *bin
	defer func() { *bin = current }()
	*bin = binary
	if *secure {
		useCredentials(backup + ".keys")
	}
	s.open(scenario{nodes: 5, ens: 64})
	version, _ := exec.Command(binary, "version").Output()
	staysServed := strings.HasPrefix(string(version), "tutti 0.5.")
	old, sold := s.gates[0], seats("seat", 5000)
	// A seat that was left would be sold after the backup, and then be missed in it.
	need(s.sell(at(old, 5*time.Second), sold, pad[:2000]) == len(sold), "the earlier release did not sell every seat")
	need(s.sell(at(old, 5*time.Second), seats("held", 200), "ann", "PX", "600000") > 0, "no seat was held")
	s.require("backup", backup)
	kill(s.nodes...)

	*bin = current
	for range 6 {
		start(s.nodes...)
		nap(10, 150)
		kill(s.nodes...)
	}
	start(s.nodes...)
	out, code := s.cli(2*patience, "status", "--healthy", "--wait", "60s") // It prints the name, which the oldest releases lack.
	expect("P122", code == 0, "in %s, the upgraded cluster is not healthy: %s", s.name, oneLine(out))
	g := s.openGateway()
	s.settle("P122", g, "after the upgrade")
	s.holdsGoOn(g)
	s.sell(at(g, 5*time.Second), sold, "bob")
	dialogue{g, "P122"}.says("OK", "SET later 1")
	if staysServed {
		sales := seats("later", 100)
		expect("P122", s.sell(at(old, 5*time.Second), sales, "cy") > 0, "in %s, a gateway of 0.5 does not sell", s.name)
		s.settle("P122", g, "after the old gateway's sales")
		for _, seat := range sales {
			delete(s.sold, seat) // The backup lacks them.
		}
	} else {
		x := ask(2*time.Second, old, "SET", "later", "2")
		expect("P122", codeOf(x) != "" && ask(time.Second, g, "GET", "later") == "1", "in %s, the old gateway's write got %v", s.name, x)
	}
	kill(slices.Concat(s.nodes, s.gates)...)

	s.Cluster = s.machines(scenario{nodes: 5, ens: 16})
	if out, code := s.cli(patience, "restore", backup, "--expect", "5"); expect("P122", code == 0, "in %s, the restore failed: %s", s.name, oneLine(out)) {
		s.require("open")
		s.settle("P122", s.nodes[0], "after the restore of the old backup")
		s.holdsGoOn(s.nodes[0])
	}
}

// holdsGoOn checks that a hold of fromRelease has kept its timer.
func (s *story) holdsGoOn(p *Proc) {
	left := ask(5*time.Second, p, "PTTL", fmt.Sprint("held", s.r.IntN(200)))
	expect("P122", atoi(left) > 300_000 && atoi(left) <= 600_500, "in %s, a hold of ten minutes has %v ms left", s.name, left)
}

// rollingUpgrade takes a cluster to the release in lab/nextrelease, back and forth again while clients of both releases buy, and finalizes.
func rollingUpgrade(s *story) {
	s.open(scenario{nodes: 5, ens: 32})
	previous, current := *bin, *next
	defer func() { *bin = previous }()
	*bin = current
	w := dialGo(s.Cluster, "127.0.0.1", false)
	defer w.Close()
	tills, first := []till{w.till, at(s.gates[0], 0), at(s.openGateway(), 0)}, s.status().Upgrade.Version
	stop := every(d(10), func(i int) {
		unfailing := func(args ...string) any {
			x := tills[i%3](args...)
			expect("P127", codeOf(x) == "", "in %s, %s got %v for %s", s.name, []string{"the Go client", "the old gateway", "the new gateway"}[i%3], x, args[0])
			return x
		}
		s.sell(unfailing, []string{"seat" + itoa(i)}, "ann")
		s.sellBasket(unfailing, seats(fmt.Sprint("basket", i, "-"), 2), "bob")
	})
	defer stop()
	roll := func(to string, ns ...*Proc) {
		for _, n := range ns {
			logf("%s goes to %s", n, to)
			term(n)
			n.program = []string{to}
			start(n)
			out, code := s.cli(2*patience, "status", "--healthy", "--wait", "60s")
			expect("P127", code == 0 && until(patience, n.ready), "in %s, %s did not come back: %s", s.name, n, oneLine(out))
		}
	}
	refuses := func(why string) {
		_, code := s.cli(patience, "upgrade", "finalize")
		expect("P127", code > 0 && s.status().Upgrade.Version == first, "in %s, finalize did not refuse, although %s", s.name, why)
	}
	roll(current, s.shuffled()...)
	roll(previous, s.shuffled()...)
	ns := s.shuffled()
	roll(current, ns[1:]...)
	refuses("a node runs the old release")
	roll(current, ns[0])
	stop()

	stop = s.trade(tills[1], "trade")
	defer stop()
	n := ns[1]
	n.snapshot()
	term(n)
	refuses("a node is down")
	roll(previous, n) // since the refusals have changed nothing
	roll(current, n)
	s.require("upgrade", "finalize")
	final := s.status().Upgrade.Version
	kill(s.nodes...)
	n.program = []string{previous}
	n.mayExit.Store(true)
	start(n)
	expect("P127", until(20*time.Second, func() bool { return !n.alive() }) && n.code == 78, "in %s, the old release did not refuse a finalized directory: %s", s.name, n.lastWords())
	kill(n)
	n.program = nil
	n.mayExit.Store(false)
	sh("rm -r %s; mv %s %[1]s", n.dir, n.snaps[0])
	start(s.nodes...)
	_, code := s.cli(2*patience, "status", "--healthy", "--wait", "60s")
	last := s.status().Upgrade.Version
	expect("P127", code == 0 && final > first && last == final, "in %s, the versions were %d, %d and, with an old disk, %d; status exits %d", s.name, first, final, last, code)
	stop()
	s.settle("P127", s.gates[0], "through the old gateway, after the upgrade")
}
