package sim

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// waitAt submits the copy of a command that has a place, and may wait for so long.
func (s *story) waitAt(n *node, place uint32, window time.Duration, line string) *utterance {
	u := &utterance{call: callOf(wordsOf(line))}
	n.step(func() {
		n.takeOn(0, &kv.Request{Op: u, Pass: kv.Pass{Waits: true, Place: place, Connection: place}, StartBy: n.clock.Now().Add(window), Incarnation: n.bootID,
			Finish: func(outcome kv.Outcome, _ quorum.NodeID) { u.over, u.outcome = true, outcome }})
	})
	return u
}

func TestARequestThatHasWaitedUntilItsDeadlineNeverAppliesAndKeepsItsTurn(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		_, goOn := s.coordinate("MSET a x b x", stepsToDecide)
		first, other := s.waitAt(cast[0], 1, 20*ms, "APPEND b 1"), s.waitAt(cast[0], 2, time.Second, "GET b")
		s.require(s.hear(first).outcome == kv.Undecided && !other.over, "the first is %s", outcomeNames[first.outcome])
		goOn(stepsInAll)
		s.require(other.over && other.reply == "$1\r\nx\r\n", "the read that has waited gives %q", other.reply)
		s.coordinate("MSET a y b y", stepsToDecide)
		again := s.hear(s.waitAt(cast[0], 1, 20*ms, "APPEND b 1"))
		s.require(again.outcome == kv.Done && again.reply == ":2\r\n", "its second copy is %s, with %q", outcomeNames[again.outcome], again.reply)
	})
}
