//go:build audit

package main

import (
	"fmt"
	"path/filepath"
	"time"
)

// fromRelease sells seats on the last release, and then upgrades as the changelog says, with crashes during the conversion.
func fromRelease(s *story) {
	if *released == "" {
		logf("no binary of 0.2.0, so P122 is not checked")
		return
	}
	current, backup := *bin, filepath.Join(s.home, "backup")
	defer func() { *bin = current }()
	*bin = *released
	useNoCredentials()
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
