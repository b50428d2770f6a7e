package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// glance is a read that the checkers know nothing of, and so costs them nothing.
type glance struct{}

func (glance) Run(tx *kv.Txn) { tx.Get([]byte("absent")) }

// heatUp has some ensembles read so many times a second, at whichever node leads them, from now on.
func (s *story) heatUp(perSecond int, ids ...quorum.EnsembleID) {
	const every = 20 * ms
	tx := new(kv.Txn)
	for _, id := range ids {
		if n := s.leader(id); n != nil && n.awake() {
			for range perSecond / int(time.Second/every) {
				n.core.Read(id, tx, glance{})
			}
		}
	}
	s.after(every, func() { s.heatUp(perSecond, ids...) })
}

func (s *story) ledBy(n *node) (ids []quorum.EnsembleID) {
	for _, l := range s.ledgers[1:] {
		if n.serves(l.id) {
			ids = append(ids, l.id)
		}
	}
	return ids
}

// mostOnOneNode returns how many of some ensembles share a leader.
func (s *story) mostOnOneNode(ids []quorum.EnsembleID) (most int) {
	for _, n := range s.nodes {
		most = max(most, len(slices.DeleteFunc(s.ledBy(n), func(id quorum.EnsembleID) bool { return !slices.Contains(ids, id) })))
	}
	return most
}

func onFiveWithForty(t *testing.T, script func(s *story)) {
	t.Helper()
	tell(t, fleetOf(5, 5, 40), func(s *story) {
		s.settle()
		script(s)
	})
}

func (s *story) staysPut(d time.Duration) {
	before := s.changesOfLeader()
	s.pass(d)
	s.require(s.changesOfLeader() == before, "%d leaders change", s.changesOfLeader()-before)
}

func TestHotEnsemblesThatShareALeaderSpreadAndThenStay(t *testing.T) {
	t.Parallel()
	onFiveWithForty(t, func(s *story) {
		hot, before := s.ledBy(s.nodes[0]), s.changesOfLeader()
		s.heatUp(2000, hot...)
		s.pass(7 * time.Second)
		s.require(s.mostOnOneNode(hot) == 2, "a node leads %d of %d", s.mostOnOneNode(hot), len(hot))
		s.require(s.changesOfLeader()-before == 6, "that took %d handovers", s.changesOfLeader()-before)
		s.staysPut(30 * time.Second)
	})
}

func TestBusyNodesDoNotAllGiveToOneThatIsIdle(t *testing.T) {
	t.Parallel()
	onFiveWithForty(t, func(s *story) {
		var hot []quorum.EnsembleID
		for _, n := range s.nodes[1:] {
			hot = append(hot, s.ledBy(n)[:2]...)
		}
		before := s.changesOfLeader()
		s.heatUp(4000, hot...)
		s.pass(30 * time.Second)
		s.require(s.changesOfLeader()-before == 1, "%d leaders change", s.changesOfLeader()-before)
	})
}

func TestAnEvenLoadOrOneHotEnsembleMovesNothing(t *testing.T) {
	t.Parallel()
	onFiveWithForty(t, func(s *story) {
		for i, n := range s.nodes {
			s.heatUp(1000+50*i, s.ledBy(n)...)
		}
		s.staysPut(20 * time.Second)
	})
	onFiveWithForty(t, func(s *story) {
		s.heatUp(20000, 0)
		s.staysPut(20 * time.Second)
	})
}

func TestLeadersThatAnOperatorHasGatheredStayUntilARebalance(t *testing.T) {
	t.Parallel()
	onFiveWithForty(t, func(s *story) {
		hot := s.ledBy(s.nodes[0])
		s.order(root.Prefer(s.nodes[0].name, len(hot)))
		s.heatUp(2000, hot...)
		s.staysPut(15 * time.Second)
		s.order(root.Rebalance(0))
		s.require(s.within(10*time.Second, func() bool { return s.mostOnOneNode(hot) == 2 }), "they do not spread afterwards")
	})
}

func TestANodeThatWakesGetsItsHottestLeadershipLast(t *testing.T) {
	t.Parallel()
	tell(t, fleetOf(3, 3, 60), func(s *story) {
		s.settle()
		sleeper := s.nodes[0]
		own := s.ledBy(sleeper)
		s.heatUp(200, own...)
		s.heatUp(1000, own[0])
		sleeper.pause(8 * time.Second)
		s.pass(8 * time.Second)
		standIn := s.leader(own[0])
		stillLeads := func() (count int) {
			return len(slices.DeleteFunc(s.ledBy(standIn), func(id quorum.EnsembleID) bool { return !slices.Contains(own, id) }))
		}
		owed := stillLeads()
		s.await("the first returns", func() bool { return stillLeads() < owed })
		began := s.now
		s.await("the hottest returns", func() bool { return !standIn.serves(own[0]) })
		s.require(stillLeads() == 0, "%d cooler ones come after it", stillLeads())
		s.require(s.now-began > time.Duration(owed-1)*20*ms, "%d busy leaderships return within %v", owed, s.now-began)
	})
}

// Of the fifteen nodes, only five may lead, and each ensemble has one or two of those.
func TestHotEnsemblesSpreadOverTheLeadersZone(t *testing.T) {
	t.Parallel()
	skipInSample(t)
	for giver := range 3 {
		p := fleetOf(15, 5, 48)
		p.zones = 3
		tell(t, p, func(s *story) {
			s.settle()
			s.order(root.SetZoning(nil, new("a")))
			s.settle()
			s.pass(5 * time.Second)
			s.onView = s.checkZonesOf
			hot := s.ledBy(s.zoneNodes("a")[giver])[:8]
			s.heatUp(7000, hot...)
			isAstray := func(id quorum.EnsembleID) bool { return s.leader(id) != nil && s.leader(id).zone() != "a" }
			s.require(!s.within(10*time.Second, func() bool { return slices.ContainsFunc(hot, isAstray) }), "one is led from another zone")
			s.require(s.mostOnOneNode(hot) == 2, "a node leads %d of %d", s.mostOnOneNode(hot), len(hot))
			s.staysPut(20 * time.Second)
		})
	}
}

func TestAHotEnsembleServesOnIfEitherNodeDiesDuringItsCopy(t *testing.T) {
	t.Parallel()
	for _, dies := range []string{"giver", "taker"} {
		p := fleetOf(15, 5, 48)
		p.zones = 3
		tell(t, p, func(s *story) {
			s.settle()
			s.order(root.SetZoning(nil, new("a")))
			s.settle()
			s.onView = s.checkZonesOf
			victim := s.zoneNodes("a")[0]
			hot := s.ledBy(victim)[:8]
			s.heatUp(7000, hot...)
			moving := func(id quorum.EnsembleID) bool { return s.latest.Ensemble(id).View.Changing() }
			s.await("a copy begins", func() bool { return slices.ContainsFunc(hot, moving) })
			if view := s.latest.Ensemble(hot[slices.IndexFunc(hot, moving)]).View; dies == "taker" {
				victim = s.node(view.New.Without(view.Old...)[0])
			}
			victim.crash()
			s.pass(s.leases(2))
			s.require(s.within(s.lease, s.ledByNoneOf(victim)), "an ensemble has no leader after the %s has died", dies)
			s.pass(10 * time.Second)
			victim.boot()
			s.recoverAndAudit()
		})
	}
}

func TestThoseWhoLeadInPlaceOfAnOperatorsChoiceGiveNothingAway(t *testing.T) {
	t.Parallel()
	onFiveWithForty(t, func(s *story) {
		chosen := s.nodes[0]
		s.order(root.Prefer(chosen.name, 40))
		s.await("it leads all", func() bool { return len(s.ledBy(chosen)) == 40 })
		lags["slightly late"](chosen)
		s.sell(10*time.Second, s.ledByNoneOf(chosen))
		s.pass(time.Second)
		hot := s.ledBy(s.leader(0))
		s.require(s.leader(0) != chosen && len(hot) > 2, "%v leads %d ensembles", s.leader(0), len(hot))
		s.heatUp(2000, hot...)
		s.pass(10 * time.Second)
		for _, id := range hot {
			s.require(s.latest.Ensemble(id).Preferred == chosen.id, "ensemble %d now prefers node %d", id, s.latest.Ensemble(id).Preferred)
		}
	})
}
