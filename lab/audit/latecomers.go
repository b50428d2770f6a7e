//go:build audit

package main

// Stories of what comes after a write: a guard, another connection's read, a long pipeline's replies, and a cancel after a restore.

import (
	"fmt"
	"path/filepath"
	"slices"
	"time"
)

// guardedLater guards seats that plain writes have sold or held, and cuts the power.
func guardedLater(s *story) {
	s.open(scenario{nodes: 5, ens: 16, hooks: true})
	g, hall := s.gates[0], seats("hall:", 100)
	c, before := dialogue{g, "P157"}, map[string]any{}
	for i, seat := range hall {
		c.says("OK", "SET %s ann %s", seat, []string{"", "PX 600000"}[i%2])
		before[seat] = ask(5*time.Second, g, "CAS.GET", seat)
	}
	c.says("OK", "SET lock ann")
	s.require("guard", "hall:")
	powerCut(s.nodes...)
	start(s.nodes...)
	s.require("status", "--healthy", "--wait", "60s")
	for i, seat := range hall {
		c.says("GUARDED", "DEL %s", seat)
		c.says(fmt.Sprint(before[seat]), "CAS.GET %s", seat)
		left := atoi(ask(5*time.Second, g, "PTTL", seat))
		expect("P157", i%2 == 0 && left == -1 || i%2 == 1 && left > 500_000 && left <= 600_500, "in %s, %s has %d ms left", s.name, seat, left)
	}
	c.says("1", "DEL lock")
}

// readBehindAWrite reads a key at a gateway that has taken in a write of it, and is waiting for a paused node.
// The write spans two slots, so the read's own leader is running, and may know nothing of it yet.
func readBehindAWrite(s *story) {
	s.open(scenario{nodes: 5, ens: 16})
	w, g := dialGo(s.Cluster, "127.0.0.1", false), s.gates[0]
	defer w.Close()
	for i := range 30 {
		seat, other := "seat"+itoa(i), "other"+itoa(i)
		p, writer, reader := leaderOf(s.Cluster, w, other), dial(g.addr()), dial(g.addr())
		need(writer.call("GET", other) == nil && reader.call("GET", seat) == nil, "%s does not serve", g)
		freeze(p)
		writer.send(5*time.Second, []string{"CAS.DO", "{" + other + "}request", "IFVER", other, "0", "SET", other, "ann", "SET", seat, "ann"})
		time.Sleep(d(50))
		reader.send(5*time.Second, []string{"GET", seat})
		time.Sleep(d(50))
		thaw(p)
		seen, _ := reader.read()
		written, _ := writer.read()
		expect("P158", seen != nil || !applied(written), "in %s, a read passed a write that was sent to its gateway 50 ms earlier", s.name)
		writer.Close()
		reader.Close()
	}
}

// longPipelines writes each whole before it reads any reply. The second has 48 MB, and its replies as much.
func longPipelines(s *story) {
	s.open(scenario{nodes: 5, ens: 32})
	var many, large [][]string
	for _, seat := range seats("seat", 100_000) {
		many = append(many, []string{"SET", seat, "ann"})
	}
	for range 6000 {
		large = append(large, []string{"ECHO", pad[:8000]})
	}
	for want, commands := range map[string][][]string{"OK": many, pad[:8000]: large} {
		c := dial(s.gates[0].addr())
		need(c != nil, "the gateway takes no connection")
		replies, err := c.do(patience, commands...)
		c.Close()
		wrong := slices.DeleteFunc(replies, func(x any) bool { return x == want })
		expect("P159", len(wrong) == 0, "in %s, %d of %d pipelined %ss got other replies (%v), such as %.200v", s.name, len(wrong), len(commands), commands[0][0], err, wrong[:min(len(wrong), 1)])
	}
}

// lostReplies cancels and resends baskets after a restore, which has the reply of one and lacks that of another.
func lostReplies(s *story) {
	const basket = "CAS.DO %s KEEP 600000 IFVER %[1]s-a 0 SET %[1]s-a ann SET %[1]s-b ann"
	s.open(scenario{nodes: 5, ens: 16})
	c, backup := dialogue{s.gates[0], "P163"}, filepath.Join(s.home, "backup")
	c.says("[1 ...", basket, "kept")
	s.require("backup", backup)
	c.says("[1 ...", basket, "lost")
	kill(slices.Concat(s.nodes, s.gates)...)
	s.Cluster = s.machines(scenario{nodes: 5})
	s.require("restore", backup, "--expect", "5")
	s.require("open")
	c.Proc = s.openGateway()
	c.says("[1 ...", "CAS.CANCEL kept")
	c.says("[1 ...", basket, "kept")
	c.says("LOST", "CAS.CANCEL lost")
	c.says("LOST", basket, "lost")
	c.says("[ann ann <nil> <nil>]", "MGET kept-a kept-b lost-a lost-b")
}
