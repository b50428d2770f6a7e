package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/lab/knownbug"
)

// These stories are of a machine that is resumed from a snapshot of both its disk and its memory.

// resumption says which of five peers goes back, where the first leads, and what its machine was doing.
type resumption struct {
	peer int
	// clockGoesBack is set if the monotonic clock is a part of the snapshot.
	clockGoesBack bool
	// wasStopped is set if the process was not running, so that only its token is in the snapshot.
	wasStopped bool
	// restartsLater is set if the node restarted after the snapshot, so that its neighbours name another run.
	restartsLater bool
}

// withSnapshot runs a script, which may call resume once. The same random numbers make the same world, so
// the snapshot is the machine's twin in a second world that stops where the script begins.
func withSnapshot(t *testing.T, trial int, r resumption, script func(s *story, cast []*node, resume func())) {
	t.Helper()
	open := func(s *story) []*node {
		cast := s.setStage(5)
		s.pass(s.leases(4) + s.upTo(s.lease))
		s.await("all is on disk", cast[r.peer].settled)
		if r.wasStopped {
			cast[r.peer].crash()
		}
		return cast
	}
	var twin *node
	retell(t, trial, withTokens(5), func(s *story) { twin = open(s)[r.peer] })
	retell(t, trial, withTokens(5), func(s *story) {
		cast, taken := open(s), s.now
		if r.wasStopped || r.restartsLater {
			cast[r.peer].crash()
			cast[r.peer].boot()
			s.crown(cast[0])
		}
		script(s, cast, func() {
			was := cast[r.peer]
			was.crash()
			s.pass(s.leases(3))
			cast[r.peer], s.nodes[was.id-1], twin.resumed = twin, twin, true
			twin.w, twin.clock.w, twin.syncs, twin.clock.saving.diskSwapped = s.world, s.world, was.syncs, true
			for i := range twin.peers {
				twin.peers[i].promised, twin.peers[i].held = was.peers[i].promised, was.peers[i].held
			}
			if r.clockGoesBack {
				twin.pastBoot = twin.bootID
				twin.clock.reading -= s.now - taken
				twin.clock.stoodBefore += s.now - taken
			}
			s.anyTime, s.ledger(0).forgiven, s.ledger(1).forgiven = true, true, true
			twin.stopTimers()
			twin.arm()
			twin.boot()
		})
	})
}

// servesWithout reports whether anybody serves, or has committed, a state that lacks a sale.
func (s *story) servesWithout(sale *request) bool {
	return s.anyNode(func(n *node) bool {
		if p := n.peer(0); p == nil || p.Committed().Seq < sale.version && (n.livesInThePast() || !n.serves(0)) {
			return false
		}
		_, sold := n.peer(0).Keys.Get(receiptName(sale.id))
		return !sold
	}) != nil
}

// A, B and C save a sale that D and E miss. Then one of those three goes back, and the other two are out of reach.
func TestAMachineThatIsResumedWithItsMemoryLosesNoSale(t *testing.T) {
	t.Parallel()
	for _, r := range []resumption{{peer: 2}, {peer: 2, clockGoesBack: true}, {peer: 2, wasStopped: true}, {peer: 2, restartsLater: true},
		{peer: 2, restartsLater: true, clockGoesBack: true}, {peer: 0}, {peer: 0, clockGoesBack: true}} {
		// In each way, the heartbeats that have the evidence come late.
		for delay, late := range map[string]func(n *node) filter{
			"no delay":              func(*node) filter { return kind() },
			"it hears no heartbeat": func(n *node) filter { return all(heartbeats, to(n)) },
			"no heartbeat passes":   func(n *node) filter { return all(heartbeats, touching(n)) },
		} {
			t.Run(fmt.Sprintf("%+v, %s", r, delay), func(t *testing.T) {
				t.Parallel()
				for trial := range 3 {
					withSnapshot(t, trial, r, func(s *story, cast []*node, resume func()) {
						missed := s.drop(all(messages, to(cast[3:]...)))
						sale := s.write(cast[0], 0)
						s.pass(s.leases(4))
						s.drop(touching(cast[1]))
						s.drop(touching(cast[2-r.peer]))
						cast[r.peer].crash()
						s.mend(missed)
						resume()
						back := cast[r.peer]
						held := s.drop(late(back))
						s.start(back, set, 0)
						lost := func() bool { return s.servesWithout(sale) }
						s.never(12, "the sale is lost before the heartbeats pass", lost)
						s.mend(held)
						s.never(20, "the sale is lost", lost)
						s.require(s.result.Reached["disproved node stops"] == 1 && back.core.Status().OldDisk, "it has not started again as an old disk")
						s.endFaults()
						s.settle()
						s.require(!lost() && !back.core.Status().OldDisk, "it has not caught up")
					})
				}
			})
		}
	}
}

// The leader goes back with its clock, and gives the sale's seq and the next to other writes. Then the power fails.
func TestNoElectionTakesTheStateOfAResumedLeader(t *testing.T) {
	t.Parallel()
	withSnapshot(t, 0, resumption{clockGoesBack: true}, func(s *story, cast []*node, resume func()) {
		sale := s.write(cast[0], 0)
		s.pass(s.leases(4))
		polls := s.drop(kind(ensemble.Poll))
		resume()
		deaf := s.drop(all(heartbeats, to(cast[0])))
		s.start(cast[0], set, 1)
		s.start(cast[0], set, 1)
		s.pass(s.lease / 10)
		s.mend(deaf)
		s.await("it stops", func() bool { return !cast[0].up() })
		s.require(cast[0].disk.peer(0).mark.Seq > sale.version, "the story needs a higher mark than the sale's")
		s.powerCut(cast)
		s.mend(polls)
		s.awaitLeader()
		s.require(!s.servesWithout(sale), "the sale is lost")
	})
}

// C has saved only one sale since the snapshot. It then saves more than that, in an ensemble whose other peers know no better.
func TestAResumedMachineCannotCountPastTheEvidence(t *testing.T) {
	t.Parallel()
	withSnapshot(t, 0, resumption{peer: 2}, func(s *story, cast []*node, resume func()) {
		c, d := cast[2], cast[3]
		unseen := s.drop(all(heartbeats, from(c), not(to(d, cast[0]))))
		s.write(cast[0], 0)
		s.pass(s.leases(4))
		cast[0].crash()
		s.mend(unseen)
		resume()
		apart := s.drop(between(cast[2], d))
		s.drop(func(_ *packet, m *ensemble.Message) bool { return isOf(m, 0) })
		for range 10 {
			s.await("the other ensemble serves", func() bool { return s.leader(1) != nil })
			s.call(s.leader(1), 1, set, 0)
			s.pass(s.leases(2))
		}
		s.require(s.result.Reached["disproved node stops"] == 0, "the story needs a node that has not heard the evidence")
		s.mend(apart)
		s.await("it stops", func() bool { return s.result.Reached["disproved node stops"] == 1 })
	})
}

// D and E heard nothing of C since the snapshot. For all three, that is just a pause of C during which A and B have failed.
func TestKnownG11AResumedMachineThatNobodyNoticesLosesASale(t *testing.T) {
	t.Parallel()
	var failure error
	withSnapshot(t, 0, resumption{peer: 2}, func(s *story, cast []*node, resume func()) {
		unseen := s.drop(between(cast[2], cast[3], cast[4], s.root()))
		missed := s.drop(all(messages, to(cast[3:]...)))
		sale := s.write(cast[0], 0)
		s.pass(s.leases(4))
		s.powerCut(cast[:2], cast[:2]...)
		s.mend(unseen)
		s.mend(missed)
		resume()
		if s.within(s.leases(20), func() bool { return s.servesWithout(sale) }) {
			failure = errors.New("the ensemble serves, and the sold seat is free")
		}
	})
	knownbug.Expect(t, "G11", failure)
}
