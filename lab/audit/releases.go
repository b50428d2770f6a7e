//go:build audit

package main

import (
	"fmt"
	"path/filepath"
	"time"
)

// fromRelease sells seats on release 0.2.0, and then upgrades as the changelog says, with crashes during the conversion.
func fromRelease(s *story) {
	if *released == "" {
		logf("no binary of 0.2.0, so P122 is not checked")
		return
	}
	current, backup := *bin, filepath.Join(s.home, "backup")
	defer func() { *bin = current }()
	*bin = *released
	if *secure {
		useCredentials(filepath.Join(s.home, "oldkeys"))
	}
	s.open(scenario{nodes: 5, ens: 64})
	old, sold := s.gates[0], seats("seat", 5000)
	need(s.sell(at(old, 5*time.Second), sold, pad[:2000]) > 0, "no seat was sold")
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
	s.settle("P122", old, "through the old gateway, after the upgrade")
	s.holdsGoOn(old)
	s.sell(at(old, 5*time.Second), sold, "bob")
	dialogue{old, "P122"}.says("OK", "SET later 1")
	kill(append(s.nodes, old)...)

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

// rollingUpgrade takes a cluster of 0.3.0 to this binary, back and forth again while clients of both releases buy, and finalizes.
func rollingUpgrade(s *story) {
	if *previous == "" {
		logf("no binary of 0.3.0, so P127 is not checked")
		return
	}
	current := *bin
	defer func() { *bin = current }()
	*bin = *previous
	s.open(scenario{nodes: 5, ens: 32})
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
	roll(*previous, s.shuffled()...)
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
	roll(*previous, n) // since the refusals have changed nothing
	roll(current, n)
	s.require("upgrade", "finalize")
	final := s.status().Upgrade.Version
	kill(s.nodes...)
	n.program = []string{*previous}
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
