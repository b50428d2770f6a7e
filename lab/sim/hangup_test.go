package sim

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// stockWrite sets key 0 for a client that hangs up after the timeout.
func (s *story) stockWrite(n *node, lockWait, timeout time.Duration) *request {
	w := s.newRequest(n, 0, set, 0)
	w.hangsUp, w.lockWait = true, lockWait
	s.send(w, 0, timeout)
	return w
}

func (s *story) requireNeverApplied(w *request) {
	s.pass(s.lease)
	last := s.call(s.leader(0), 0, get, 0)
	s.require(last.done() && last.seenValues[0] != w.id, "%v was applied after its client had given up", w)
}

func TestAWriteDoesNotStartOnceItsSendersHangUpHasBeenOvertaken(t *testing.T) {
	t.Parallel()
	// All of it happens within the moment for which a sender is otherwise trusted.
	for name, overtaking := range map[string]action{"by a read": get, "by a write": set} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onStage(t, 3, 3, func(s *story, cast []*node) {
				w := s.stockWrite(cast[0], 300*time.Microsecond, 100*time.Microsecond)
				s.pass(200 * time.Microsecond)
				s.start(cast[0], overtaking, 0)
				s.requireNeverApplied(w)
			})
		})
	}
}

func TestAWriteDoesNotStartAfterAPauseInWhichItsSenderHungUp(t *testing.T) {
	t.Parallel()
	for name, lockWait := range map[string]time.Duration{"in the socket": 0, "waiting for the lock": time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onStage(t, 3, 3, func(s *story, cast []*node) {
				w := s.stockWrite(cast[0], lockWait, s.lease/20)
				if lockWait > 0 {
					s.pass(lockWait / 2)
				}
				cast[0].pause(s.lease / 10)
				s.requireNeverApplied(w)
			})
		})
	}
}

func TestAWriteParkedForAnElectionDoesNotOutliveItsSender(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		cast[0].crash()
		var heir *node
		s.await("a peer expects to lead", func() bool {
			heir = s.anyNode(func(n *node) bool { return n.peer(0) != nil && n.core.Routes().Leaders[0].Node == n.id })
			return heir != nil
		})
		s.require(!heir.serves(0), "the story needs an election that is under way")
		w := s.stockWrite(heir, 0, 50*time.Microsecond)
		s.successor(cast[0])
		s.requireNeverApplied(w)
	})
}

func TestNoReadPassesAWriteWithoutADeadline(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a := cast[0]
		read := func(key int) *request {
			r := s.newRequest(a, 0, get, key)
			r.mayPass = true
			s.send(r, 0, 0)
			s.pass(s.lease / 100)
			return r
		}
		held := s.drop(all(messages, from(a)))
		s.start(a, set, 0) // An earlier write of the key, whose client stays, must not hide the later one.
		w := s.stockWrite(a, 0, s.lease/4)
		s.pass(s.lease / 100)
		s.require(!read(0).done(), "a read passes a write whose sender may have given up without a sign")
		s.await("the client hangs up", func() bool { return w.ended != 0 })
		s.require(read(1).done(), "a read of another key waits")
		s.require(!read(0).done(), "a read passes a write whose sender has hung up")
		s.mend(held)
	})
}

// TCP never replays a request, but a faulty proxy could.
func TestADeadlineIsGoodForOneIncarnationOfOneNode(t *testing.T) {
	t.Parallel()
	for name, replayAt := range map[string]int{"the same node, restarted": 0, "another node": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onStage(t, 3, 3, func(s *story, cast []*node) {
				s.pass(50 * s.lease) // A restarted clock will be far behind this one.
				w := s.newRequest(cast[0], 0, set, 0)
				s.send(w, time.Hour, s.lease/4)
				s.await("the client gives up", func() bool { return w.ended != 0 })
				n := cast[replayAt]
				n.crash()
				n.boot()
				s.crown(n)
				s.require(n.clock.Now() < w.submission.StartBy, "the story needs a deadline that seems to lie ahead")
				outcome := kv.Unknown
				w.submission.Finish = func(o kv.Outcome, _ quorum.NodeID) { outcome = o }
				n.step(func() { n.takeOn(0, w.submission) })
				s.requireNeverApplied(w)
				s.require(outcome == kv.Late, "the replayed write is %s", outcomeNames[outcome])
			})
		})
	}
}
