package sim

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
)

// Scripts about the readings of the elapsed clock that followers work out from heartbeats.

// The leader's last message queues for three seconds, while its heartbeats pass. It dies when that has arrived.
func TestAQueuedMessageMakesAHoldNoLaterThoughTheFollowersRestart(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		queued       ensemble.Kind
		restartFirst bool
	}{
		"before a write": {ensemble.Write, true},
		"after a write":  {ensemble.Write, false},
		"after a seal":   {ensemble.Seal, false},
	} {
		t.Run(name, func(t *testing.T) {
			p := calm(4, 1)
			p.tokens, p.keys = true, 3
			onStageWith(t, p, 3, func(s *story, cast []*node) {
				leader, followers := cast[0], cast[1:]
				restartIf := func(now bool) {
					for i := 0; now && i < len(followers); i++ {
						followers[i].crash()
						followers[i].boot()
					}
				}
				s.requireLate(s.timeHold(20*time.Second, func() {
					s.drop(kind(ensemble.Poll))
					if c.queued == ensemble.Seal {
						s.crown(followers[0])
					}
					queue := s.hold(all(from(leader), kind(ensemble.Write, ensemble.Seal)))
					s.drop(all(from(leader), kind(ensemble.Release)))
					if c.queued == ensemble.Seal {
						s.prefer(leader)
					} else {
						s.start(leader, set, 2)
					}
					s.pass(2 * time.Second)
					restartIf(c.restartFirst)
					s.pass(time.Second)
					s.drop(all(messages, from(leader), not(kind(c.queued))))
					s.mend(queue)
					s.pass(ms) // Their next tick would save the same reading.
					s.require(c.restartFirst || followers[0].peer(0).Mark == leader.peer(0).Mark, "the message was not taken")
					leader.crash()
					restartIf(!c.restartFirst)
					s.cuts = nil
				}), 0, s.lease/2)
			})
		})
	}
}

// The heartbeats queue too, and arrive just after the write. What they make up must reach the followers' disks.
func TestFollowersThatRestartKeepTheTimeOfQueuedHeartbeats(t *testing.T) {
	t.Parallel()
	p := calm(4, 1)
	p.tokens, p.keys = true, 3
	onStageWith(t, p, 3, func(s *story, cast []*node) {
		leader, followers := cast[0], cast[1:]
		late := s.timeHold(20*time.Second, func() {
			s.drop(kind(ensemble.Poll))
			s.drop(all(messages, from(leader), not(kind(ensemble.Write))))
			writes, beats := s.hold(all(from(leader), kind(ensemble.Write))), s.hold(all(from(leader), heartbeats))
			s.start(leader, set, 2)
			s.pass(3 * time.Second)
			s.mend(writes)
			s.pass(10 * ms)
			s.mend(beats)
			s.pass(s.lease / 2)
			s.require(followers[0].peer(0).Mark == leader.peer(0).Mark, "the write was not taken")
			leader.crash()
			for _, f := range followers {
				f.crash()
				f.boot()
			}
			s.cuts = nil
			s.after(2*time.Second, func() { s.require(s.leader(0) != nil, "the election is slow") })
		})
		s.requireLate(late, 0, s.leases(2))
	})
}

// No write or seal follows the followers' stall.
func TestFollowersWhoseOscillatorsHaveStoodStillMakeThatUpBeforeTheyPromise(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		s.requireLate(s.timeHold(time.Minute, func() {
			s.pass(s.lease)
			s.fallBehind(cast[1])
			s.fallBehind(cast[2])
			cast[0].crash()
		}), 0, s.leases(2))
	})
}

// The heir's Core is held up just after it has read its clock for a tick. In that tick it takes in heartbeats
// that have come since, and asks again for its own promise.
func TestAHeartbeatThatComesDuringATickEndsNoHoldEarly(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		heir := cast[1]
		s.requireLate(s.timeHold(10*time.Second, func() {
			release := s.hold(kind(ensemble.Release))
			s.prefer(heir)
			s.await("the leader has named its heir", func() bool { return len(release.held) > 0 })
			heir.stalledUntil = s.now + s.lease/2
			s.mend(release)
			s.await("the heir stands", func() bool { return heir.peer(0).Promised.Node == heir.id })
			heir.jam(s.lease / 2)
			s.pass(s.lease / 8)
			heir.clock.interrupt = func() { s.pass(s.lease / 3) }
			heir.tick()
			heir.stepped()
		}), 0, 10*ms)
	})
}
