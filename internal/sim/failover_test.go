package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/ensemble"
	"github.com/brightgate/tutti/internal/kv"
)

const ms = time.Millisecond

func anyServes(nodes []*node) func() bool {
	return func() bool { return slices.ContainsFunc(nodes, func(n *node) bool { return n.serves(0) }) }
}

func TestASilentLeaderIsReplacedInHalfALease(t *testing.T) {
	for name, silence := range map[string]func(*node){
		"frozen": func(n *node) { n.pause(time.Second) },
		"killed": (*node).crash,
	} {
		t.Run(name, func(t *testing.T) {
			atDefaultLease(t, func(s *story, cast []*node) {
				silence(cast[0])
				s.require(s.within(s.lease/2+5*ms, anyServes(cast[1:])), "there is no new leader yet")
			})
		})
	}
}

func TestHiccupsMakeNodesPatientForAWhile(t *testing.T) {
	atDefaultLease(t, func(s *story, cast []*node) {
		for _, n := range cast[3:5] {
			n.pause(200 * ms)
			s.pass(s.lease)
		}
		cast[0].pause(280 * ms)
		s.never(2, "a third hiccup is taken for a death", anyServes(cast[1:]))
		s.pass(s.leases(1030))
		cast[0].crash()
		s.require(s.within(s.lease/2+5*ms, anyServes(cast[1:])), "the hiccups are never forgotten")
	})
}

// These are too short to have been taken for deaths, so they are not remembered for as long.
func TestSmallHiccupsAreSoonForgotten(t *testing.T) {
	atDefaultLease(t, func(s *story, cast []*node) {
		for range 4 {
			for _, n := range cast[3:5] {
				n.pause(105 * ms)
				s.pass(s.lease)
			}
		}
		s.pass(s.leases(70))
		cast[0].crash()
		s.require(s.within(s.lease/2+5*ms, anyServes(cast[1:])), "the hiccups are not forgotten")
	})
}

func TestOneNodesHiccupsDoNotDelayTheFailoverOfAnother(t *testing.T) {
	atDefaultLease(t, func(s *story, cast []*node) {
		for range 5 {
			cast[4].pause(200 * ms)
			s.pass(s.lease)
		}
		cast[0].crash()
		s.require(s.within(s.lease/2+5*ms, anyServes(cast[1:])), "there is no new leader yet")
	})
}

// This is what a virtual machine's host does to all the nodes on it.
func TestNodesThatWerePausedAccuseNobody(t *testing.T) {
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
	atDefaultLease(t, func(s *story, cast []*node) {
		for s.latency < 100*ms {
			s.latency += 5 * ms
			s.pass(s.lease)
		}
		s.never(20, "the lease lapses", func() bool { return !cast[0].serves(0) })
		s.latency = calm(1, 1).latency
	})
}

func TestAReplacedLeaderLearnsWhatBecameOfItsWrites(t *testing.T) {
	atDefaultLease(t, func(s *story, cast []*node) {
		old := cast[0]
		unheard := s.drop(all(kind(ensemble.Ack), to(old)))
		kept := s.start(old, set, 0)
		s.pass(2 * ms)
		unsent := s.drop(all(messages, from(old)))
		lost := s.start(old, set, 1)
		s.pass(2 * ms)
		old.pause(250 * ms)
		next := s.successor(old)
		s.mend(unheard)
		s.mend(unsent)
		s.await("the leader wakes", old.awake)
		s.pass(20 * ms)
		s.require(kept.done(), "%v is %s", kept, outcomeNames[kept.outcome])
		s.require(lost.outcome == kv.Moved && lost.movedTo == next.id, "%v is %s", lost, outcomeNames[lost.outcome])
	})
}

// The second successor took over the first one's state, in which another write has the lost one's seq.
func TestALaterSuccessorSettlesNothing(t *testing.T) {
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
		answers := s.tap(kind(ensemble.TookOver))
		old.wake()
		s.await("the write is answered", func() bool { return lost.ended != 0 })
		s.require(len(*answers) > 0, "the story needs a successor that answers")
		s.require(lost.outcome == kv.Unknown, "%v is %s", lost, outcomeNames[lost.outcome])
	})
}

// The first successor starts without the write and fails. The second starts with it.
func TestASuccessorThatIsNotEstablishedSettlesNothing(t *testing.T) {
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
	atDefaultLease(t, func(s *story, cast []*node) {
		s.drop(all(messages, between(cast[0], cast...)))
		cast[0].pause(270 * ms)
		s.await("there is a new leader", anyServes(cast[1:]))
		for _, n := range cast[1:] {
			n.pause(70 * ms)
		}
		s.pass(s.lease)
	})
}
