//go:build audit

package main

// Stories of a loss of some slots and of a restore, each up to the replay that ends it.

import (
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// replay puts every sale back into a closed cluster, opens that, and reads them under its new name.
func (s *story) replay() {
	g, undo := s.addGateway("--replay"), asAdmin()
	start(g)
	records := maps.Clone(s.sold)
	all := slices.Collect(maps.Keys(records))
	var refused atomic.Bool
	parallel(len(all), 20, func(i int) {
		// A sale that has survived is guarded, and needs no replay.
		if !refused.Load() && ask(20*time.Second, g, "GET", all[i]) != records[all[i]] && !s.sellBasket(at(g, 20*time.Second), all[i:i+1], records[all[i]]) {
			refused.Store(true)
		}
	})
	expect("P134", !refused.Load(), "in %s, a replay was refused before the cluster was opened", s.name)
	undo()
	term(g)
	s.require("open")
	s.settle("P134", s.openGateway(), "after a replay")
}

// restoredSettings restores a backup that lacks some sales, first without flags and then with some.
func restoredSettings(s *story) {
	backup := filepath.Join(s.home, "backup")
	s.Cluster = s.machines(scenario{nodes: 7, ens: 24})
	s.found("--peers", "7", "--lease", "450ms", "--heal-after", "7m")
	s.require("set", "--resume-after", "3m")
	g := s.openGateway()
	s.sell(at(g, 5*time.Second), seats("early", 50), "ann")
	s.require("backup", backup)
	need(s.sell(at(g, 5*time.Second), seats("late", 50), "bob") > 0, "no seat was sold")
	for _, c := range []struct{ flags, want string }{
		{"", "24 7 450ms 7m0s 3m0s"},
		{"--ensembles 8 --peers 5 --lease 350ms --resume-after 0", "8 5 350ms 7m0s 0s"},
	} {
		kill(slices.Concat(s.nodes, s.gates)...)
		s.Cluster = s.machines(scenario{nodes: 7})
		s.require(append([]string{"restore", backup, "--expect", "7"}, strings.Fields(c.flags)...)...)
		s.replay()
		st, w := s.status(), dialGo(s.Cluster, "127.0.0.1", false)
		got := fmt.Sprintf("%d %d %s %s %s", w.Ensembles(), st.Peers, st.Lease, st.HealAfter, st.ResumeAfter)
		w.Close()
		expect("P133", got == c.want, "in %s, a restore with the flags %q has the settings %s, not %s", s.name, c.flags, got, c.want)
	}
}

var (
	slotsAtRisk = regexp.MustCompile(`Slots: (.*)`)
	undecided   = regexp.MustCompile(`Request (\S+): .*\n\s+"?([\w-]+)`)
)

// giveUp accepts the loss of data, and returns the slots that were listed.
func (s *story) giveUp() map[int]bool {
	var said []string
	need(until(2*patience, func() bool {
		out, code := s.cli(2*patience, "recover", "--accept-data-loss", "--yes")
		said = slotsAtRisk.FindStringSubmatch(out)
		return code == 0
	}) && said != nil, "the loss was not accepted")
	listed := map[int]bool{}
	for run := range strings.FieldsSeq(said[1]) {
		ends := strings.Split(run, "-")
		for slot := atoi(ends[0]); slot <= atoi(ends[len(ends)-1]); slot++ {
			listed[int(slot)] = true
		}
	}
	return listed
}

// partialLoss destroys three nodes of eight among baskets, some of which are decided in the slots that are then given up.
func partialLoss(s *story) {
	s.open(scenario{nodes: 8, ens: 64, hooks: true})
	g := s.gates[0]
	doc, ok := newViews().poll(s.nodes[0])
	need(ok, "there are no views")
	doomed := doc.Ensembles[1+s.r.IntN(s.ens)]
	lost := slices.DeleteFunc(s.shuffled(), func(n *Proc) bool { return !n.isIn(doomed) })[:3]
	left := without(s.nodes, lost...)
	for _, n := range s.nodes { // so that many baskets are under way
		n.afflict(func(f *faults) { f.SyncDelay = d(40) })
	}
	stop := every(d(2), func(i int) { s.sellBasket(at(g, 0), seats(fmt.Sprint("basket", i, "-"), 3), "fan"+itoa(i)) })
	time.Sleep(time.Second)
	drop(between(lost, left)...) // so that the survivors lack some commits
	time.Sleep(d(150))
	kill(lost...)
	stop()

	unserved := make([]atomic.Bool, s.ens)
	stop = every(d(20), func(i int) {
		if ask(10*time.Second, g, "SET", s.tagIn("probe", i%s.ens), "1") != "OK" {
			unserved[i%s.ens].Store(true)
		}
	})
	defer stop()
	s.recover(left, "--lost", joined(lost, (*Proc).String))
	listed := s.giveUp()
	stop()
	for e := range s.ens {
		if key := s.tagIn("probe", e); !listed[slotOf(key)] {
			expect("P130", !unserved[e].Load() && ask(10*time.Second, g, "SET", key, "2") == "OK", "in %s, slot %d was not listed, and took no write for 10 s", s.name, slotOf(key))
		}
	}
	for _, request := range undecided.FindAllStringSubmatch(s.require("resolve"), -1) {
		verdict := map[bool]string{true: "apply", false: "release"}[s.sold[request[2]] != ""]
		if out, code := s.cli(2*patience, "resolve", request[1], verdict, "--yes"); code != 0 {
			// The operator has no choice but the other verdict. The sales of the slots that were not listed show whether that loses any.
			logf("the verdict %s was refused for %s, whose slot was listed: %v: %s", verdict, request[2], listed[slotOf(request[2])], oneLine(out))
			verdict = map[string]string{"apply": "release", "release": "apply"}[verdict]
			s.require("resolve", request[1], verdict)
			checked("P130", "verdicts that went against the caller's record", 1)
		}
		checked("P130", "verdicts to "+verdict, 1)
	}
	all := maps.Clone(s.sold)
	maps.DeleteFunc(s.sold, func(seat, _ string) bool { return listed[slotOf(seat)] })
	s.settle("P130 P162", g, "in slots that were not listed")
	s.sold = all
	s.replay()
}
