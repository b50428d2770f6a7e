//go:build audit

package main

// Stories of what the cluster moves by itself: the leaders of hot rows, and peers for which there is little room.

import (
	"slices"
	"time"
)

// leadersOf returns the leader of each tag's ensemble.
func (s *story) leadersOf(tags []string) (leaders []string) {
	doc, ok := newViews().poll(s.nodes[0])
	need(ok, "there are no views")
	for _, tag := range tags {
		leaders = append(leaders, doc.Ensembles[1+s.ensembleOf(tag)].Leader)
	}
	return leaders
}

// heat reads each of some rows 6,000 times a second, and sells its seats.
func (s *story) heat(rows []string) (stop func()) {
	g := s.gates[0]
	return every(d(50), func(i int) {
		var reads [][]string
		for j := range 300 * len(rows) {
			reads = append(reads, []string{"GET", "{" + rows[j%len(rows)] + "}"})
		}
		pipeline(dial(g.addr()), reads)
		s.sell(at(g, 0), []string{"{" + rows[i%len(rows)] + "}" + itoa(newID(0))}, "ann")
	})
}

// pipeline sends commands on a connection, which it then closes. Those without a reply get the error "conn".
func pipeline(c *conn, commands [][]string) []any {
	resultMu.Lock()
	result.Answers["story"] += int64(len(commands))
	resultMu.Unlock()
	if c != nil {
		defer c.Close()
		if replies, err := c.do(10*time.Second, commands...); err == nil {
			return replies
		}
	}
	return slices.Repeat([]any{respErr("conn")}, len(commands))
}

// hotLeader heats one row of each node, and then five rows of one node.
func hotLeader(s *story) {
	s.open(scenario{nodes: 5, ens: 64})
	time.Sleep(3 * time.Second)
	var rows, even []string
	for e := range s.ens {
		rows = append(rows, s.tagIn("row", e))
	}
	before, rowsOf := s.leadersOf(rows), map[string][]string{}
	for i, leader := range before {
		rowsOf[leader] = append(rowsOf[leader], rows[i])
	}
	for _, n := range s.nodes {
		need(len(rowsOf[n.name]) >= 5, "%s leads too few", n)
		even = append(even, rowsOf[n.name][0])
	}
	stop := s.heat(even)
	time.Sleep(12 * time.Second)
	after := s.leadersOf(rows)
	stop()
	expect("P144", slices.Equal(before, after), "in %s, an even load changed the leaders from %v to %v", s.name, before, after)

	time.Sleep(5 * time.Second) // for the rows to cool
	hot, began := rowsOf[s.shuffled()[0].name][:5], now()
	stop = s.heat(hot)
	spread := until(10*time.Second, func() bool { return len(slices.Compact(slices.Sorted(slices.Values(s.leadersOf(hot))))) >= 3 })
	checked("P144", "worst ms until hot rows had spread", (now()-began)/ms)
	expect("P144", spread, "in %s, five hot rows have the leaders %v after 10 s", s.name, s.leadersOf(hot))
	stop()
	s.settle("P144", s.gates[0], "among hot rows")
}

// tightPlans fills seven nodes to four fifths. It then tries to remove two, adds a small one, and lets two die.
func tightPlans(s *story) {
	const usual, small = 32 << 20, 8 << 20
	s.open(scenario{nodes: 7, ens: 256, flags: "--memory-limit 32MiB"})
	g, ns := s.gates[0], s.shuffled()
	used := func(n *Proc) int { return int(n.metrics()["tutti_key_bytes"]) }
	for i := 0; !slices.ContainsFunc(ns, func(n *Proc) bool { return used(n) > usual*82/100 }); i++ {
		need(i < 1000, "the cluster did not fill")
		var writes [][]string
		for _, key := range seats("filler"+itoa(i)+"-", 500) {
			writes = append(writes, []string{"SET", key, pad[:1000]})
		}
		pipeline(dial(g.addr()), writes)
	}
	s.sell(at(g, 5*time.Second), seats("early", 300), "ann")
	time.Sleep(8 * time.Second) // for the nodes to report their sizes

	out, code := s.cli(20*time.Second, "remove", ns[0].name, ns[1].name)
	if !expect("P145", code > 0 && len(s.status().Nodes) == len(ns), "in %s, the removal of two nodes whose peers do not fit exits %d: %s", s.name, code, oneLine(out)) {
		return
	}
	s.flags[slices.Index(s.flags, "32MiB")] = "8MiB"
	newcomer := s.join(1)[0]
	noneOverflows := func(when string) {
		for _, n := range s.nodes {
			limit := map[bool]int{false: usual, true: small}[n == newcomer]
			expect("P145", used(n) <= limit, "in %s, %s has %d bytes %s, with a limit of %d", s.name, n, used(n), when, limit)
		}
		growth := []string{"MSET"}
		for range 40 {
			growth = append(growth, "new"+itoa(newID(0)), "1")
		}
		x := untilAnswered(at(g, 0), growth...)
		expect("P145", x == "OK", "in %s, new keys got %v %s", s.name, x, when)
	}
	s.cli(patience, "rebalance", "--wait")
	expect("P145", used(newcomer) > small/4, "in %s, a rebalance gave the small node only %d bytes", s.name, used(newcomer))
	noneOverflows("after a rebalance")

	s.require("set", "--heal-after", "3s")
	kill(ns[:2]...)
	time.Sleep(20 * time.Second)
	noneOverflows("after healing")
	s.settle("P145", g, "after healing")
}
