package sim

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// hastyWrite sets key 0 for a client that gives up after the timeout.
func (s *story) hastyWrite(n *node, delay, timeout time.Duration) *request {
	w := s.newRequest(n, 0, set, 0)
	s.send(w, delay, timeout)
	return w
}

func (s *story) requireNeverApplied(w *request) {
	s.pass(s.lease)
	last := s.call(s.leader(0), 0, get, 0)
	s.require(last.done() && last.seenValues[0] != w.id, "%v was applied after its client had given up", w)
}

func TestAWriteDoesNotStartAfterAPauseInWhichItsDeadlinePassed(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		w := s.hastyWrite(cast[0], 0, s.lease/20)
		cast[0].pause(s.lease / 10)
		s.requireNeverApplied(w)
	})
}

func TestAWriteParkedForAnElectionDoesNotOutliveItsDeadline(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		cast[0].crash()
		var heir *node
		s.await("a peer expects to lead", func() bool {
			heir = s.anyNode(func(n *node) bool { return n.peer(0) != nil && n.core.Routes().Leaders[0].Node == n.id })
			return heir != nil
		})
		s.require(!heir.serves(0), "the story needs an election that is under way")
		w := s.hastyWrite(heir, 0, 50*time.Microsecond)
		s.successor(cast[0])
		s.requireNeverApplied(w)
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
