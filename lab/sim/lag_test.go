package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Scripts about machines that limp.

// onFive runs a script on five nodes at the default lease. The first leads ensemble 0.
func onFive(t *testing.T, script func(s *story, cast []*node)) {
	t.Helper()
	p := calm(5, 5)
	p.lease = admin.DefaultLease
	tell(t, p, func(s *story) {
		s.settle()
		s.crown(s.nodes[0])
		script(s, s.nodes)
		s.recoverAndAudit()
	})
}

// sell writes 50 values a second to ensemble 0 until done holds, and reports whether it did in time.
func (s *story) sell(limit time.Duration, done func() bool) bool {
	for end := s.now + limit; s.now < end && !done(); s.pass(20 * time.Millisecond) {
		if n := s.leader(0); n != nil {
			submit(n, bulk{count: 1, value: make([]byte, 600)}, map[kv.Outcome]int{})
		}
	}
	return done()
}

func (n *node) isAside() bool { return n.core.Status().Aside != "" }

func (s *story) timesSetAside() (total uint64) {
	for _, n := range s.nodes {
		total += n.core.Stats().SetAside
	}
	return total
}

func (s *story) ledByNoneOf(nodes ...*node) func() bool {
	return func() bool {
		return !slices.ContainsFunc(s.ledgers, func(l *ledger) bool {
			return s.leader(l.id) == nil || slices.Contains(nodes, s.leader(l.id))
		})
	}
}

func TestLeadershipsLeaveSlowNodesAndReturn(t *testing.T) {
	t.Parallel()
	for _, name := range slices.Sorted(maps.Keys(lags)) {
		for victims, label := range []string{1: "one node", 2: "two nodes"} {
			if victims == 0 {
				continue
			}
			t.Run(name+", "+label, func(t *testing.T) {
				t.Parallel()
				onFive(t, func(s *story, cast []*node) {
					sick, began := cast[:victims], s.now
					lags[name](sick[0])
					for _, n := range sick[1:] {
						lags[name](n)
						if n.limp.perByte != 0 {
							// A follower sends too little to fill its link, so this one is thinner.
							n.limp.perByte *= 32
						}
					}
					s.require(s.sell(4*time.Second, s.ledByNoneOf(sick...)), "a slow node still leads")
					t.Logf("the last leadership left after %v: %s", s.now-began, sick[0].core.Status().Aside)
					s.sell(3*time.Second, notYet)
					epoch := s.leader(0).peer(0).Promised
					moved := s.sell(time.Minute, func() bool { return cast[4].peer(0).Promised != epoch })
					s.require(!moved, "the leadership moves again")
					for _, n := range cast[victims:] {
						s.require(n.core.Stats().SetAside == 0, "%v is well, and was set aside", n)
					}
					for _, n := range sick {
						n.limp = limp{}
					}
					leads := func() bool { return sick[0].serves(0) }
					s.require(s.sell(25*time.Second, leads), "the node is well, and does not lead")
				})
			})
		}
	}
}

// An idle link is quick however thin it is, so only the size of the node's tests can show the fault.
func TestANodeWithAThinLinkStaysAside(t *testing.T) {
	t.Parallel()
	onFive(t, func(s *story, cast []*node) {
		sick := cast[0]
		lags["thin link"](sick)
		s.require(s.sell(4*time.Second, sick.isAside), "it is not set aside")
		s.require(!s.sell(2*time.Minute, func() bool { return !sick.isAside() }), "it returns while its link is still thin")
	})
}

func TestASlowLeaderHandsOverWithoutAnElection(t *testing.T) {
	t.Parallel()
	onFive(t, func(s *story, cast []*node) {
		elections := func() (total uint64) {
			for _, n := range cast {
				total += n.core.Stats().Elections
			}
			return total
		}
		before := elections()
		lags["slightly late"](cast[0])
		s.sell(5*time.Second, notYet)
		s.require(!cast[0].serves(0) && elections() == before, "there were %d elections", elections()-before)
		reason := cast[0].core.Status().Aside
		most := strings.HasPrefix(reason, "3 of its 4 neighbours") || strings.HasPrefix(reason, "4 of its 4 neighbours")
		s.require(most && strings.Contains(reason, "late"), "the reason is %q", reason)
	})
}

// The slow node releases nobody, so its leaderships can only be taken from it.
func TestNeighboursNeedNoHelpFromTheSlowNodeOrTheRoot(t *testing.T) {
	t.Parallel()
	onFive(t, func(s *story, cast []*node) {
		sick := cast[0]
		s.drop(func(_ *packet, m *ensemble.Message) bool { return isOf(m, quorum.Root) })
		s.drop(all(messages, from(sick)))
		s.drop(all(data, to(sick)))
		// Nor does it hear objections, which are shorter than any heartbeat, and so stop asking for support.
		s.drop(all(heartbeats, to(sick), func(p *packet, _ *ensemble.Message) bool { return len(p.payload) < 20 }))
		lags["slightly late"](sick)
		s.require(s.within(3*time.Second, func() bool { return s.leader(0) != nil && s.leader(0) != sick }), "the slow node still leads")
	})
}

func TestNothingMovesWhenEverybodyLags(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"late sends", "slightly late", "slow syncs", "starved of CPU", "lost packets", "short pauses", "memory pressure"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onFive(t, func(s *story, cast []*node) {
				for _, n := range cast {
					lags[name](n)
				}
				s.sell(time.Minute, notYet)
				s.require(s.timesSetAside() == 0, "a node was set aside")
			})
		})
	}
}

func TestOneHiccupOrOneBadLinkSetsNobodyAside(t *testing.T) {
	t.Parallel()
	onFive(t, func(s *story, cast []*node) {
		cast[0].limp.delay = 50 * time.Millisecond
		s.sell(600*time.Millisecond, notYet)
		cast[0].limp = limp{}
		s.sell(10*time.Second, notYet)
		s.holdInSpells(between(cast[0], cast[1]), 100*time.Millisecond, 100)
		s.sell(11*time.Second, notYet)
		s.require(s.timesSetAside() == 0 && cast[0].serves(0), "the leader was set aside")
	})
}

func TestAMajorityIsNeverSetAside(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"slightly late", "late sends"} {
		onFive(t, func(s *story, cast []*node) {
			for turn := range 15 {
				sick := cast[turn%len(cast)]
				lags[name](sick)
				s.sell(3*time.Second, notYet)
				sick.limp = limp{}
				s.require(sick.isAside(), "%v lags, and is not set aside", sick)
				aside := s.nodesWhere((*node).isAside)
				s.require(len(aside) <= 2, "%v are all set aside", aside)
			}
			s.sell(2*time.Minute, func() bool { return len(s.nodesWhere((*node).isAside)) == 0 })
		})
	}
}

// Without load, this node is as quick as any.
func TestANodeThatLagsOnlyWhileItLeadsIsTriedEverMoreSeldom(t *testing.T) {
	t.Parallel()
	onFive(t, func(s *story, cast []*node) {
		sick := cast[0]
		s.sell(5*time.Minute, func() bool {
			if sick.limp = (limp{}); sick.serves(0) {
				lags["slightly late"](sick)
			}
			return false
		})
		s.require(s.timesSetAside() <= 5, "it was set aside %d times", s.timesSetAside())
		sick.limp = limp{}
		s.require(s.sell(6*time.Minute, func() bool { return sick.serves(0) }), "it is never tried again")
	})
}

func TestAZoneThatHasAlwaysBeenFarAwayIsNotSlow(t *testing.T) {
	t.Parallel()
	onFive(t, func(s *story, cast []*node) {
		far := cast[0]
		s.order(func(state *meta.State) ([]meta.Record, error) {
			rec := *state.Node(far.id)
			rec.Zone = "far"
			return []meta.Record{&rec}, nil
		})
		s.settle()
		far.limp.delay = 30 * time.Millisecond
		for _, n := range cast {
			n.crash()
			n.boot()
		}
		s.sell(time.Minute, notYet)
		s.require(s.timesSetAside() == 0 && far.serves(0), "the far node was set aside")
		far.limp.delay += 20 * time.Millisecond
		s.require(s.sell(2*time.Second, far.isAside), "the far node lags, and is not set aside")
	})
}

func TestAZoneThatHasMovedALittleFurtherAwayReturns(t *testing.T) {
	t.Parallel()
	skipInSample(t)
	for name, c := range map[string]struct {
		others, own string
		delay       time.Duration
		returns     bool
	}{
		"a little further":          {"near", "far", 10 * ms, true},
		"too late for any distance": {"near", "far", 100 * ms, false},
		"late in the same zone":     {"near", "near", 10 * ms, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onFive(t, func(s *story, cast []*node) {
				far := cast[0]
				s.order(func(state *meta.State) (records []meta.Record, _ error) {
					for _, n := range cast {
						rec := *state.Node(n.id)
						if rec.Zone = c.others; n == far {
							rec.Zone = c.own
						}
						records = append(records, &rec)
					}
					return records, nil
				})
				s.settle()
				s.pass(s.lease)
				far.limp.delay = c.delay
				s.require(s.sell(5*time.Second, far.isAside), "the story needs the node to be set aside")
				returned := s.within(5*time.Minute, func() bool { return !far.isAside() })
				s.require(returned == c.returns, "after five minutes, its return is %t", returned)
				s.sell(20*time.Second, notYet)
				s.require(s.timesSetAside() == 1, "nodes were set aside %d times", s.timesSetAside())
			})
		})
	}
}

// The two find all their neighbours lossy, and accuse nobody. So each needs all three of the others to
// accuse it, and one idle link has few packets to tell by.
func TestTwoNodesThatLosePacketsAreFoundInTime(t *testing.T) {
	t.Parallel()
	late := 0
	const trials = 300
	for i := range sample(trials) {
		if leadOfTwoLossyNodes(t, i) > 3*time.Second {
			late++
		}
	}
	if late > trials/50 {
		t.Errorf("they led for over 3 s in %d trials of %d", late, trials)
	}
}

// leadOfTwoLossyNodes returns for how long two nodes of five lead after they have begun to lose packets.
func leadOfTwoLossyNodes(t *testing.T, trial int) (took time.Duration) {
	t.Helper()
	s := &story{world: newWorld(uint64(trial+1), nil)}
	s.params = fleetOf(5, 5, 2)
	err := s.try(func() {
		s.found()
		s.crown(s.nodes[0])
		sick, began := s.nodes[:2], s.now
		for _, n := range sick {
			lags["lost packets"](n)
		}
		s.sell(10*time.Second, s.ledByNoneOf(sick...))
		took = s.now - began
	}).Err
	if err != nil {
		t.Fatal(err)
	}
	return took
}

func TestLinksToLossyNodesAreNotHeldAgainstSoundOnes(t *testing.T) {
	t.Parallel()
	tell(t, fleetOf(9, 5, 24), func(s *story) {
		s.settle()
		for i, n := range s.nodes {
			n.limp = limp{resendOdds: 0.01, busy: true}
			if i < 3 {
				n.limp.resendOdds = 0.6
			}
		}
		s.sell(30*time.Second, notYet)
		for i, n := range s.nodes {
			s.require(n.core.Stats().SetAside > 0 == (i < 3), "%v was set aside %d times", n, n.core.Stats().SetAside)
		}
	})
}

func TestASlowNodeLeadsIfNobodyElseCan(t *testing.T) {
	t.Parallel()
	onFive(t, func(s *story, cast []*node) {
		sick := cast[0]
		lags["slightly late"](sick)
		s.sell(5*time.Second, notYet)
		s.drop(all(messages, not(touching(sick))))
		s.require(s.sell(10*time.Second, func() bool { return sick.serves(0) }), "nobody leads")
	})
}

// The releases of a handover would wait behind more than a second of data.
func TestNobodyWaitsForACongestedNodeToHandOver(t *testing.T) {
	t.Parallel()
	onFive(t, func(s *story, cast []*node) {
		sick := cast[0]
		lags["thin link with a fair queue"](sick)
		sick.limp.perByte *= 3
		s.require(s.sell(3*time.Second, sick.isAside), "the node is not set aside")
		began := s.now
		s.sell(3*time.Second, s.ledByNoneOf(sick))
		s.require(s.now-began < 800*time.Millisecond, "the last leadership left %v later", s.now-began)
		t.Logf("the last leadership left %v later: %s", s.now-began, sick.core.Status().Aside)
	})
}
