//go:build audit

package main

// Stories of a feed that loses entries: by trimming, by a restore and by a loss of data. No group may read on without an error.

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

func (s *story) addFeed(size string, groups ...string) {
	s.require("feed", "add", "seats", "--prefix", "hall:", "--max-memory", size)
	for _, group := range groups {
		x := ask(patience, s.gates[0], "XGROUP", "CREATE", seatFeed, group, "$")
		need(x == "OK", "XGROUP CREATE got %v", x)
	}
}

// readFeed gets one reply of a group, and returns the ids and keys of its entries.
func readFeed(g *Proc, group string, count int) (ids, keys []string, x any) {
	x = ask(0, g, "XREADGROUP", "GROUP", group, "c", "COUNT", itoa(count), "STREAMS", seatFeed, ">")
	if reply, ok := x.([]any); ok {
		for _, entry := range reply[0].([]any)[1].([]any) {
			fields := entry.([]any)[1].([]any)
			ids, keys = append(ids, entry.([]any)[0].(string)), append(keys, fields[slices.Index(fields, "key")+1].(string))
		}
	}
	return ids, keys, x
}

// catchUp reads and acknowledges a group's entries, and notes their keys. It returns the null or the lasting error at which they end.
func catchUp(g *Proc, group string, got map[string]bool) any {
	return untilAnswered(func(...string) any {
		for {
			ids, keys, x := readFeed(g, group, 500)
			if len(ids) == 0 {
				return x
			}
			for _, key := range keys {
				got[key] = true
			}
			untilAnswered(at(g, 0), append([]string{"XACK", seatFeed, group}, ids...)...)
		}
	})
}

// salesNotIn returns the acknowledged sales that have a prefix, and are not among some keys.
func (s *story) salesNotIn(got map[string]bool, prefix string) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.sold)), func(seat string) bool { return got[seat] || !strings.HasPrefix(seat, prefix) })
}

// feedTrimmed has one group keep up through faults, and another sleep until the feed has overflowed on a full cluster.
func feedTrimmed(s *story) {
	add := s.openToSellers(scenario{nodes: 5, ens: 32, hooks: true, flags: "--memory-limit 24MiB"})
	g, got := s.gates[0], map[string]bool{}
	out, code := s.cli(patience, "feed", "add", "huge", "--prefix", "z", "--max-memory", "100MiB")
	expect("P153", code > 0, "in %s, a feed that is larger than the nodes exits %d: %s", s.name, code, oneLine(out))
	s.addFeed("2MiB", "awake", "asleep")
	s.throughFaults(func(round int, when string) {
		for i := range 10 {
			s.sell(at(g, 0), seats("hall:"+itoa(round)+"-"+itoa(i)+"-", 40), "ann")
			x := catchUp(g, "awake", got)
			missing := s.salesNotIn(got, "hall:")
			expect("P152", x == nil && len(missing) == 0, "in %s, a group got %v %s, and lacks %d sales", s.name, x, when, len(missing))
		}
	})
	lags := until(20*time.Second, func() bool {
		out, _ := s.cli(patience, "status")
		return strings.Contains(out, "asleep") && s.total(`tutti_feed_lag_entries{feed="seats",group="asleep"}`) >= float64(len(got))
	})
	expect("P153", lags, "in %s, status or the metrics do not show that a group is %d entries behind", s.name, len(got))
	club := add("club")
	for _, args := range [][]string{{"XGROUP", "CREATE", seatFeed, "spy", "0"}, {"XREADGROUP", "GROUP", "asleep", "spy", "STREAMS", seatFeed, ">"}} {
		x := untilAnswered(club.till, args...)
		expect("P153", codeOf(x) == "NOPERM", "in %s, %v of a user with another prefix got %.200v", s.name, args, x)
	}

	var overwrites [][]string
	for _, key := range seats("hall:sign", 500) {
		overwrites = append(overwrites, []string{"SET", key, pad[:60]})
	}
	pipeline(dial(g.addr()), overwrites)
	s.fill()
	for range 150 {
		replies := pipeline(dial(g.addr()), overwrites)
		expect("P153", !slices.ContainsFunc(replies, func(x any) bool { return codeOf(x) == "OOM" }), "in %s, a full feed on a full cluster refused a write", s.name)
	}
	time.Sleep(3 * time.Second) // for the trimming
	got = map[string]bool{}
	x := catchUp(g, "asleep", got)
	expect("P152", codeOf(x) == "FEEDGAP", "in %s, a group whose entries were trimmed got %v, and lacks %d sales", s.name, x, len(s.salesNotIn(got, "hall:")))
	s.settle("P153", g, "beside a full feed")
}

// reopen opens a closed cluster while fans are trying to buy, and returns its new gateway.
func (s *story) reopen() *Proc {
	g := s.addGateway()
	start(g)
	stop := every(d(3), func(i int) { s.sell(at(g, 0), []string{"hall:reopened" + itoa(i)}, "cat") })
	defer stop()
	s.require("open")
	time.Sleep(3 * time.Second)
	return g
}

// readAcrossTheGap moves a group to the start of the feed, which must have every sale since the cluster was opened.
func (s *story) readAcrossTheGap(g *Proc, group string) {
	got := map[string]bool{}
	need(len(s.salesNotIn(got, "hall:reopened")) > 0, "nothing was sold after the opening")
	need(untilAnswered(at(g, 0), "XGROUP", "SETID", seatFeed, group, "0") == "OK", "the group was not moved")
	x := catchUp(g, group, got)
	missing := s.salesNotIn(got, "hall:reopened")
	expect("P150", x == nil && len(missing) == 0, "in %s, the feed ends with %v, and lacks %d of the sales since the opening: %.200s", s.name, x, len(missing), strings.Join(missing, " "))
}

// feedRestored backs up a group that has acknowledged some entries, has some pending, and has not seen the rest.
func feedRestored(s *story) {
	s.open(scenario{nodes: 5, ens: 32})
	s.addFeed("64MiB", "finance")
	g, backup, got := s.gates[0], filepath.Join(s.home, "backup"), map[string]bool{}
	s.sell(at(g, 5*time.Second), seats("hall:acknowledged", 300), "ann")
	need(catchUp(g, "finance", got) == nil, "the group did not catch up")
	s.sell(at(g, 5*time.Second), seats("hall:unacknowledged", 600), "ann")
	pending, _, _ := readFeed(g, "finance", 200)
	need(len(pending) > 0, "nothing is pending")
	s.require("backup", backup)
	need(ask(5*time.Second, g, "SET", "hall:lost", "bob") == "OK", "nothing was written after the backup")

	kill(slices.Concat(s.nodes, s.gates)...)
	s.Cluster = s.machines(scenario{nodes: 5})
	s.require("restore", backup, "--expect", "5")
	g, got = s.reopen(), map[string]bool{}
	x := catchUp(g, "finance", got)
	expect("P152", codeOf(x) == "FEEDGAP", "in %s, a restored group's entries end with %v", s.name, x)
	missing := s.salesNotIn(got, "hall:unacknowledged")
	expect("P156", len(missing) == 0 && len(got) == 600, "in %s, a restored group got %d entries before its error, and lacks %d of its 600", s.name, len(got), len(missing))
	s.readAcrossTheGap(g, "finance")
	s.settle("P80", g, "after a restore with a feed")
}

// feedLost gives up the ensembles that three nodes of eight had in common.
func feedLost(s *story) {
	s.open(scenario{nodes: 8, ens: 64})
	s.addFeed("64MiB", "finance")
	s.sell(at(s.gates[0], 5*time.Second), seats("hall:early", 300), "ann")
	doc, ok := newViews().poll(s.nodes[0])
	need(ok, "there are no views")
	doomed := doc.Ensembles[1+s.r.IntN(s.ens)]
	lost := slices.DeleteFunc(s.shuffled(), func(n *Proc) bool { return !n.isIn(doomed) })[:3]
	kill(lost...)
	s.recover(without(s.nodes, lost...), "--lost", joined(lost, (*Proc).String))
	listed := s.giveUp()
	maps.DeleteFunc(s.sold, func(seat, _ string) bool { return listed[slotOf(seat)] })

	g := s.reopen()
	x := catchUp(g, "finance", map[string]bool{})
	if codeOf(x) == "NOGROUP" { // A program would make its group again.
		untilAnswered(at(g, 0), "XGROUP", "CREATE", seatFeed, "finance", "$")
		x = catchUp(g, "finance", map[string]bool{})
	}
	expect("P152", codeOf(x) == "FEEDGAP", "in %s, a group's entries end with %v after a loss of data", s.name, x)
	s.readAcrossTheGap(g, "finance")
	s.settle("P130", g, "after a loss of data with a feed")
}
