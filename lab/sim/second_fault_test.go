package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Scripts in which a slow node meets a second fault.

// The noise is the one that TestOrdinaryNoiseMovesNothing calls ordinary.
func TestOrdinaryNoiseHidesNoLag(t *testing.T) {
	t.Parallel()
	skipInSample(t)
	for _, name := range slices.Sorted(maps.Keys(lags)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var took []time.Duration
			for i := range 9 {
				p := calm(5, 5)
				p.lease = admin.DefaultLease
				retell(t, i, p, func(s *story) {
					cast := s.nodes
					s.crown(cast[0])
					for _, n := range cast {
						n.pauseAtRandom(30*ms, 2*time.Second)
					}
					s.sell(5*time.Second+time.Duration(i)*1137*ms, notYet)
					began := s.now
					lags[name](cast[0])
					s.sell(time.Minute, s.ledByNoneOf(cast[0]))
					took = append(took, (s.now - began).Round(10*ms))
				})
			}
			slices.Sort(took)
			if t.Log(took); took[len(took)-1] > 3*time.Second {
				t.Error("the sick node led for over 3 s")
			}
		})
	}
}

func TestASteadyLagIsFoundAmongNodesThatOftenPause(t *testing.T) {
	t.Parallel()
	for i := range 6 {
		p := calm(5, 5)
		p.lease = admin.DefaultLease
		retell(t, i, p, func(s *story) {
			s.crown(s.nodes[0])
			for _, n := range s.nodes {
				n.pauseAtRandom(30*ms, 500*ms)
			}
			s.sell(5*time.Second, notYet)
			lags["slightly late"](s.nodes[0])
			s.require(s.sell(3*time.Second, s.ledByNoneOf(s.nodes[0])), "it still leads after 3 s")
		})
	}
}

// For a few seconds only the sick node reaches the others. Then the network is whole again.
func TestALeaderOfLastResortLeavesOnceOthersCanLead(t *testing.T) {
	t.Parallel()
	for _, then := range []string{"stays sick", "is stopped"} {
		t.Run(then, func(t *testing.T) {
			t.Parallel()
			onFive(t, func(s *story, cast []*node) {
				sick := cast[0]
				lags["slightly late"](sick)
				s.sell(5*time.Second, notYet)
				cut := s.drop(not(touching(sick)))
				s.require(s.sell(10*time.Second, func() bool { return sick.serves(0) }), "nobody leads")
				s.mend(cut)
				began := s.now
				if then == "is stopped" {
					sick.step(sick.core.Leave)
				}
				s.sell(time.Minute, s.ledByNoneOf(sick))
				t.Logf("it led for another %v", s.now-began)
				s.require(s.now-began < 3*time.Second, "that is too long")
				sick.limp = limp{}
				sick.crash()
			})
		})
	}
}

func TestAHandoverOnSlowDisksFailsNoWrite(t *testing.T) {
	t.Parallel()
	for _, why := range []string{"nothing", "prefer", "leave"} {
		for _, lag := range []time.Duration{200 * ms, 300 * ms, 400 * ms, 500 * ms} {
			t.Run(fmt.Sprint(why, " ", lag), func(t *testing.T) {
				t.Parallel()
				total := map[string]int{}
				for i := range 6 {
					atDefaultLease(t, func(s *story, cast []*node) {
						for _, n := range cast {
							n.syncLag = lag
						}
						outcomes := map[kv.Outcome]int{}
						write := func(d time.Duration) {
							for end := s.now + d; s.now < end; s.pass(20 * ms) {
								if n := s.leader(0); n != nil {
									submit(n, bulk{count: 1}, outcomes)
								} else {
									total["ms without a leader"] += 20
								}
							}
						}
						write(3*time.Second + time.Duration(i)*lag/6)
						switch why {
						case "prefer":
							s.prefer(cast[1])
						case "leave":
							cast[0].step(cast[0].core.Leave)
						}
						write(10 * time.Second)
						for outcome, count := range outcomes {
							total[outcomeNames[outcome]] += count
						}
						for _, n := range cast {
							n.syncLag = 0
						}
						cast[0].crash()
					})
				}
				if t.Log(total); total[outcomeNames[kv.Unknown]] > 0 {
					t.Error("writes timed out")
				}
			})
		}
	}
}

// The node is well, and so is ensemble 0. Only the root has lost its majority.
func TestANodeReturnsThoughOneOfItsEnsemblesIsDown(t *testing.T) {
	t.Parallel()
	p := calm(9, 5)
	p.lease = admin.DefaultLease
	tell(t, p, func(s *story) {
		s.settle()
		inRoot := func(n *node) bool { return s.latest.Ensemble(quorum.Root).View.Has(n.id) }
		roots := s.nodesWhere(inRoot)
		cast := append(s.nodesWhere(func(n *node) bool { return !inRoot(n) }), roots[0])
		s.move(0, cast...)
		s.move(1, cast...)
		sick := roots[0]
		s.crown(sick)
		for _, n := range roots[2:] {
			n.crash()
		}
		lags["slightly late"](sick)
		s.require(s.sell(4*time.Second, sick.isAside), "it is not set aside")
		s.sell(time.Second, notYet)
		sick.limp = limp{}
		s.require(s.sell(10*time.Minute, func() bool { return !sick.isAside() }), "after ten minutes: %s", sick.core.Status().Aside)
	})
}

// Three members are left that could elect one of themselves, but one of them is set aside.
func TestAStuckLeaderGivesWayWhateverElseIsSetAside(t *testing.T) {
	t.Parallel()
	for name, background := range map[string]func([]*node){
		"one slow, one dead":    func(cast []*node) { lags["slightly late"](cast[3]); cast[4].crash() },
		"two slow":              func(cast []*node) { lags["slightly late"](cast[3]); lags["slightly late"](cast[4]) },
		"a slow disk, one dead": func(cast []*node) { lags["slow syncs"](cast[3]); cast[4].crash() },
	} {
		for fault, lost := range map[string]func(*node) filter{
			"data out":      func(n *node) filter { return all(data, from(n)) },
			"data in":       func(n *node) filter { return all(data, to(n)) },
			"large packets": func(n *node) filter { return all(large, touching(n)) },
		} {
			var took []time.Duration
			for i := range sample(6) {
				onFive(t, func(s *story, cast []*node) {
					background(cast)
					s.sell(5*time.Second+time.Duration(i)*23*ms, notYet)
					cut, began := s.drop(lost(cast[0])), s.now
					submit(cast[0], largeWrite, map[kv.Outcome]int{})
					s.within(time.Minute, anyServes(cast[1:]))
					took = append(took, (s.now - began).Round(10*ms))
					s.mend(cut)
					cast[3].limp, cast[4].limp = limp{}, limp{}
					s.pass(3 * time.Minute) // The longest probation must end before the audit.
				})
			}
			if t.Log(name, fault, took); slices.Max(took) > 2*time.Second {
				t.Error("it took over 2 s")
			}
		}
	}
}

// The node may make only 1,500 handovers a second, so they take longer than a lease.
func TestASlowNodeWithManyLeadershipsHandsThemAllOver(t *testing.T) {
	t.Parallel()
	skipInSample(t)
	if testing.Short() {
		t.Skip("thousands of ensembles take long to simulate")
	}
	slowNodeHandsOver(t, 2800)
}

// Every ensemble is checked after every step, so the time that this takes grows with the square of their number.
func slowNodeHandsOver(t *testing.T, ensembles int) {
	p := calm(3, 3)
	p.lease = admin.DefaultLease
	p.ensembles = ensembles
	tell(t, p, func(s *story) {
		s.settle()
		elections := func() (total uint64) {
			for _, n := range s.nodes {
				total += n.core.Stats().Elections
			}
			return total
		}
		before := elections()
		lags["slightly late"](s.nodes[0])
		s.pass(4 * time.Second)
		s.require(elections() == before, "there were %d elections", elections()-before)
	})
}

func TestANodeThatIsSetAsideDoesNotRaiseTheNorm(t *testing.T) {
	t.Parallel()
	onFive(t, func(s *story, cast []*node) {
		cast[4].crash()
		lags["late sends"](cast[3])
		s.sell(5*time.Second, notYet)
		s.require(cast[3].isAside(), "the story needs a node that is set aside")
		lags["late sends"](cast[0])
		s.require(s.sell(time.Minute, s.ledByNoneOf(cast[0])), "the sick node still leads after a minute")
		cast[0].limp, cast[3].limp = limp{}, limp{}
	})
}

func TestFailoverAfterRestarts(t *testing.T) {
	t.Parallel()
	var slow []string
	trials := sample(150)
	for i := range trials {
		onFive(t, func(s *story, cast []*node) {
			s.sell(time.Duration(i)*23*ms, notYet)
			story := ""
			for range 1 + i%4 {
				n := pick(s.rand, s.leader(0), pick(s.rand, cast...))
				story += fmt.Sprint(n, " ")
				n.step(n.core.Leave)
				s.sell(100*ms, notYet)
				n.crash()
				s.sell(300*ms, notYet)
				n.boot()
				s.sell(1500*ms+s.upTo(2*time.Second), notYet)
			}
			s.await("there is a leader", func() bool { return s.leader(0) != nil })
			dead, began := s.leader(0), s.now
			dead.crash()
			s.successor(dead)
			if took := s.now - began; took > 300*ms {
				slow = append(slow, fmt.Sprintf("trial %d: %v after restarts of %s", i, took.Round(ms), story))
			}
		})
	}
	if len(slow) > 0 {
		t.Errorf("%d of %d failovers took over 300 ms: %q", len(slow), trials, slow)
	}
}

func onThree(t *testing.T, ensembles int, script func(s *story, cast []*node)) {
	t.Helper()
	p := calm(3, 3)
	p.lease = admin.DefaultLease
	p.ensembles = ensembles
	tell(t, p, func(s *story) {
		s.settle()
		s.crown(s.nodes[0])
		s.sell(12*time.Second, notYet)
		script(s, s.nodes)
	})
}

func TestOnThreeNodesOneOnProbationDoesNotShieldASickLeader(t *testing.T) {
	t.Parallel()
	onThree(t, 2, func(s *story, cast []*node) {
		cast[2].limp.delay = 30 * ms
		s.require(s.sell(5*time.Second, cast[2].isAside), "the story needs a node on probation")
		cast[2].limp = limp{}
		s.sell(3*time.Second, notYet)
		lags["late sends"](cast[0])
		s.require(s.sell(3*time.Second, anyServes(cast[1:])), "the sick node still leads")
	})
}

func TestOneBadLinkSetsNobodyAsideWhenTheThirdNodeIs(t *testing.T) {
	t.Parallel()
	onThree(t, 2, func(s *story, cast []*node) {
		s.delay(between(cast[1], cast[2]), 10*ms)
		s.sell(6*time.Second, notYet)
		s.drop(all(large, touching(cast[0])))
		submit(cast[0], largeWrite, map[kv.Outcome]int{})
		s.pass(4 * time.Second)
		s.require(cast[0].isAside() && s.timesSetAside() == 1, "%d nodes were set aside", s.timesSetAside())
	})
}

func TestAStuckNodeWithManyLeadershipsLeavesAsSoonAsAny(t *testing.T) {
	t.Parallel()
	onThree(t, 300, func(s *story, cast []*node) {
		s.drop(all(data, from(cast[0])))
		cast[0].step(func() {
			for _, l := range s.ledgers[1:] {
				cast[0].takeOn(l.id, &kv.Request{Op: bulk{count: 1}, Finish: func(kv.Outcome, quorum.NodeID) {}})
			}
		})
		s.require(s.within(1200*ms, anyServes(cast[1:])), "nobody else leads")
	})
}

// The leader's messages fall behind so gradually that it never goes a whole lease without a commit.
func TestCommitsOfWritesThatHaveTimedOutAreNoProgress(t *testing.T) {
	t.Parallel()
	onThree(t, 2, func(s *story, cast []*node) {
		sick := cast[0]
		late := 50 * ms
		s.delayBy(all(messages, from(sick)), &late)
		for ; late < 4*time.Second && !sick.isAside(); late += 50 * ms {
			submit(sick, bulk{count: 1}, map[kv.Outcome]int{})
			s.pass(50 * ms)
		}
		s.require(sick.isAside(), "it is not found stuck")
	})
}
