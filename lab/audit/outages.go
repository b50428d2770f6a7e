//go:build audit

package main

// Stories of a majority that goes on after a power cut, and of a zone that is lost and returns.

import (
	"maps"
	"os"
	"slices"
	"time"
)

// anyMajority cuts the power when only three nodes have the last sales, and starts one of those with the two that lack them.
// The last time, that one's disk has gone back by some seconds, which the other two can know.
func anyMajority(s *story) {
	s.open(scenario{nodes: 5, ens: 64, hooks: true})
	s.require("set", "--resume-with-majority")
	g := s.gates[0]
	stop := s.trade(at(g, 0), "seat")
	defer stop()
	for round, diskIsOld := range []bool{false, false, true} {
		ns, last := s.shuffled(), seats("last"+itoa(round)+"-", 200)
		witness := ns[2]
		if diskIsOld {
			witness.snapshot()
			time.Sleep(4 * time.Second)
		}
		powerCut(ns[:2]...)
		need(s.sell(at(g, 10*time.Second), last, "ann") > 0, "three nodes sold nothing")
		powerCut(ns[2:]...)
		if diskIsOld {
			must(os.RemoveAll(witness.dir))
			must(os.Rename(witness.snaps[0], witness.dir))
		}
		began := now()
		start(ns[:3]...)
		serves := until(10*time.Second, func() bool { _, code := s.cli(patience, "status"); return code == 0 })
		if !diskIsOld && expect("P142", serves, "in %s, a majority does not serve 10 s after its start", s.name) {
			checked("P142", "worst ms until a majority served", (now()-began)/ms)
			s.settle("P142", g, "with a bare majority")
		}
		s.sell(at(g, 0), last, "bob")
		start(ns...)
		s.require("status", "--healthy", "--wait", "60s")
	}
	stop()
	s.settle("P142", g, "after an old disk was among a bare majority")
}

func (c *Cluster) zoneOf(node string) string { return c.zones[atoi(node[1:]):][:1] }

// perZone counts some nodes by their zones.
func (c *Cluster) perZone(nodes []string) map[string]int {
	count := map[string]int{}
	for _, n := range nodes {
		count[c.zoneOf(n)]++
	}
	return count
}

// allViews waits until a node shows only views that are good, apart from the root's.
func allViews(n *Proc, limit time.Duration, good func(view) bool) bool {
	return until(limit, func() bool {
		doc, ok := newViews().poll(n)
		return ok && !slices.ContainsFunc(doc.Ensembles[1:], func(v view) bool { return len(v.Lists) > 1 || !good(v) })
	})
}

// lostZone loses one zone of three, and then a further node. When all are back, it moves the peers into two zones.
func lostZone(s *story) {
	s.Cluster = s.machines(scenario{nodes: 9, ens: 64, hooks: true, zones: "abcabcabc"})
	s.found("--leaders-in", "a", "--heal-after", "5s")
	g, observer, further := s.openGateway(), s.nodes[0], s.nodes[1+3*s.r.IntN(3)]
	lost := []*Proc{s.nodes[2], s.nodes[5], s.nodes[8]}
	stopTrade := s.trade(at(g, 0), "seat")
	defer stopTrade()
	stopWatching := every(d(100), func(int) {
		doc, _ := newViews().poll(observer)
		for _, v := range doc.Ensembles {
			for _, list := range v.Lists {
				most := slices.Max(slices.Collect(maps.Values(s.perZone(list))))
				expect("P143", 2*most <= len(list), "in %s, one zone has a majority of ensemble %d: %v", s.name, v.ID, list)
			}
		}
	})
	defer stopWatching()
	ledFromA := func(v view) bool { return v.Leader != "" && s.zoneOf(v.Leader) == "a" }
	expect("P143", allViews(observer, 30*time.Second, ledFromA), "in %s, some leaders are outside their zone", s.name)

	powerCut(lost...)
	healed := allViews(observer, patience, func(v view) bool { return s.perZone(v.Lists[0])["c"] <= 1 })
	expect("P143", healed, "in %s, some ensemble still has two peers in the lost zone after %v", s.name, patience)
	powerCut(further)
	sold := s.sell(at(g, 3*time.Second), seats("further", 500), "ann")
	out, code := s.cli(patience, "status", "--wait", "3s")
	expect("P143", sold > 0 && code == 0, "in %s, a further death after the healing stops sales: %s", s.name, oneLine(out))

	start(s.nodes...)
	returned := until(patience, func() bool {
		st, share := s.status(), 0
		for _, n := range st.Nodes {
			share += n.Peers * int(b2i(s.zoneOf(n.Name) == "c"))
		}
		return st.Ensembles.Moving+st.Ensembles.Queued == 0 && share >= s.ens*5/3*9/10
	})
	expect("P143", returned, "in %s, the zone does not have its share of the peers %v after its return", s.name, patience)
	expect("P143", allViews(observer, patience, ledFromA), "in %s, some leaders stay outside their zone", s.name)
	stopWatching()

	s.require("set", "--peers-in", "a=3,b=2")
	s.require("rebalance", "--wait")
	placed := allViews(observer, 30*time.Second, func(v view) bool {
		return maps.Equal(s.perZone(v.Lists[0]), map[string]int{"a": 3, "b": 2}) && ledFromA(v)
	})
	expect("P143", placed, "in %s, peers or leaders do not keep to their zones after a rebalance", s.name)
	stopTrade()
	s.settle("P143", g, "after a zone was lost")
}
