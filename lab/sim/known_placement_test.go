package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/lab/knownbug"
)

// Scripts that show what is still wrong with the places of peers and leaders.

// Two ensembles have nearly all the data, and each takes over half of a node. The drained node's one can go only to nodes that have the other.
func TestKnownK25ADrainOverfillsANodeWithAHugeEnsemble(t *testing.T) {
	t.Parallel()
	p := fleetOf(6, 3, 32)
	p.memoryLimit = 4 << 20
	var failure error
	tell(t, p, func(s *story) {
		s.settle()
		for id := range quorum.EnsembleID(2) {
			s.move(id, s.nodes[3*id:][:3]...)
			s.settle()
			n, fill := s.leader(id), &kv.Request{Op: bulk{count: 2000, value: make([]byte, 1000)}, Finish: func(kv.Outcome, quorum.NodeID) {}}
			n.step(func() { n.takeOn(id, fill) })
		}
		s.pass(8 * time.Second)
		isOverfull := func(n *node) bool { return n.core.Stats().KeyBytes > p.memoryLimit }
		s.require(!slices.ContainsFunc(s.nodes, isOverfull), "the story begins with an overfull node")
		s.command(root.Drain(s.nodes[0].name), func(error) {})
		if s.within(20*time.Second, func() bool { return slices.ContainsFunc(s.nodes, isOverfull) }) {
			failure = fmt.Errorf("a node holds %d bytes, where its limit is %d", s.anyNode(isOverfull).core.Stats().KeyBytes, p.memoryLimit)
		}
	})
	knownbug.Expect(t, "K25", failure)
}

func TestKnownK30HotEnsemblesStayOnTheOnlyNodeOfTheLeadersZone(t *testing.T) {
	t.Parallel()
	p := fleetOf(3, 3, 6)
	p.zones = 3
	var failure error
	tell(t, p, func(s *story) {
		s.settle()
		s.order(root.SetZoning(nil, new("a")))
		s.settle()
		s.pass(5 * time.Second)
		hot := s.ledBy(s.zoneNodes("a")[0])[:3]
		s.heatUp(7000, hot...)
		if s.pass(15 * time.Second); s.mostOnOneNode(hot) == len(hot) {
			failure = errors.New("after 15 s, one node leads all the hot ensembles, and their other peers are idle")
		}
	})
	knownbug.Expect(t, "K30", failure)
}

func TestKnownK32ALostZoneIsNotMadeGoodWithThreePeersInThreeZones(t *testing.T) {
	t.Parallel()
	p := fleetOf(6, 3, 4)
	p.zones, p.healAfter = 3, 2*time.Second
	var failure error
	tell(t, p, func(s *story) {
		s.settle()
		for _, n := range s.zoneNodes("c") {
			n.crash()
		}
		isWhole := func(e *meta.Ensemble) bool {
			return len(s.nodesWhere(func(n *node) bool { return n.up() && e.View.Has(n.id) })) == 3
		}
		if !s.within(15*p.healAfter, func() bool { return s.everyEnsemble(isWhole) }) {
			failure = errors.New("ensembles stay with two running peers, beside nodes that could take a third")
		}
	})
	knownbug.Expect(t, "K32", failure)
}

func TestKnownK32AZoneThatIsLostAndReturnsLeavesMoreListsOfMembers(t *testing.T) {
	t.Parallel()
	p := fleetOf(15, 5, 60)
	p.zones, p.healAfter = 3, 2*time.Second
	var failure error
	tell(t, p, func(s *story) {
		lists := func() int {
			seen := map[string]bool{}
			for e := range s.latest.Ensembles() {
				seen[fmt.Sprint(slices.Sorted(slices.Values(e.View.Old)))] = true
			}
			return len(seen)
		}
		s.settle()
		before := lists()
		s.loseZone("c")
		for _, n := range s.zoneNodes("c") {
			n.boot()
		}
		s.pass(5 * time.Second)
		if s.settle(); lists() > before {
			failure = fmt.Errorf("%d lists have become %d", before, lists())
		}
	})
	knownbug.Expect(t, "K32", failure)
}

// Every link carries 2 MB a second, which is plenty for the orders.
func TestKnownL92HealingFillsLinksAndOrdersWait(t *testing.T) {
	t.Parallel()
	p := fleetOf(4, 3, 32)
	p.healAfter = 5 * time.Second
	var failure error
	tell(t, p, func(s *story) {
		s.settle()
		for _, l := range s.ledgers[1:] {
			n, fill := s.leader(l.id), &kv.Request{Op: bulk{count: 500, value: make([]byte, 1000)}, Finish: func(kv.Outcome, quorum.NodeID) {}}
			n.step(func() { n.takeOn(l.id, fill) })
			s.pass(s.lease / 2)
		}
		for _, n := range s.nodes {
			n.limp.perByte = 500 * time.Nanosecond
		}
		shop := &caller{w: s.world, findsRoom: true}
		longestOrder := func(during time.Duration) (longest time.Duration) {
			for end := s.now + during; s.now < end; s.pass(50 * ms) {
				began := s.now
				shop.do([]string{"SET", fmt.Sprint("seat", began), "held"}, time.Minute, func(any, error) { longest = max(longest, s.now-began) })
			}
			s.await("all are answered", func() bool { return shop.underWay == 0 })
			return longest
		}
		dead := s.nodes[0]
		peers := s.peersOn(dead)
		dead.crash()
		s.pass(time.Second)
		before := longestOrder(3 * time.Second)
		s.require(s.peersOn(dead) == peers, "healing has begun too early")
		during := longestOrder(10 * time.Second)
		s.require(s.peersOn(dead) < peers, "nothing heals")
		if during > max(20*before, s.lease) {
			failure = fmt.Errorf("an order takes up to %v, and took %v before", during, before)
		}
	})
	knownbug.Expect(t, "L92", failure)
}
