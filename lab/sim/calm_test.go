package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"

	"github.com/brightgate/tutti/internal/admin"
)

// Scripts about noise that is no reason to move a leadership, and lag that is.

// onFleet runs a script on a settled cluster at the default lease.
func onFleet(t *testing.T, nodes int, script func(s *story)) {
	t.Helper()
	p := calm(nodes, 5)
	p.lease = admin.DefaultLease
	p.ensembles = 2 * nodes
	tell(t, p, func(s *story) {
		s.settle()
		s.pass(5 * time.Second)
		script(s)
	})
}

// pauseAtRandom pauses a node for ever after, once in each gap on average.
func (n *node) pauseAtRandom(length, gap time.Duration) {
	n.w.after(length+time.Duration(n.w.rand.ExpFloat64()*float64(gap)), func() {
		if n.awake() {
			n.pause(length)
		}
		n.pauseAtRandom(length, gap)
	})
}

func (s *story) changesOfLeader() (total uint64) {
	for _, n := range s.nodes {
		total += n.core.Stats().Elections + n.core.Stats().Handovers
	}
	return total
}

func TestOrdinaryNoiseMovesNothing(t *testing.T) {
	t.Parallel()
	noises := map[string]func(*node){
		"25 ms every 2 s":   func(n *node) { n.pauseAtRandom(25*ms, 2*time.Second) },
		"30 ms every 2 s":   func(n *node) { n.pauseAtRandom(30*ms, 2*time.Second) },
		"30 ms every 10 s":  func(n *node) { n.pauseAtRandom(30*ms, 10*time.Second) },
		"1% of its packets": func(n *node) { n.limp.resendOdds = 0.01 },
	}
	for name, noise := range noises {
		for nodes, length := range map[int]time.Duration{5: 30 * time.Minute, 20: 2 * time.Minute} {
			t.Run(fmt.Sprintf("each of %d nodes loses %s", nodes, name), func(t *testing.T) {
				t.Parallel()
				onFleet(t, nodes, func(s *story) {
					before := s.changesOfLeader()
					for _, n := range s.nodes {
						noise(n)
					}
					if testing.Short() {
						length /= 30
					}
					s.sell(sample(length), notYet)
					changes := s.changesOfLeader() - before
					s.require(s.timesSetAside() == 0 && changes == 0, "%d nodes were set aside, and %d leaders changed", s.timesSetAside(), changes)
				})
			})
		}
	}
}

// Two nodes have had a few bad moments, and are well. A third then really lags.
func TestNodesOnProbationDoNotShieldASickOne(t *testing.T) {
	t.Parallel()
	onFleet(t, 5, func(s *story) {
		sick := s.leader(0)
		others := s.nodesWhere(func(n *node) bool { return n != sick })
		for range 5 {
			s.sell(10*time.Minute, func() bool { return !others[0].isAside() && !others[1].isAside() })
			lags["slightly late"](others[0])
			lags["slightly late"](others[1])
			s.sell(3*time.Second, notYet)
			others[0].limp = limp{}
			others[1].limp = limp{}
		}
		s.sell(10*time.Second, notYet)
		s.require(others[0].isAside() && others[1].isAside(), "the story needs two nodes on probation")
		lags["late sends"](sick)
		s.require(s.sell(3*time.Second, s.ledByNoneOf(sick)), "the sick node still leads")
	})
}

// Whoever leads the one busy ensemble is late, so handing it on would only set its peers aside in turn.
func TestALeaderThatIsLateWithManyWritesIsNotSetAside(t *testing.T) {
	t.Parallel()
	onFive(t, func(s *story, cast []*node) {
		writeFor := func(d time.Duration) {
			for end := s.now + d; s.now < end; s.pass(20 * ms) {
				for range 60 {
					submit(cast[0], bulk{count: 1, value: []byte("x")}, map[kv.Outcome]int{})
				}
			}
		}
		writeFor(s.lease)
		lags["slightly late"](cast[0])
		writeFor(3 * time.Second)
		s.require(s.timesSetAside() == 0, "the busy node is set aside")
		s.require(s.sell(6*time.Second, s.ledByNoneOf(cast[0])), "it still leads once it is late with little to do")
	})
}

func TestANodeThatIsLateForItsRepairsIsNotSetAside(t *testing.T) {
	t.Parallel()
	onFiveWithForty(t, func(s *story) {
		sleeper := s.nodes[0]
		own := len(s.ledBy(sleeper))
		unsealed := s.drop(all(to(sleeper), func(_ *packet, m *ensemble.Message) bool { return m != nil && m.Kind == ensemble.Seal }))
		sleeper.pause(4 * time.Second)
		s.sell(4*time.Second, notYet)
		lags["slightly late"](sleeper)
		s.sell(4*time.Second, notYet)
		s.mend(unsealed)
		sleeper.limp = limp{}
		s.require(s.sell(3*time.Second, func() bool { return len(s.ledBy(sleeper)) == own }), "it leads %d of %d", len(s.ledBy(sleeper)), own)
		s.require(s.timesSetAside() == 0, "it was set aside")
	})
}

func TestLostPacketsCountEvenIfNoRoundTripShowsThem(t *testing.T) {
	t.Parallel()
	onFive(t, func(s *story, cast []*node) {
		cast[0].limp = limp{resendOdds: 0.1, busy: true}
		s.require(s.sell(3*time.Second, s.ledByNoneOf(cast[0])), "the node still leads")
	})
}

func TestEveryLagIsRoutedAroundInTime(t *testing.T) {
	t.Parallel()
	skipInSample(t)
	for _, name := range slices.Sorted(maps.Keys(lags)) {
		var took []time.Duration
		// Each trial begins at another point of the rounds.
		for i := range 9 {
			onFive(t, func(s *story, cast []*node) {
				s.sell(time.Second+time.Duration(i)*137*ms, notYet)
				began := s.now
				lags[name](cast[0])
				s.require(s.sell(3*time.Second, s.ledByNoneOf(cast[0])), "a node with %s still leads", name)
				took = append(took, s.now-began)
			})
		}
		slices.Sort(took)
		t.Logf("%s: %v", name, took)
	}
}

// In any one window, some node has had several of these pauses and most others none.
func TestLongPausesOnEveryNodeSetNobodyAside(t *testing.T) {
	t.Parallel()
	skipInSample(t)
	onFive(t, func(s *story, cast []*node) {
		for _, n := range cast {
			n.pauseAtRandom(120*ms, 2*time.Second)
		}
		s.sell(15*time.Minute, notYet)
		s.require(s.timesSetAside() == 0, "%d nodes were set aside", s.timesSetAside())
	})
}
