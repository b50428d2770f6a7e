//go:build audit

package main

// Stories of what operators do: follow advice, recover, move peers, and renew certificates.

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// operator has a group id of its own, so that it can be cut off like a node.
var operator = &Proc{gid: 999}

func operate(via []*Proc, args ...string) string {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	named, printed := withName(slices.Concat(args, []string{"--addr", joined(via, (*Proc).addr)}, operatorFlags))
	cmd := exec.CommandContext(ctx, *bin, named...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Gid: uint32(operator.gid), NoSetGroups: true}}
	out, _ := cmd.CombinedOutput()
	printed(string(out))
	logf("tutti %v: status %d: %s", args, cmd.ProcessState.ExitCode(), oneLine(string(out)))
	return string(out)
}

// advice parts a few nodes from the rest for some seconds. An operator looks at the smaller side first, and runs whichever of
// the two commands of recovery is mentioned there, or by the other command. She adds --yes, but no flag that vouches for
// something that she does not know. Whatever the words were, no sale may be lost.
func advice(few int, how string) func(*story) {
	return func(s *story) {
		s.open(scenario{nodes: 5, ens: 16})
		ns := s.shuffled()
		minority, rest := ns[:few], ns[few:]
		s.sell(at(rest[0], d(2000)), seats("early", 20), "ann")
		stop := s.trade(at(s.gates[0], 0), "trade")
		defer stop()
		for _, n := range ns {
			n.mayExit.Store(true)
		}
		switch how {
		case "pause":
			freeze(rest...)
		case "cutoff":
			drop(append(between(minority, rest), toward([]*Proc{operator}, rest)...)...)
		default:
			drop(between(minority, rest)...)
		}
		time.Sleep(d(2500 + s.r.IntN(1000)))
		look := func() string {
			if how == "console" {
				_, b := minority[0].get("/v1/status")
				return string(b)
			}
			return operate(ns, "status")
		}
		said, did := look(), "nothing"
		if strings.Contains(said, "recover --lost") {
			lose := []string{"recover", "--lost", joined(rest, (*Proc).String)}
			if said = operate(ns, lose...); strings.Contains(said, "--yes") {
				said += operate(ns, append(lose, "--yes")...)
			}
			said, did = said+look(), "recover --lost"
		}
		if strings.Contains(said, "--accept-data-loss") {
			operate(ns, "recover", "--accept-data-loss", "--yes")
			operate(ns, "open")
			did += " and --accept-data-loss"
		}
		checked("P76", "operators who followed the advice beside a running majority", 1)
		if how == "pause" {
			drop(between(minority, rest)...) // so that the rest sell something before they hear of it
			thaw(rest...)
		}
		s.sell(at(rest[0], d(2000)), seats("seat", 20), "ann")
		s.sell(at(minority[0], d(1000)), seats("seat", 10), "bob")
		drop()
		time.Sleep(4 * time.Second)
		stop()
		what := "after an operator was led to run " + did
		s.settle("P76", minority[0], what)
		exited := slices.DeleteFunc(slices.Clone(ns), (*Proc).alive)
		expect("P76", len(exited) == 0, "in %s, the sound nodes %v exited %s", s.name, exited, what)
	}
}

// survivors destroys three nodes while the other two are being drained. Those two have every sale.
func survivors(s *story) {
	s.open(scenario{nodes: 5, ens: 1024})
	ns := s.shuffled()
	s.sell(at(s.gates[0], d(2000)), seats("seat", 100), "ann")
	added := s.join(5)
	for _, n := range ns[:2] {
		defer launch("drain", n.name, "--addr", n.addr())()
	}
	need(until(patience, func() bool {
		_, b := ns[0].get("/v1/plan")
		return strings.Count(string(b), `"draining"`) >= 2
	}), "the drains did not begin")
	kill(ns[2:]...)
	left := slices.Concat(ns[:2], added)
	s.recover(left, "--lost", joined(ns[2:], (*Proc).String))
	s.recover(left, "--accept-data-loss")
	s.cli(2*patience, "status", "--healthy", "--wait", "60s")
	s.settle("P96 P105", added[0], "although two peers that had them survived")
}

// noVolumes starts four nodes once without their volumes, beside one whose clock is an hour ahead.
func noVolumes(s *story) {
	s.open(scenario{nodes: 5, ens: 16, hooks: true})
	ns := s.shuffled()
	ns[0].afflict(func(f *faults) { f.WallOffset = time.Hour })
	time.Sleep(time.Second)
	s.sell(at(s.gates[0], d(2000)), seats("sale", 20), "ann")
	need(s.sell(at(s.gates[0], d(5000)), seats("seat", 20), "hold:ann", "PX", "600000") > 0, "no hold was taken")
	kill(ns[1:]...)
	for _, n := range ns[1:] {
		must(os.Rename(n.dir, n.dir+".volume"))
		n.mayExit.Store(true)
	}
	start(ns[1:]...)
	until(10*time.Second, func() bool { _, b := ns[0].get("/v1/status"); return strings.Count(string(b), `"lost"`) >= 4 })
	kill(ns[1:]...)
	for _, n := range ns[1:] {
		n.wipe()
		must(os.Rename(n.dir+".volume", n.dir))
	}
	start(ns[1:]...)
	s.cli(patience, "status", "--wait", "30s")
	time.Sleep(10 * time.Second)
	s.sell(at(ns[0], d(2000)), seats("seat", 20), "bob")
	s.settle("P8 P73", ns[0], "after four nodes had started once without their volumes (holds of ten minutes count as sales)")
}

// moved waits until a node has no peers and no view is pending. The other nodes must serve meanwhile.
func (s *story) moved(from *Proc, via *Proc, what string) {
	stop := s.trade(at(s.gates[0], d(2000)), "trade")
	v, left, joint := newViews(), -1, -1
	done := until(90*time.Second, func() bool {
		doc, ok := v.poll(via)
		if ok {
			v.see(via.name, doc)
			left, joint = 0, 0
			for _, e := range doc.Ensembles {
				left, joint = left+int(b2i(from.isIn(e))), joint+int(b2i(len(e.Lists) > 1 || len(e.Next) > 0))
			}
		}
		return ok && left+joint == 0
	})
	expect("B7 P68", done, "in %s, after 90 s %s still has %d peers and %d views are pending, %s", s.name, from, left, joint, what)
	stop()
	drop()
	s.settle("B7 P68", s.gates[0], what)
}

// badMove drains a node while one of two spare nodes has a bad link.
func badMove(fault string) func(*story) {
	return func(s *story) {
		s.open(scenario{nodes: 5, ens: 64, hooks: true})
		ns := s.rootLast()
		s.sell(at(s.gates[0], d(2000)), seats("seat", 2000), fmt.Sprintf("%x", pad[:100]))
		spare, what := s.join(2)[0], "with one spare node that gets no large packets"
		if fault == "link" {
			what = "with one spare node that does not hear one leader"
			spare.afflict(func(f *faults) { f.From = map[string]link{ns[0].name: {Loss: 1}} })
		} else {
			for _, n := range ns {
				n.afflict(func(f *faults) { f.To = map[string]filter{spare.name: {Over: 1500}} })
			}
		}
		defer launch("drain", ns[1].name, "--addr", ns[4].addr())()
		s.moved(ns[1], ns[4], what)
	}
}

// repairOverBadLink replaces a lost node with the only spare one, which is cut off from one leader, or from the root's.
func repairOverBadLink(fromRoot bool) func(*story) {
	return func(s *story) {
		s.open(scenario{nodes: 5, ens: 256})
		ns, what := s.rootLast(), "with the spare node cut off from one leader"
		s.sell(at(s.gates[0], d(2000)), seats("seat", 500), "ann")
		spare := s.join(1)
		if fromRoot {
			time.Sleep(2 * time.Second) // the root may still be handed to its preferred leader
			ns, what = without(s.rootLast(), spare...), "with the spare node cut off from the root's leader"
			ns[0], ns[4] = ns[4], ns[0]
		}
		drop(between(ns[:1], spare)...)
		kill(ns[1])
		s.recover(ns[4:], "--lost", ns[1].name)
		s.moved(ns[1], ns[4], what)
	}
}

// recover repeats that command with --yes, since a node that has only just fallen silent may be refused for a while.
func (s *story) recover(via []*Proc, args ...string) {
	need(s.tryToRecover(2*patience, via, args...), "recover %v was refused", args)
}
func (s *story) tryToRecover(limit time.Duration, via []*Proc, args ...string) bool {
	return until(limit, func() bool {
		_, code := tutti(patience, slices.Concat([]string{"recover"}, args, []string{"--yes", "--addr", joined(via, (*Proc).addr)})...)
		if code == 0 && slices.Contains(args, "--accept-data-loss") {
			until(patience, func() bool { _, code := tutti(patience, "open", "--addr", joined(via, (*Proc).addr)); return code == 0 })
		}
		return code == 0
	})
}

// pausedJoiner freezes a new node during the rebalance onto it. If the command says that it succeeded, the result must be even.
func pausedJoiner(s *story) {
	s.open(scenario{nodes: 5, ens: 1024})
	n := s.join(1)[0]
	done := make(chan int, 1)
	go func() { _, code := tutti(2*patience, "rebalance", "--wait", "--addr", s.nodes[0].addr()); done <- code }()
	until(10*time.Second, func() bool { return n.metrics()["tutti_ensembles_hosted"] > 0 })
	freeze(n)
	time.Sleep(10 * time.Second)
	thaw(n)
	code := <-done
	expect("P68", code >= 0, "in %s, the rebalance had not ended after two minutes", s.name)
	for _, m := range s.status().Nodes {
		if mean := 5 * float64(s.ens) / 6; m.Name == n.name && code == 0 {
			expect("P69", float64(m.Peers) >= .9*mean, "in %s, rebalance --wait succeeded, and left %s with %d peers of a mean of %.0f", s.name, n, m.Peers, mean)
		}
	}
}

// drainedAndOff switches off six drained nodes of eleven, and restarts the rest.
func drainedAndOff(s *story) {
	s.open(scenario{nodes: 11, ens: 16})
	for _, n := range s.nodes[5:] {
		s.require("drain", n.name)
	}
	kill(s.nodes...)
	start(s.nodes[:5]...)
	time.Sleep(5 * time.Second)
	_, code := tutti(patience, "status", "--wait", "10s", "--addr", s.nodes[0].addr())
	x := ask(10*time.Second, s.nodes[0], "SET", "seat", "hold", "PX", "600000")
	expect("P75", code != 0 || x == "OK", "in %s, status exits 0, and a hold gets %v", s.name, x)
}

// replaceIdle replaces a dead node that had no peers with one of the same name, at another address.
func replaceIdle(s *story) {
	s.open(scenario{nodes: 6, ens: 16})
	old := s.nodes[5]
	s.require("drain", old.name)
	time.Sleep(3 * time.Second)
	kill(old)
	n := s.addNode()
	n.args[slices.Index(n.args, "--name")+1] = old.name
	start(n)
	expect("P70", until(45*time.Second, n.ready), "in %s, the replacement of a dead node had not joined after 45 s", s.name)
}

// twoBackups starts two backups at once into one directory. If either succeeds, the directory must be whole.
func twoBackups(s *story) {
	s.open(scenario{nodes: 5, ens: 16})
	for i := range 8 {
		defer s.trade(at(s.gates[0], 0), fmt.Sprint("trade", i, "-"))()
	}
	dir, bad := filepath.Join(s.home, "backup"), 0
	for range 100 {
		var codes [2]int
		parallel(2, 2, func(i int) { _, codes[i] = tutti(patience, "backup", dir, "--addr", s.nodes[0].addr()) })
		if slices.Contains(codes[:], 0) {
			_, code := tutti(patience, "restore", "--check", dir)
			checked("P107", "backups that raced for a directory", 1)
			bad += int(b2i(code != 0))
		}
		os.RemoveAll(dir)
	}
	expect("P79 P107", bad == 0, "in %s, %d of 100 backups succeeded and cannot be restored", s.name, bad)
}

// renewal runs tutti certs again and restarts node by node, as the alert says. The nodes have a name that is not the default.
// If the command or a node refuses, the operator gives the name again.
func renewal(s *story) {
	const host = "127.0.0.11"
	keys := filepath.Join(s.home, "credentials")
	renew := func(more ...string) bool {
		_, code := tutti(patience, append([]string{"certs", "--dir", keys}, more...)...)
		return code == 0
	}
	password := useCredentials(keys, "--hosts", host)
	must(os.Remove(keys + "/read.password")) // this one is kept in the environment
	s.Cluster = s.machines(scenario{ens: 16})
	s.host = host
	for range 5 {
		s.addNode().env = []string{"TUTTI_READ_PASSWORD=" + password["read"]}
	}
	start(s.nodes...)
	s.found()
	g := s.addGateway()
	start(g)
	need(s.sell(at(g, 10*time.Second), seats("early", 40), "ann") > 0, "the gateway does not serve")

	if !renew() && !expect("P92", renew("--hosts", host), "in %s, tutti certs refuses to renew", s.name) {
		return
	}
	for _, n := range s.shuffled() {
		term(n)
		n.mayExit.Store(true)
		start(n)
		if time.Sleep(time.Second); !n.alive() {
			renew("--hosts", host)
			start(n)
		}
		s.cli(4*time.Second, "status", "--healthy", "--wait", "3s")
	}
	late := s.sell(at(g, 10*time.Second), seats("late", 40), "bob")
	if expect("P92", late > 0, "in %s, the gateway sells nothing after the last restart", s.name) {
		s.settle("P92", g, "after a renewal")
	}
	login.tls.InsecureSkipVerify = true // the name has been judged above
	login.password = password["read"]
	c := dial(s.nodes[0].addr())
	if expect("P92", c != nil, "in %s, the read password no longer works", s.name) {
		c.Close()
	}
}
