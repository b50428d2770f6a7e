package sim

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

// Scripts in which a leader's heartbeats are prompt, while its writes queue for a thin link.

// trickle thins a leader's link, and gives it a write every 50 ms until another node leads. It returns how long that took.
func (s *story) trickle(leader *node, valueBytes int) time.Duration {
	lags["thin link with a fair queue"](leader)
	began := s.now
	for replaced := false; !replaced; {
		s.require(s.now < began+5*time.Second, "the leader stays")
		submit(leader, bulk{count: 1, value: make([]byte, valueBytes)}, map[kv.Outcome]int{})
		replaced = s.within(50*ms, func() bool { return s.leader(0) != nil && s.leader(0) != leader })
	}
	return s.now - began
}

// Each write takes a little over a lease to get through, and the first few are still answered in time.
func TestACommitEndsNoStallWhileTheNextWriteIsOverdue(t *testing.T) {
	t.Parallel()
	onFive(t, func(s *story, cast []*node) {
		took := s.trickle(cast[0], 20<<10)
		s.require(took <= 1500*ms, "the next leader came after %v", took)
		s.sitOutProbations()
	})
}

// The followers' last writes were over a second on their way, and so were the readings that came with them.
func TestWritesThatQueueMakeAHoldNoLater(t *testing.T) {
	t.Parallel()
	onFive(t, func(s *story, cast []*node) {
		s.requireLate(s.timeHold(10*time.Second, func() { s.trickle(cast[0], 8<<10) }), 0, 150*ms)
		s.sitOutProbations()
	})
}
