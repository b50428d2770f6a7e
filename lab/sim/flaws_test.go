package sim

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/room"
)

// One script for each flaw that docs/protocol.md lists. Each goes as far down the road to the
// flaw as the system lets it; lab/mutants shows that they get there once the rule is removed.

func TestF1ForgottenPromiseIsNotCounted(t *testing.T) {
	t.Parallel()
	onStage(t, 5, 5, func(s *story, cast []*node) {
		c, a, b, d, p := cast[0], cast[1], cast[2], cast[3], cast[4]
		// A has stood once before, and the answers to that poll are still in the network.
		s.drop(all(kind(ensemble.Poll), not(from(a))))
		willing := s.tap(all(kind(ensemble.Willing), from(b)))
		needsB := s.drop(all(kind(ensemble.Willing), from(d)))
		c.pause(s.leases(3))
		s.successor(c)
		s.mend(needsB)
		s.crown(c)
		restoreP := s.backup(p)

		// A and P lose touch with C, and promise A's epoch.
		s.drop(between(c, a))
		cutP, slowPrepare := s.drop(between(c, p)), s.hold(all(kind(ensemble.Prepare), to(b)))
		prepare, promise := s.tap(all(kind(ensemble.Prepare), to(p))), s.tap(all(kind(ensemble.Promise), from(p)))
		s.drop(all(messages, from(a), to(d)))
		for s.pass(s.lease); len(*promise) == 0 && s.now < time.Minute; s.pass(s.lease / 50) {
			s.replay(*willing)
		}

		// P forgets that, and C proves it.
		restoreP()
		hideP := s.drop(all(messages, from(a), to(p)))
		s.mend(cutP)
		s.await("P is proven", func() bool { return p.peer(0).Status().Proven })

		// If A could still hear D, it would soon give this epoch up and try to do without P.
		s.drop(between(a, d))

		// B promises too, which makes three. Yet C still commits, with D and P.
		s.drop(between(c, b))
		s.pass(s.lease)
		s.mend(slowPrepare)
		s.await("B has promised", func() bool { return b.peer(0).Promised.Node == a.id })
		s.pass(s.lease / 20)
		s.write(c, 0)

		// P's new boot promises again. It must not confirm what its old boot said.
		s.drop(between(c, p))
		s.pass(s.lease)
		s.mend(hideP)
		s.replay(*prepare)
		s.pass(s.leases(2))
	})
}

func TestF2OldDiskCannotHelpADeposedLeader(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a, b, c := cast[0], cast[1], cast[2]
		restoreC := s.backup(c)
		s.drop(all(messages, between(a, b)))
		slow := s.hold(all(messages, between(a, c)))
		w := s.start(a, set, 0)
		s.pass(time.Millisecond)
		a.pause(time.Hour)
		s.write(s.successor(a), 1)

		// C forgets the election. It takes A's write, and every round that A starts.
		s.drop(all(messages, between(b, c)))
		restoreC()
		s.mend(slow)
		a.wake()
		s.never(2, "the deposed leader acknowledges its write", w.done)
	})
}

func TestF3AcknowledgementsDoNotOutliveTheirView(t *testing.T) {
	t.Parallel()
	onStage(t, 6, 3, func(s *story, cast []*node) {
		a, b, c, d, e, f := cast[0], cast[1], cast[2], cast[3], cast[4], cast[5]
		installed := s.hold(all(reports, from(cast...)))
		s.order(moveTo(0, ids(a, b, d, e, f)))
		s.await("the joint view is installed", func() bool {
			lead, _ := a.peer(0).Lead()
			return lead.Installed == s.view().Version && len(a.peer(0).Status().Behind) == 0 && len(installed.held) > 0
		})
		s.pass(s.lease)

		// The write reaches only A and C, which are no majority of the new list.
		slowAck := s.hold(all(kind(ensemble.Ack), from(c), to(a)))
		s.drop(all(messages, from(a), not(to(c))))
		w := s.start(a, set, 0)
		s.pass(time.Millisecond)
		a.pause(time.Hour)
		deaf := s.drop(all(messages, to(a)))
		s.mend(installed)
		s.successor(a)

		// Two changes later, they are a majority.
		s.move(0, a, c, d, e, f)
		s.move(0, a, c, d)
		s.drop(all(messages, from(a)))
		a.wake()
		s.await("A has the view", func() bool { return a.peer(0).View.Version == s.view().Version })
		s.mend(deaf)
		s.mend(slowAck)
		s.never(1, "the deposed leader acknowledges its write", w.done)
	})
}

func TestF4LateViewDeletesNothing(t *testing.T) {
	t.Parallel()
	onStage(t, 4, 3, func(s *story, cast []*node) {
		a, b, p, d := cast[0], cast[1], cast[2], cast[3]
		late := s.hold(all(news, to(p)))
		s.move(0, a, b, d)
		s.move(0, a, b, p)
		s.drop(all(messages, to(b)))
		s.write(a, 0)
		// Only now does P hear that it was retired in between.
		s.mend(late)
		s.never(1, "a member deletes its keys", func() bool { return p.peer(0).Mark.IsZero() })
	})
}

func TestF5ResumedSupportRevivesNoLease(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a := cast[0]
		s.drop(all(messages, between(a, cast...)))
		a.pause(time.Hour)
		waiting := s.start(a, get, 0)
		s.write(s.successor(a), 0)
		// Heartbeats pass again, but nothing tells A that it is deposed.
		a.wake()
		s.never(2, "the deposed leader answers a read", waiting.done)
	})
}

// Nodes never resend or forward a request, so one can outlive its timeout only in the network.
func TestF6RequestDoesNotOutliveItsTimeout(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a := cast[0]
		w := s.newRequest(a, 0, set, 0)
		s.send(w, s.leases(2), s.lease)
		s.await("the client gives up", func() bool { return w.ended != 0 })
		s.call(a, 0, get, 0)
		s.pass(s.leases(2))
	})
}

func TestF7OldDiskCannotRepeatAnEpoch(t *testing.T) {
	t.Parallel()
	onStage(t, 5, 5, func(s *story, cast []*node) {
		b, a := cast[0], cast[1]
		restoreA := s.backup(a)
		s.drop(all(kind(ensemble.Poll), not(from(a))))
		s.drop(between(b, cast...))
		a.crash()
		a.boot()
		votes := s.tap(all(kind(ensemble.Willing, ensemble.Promise, ensemble.Confirmed), to(a)))
		s.write(s.successor(b), 0)

		// A forgets that it ever stood, and hears nothing but copies of its old votes.
		restoreA()
		s.drop(all(news, to(a)))
		s.drop(all(kind(ensemble.Poll, ensemble.Prepare, ensemble.Confirm), from(a)))
		s.drop(all(kind(ensemble.Query), to(a)))
		for range 200 {
			s.replay(*votes)
			s.never(0.02, "A leads without its own write", func() bool { return a.serves(0) })
		}
	})
}

func TestF8RetiredPeerKeepsItsPromise(t *testing.T) {
	t.Parallel()
	onStage(t, 4, 3, func(s *story, cast []*node) {
		a, b, c, p := cast[0], cast[1], cast[2], cast[3]
		s.drop(all(reports, from(a, b, c)))
		s.order(moveTo(0, ids(a, b, p)))
		s.await("P is sealed", func() bool { return p.peer(0) != nil && !p.peer(0).Mark.IsZero() })
		oldSeals := s.tap(all(kind(ensemble.Seal), to(p)))
		p.crash()
		p.boot()
		s.await("P is proven", func() bool { return p.peer(0).Status().Proven })
		a.pause(s.leases(2))
		s.successor(a)
		s.await("P follows", func() bool { return p.peer(0).Promised.Node != a.id })
		promised := p.peer(0).Promised

		// An abort retires P, and another change brings it back, where the old leader finds it.
		s.order(abort(0))
		s.await("P is retired", func() bool { return p.peer(0).Mark.IsZero() })
		s.drop(all(messages, from(b, c), to(p)))
		s.order(moveTo(0, ids(a, b, p)))
		s.pass(s.lease / 10)
		s.replay(*oldSeals)
		s.never(1, "P goes back on its promise", func() bool { return p.peer(0).Promised.Less(promised) })
	})
}

func TestF9LostReleaseIsAskedForAgain(t *testing.T) {
	t.Parallel()
	onStage(t, 4, 3, func(s *story, cast []*node) {
		a, b, c, d := cast[0], cast[1], cast[2], cast[3]
		// With nobody fit to be its heir, A leads until it is retired. Its heartbeats go on, for the
		// sake of the other ensemble.
		for _, n := range cast[1:] {
			n.core.SetDiskRoom(room.Full)
		}
		s.pass(s.lease)
		lost := s.drop(kind(ensemble.Release))
		s.move(0, b, c, d)
		s.pass(s.lease)
		s.mend(lost)
		s.successor(a)
		s.require(a.core.Stats().SetAside == 0, "A's followers were freed only by its being set aside")
		for _, n := range cast[1:] {
			n.core.SetDiskRoom(room.Plenty)
		}
	})
}

func TestF10ListOfEmptyDisksElects(t *testing.T) {
	t.Parallel()
	onStage(t, 6, 3, func(s *story, cast []*node) {
		w := s.write(cast[0], 0)
		s.move(0, cast[3:]...)
		r := s.call(s.successor(cast[0]), 0, get, 0)
		s.require(!r.done() || r.seen[0] == w.version, "the new list has version %d, not %d", r.seen, w.version)
	})
}

func TestF11ViewWaitsForEveryAddedPeer(t *testing.T) {
	t.Parallel()
	onStage(t, 4, 3, func(s *story, cast []*node) {
		a, b, p := cast[0], cast[1], cast[3]
		// A report on an earlier joint view is still on its way to the root.
		slowReport := s.hold(all(reports, from(a)))
		s.order(moveTo(0, ids(a, b, p)))
		s.pass(s.lease)
		s.order(abort(0))
		s.pass(s.lease)

		s.drop(all(messages, to(p)))
		s.order(moveTo(0, ids(a, b, p)))
		s.mend(slowReport)
		s.never(4, "the view finishes although P has nothing", func() bool { return !s.view().Joint() })
	})
}

func TestStartedNodeWaitsOutItsOldSupport(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a, b, c := cast[0], cast[1], cast[2]
		s.drop(all(heartbeats, between(a, b)))
		s.pass(s.leases(0.7))

		// A's lease now rests on C, which restarts and is proven at once. A does not hear that.
		s.drop(all(heartbeats, between(a, c)))
		s.drop(all(kind(ensemble.Ack), from(c), to(a), func(_ *packet, m *ensemble.Message) bool { return m.Proven }))
		c.crash()
		c.boot()
		s.write(a, 0)
		s.await("C is proven", func() bool { return c.peer(0).Status().Proven })
		s.drop(all(messages, to(a)))
		s.successor(a)
	})
}

func TestLeaseAllowsForDrift(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a := cast[0]
		for _, n := range cast {
			n.clock.setDrift(maxDrift)
		}
		a.clock.setDrift(-maxDrift)
		s.drop(from(a))
		s.drop(all(messages, to(a)))
		s.successor(a)
		for _, n := range cast {
			n.clock.setDrift(0)
		}
	})
}

func TestLeaseCountsFromTheHeartbeatNotItsEcho(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a := cast[0]
		s.drop(from(a))
		s.drop(all(messages, to(a)))
		slow := s.hold(all(heartbeats, to(a)))
		s.pass(s.leases(0.7))
		s.mend(slow)
		s.successor(a)
	})
}

func TestOldReleaseFreesNobody(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a, b, c := cast[0], cast[1], cast[2]
		release := s.tap(all(kind(ensemble.Release), from(a), to(c)))
		s.crown(b)
		s.crown(a)
		s.drop(between(a, b))
		s.drop(all(messages, to(a)))
		s.replay(*release)
		s.never(4, "A loses its place although C supports it", func() bool { return !a.serves(0) })
	})
}

func TestLateSealTakesNobodyBack(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a, c := cast[0], cast[2]
		seals := s.tap(all(kind(ensemble.Seal), to(c)))
		missed := s.drop(all(messages, to(c)))
		s.write(a, 0)
		s.pass(s.lease / 20)
		s.mend(missed)
		s.settle()
		w := s.write(a, 0)
		s.pass(s.lease / 20)
		s.replay(*seals)
		s.never(1, "C goes back", func() bool { return c.peer(0).Mark.Seq < w.version })
	})
}

// toggle sets a key of its own, or deletes it if it is there.
type toggle struct{}

func (toggle) Run(tx *kv.Txn) {
	key := []byte("toggle")
	_, present := tx.Get(key)
	if present {
		tx.Delete(key)
	} else {
		tx.Set(key, nil, 0)
	}
}

// A seal takes effect only if the peer's keys match its digest. So here they come back to what they were.
func TestLateSealOfTheSameKeysTakesNobodyBack(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a, c := cast[0], cast[2]
		seals := s.tap(all(kind(ensemble.Seal), to(c)))
		missed := s.drop(all(messages, to(c)))
		s.write(a, 0)
		s.pass(s.lease / 20)
		s.mend(missed)
		s.settle()
		sealed := c.peer(0).Mark
		for range 2 {
			submit(a, toggle{}, map[kv.Outcome]int{})
			s.pass(s.lease / 20)
		}
		acknowledged := c.peer(0).Mark
		s.require(len(*seals) > 0 && sealed.Less(acknowledged), "the story has no late seal")
		s.replay(*seals)
		s.never(1, "C goes back", func() bool { return c.peer(0).Mark.Less(acknowledged) })
	})
}

func TestInterruptedRepairLeavesTheOldState(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a, c := cast[0], cast[2]
		s.keys, s.valueBytes = 40, 64<<10
		missed := s.drop(all(messages, to(c)))
		for key := range s.keys {
			s.write(a, key)
		}
		parts := s.tap(all(carriesKeys, to(c)))
		s.mend(missed)
		s.await("C has some of it", func() bool { return len(*parts) == 2 })
		s.require(c.peer(0).Mark != a.peer(0).Mark, "the story needs a repair that is unfinished")
		c.crash()
		c.boot()
	})
}

func TestUncommittedWritesAreNeverShown(t *testing.T) {
	t.Parallel()
	for name, a := range map[string]action{"set": set, "delete": erase} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onStage(t, 3, 3, func(s *story, cast []*node) {
				s.drop(all(messages, from(cast[0])))
				w, r := s.start(cast[0], a, 1), s.start(cast[0], get, 1)
				s.never(8, "a read shows an uncommitted write", r.done)
				s.require(w.ended != 0 && w.outcome == kv.Unknown, "the write is not answered as unknown")
				cast[0].crash()
				s.successor(cast[0])
			})
		})
	}
}

func TestReadsPassAWriteOnlyUntilItsClientCanHaveGivenUp(t *testing.T) {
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
		first := s.write(a, 1)
		held := s.drop(all(messages, from(a)))
		w := s.newRequest(a, 0, set, 1)
		s.send(w, 0, s.lease/2)
		s.pass(s.lease / 100)
		early := read(1)
		s.require(early.done() && early.seen[0] == first.version, "a read does not see the committed value at once")
		s.await("the client gives up", func() bool { return w.ended != 0 })
		s.require(!read(1).done(), "a read passes a write that has timed out")
		s.mend(held)
		s.write(a, 2)

		// Too many keys to remember.
		s.drop(all(messages, from(a)))
		s.start(a, set, 2)
		s.keys = 80
		s.start(a, set, s.rand.Perm(s.keys)...)
		s.pass(s.lease / 100)
		s.require(!read(2).done(), "a read passes one write of two")
	})
}
