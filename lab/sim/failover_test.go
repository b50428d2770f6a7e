package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

const ms = time.Millisecond

func anyServes(nodes []*node) func() bool {
	return func() bool { return slices.ContainsFunc(nodes, func(n *node) bool { return n.serves(0) }) }
}

// failoverTime is the usual term, and a moment for the election.
func (s *story) failoverTime() time.Duration { return s.lease*5/8 + 5*ms }

func TestAStallShorterThanTheTermCausesNoElection(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		epoch := cast[0].peer(0).Promised
		for i := range 20 {
			cast[0].pause(170 * ms)
			s.pass(s.leases(9) + time.Duration(i)*7*ms)
		}
		s.require(cast[0].serves(0) && cast[0].peer(0).Promised == epoch, "the leader was replaced")
	})
}

// At the peak of writes, a node's collections stall it like this.
func TestANodeThatHasStalledIsWaitedForLongerForAWhile(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		epoch := cast[0].peer(0).Promised
		for _, stall := range []time.Duration{150 * ms, 250 * ms, 280 * ms} {
			cast[0].pause(stall)
			s.pass(6 * time.Second)
		}
		s.require(cast[0].serves(0) && cast[0].peer(0).Promised == epoch, "the leader was replaced")
		s.pass(6 * time.Second)
		cast[0].crash()
		s.require(s.within(s.failoverTime(), anyServes(cast[1:])), "the stalls are not forgotten")
	})
}

func TestASilentLeaderIsReplacedWhenItsTermEnds(t *testing.T) {
	t.Parallel()
	for name, silence := range map[string]func(*node){
		"frozen": func(n *node) { n.pause(time.Second) },
		"killed": (*node).crash,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atDefaultLease(t, func(s *story, cast []*node) {
				silence(cast[0])
				s.require(s.within(s.failoverTime(), anyServes(cast[1:])), "there is no new leader yet")
			})
		})
	}
}

func TestPeersPromiseAsSoonAsTheTermEnds(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		s.latency = 8 * ms
		s.pass(s.leases(8))
		cast[0].crash()
		supports := func(n *node) bool { return n.core.Leases().Neighbour(cast[0].id).Supported }
		s.await("the term ends", func() bool { return !slices.ContainsFunc(cast[1:5], supports) })
		for _, n := range cast[1:5] {
			s.require(n.peer(0).Promised.Node != cast[0].id, "%v has yet to promise", n)
		}
	})
}

func TestALeaderThatIsHeardAtTheLastMomentStays(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		epoch := cast[0].peer(0).Promised
		seesItFade := func(n *node) bool { return n.core.Leases().Neighbour(cast[0].id).Fading }
		for range 10 {
			cast[0].pause(time.Second)
			s.await("the leader fades", func() bool { return slices.ContainsFunc(cast[1:5], seesItFade) })
			s.pass(35 * ms)
			cast[0].wake()
			s.pass(s.leases(40))
			for _, n := range cast[:5] {
				s.require(n.peer(0).Promised == epoch, "%v has promised a rival", n)
			}
		}
	})
}

func TestSmallHiccupsAreSoonForgotten(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		for range 4 {
			for _, n := range cast[3:5] {
				n.pause(105 * ms)
				s.pass(s.lease)
			}
		}
		s.pass(s.leases(3))
		cast[0].crash()
		s.require(s.within(s.failoverTime(), anyServes(cast[1:])), "the hiccups are not forgotten")
	})
}

func TestALongLinkThatHasHealedDoesNotDelayAFailover(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		for s.latency < 100*ms {
			s.latency += 5 * ms
			s.pass(s.lease)
		}
		s.latency = calm(1, 1).latency
		s.pass(s.leases(4))
		s.require(cast[0].serves(0), "the story needs the same leader")
		cast[0].crash()
		s.require(s.within(s.failoverTime(), anyServes(cast[1:])), "the terms are still long")
	})
}

// While a node asks for no support, the leader's heartbeats keep echoing an old one of its own.
func TestFollowersThatAskForNoSupportDoNotDelayAFailover(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		sick := cast[3:5]
		for _, n := range sick {
			lags["slightly late"](n)
		}
		s.await("two followers are set aside", func() bool { return sick[0].isAside() && sick[1].isAside() })
		for _, n := range sick {
			n.limp = limp{}
		}
		s.pass(s.leases(3))
		cast[0].crash()
		s.require(s.within(s.failoverTime(), anyServes(cast[1:])), "there is no new leader yet")
	})
}

func TestOneNodesHiccupsDoNotDelayTheFailoverOfAnother(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		for range 5 {
			cast[4].pause(200 * ms)
			s.pass(s.lease)
		}
		cast[0].crash()
		s.require(s.within(s.failoverTime(), anyServes(cast[1:])), "there is no new leader yet")
	})
}

// This is what a virtual machine's host does to all the nodes on it.
func TestNodesThatWerePausedAccuseNobody(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		epoch := cast[0].peer(0).Promised
		for _, n := range cast[1:] {
			n.pause(220 * ms)
		}
		cast[0].pause(260 * ms)
		s.pass(s.leases(2))
		s.require(cast[0].serves(0) && cast[0].peer(0).Promised == epoch, "the last to wake is replaced")
	})
}

func TestALeaseHoldsOverLongLinks(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		for s.latency < 100*ms {
			s.latency += 5 * ms
			s.pass(s.lease)
		}
		s.never(400, "the lease lapses", func() bool { return !cast[0].serves(0) })
		s.latency = calm(1, 1).latency
	})
}

// One of the writes has reached the followers and one has not. The old leader cannot tell which.
func TestAReplacedLeaderSoonAnswersItsWritesAndClaimsNothing(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		old := cast[0]
		unheard := s.drop(all(kind(ensemble.Ack), to(old)))
		kept := s.start(old, set, 0)
		s.pass(2 * ms)
		unsent := s.drop(all(messages, from(old)))
		lost := s.start(old, set, 1)
		s.pass(2 * ms)
		old.pause(250 * ms)
		s.successor(old)
		s.mend(unheard)
		s.mend(unsent)
		s.await("the leader wakes", old.awake)
		s.pass(20 * ms)
		for _, w := range []*request{kept, lost} {
			s.require(w.ended != 0, "%v is not answered", w)
			s.require(w.outcome == kv.Unknown, "%v is %s", w, outcomeNames[w.outcome])
		}
	})
}

// The second successor took over the first one's state, in which another write has the lost one's seq.
func TestALaterSuccessorSettlesNothing(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		old := cast[0]
		unsent := s.drop(all(messages, from(old)))
		lost := s.start(old, set, 0)
		s.pass(2 * ms)
		old.pause(time.Hour)
		first := s.successor(old)
		s.write(first, 1)
		second := s.anyNode(func(n *node) bool { return n != old && n != first && s.view().Has(n.id) })
		s.handOver(second)
		s.mend(unsent)
		old.wake()
		s.await("the write is answered", func() bool { return lost.ended != 0 })
		s.require(lost.outcome == kv.Unknown, "%v is %s", lost, outcomeNames[lost.outcome])
	})
}

// The first successor starts without the write and fails. The second starts with it.
func TestASuccessorThatIsNotEstablishedSettlesNothing(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		old, witness := cast[0], cast[4]
		s.drop(all(kind(ensemble.Write, ensemble.Seal), from(old), not(to(witness))))
		hidden := s.drop(all(messages, from(witness)))
		s.drop(all(kind(ensemble.Poll), from(witness)))
		seals := s.drop(kind(ensemble.Seal))
		w := s.start(old, set, 0)
		s.pass(2 * ms)
		old.pause(250 * ms)
		s.await("the leader wakes", old.awake)
		s.await("the write is answered", func() bool { return w.ended != 0 })
		s.require(w.outcome == kv.Unknown, "%v is %s", w, outcomeNames[w.outcome])
		s.mend(hidden)
		s.mend(seals)
	})
}

func TestAHandoverGoesOnWhenAPromiserExits(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		var first *node
		s.drop(all(kind(ensemble.Promise), func(p *packet, _ *ensemble.Message) bool {
			first = cmp.Or(first, p.from)
			first.crash()
			return false
		}))
		s.prefer(cast[1])
		s.await("a promiser exits", func() bool { return first != nil })
		s.require(s.within(30*ms, anyServes(cast[1:2])), "the heir still waits for %v", first)
	})
}

// The first round of confirming began before the late promise arrived, so it cannot count that one (F1).
func TestALatePromiseNeedsARoundOfItsOwn(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		heir, steady, exiting, late := cast[1], cast[2], cast[3], cast[4]
		s.drop(all(kind(ensemble.Promise), from(cast[0])))
		s.drop(all(kind(ensemble.Confirmed), from(exiting)))
		slow := s.hold(all(kind(ensemble.Promise), from(late)))
		confirmed := s.tap(all(kind(ensemble.Confirmed), from(steady)))
		s.prefer(heir)
		s.await("the first round has an answer", func() bool { return len(*confirmed) > 0 })
		s.drop(all(kind(ensemble.Confirm), to(steady)))
		s.mend(slow)
		s.never(0.2, "a confirmation that is older than a promise helps to count it", anyServes(cast[1:2]))
	})
}

// The old leader hears nothing but heartbeats, so only the generations keep its lease from coming back (F5).
func TestAPauseDoesNotReviveSupportThatHasEnded(t *testing.T) {
	t.Parallel()
	// Only the longer pause makes a node prolong its support.
	for _, pause := range []time.Duration{70 * ms, 95 * ms} {
		atDefaultLease(t, func(s *story, cast []*node) {
			s.drop(all(messages, between(cast[0], cast...)))
			cast[0].pause(270 * ms)
			s.await("there is a new leader", anyServes(cast[1:]))
			for _, n := range cast[1:] {
				n.pause(pause)
			}
			s.pass(s.lease)
		})
	}
}
