package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/room"
)

// Scripts about the elapsed clock. After every step, checkElapsed holds each peer's copy of it against true time.

const year = 365 * 24 * time.Hour

// timeHold takes a hold and plays a script. It then waits for the hold to end, and returns how late that was.
func (s *story) timeHold(ttl time.Duration, script func()) (late time.Duration) {
	s.await("there is a leader", func() bool { return s.leader(0) != nil })
	s.holdPair(s.leader(0), ttl)
	requests := s.ledger(0).requests
	end := requests[len(requests)-1].ranAt + ttl
	script()
	s.require(s.now < end, "the script outlasts the hold")
	s.pass(end - s.now - ms)
	for {
		if leader := s.leader(0); leader != nil {
			if r := s.call(leader, 0, get, 0); r.done() && r.seen[0] == 0 {
				s.require(r.ranAt >= end, "the hold ends %v early", end-r.ranAt)
				return r.ranAt - end
			}
		}
		s.pass(min(max(ms, (s.now-end)/100), 20*ms))
	}
}

func (s *story) requireLate(late, least, most time.Duration) {
	s.require(least <= late && late <= most, "the hold ends %v late, and should by %v to %v", late, least, most)
}

// fallBehind has a node's oscillator stand still, so that its clocks are far behind the other peers'.
func (s *story) fallBehind(n *node) {
	n.clock.stopOscillator(10 * time.Second)
	s.pass(10 * time.Second)
}

func TestEveryClockJumpsByAYear(t *testing.T) {
	t.Parallel()
	for _, by := range []time.Duration{-year, year} {
		tell(t, calm(5, 5), func(s *story) {
			s.settle()
			s.anyTime = true
			s.requireLate(s.timeHold(time.Minute, func() {
				setClocks(by, s.nodes...)
				s.pass(2 * censusTime)
				s.require(!s.leader(0).knowsTrueTime(), "the fleet has not followed its clocks")
				s.leader(0).restart()
			}), 0, 30*ms)
		})
	}
}

func TestHoldsStartAndEndWithoutTheTimeOfDay(t *testing.T) {
	t.Parallel()
	tell(t, calm(5, 5), func(s *story) {
		// A clock that is never steady gives no sample.
		var creep func()
		creep = func() {
			setClocks(10*s.now, s.nodes...)
			s.after(5*ms, creep)
		}
		creep()
		s.pass(censusTime)
		leader := s.leader(0)
		s.requireLate(s.timeHold(5*time.Second, func() {}), 0, 5*ms)
		s.require(s.leader(0) == leader && !slices.ContainsFunc(s.nodes, (*node).knowsTime), "the leader has changed, or the time is known")
	})
}

// Nothing is written meanwhile, so only seals can make up what each follower has lost, and only they can have that saved.
func TestRebootsOneAfterAnotherMakeAHoldNoLater(t *testing.T) {
	t.Parallel()
	p := calm(5, 5)
	p.tokens, p.noSnapshot = true, true
	for restartAgain, most := range map[bool]time.Duration{false: 30 * ms, true: 1100 * ms} {
		tell(t, p, func(s *story) {
			s.settle()
			leader := s.leader(0)
			followers := s.nodesWhere(func(n *node) bool { return n != leader })
			s.requireLate(s.timeHold(time.Minute, func() {
				for _, n := range followers {
					n.crash()
					n.clock.reboot()
					s.pass(5 * time.Second)
					n.boot()
					s.pass(5 * time.Second)
				}
				if leader.crash(); restartAgain {
					reboot(followers...)
				}
			}), 0, most)
		})
	}
}

// The follower has rebooted, and is the first to stand. No leader has sealed it since.
func TestANewLeaderThatHasRebootedTakesAnothersReading(t *testing.T) {
	t.Parallel()
	onStage(t, 5, 5, func(s *story, cast []*node) {
		s.requireLate(s.timeHold(20*time.Second, func() {
			leader, heir := cast[0], cast[1]
			s.pass(s.lease)
			heir.crash()
			heir.clock.reboot()
			s.pass(5 * time.Second)
			unsealed := s.drop(all(messages, from(leader)))
			silenced := s.drop(all(kind(ensemble.Poll), not(from(heir))))
			heir.boot()
			s.pass(s.leases(2))
			leader.crash()
			s.require(s.successor(leader) == heir, "another peer is elected")
			s.mend(unsealed)
			s.mend(silenced)
		}), 0, 15*ms)
	})
}

// The leader's last write arrives a second late. Its Core has stuck meanwhile, but its heartbeats have gone on.
func TestALeaderThatHasStuckMakesAHoldNoLater(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		s.requireLate(s.timeHold(10*time.Second, func() {
			delayed := s.hold(all(kind(ensemble.Write), from(cast[0])))
			silenced := s.drop(kind(ensemble.Poll))
			submit(cast[0], bulk{count: 1}, map[kv.Outcome]int{})
			cast[0].jam(5 * time.Second)
			s.pass(time.Second)
			s.mend(delayed)
			s.pass(s.lease)
			s.mend(silenced)
			s.successor(cast[0])
		}), 0, s.lease)
		s.sitOutProbations()
	})
}

// The follower's Core sticks, with the newest write unread. Its Heart hears the leader for a little longer.
func TestAFollowerThatHasStuckMakesAHoldNoLater(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		s.requireLate(s.timeHold(10*time.Second, func() {
			cast[1].jam(3 * time.Second)
			s.drop(all(messages, from(cast[0]), to(cast[2])))
			submit(cast[0], bulk{count: 1}, map[kv.Outcome]int{})
			s.pass(s.lease / 2)
			cast[0].crash()
			written := cast[2].peer(0).Mark.Seq + 1
			s.require(s.successor(cast[0]).peer(0).Mark.Seq >= written, "the election has not chosen the newest write")
		}), 0, 30*ms)
		cast[0].boot()
		s.sitOutProbations()
	})
}

// By the last heartbeat that the followers have heard, the leader's clock would be further on than it is.
func TestAHeartbeatFromBeforeAHoldDoesNotEndItEarly(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		unheard := s.drop(all(not(messages), from(cast[0])))
		cast[0].clock.stopOscillator(s.lease / 8)
		s.pass(s.lease / 8)
		s.requireLate(s.timeHold(10*time.Second, func() {
			cast[0].crash()
			s.mend(unheard)
		}), 0, 30*ms)
	})
}

func TestAPowerCutPausesAHold(t *testing.T) {
	t.Parallel()
	const dark = 20 * time.Second
	tell(t, calm(3, 3), func(s *story) {
		s.settle()
		s.requireLate(s.timeHold(time.Minute, func() {
			s.pass(10 * time.Second)
			for _, n := range s.nodes {
				n.crash()
			}
			s.pass(dark)
			reboot(s.nodes...)
		}), dark-30*ms, dark+1100*ms)
	})
}

func TestAPowerCutUnderLoadLosesOnlyItsOwnTime(t *testing.T) {
	t.Parallel()
	tell(t, calm(3, 3), func(s *story) {
		s.settle()
		s.requireLate(s.timeHold(20*time.Second, func() {
			for range 5 {
				s.pass(1700 * ms)
				s.require(s.outcomeOf(bulk{count: 1}) == kv.Done, "a write fails")
				reboot(s.nodes...)
			}
		}), 0, 20*ms)
	})
}

// What the machine says of a suspend may come from a clock that can be set.
func TestASuspendDoesNotCountTowardsAHold(t *testing.T) {
	t.Parallel()
	tell(t, calm(1, 1), func(s *story) {
		s.settle()
		s.anyTime = true
		s.requireLate(s.timeHold(time.Minute, func() { s.nodes[0].clock.reading += year }), 0, 30*ms)
	})
}

// The followers' clocks run on while the leader's stands still, and are then ahead of the one that stamps the hold.
func TestAStallOfTheLeadersClockShortensNoLaterHold(t *testing.T) {
	t.Parallel()
	tell(t, calm(3, 3), func(s *story) {
		s.settle()
		leader := s.leader(0)
		s.holdPair(leader, time.Minute)
		s.fallBehind(leader)
		s.requireLate(s.timeHold(5*time.Second, leader.crash), 0, 5*ms)
	})
}

// The peer that is elected has missed the hold, and so the leader's low reading.
func TestANewLeaderThatFetchesKeysTakesTheirReading(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		leader, heir := cast[0], cast[1]
		s.fallBehind(leader)
		s.drop(all(messages, from(leader), to(heir)))
		s.drop(all(kind(ensemble.Poll), not(from(heir))))
		s.requireLate(s.timeHold(5*time.Second, func() {
			leader.crash()
			s.require(s.successor(leader) == heir, "another peer is elected")
		}), 0, 5*ms)
	})
}

// One follower has a hold that was never committed. The next leader's reading is far ahead of the one that stamped it.
func TestARepairLeavesTheReadingOfTheOldKeysAlone(t *testing.T) {
	t.Parallel()
	onStage(t, 5, 5, func(s *story, cast []*node) {
		leader, keeper := cast[0], cast[1]
		s.fallBehind(leader)
		s.drop(all(messages, from(leader), not(to(keeper))))
		r := s.newRequest(leader, 0, hold, 0)
		r.ttl = time.Minute
		s.send(r, 0, 0)
		s.pass(ms)
		leader.crash()
		unheard := s.drop(all(messages, from(keeper)))
		s.successor(leader)
		s.pass(s.lease)
		s.require(keeper.peer(0).Keys.HasDurations(), "the story needs the repair to be unfinished")
		s.mend(unheard)
	})
}

// The two copy the hold in order to be proven. Their own clocks have run on while the leader's stood still.
func TestAPeerThatCopiesKeysToBeProvenTakesTheirReading(t *testing.T) {
	t.Parallel()
	onStage(t, 5, 5, func(s *story, cast []*node) {
		s.rebootFarBehind(room.None, cast[3:]...)
		s.fallBehind(cast[0])
		s.requireLate(s.timeHold(10*time.Second, func() {
			cast[0].crash()
			s.pass(s.leases(10))
			giveRoom(room.Plenty, cast[3:]...)
		}), 0, 10*ms)
	})
}

// A read ends the hold, and a power cut comes before its keys are swept. The nodes then go by an earlier time.
func TestADateThatHasEndedStaysSoWhenTheClocksGoBack(t *testing.T) {
	t.Parallel()
	tell(t, calm(3, 3), func(s *story) {
		s.settle()
		s.require(s.holdUntil(10*ms), "the hold is refused")
		s.pass(100 * ms)
		s.require(!s.sees(s.leader(0), byName, 0), "the hold outlives its time")
		s.anyTime = true
		setClocks(-time.Hour, s.nodes...)
		reboot(s.nodes...)
		s.pass(censusTime)
		submit(s.leader(0), bulk{count: 1, ttl: ms}, map[kv.Outcome]int{})
		s.pass(2 * time.Second)
		_, stored := s.leader(0).peer(0).Keys.Get(keyName(0))
		s.require(stored, "the story needs the key to be stored still")
		s.require(!s.sees(s.leader(0), byName, 0), "the hold is back")
	})
}

// A script reads the clock long before its write starts. By then its node may lead again, with a reading that has lost less.
func TestADraftDoesNotOutliveItsEpoch(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		leader := cast[0]
		peek := func(op kv.Op) { leader.core.Read(0, new(kv.Txn), op) }
		var draft kv.Draft
		s.require(draft.Start(peek), "%v does not lead", leader)
		draft.Set([]byte("seat"), nil, draft.After(60_000_000))
		s.crown(cast[1])
		s.crown(leader)
		accepted := true
		peek(opFunc(func(tx *kv.Txn) { accepted = draft.ApplyTo(tx) }))
		s.require(!accepted, "a timer from another epoch is accepted")
	})
}

func TestAnIdleNodeSavesOnlyItsOdometer(t *testing.T) {
	t.Parallel()
	p := calm(3, 3)
	p.ensembles = 16
	tell(t, p, func(s *story) {
		syncsInTenSeconds := func() uint64 {
			s.settle()
			before := s.nodes[0].core.Stats().Syncs
			s.pass(10 * time.Second)
			return s.nodes[0].core.Stats().Syncs - before
		}
		syncs := syncsInTenSeconds()
		s.require(syncs == 0, "%d syncs without any timer", syncs)
		for _, l := range s.ledgers[1:] {
			r := s.newRequest(s.leader(l.id), l.id, hold, 0)
			r.ttl = time.Hour
			s.finishRequest(r)
		}
		syncs = syncsInTenSeconds()
		s.require(syncs <= 10, "%d syncs with a timer in each ensemble", syncs)
	})
}

// minorityFaults is what befalls one or two of an ensemble's five peers for a while. Each returns its cure.
var minorityFaults = []func(s *story, n *node) (cure func()){
	func(_ *story, n *node) func() { n.crash(); return n.boot },
	func(_ *story, n *node) func() { n.crash(); n.loseMemory(); return n.boot },
	func(s *story, n *node) func() { n.step(n.core.Leave); s.pass(s.lease); n.crash(); return n.boot },
	func(_ *story, n *node) func() { n.paused = true; return n.wake },
	func(s *story, n *node) func() { c := s.hold(apart(n)); return func() { s.mend(c) } },
	func(s *story, n *node) func() {
		c := s.hold(all(from(n), not(heartbeats)))
		return func() { s.mend(c) }
	},
	func(s *story, n *node) func() {
		n.stalledUntil = s.now + 3*time.Second
		return func() {}
	},
}

// Each seed has some twenty episodes, most of them with the leader. With -v and -holds, this measures the lateness.
func TestATenMinuteHoldIsUnderASecondLateWhileOnlyAMinorityFails(t *testing.T) {
	t.Parallel()
	var lateness []time.Duration
	for seed := range cmp.Or(*holdSeeds, sample[uint64](6)) {
		s := &story{world: newWorld(*firstSeed+seed, nil)}
		s.params = calm(5, 5)
		s.ensembles, s.lease, s.tokens = 1, 350*ms, seed%2 == 0
		s.latency, s.syncTime = pick(s.rand, ms/5, 2*ms), pick(s.rand, ms/5, 4*ms)
		if err := s.try(func() {
			s.found()
			s.settle()
			late := s.timeHold(10*time.Minute, func() { s.failInMinorities(9*time.Minute, seed%3 != 0) })
			s.requireLate(late, 0, time.Second)
			lateness = append(lateness, late)
		}).Err; err != nil {
			t.Errorf("seed %d: %v", *firstSeed+seed, err)
		}
	}
	if slices.Sort(lateness); len(lateness) > 0 {
		at := func(percent int) time.Duration { return lateness[(len(lateness)-1)*percent/100].Round(ms) }
		t.Log(fmt.Sprint(len(lateness), " holds are late by ", at(0), " at least, ", at(50), " at the median, ", at(99), " at p99 and ", at(100), " at most"))
	}
}

func (s *story) failInMinorities(span time.Duration, writes bool) {
	end := s.now + span
	var write func()
	write = func() {
		if leader := s.leader(0); leader != nil {
			submit(leader, bulk{count: 1, ttl: time.Minute}, map[kv.Outcome]int{})
		}
		if s.now < end {
			s.after(s.upTo(200*ms), write)
		}
	}
	if writes {
		write()
	}
	for s.now < end {
		victims := slices.Compact([]*node{cmp.Or(pick(s.rand, s.leader(0), s.leader(0), nil), s.nodes[0]), pick(s.rand, s.nodes...)})
		var cures []func()
		for _, n := range victims[:1+s.rand.IntN(len(victims))] {
			cures = append(cures, pick(s.rand, minorityFaults...)(s, n))
			s.pass(s.upTo(2 * s.lease))
		}
		s.pass(s.upTo(pick(s.rand, s.lease, 20*time.Second)))
		for _, cure := range cures {
			cure()
		}
		s.pass(20 * time.Second)
	}
}
