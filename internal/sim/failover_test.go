package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/ensemble"
)

const ms = time.Millisecond

func anyServes(nodes []*node) func() bool {
	return func() bool { return slices.ContainsFunc(nodes, func(n *node) bool { return n.serves(0) }) }
}

// failoverTime is the usual term, and a moment for the election.
func (s *story) failoverTime() time.Duration { return s.lease*5/8 + 5*ms }

func TestAStallShorterThanTheTermCausesNoElection(t *testing.T) {
	atDefaultLease(t, func(s *story, cast []*node) {
		epoch := cast[0].peer(0).Promised
		for i := range 20 {
			cast[0].pause(170 * ms)
			s.pass(s.leases(9) + time.Duration(i)*7*ms)
		}
		s.require(cast[0].serves(0) && cast[0].peer(0).Promised == epoch, "the leader was replaced")
	})
}

func TestASilentLeaderIsReplacedWhenItsTermEnds(t *testing.T) {
	for name, silence := range map[string]func(*node){
		"frozen": func(n *node) { n.pause(time.Second) },
		"killed": (*node).crash,
	} {
		t.Run(name, func(t *testing.T) {
			atDefaultLease(t, func(s *story, cast []*node) {
				silence(cast[0])
				s.require(s.within(s.failoverTime(), anyServes(cast[1:])), "there is no new leader yet")
			})
		})
	}
}

func TestSmallHiccupsAreSoonForgotten(t *testing.T) {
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

func TestOneNodesHiccupsDoNotDelayTheFailoverOfAnother(t *testing.T) {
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
