package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/core"
	cuts "github.com/brightgate/tutti/internal/protocol/cut"
	"github.com/brightgate/tutti/lab/knownbug"
)

func TestBackupSeeds(t *testing.T) {
	t.Parallel()
	playSeeds(t, RunBackups, "TraceBackups", 300, []string{"ensemble pinned", "whole cut", "order of a cut refused"})
}

func TestTraceBackups(t *testing.T) { replay(t, RunBackups) }

// Its successor knows of no window, and writes before the instant.
func TestALeaderThatIsDeposedInItsSleepPinsNothing(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		old, b := cast[0], &backups{w: s.world}
		s.write(old, 0)
		b.cut(cast[:1], s.leases(2), 0, 0)
		s.pass(s.lease / 100)
		old.paused = true
		s.write(s.successor(old), 0)
		s.pass(s.leases(3))
		// Its timer goes first, before any news from the others.
		old.paused = false
		old.step(old.tick)
		old.wake()
		s.pass(s.leases(4))
		s.require(len(b.pins) == 0, "a deposed leader's keys are in a cut")
	})
}

// The node wakes after the window, and a lane takes a write before the Core has pinned anything.
func TestALaneStartsNoWriteBeforeItsKeysArePinned(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		leader, b := cast[0], &backups{w: s.world}
		b.cut(cast[:1], s.lease/10, 0, 0)
		s.pass(s.lease / 100)
		leader.jammed = true
		s.pass(s.lease / 4)
		ticks := len(leader.backlog)
		write := s.start(leader, set, 0)
		s.pass(s.lease / 100)
		later := leader.backlog[ticks:]
		leader.backlog, leader.jammed = leader.backlog[:ticks:ticks], false
		for _, event := range later {
			event()
		}
		leader.catchUp()
		s.pass(s.lease)
		s.require(len(b.pins) > 0 && write.done(), "the story needs a cut and a write")
		b.check()
	})
}

func TestCutsThatAreAskedForWithoutEndLeaveTheTimeToWritesAndToUrgentCuts(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		n, length := cast[0], s.lease/4
		ask := func(id uint64, urgent bool) (err error) {
			n.step(func() {
				if err = n.core.Cuts.Reserve(id, urgent); err == nil {
					from := n.clock.Now().Add(time.Millisecond)
					err = n.core.Cuts.Order(id, n.bootID, cuts.Window{From: from, Until: from.Add(length)}, func(core.Pinned) {})
				}
			})
			return err
		}
		began, paused := s.now, time.Duration(0)
		for id := uint64(1); s.now-began < s.leases(50) || paused == 0; id++ {
			if ask(id, false) == nil {
				paused += length
			}
			s.pass(s.lease / 20)
		}
		s.require(paused-length <= (s.now-began)/20, "writes were paused for %v of %v", paused, s.now-began)

		s.await("another cut is under way", func() bool { return ask(0, false) == nil })
		s.require(ask(1, true) == nil, "an urgent cut has to wait")
		s.require(errors.Is(ask(2, false), core.ErrCutTooSoon), "an urgent cut gives way")
	})
}

func TestANodeThatFrozeDuringACutDoesNotRestForAsLongAgain(t *testing.T) {
	t.Parallel()
	for ordered, rest := range map[bool]time.Duration{true: 0, false: time.Second} {
		onStage(t, 3, 3, func(s *story, cast []*node) {
			n := cast[0]
			n.step(func() {
				s.require(n.core.Cuts.Reserve(1, false) == nil, "the story needs a reservation")
				if from := n.clock.Now().Add(time.Millisecond); ordered {
					s.require(n.core.Cuts.Order(1, n.bootID, cuts.Window{From: from, Until: from.Add(time.Millisecond)}, func(core.Pinned) {}) == nil, "the story needs an order")
				}
			})
			n.paused = true
			s.pass(4 * time.Second)
			n.wake()
			n.step(func() { n.core.Cuts.Cancel(1) })
			s.pass(rest + rest/5)
			n.step(func() { s.require(n.core.Cuts.Reserve(2, false) == nil, "it rests for over %v", rest) })
		})
	}
}

// The order is held up until after the instant, and meanwhile the leader writes.
func TestAnOrderThatComesLatePinsNothing(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		n, pinned := cast[0], false
		n.step(func() { _ = n.core.Cuts.Reserve(1, false) })
		from := n.clock.Now().Add(time.Millisecond)
		s.pass(s.lease / 10)
		s.write(n, 0)
		n.step(func() {
			_ = n.core.Cuts.Order(1, n.bootID, cuts.Window{From: from, Until: from.Add(time.Millisecond)}, func(p core.Pinned) { pinned = len(p) > 0 })
		})
		s.pass(s.lease)
		s.require(!pinned, "a write from after the instant is in a cut")
	})
}

func TestDistantBackupSeeds(t *testing.T) {
	t.Parallel()
	playSeeds(t, RunDistantBackups, "TraceDistantBackups", 150, []string{"ensemble pinned", "whole cut"})
}

func TestTraceDistantBackups(t *testing.T) { replay(t, RunDistantBackups) }

// pinsDespiteAWrite has a write come as a window of 0.62 leases opens. That is what a round trip of 0.45 leases needs.
func pinsDespiteAWrite(t *testing.T, slowCommit bool) (pinned bool) {
	onStage(t, 3, 3, func(s *story, cast []*node) {
		n := cast[0]
		if quick := s.latency; slowCommit {
			s.latency = s.lease / 4
			defer func() { s.latency = quick }()
		}
		n.step(func() {
			from := n.clock.Now().Add(time.Millisecond)
			err := errors.Join(n.core.Cuts.Reserve(1, false),
				n.core.Cuts.Order(1, n.bootID, cuts.Window{From: from, Until: from.Add(s.leases(0.62))}, func(p core.Pinned) { _, pinned = p[0] }))
			s.require(err == nil, "the order is refused: %v", err)
		})
		s.pass(2 * time.Millisecond)
		write := s.write(n, 0)
		s.pass(s.lease)
		s.require(write.ranAt-write.beganAt <= s.leases(0.52), "the write waited for %v", write.ranAt-write.beganAt)
	})
	return pinned
}

func TestAWindowThatOutlastsThePauseCountsUnlessAWriteIsCommittedInIt(t *testing.T) {
	t.Parallel()
	for _, slowCommit := range []bool{true, false} {
		if pinned := pinsDespiteAWrite(t, slowCommit); pinned != slowCommit {
			t.Errorf("the commit is slow: %v; the pin counts: %v", slowCommit, pinned)
		}
	}
}

func TestKnownR23ABusyDistantLeaderWithAMajorityBesideItPinsNothing(t *testing.T) {
	t.Parallel()
	var failure error
	if !pinsDespiteAWrite(t, false) {
		failure = errors.New("the cut lacks the ensemble")
	}
	knownbug.Expect(t, "R23", failure)
}
