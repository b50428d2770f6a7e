package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func TestANodeWhoseElectionsAreSlowStartsFewAtATime(t *testing.T) {
	t.Parallel()
	p := calm(3, 3)
	p.ensembles = 400
	tell(t, p, func(s *story) {
		watched := s.nodes[0]
		polled := map[quorum.EnsembleID]bool{}
		unanswered := s.drop(func(p *packet, m *ensemble.Message) bool {
			if m == nil || m.Kind != ensemble.Poll || m.Ensemble == quorum.Root {
				return false
			}
			if p.from == watched {
				polled[m.Ensemble] = true
			}
			return true
		})
		s.await("the elections have begun", func() bool { return len(polled) > 0 })
		s.pass(2 * s.lease)
		s.require(len(polled) < 300, "%v stands in %d ensembles at once", watched, len(polled))

		s.mend(unanswered)
		s.pass(s.leases(3))
		for id := range quorum.EnsembleID(p.ensembles) {
			s.require(s.leader(id) != nil, "ensemble %d has no leader, although elections are quick again", id)
		}
	})
}

func TestANodeThatWinsItsElectionsIsNotHeldBack(t *testing.T) {
	t.Parallel()
	skipInSample(t)
	p := calm(3, 3)
	p.ensembles = 1200
	tell(t, p, func(s *story) {
		s.await("the elections have begun", func() bool {
			return slices.ContainsFunc(s.nodes, func(n *node) bool { return n.core.Stats().Leading > 1 })
		})
		s.pass(s.leases(2))
		for id := range quorum.EnsembleID(p.ensembles) {
			s.require(s.leader(id) != nil, "ensemble %d has no leader yet", id)
		}
	})
}

// For a while nobody can win, so that every peer has stood in vain. Then only two stay faulty.
func TestSoundPeersGetATurnAfterAllHaveStoodInVain(t *testing.T) {
	t.Parallel()
	for _, spell := range []float64{0, 10, 15, 20, 30} {
		onStage(t, 5, 5, func(s *story, _ []*node) {
			var order []*node
			for id := range meta.Succession(0, s.view().Old, s.latest.Ensemble(0).Preferred) {
				order = append(order, s.node(id))
			}
			s.drop(all(kind(ensemble.Promise), to(order[:2]...)))
			everybody := s.drop(kind(ensemble.Promise))
			order[0].crash()
			order[0].boot()
			s.pass(s.leases(spell))
			s.mend(everybody)
			s.await("there is a leader", func() bool { return s.leader(0) != nil })
		})
	}
}

// Clients and other nodes' messages wait for the end of a round.
func TestANodeThatIsShortOfCPUTicksItsPeersInShortRounds(t *testing.T) {
	t.Parallel()
	p := calm(3, 3)
	p.ensembles = 400
	tell(t, p, func(s *story) {
		const sendTime = 50 * time.Microsecond
		s.anyTime = true // The node's clock runs on while it works, and the others' stand still.
		slow := s.nodes[0]
		var event, busy, longest time.Duration
		slow.onSend = func() {
			if event != s.now {
				event, busy = s.now, 0
			}
			slow.clock.reading += sendTime
			busy += sendTime
			longest = max(longest, busy)
		}
		polled := map[quorum.EnsembleID]bool{}
		s.drop(func(p *packet, m *ensemble.Message) bool {
			if m != nil && p.from == slow {
				polled[m.Ensemble] = true
			}
			return m != nil && m.Ensemble != quorum.Root
		})
		s.await("the node stands in most of its ensembles", func() bool { return len(polled) > 300 })
		s.require(longest < 8*time.Millisecond, "one event kept the node busy for %v", longest)
	})
}

// chargeForSending makes a node pause for the processor time that its messages have cost.
func (n *node) chargeForSending(each time.Duration) {
	var owed time.Duration
	n.onSend = func() {
		if owed += each; owed == each {
			n.w.after(0, func() { n.pause(owed); owed = 0 })
		}
	}
}

// The nodes have time enough to keep their leaders, until a pause of most of them costs every ensemble its own.
func TestAStormOfElectionsOnTooLittleCPUEnds(t *testing.T) {
	t.Parallel()
	p := calm(5, 5)
	p.lease, p.ensembles = admin.DefaultLease, 100
	tell(t, p, func(s *story) {
		s.settle()
		whole := func() bool {
			return !slices.ContainsFunc(s.ledgers, func(l *ledger) bool { return s.leader(l.id) == nil })
		}
		for _, n := range s.nodes {
			n.chargeForSending(4 * time.Millisecond)
		}
		s.never(10, "an ensemble loses its leader before the pause", func() bool { return !whole() })
		for _, n := range s.nodes[:3] {
			s.await("the node runs", n.awake)
			n.pause(2 * time.Second)
		}
		s.pass(2 * time.Second)
		s.require(s.within(20*time.Second, whole), "all nodes have run for 20 s, and not every ensemble serves")
		s.pass(15 * time.Second)
		elections := func() (count uint64) {
			for _, n := range s.nodes {
				count += n.core.Stats().Elections
			}
			return count
		}
		before := elections()
		s.pass(time.Minute)
		s.require(elections() == before && whole(), "the storm begins again, with %d elections", elections()-before)
	})
}
