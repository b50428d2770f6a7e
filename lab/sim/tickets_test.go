package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/participant"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/watch/frame"
)

// renewFor lets time pass, in which a coordinator only renews.
func (s *story) renewFor(c *basket.Coordinator, d time.Duration) {
	for began := s.now; s.now-began < d; {
		s.pass(basket.RenewEvery)
		for _, step := range c.Renew() {
			c.Handle(step, s.answer(step), 0)
		}
	}
}

// takeUpTo takes a coordinator's steps until the next is of some command, and returns those that are left.
func (s *story) takeUpTo(command string, c *basket.Coordinator, steps []basket.Step) []basket.Step {
	for len(steps) > 0 && !isStep(steps[0], command) {
		steps = append(steps[1:], c.Handle(steps[0], s.answer(steps[0]), 0)...)
	}
	s.require(len(steps) > 0 || command == "", "the story needs %s", command)
	return steps
}

func (s *story) isLocked(key string) bool { return s.exchange("EXISTS "+key).outcome == kv.Undecided }

func (s *story) writesSoFar() table.Seq {
	return s.leader(0).peer(0).Mark.Seq + s.leader(1).peer(1).Mark.Seq
}

func TestARequestTakesTheSameWritesWhetherWatchedOrNot(t *testing.T) {
	t.Parallel()
	for line, want := range map[string]table.Seq{
		"CAS.DO d IFVER {b}1 0 SET {b}1 ann IFVER a 0 SET a ann": 3,
		"CAS.DO {b}r SET {b}1 ann SET a ann":                     3,
		"CAS.DO {b}r IFVER {b}1 0 SET a ann":                     5,
		"CAS.DO {b}r TAKE {b}p {b}1 1 OF 9 SET a ann":            5,
		"CAS.DO d IFVER {b}sold 0 SET {b}sold ann SET a ann":     1,
		"CAS.DO {c}r SET {b}1 ann SET c ann":                     1,
		"MSET a x {b}1 x":                                        3,
		"MSET c x {b}1 x":                                        1,
	} {
		for _, watched := range []bool{false, true} {
			onStage(t, 3, 3, func(s *story, _ []*node) {
				s.locksParts = true
				if s.exchange("SET {b}sold bob"); watched {
					s.watchRow().history()
				}
				before := s.writesSoFar()
				s.coordinate(line, 9*stepsInAll)
				s.require(s.writesSoFar()-before == want, "%s takes %d writes", line, s.writesSoFar()-before)
			})
		}
	}
}

func TestARequestsKeyIsLockedAgainstEveryKindOfAccessUntilItsTicketLapses(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		s.coordinate("CAS.DO b SET a ann", 1)
		for _, line := range []string{"GET b", "SET b x", "ONCE b INCR {b}n", "CAS.DO {b}r IFVER b 0 DEL {b}x"} {
			s.require(s.exchange(line).outcome == kv.Undecided, "%s passes the lock", line)
		}
		lookups := []table.Lookup{{Keys: []table.Sought{{Key: []byte("b")}}}}
		cast[0].core.LookUp(lookups, replaying, cast[0].clock.Now())
		s.require(!lookups[0].Done, "a lookup passes the lock")
		var frozen kv.Basis
		cast[0].core.Read(0, new(kv.Txn), opFunc(func(tx *kv.Txn) { frozen = tx.Freeze() }))
		s.require(!readsFrozen(frozen, "b"), "a script reads the key from a frozen copy")
		s.require(s.within(700*ms, func() bool { return !s.isLocked("b") }), "the key stays locked")
	})
}

func TestNoReadPassesTheWriteThatSpendsATicket(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		n, c := cast[0], s.newCoordinator("CAS.DO b SET a ann")
		decide := &utterance{call: callOf(s.takeUpTo(basket.DecideCommand, c, c.Start())[0].Args)}
		read := &utterance{call: callOf(wordsOf("EXISTS b"))}
		n.step(func() {
			n.takeOn(0, &kv.Request{Op: decide, Finish: func(kv.Outcome, quorum.NodeID) { decide.over = true }})
		})
		s.require(!decide.over && n.peer(0).Committed() != n.peer(0).Mark, "the story needs an uncommitted decision")
		s.require(!n.core.Read(0, &kv.Txn{MayPass: true}, read), "EXISTS gives %q", read.reply)
	})
}

func TestNoAttemptCommitsWithATicketThatHasGone(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*story, []*node){
		"lapsed":   func(s *story, _ []*node) { s.pass(time.Second) },
		"election": func(s *story, cast []*node) { s.crown(cast[1]); s.crown(cast[0]) },
	} {
		onStage(t, 3, 3, func(s *story, cast []*node) {
			c := s.newCoordinator("CAS.DO b SET a ann SET d ann")
			steps := c.Start()
			open := steps[0]
			steps = s.takeUpTo(basket.DecideCommand, c, steps)
			lose(s, cast)
			s.await("the marks are released", s.unmarked)
			s.answer(open) // It is a late copy.
			s.takeUpTo("", c, steps)
			result, _, _ := c.Outcome()
			s.require(result.Applied() && s.exchange("GET a").reply == "$3\r\nann\r\n", "%s: a request is answered, and has not applied", name)
		})
	}
}

// The first copy is stuck, so the second must wait for its ticket to lapse. The first must then find the second's reply.
func TestTwoCopiesOfARequestApplyOnce(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, _ []*node) {
		const line = "CAS.DO b TAKE {a} {a}claim 1 OF 9"
		first, second := s.newCoordinator(line), s.newCoordinator(line)
		stuck := s.takeUpTo(basket.PrepareCommand, first, first.Start())
		steps := second.Start()
		for range 20 {
			s.require(!steps[0].Writes, "two copies have tickets at once")
			steps = append(steps[1:], second.Handle(steps[0], s.answer(steps[0]), 0)...)
		}
		s.pass(time.Second)
		s.takeUpTo("", second, steps)
		s.takeUpTo("", first, stuck)
		early, _, _ := first.Outcome()
		late, _, _ := second.Outcome()
		s.require(late.Applied() && slices.Equal(early.Numbers(), late.Numbers()), "the copies get %v and %v", early, late)
	})
}

// The read has a place at the seat, and waits for the request's key. The request has that, and is behind it at the seat.
func TestARequestGivesItsKeyUpToAReadThatIsAheadOfIt(t *testing.T) {
	t.Parallel()
	onPatientStage(t, func(s *story) {
		order, read := s.newCoordinator("CAS.DO c SET b ann"), s.newCoordinator("MGET b c")
		steps := map[*basket.Coordinator][]basket.Step{order: s.takeUpTo(basket.PrepareCommand, order, order.Start()), read: read.Start()}
		step := func(c *basket.Coordinator, count int) {
			for ; count > 0 && len(steps[c]) > 0; count-- {
				steps[c] = append(steps[c][1:], c.Handle(steps[c][0], s.answer(steps[c][0]), 0)...)
			}
		}
		step(read, 20)
		for range 50 {
			step(order, 1)
			step(read, 1)
		}
		s.require(len(steps[order])+len(steps[read]) == 0, "the two wait for each other")
	})
}

func TestARequestThatGivesUpFreesItsKeyAtOnce(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, _ []*node) {
		c := s.newCoordinator("CAS.DO b SET a ann")
		prepare := s.takeUpTo(basket.PrepareCommand, c, c.Start())[0]
		s.takeUpTo("", c, c.Handle(prepare, basket.Reply{Fate: basket.NotApplied}, 0))
		s.require(!s.isLocked("b"), "the key is still locked")
	})
}

// The request has been refused, and then waits for the seat's mark to check again. One of its checks is lost.
func TestARequestThatGetsNowhereDoesNotKeepItsKeyLocked(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, _ []*node) {
		s.exchange("SET b bob")
		c := s.newCoordinator("CAS.DO c IFVER b 0 SET b ann")
		steps := c.Start()
		for i := range 8 {
			if i == 2 {
				s.coordinate("MSET b x d x", upToTheDecision)
			}
			steps = append(steps[1:], c.Handle(steps[0], s.answer(steps[0]), 0)...)
		}
		s.require(s.isLocked("c"), "the story needs a lock")
		s.renewFor(c, time.Second)
		s.require(!s.isLocked("c"), "the request's key is still locked")
	})
}

func TestNoTicketCanBeKeptForEver(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, _ []*node) {
		c, _ := s.coordinate("CAS.DO b SET a ann", 1)
		keep := slices.Concat(c.Renew(), c.Renew())[0]
		for began := s.now; s.now-began < 11*time.Second; s.pass(basket.RenewEvery) {
			s.answer(keep)
			s.require(s.now-began > 9*time.Second || s.isLocked("b"), "the ticket lapses although it is renewed")
		}
		s.require(!s.isLocked("b"), "the key is still locked")
	})
}

func TestARequestWhosePrepareGoesUnheardKeepsNoKeys(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, _ []*node) {
		c := s.newCoordinator("CAS.DO c SET a x SET b x")
		prepares := s.takeUpTo(basket.PrepareCommand, c, c.Start())
		c.Handle(prepares[0], s.answer(prepares[0]), 0)
		s.answer(prepares[1])
		s.renewFor(c, 900*ms)
		s.require(s.unmarked() && !s.isLocked("c"), "keys are still marked or locked")
	})
}

// Ensemble 1 takes longer over each write than the cluster would leave marks or a ticket to a silent coordinator.
func TestARequestKeepsItsMarksAndItsTicketForAsLongAsItsSlowestWriteTakes(t *testing.T) {
	t.Parallel()
	const slow = 850 * ms
	for _, line := range []string{"CAS.DO d SET {b}1 x", "CAS.DO c SET a x SET {b}1 x", "CAS.DO c SET a x"} {
		p := calm(7, 1)
		p.lease = 350 * ms
		onStageWith(t, p, 3, func(s *story, cast []*node) {
			s.move(1, cast[3:]...)
			s.settle()
			w := s.watchRow()
			for _, n := range cast[3:] {
				n.limp.sync = slow
			}
			c, applied := &caller{w: s.world, patience: time.Second}, false
			c.do(strings.Fields(line), time.Minute, func(_ any, err error) { applied = err == nil })
			s.require(s.within(slow+20*ms, func() bool { return applied }), "%s needs another attempt", line)
			for _, n := range cast[3:] {
				n.limp = limp{}
			}
			s.require(s.within(time.Minute, func() bool { return c.underWay == 0 }), "%s never ends", line)
			s.await("the marks are gone", s.unmarked)
			w.history()
			s.require(len(w.keys) == strings.Count(line, "{b}"), "the watcher has %v", w.keys)
		})
	}
}

// The seat may be in another ensemble. The write that follows its release then stands for that.
func TestAWatcherGetsARefusalNoLaterThanWhatFollowsItsCause(t *testing.T) {
	t.Parallel()
	for _, seat := range []string{"{b}seat", "a"} {
		for _, comesLate := range []bool{false, true} {
			onStage(t, 3, 3, func(s *story, _ []*node) {
				var w *rowWatcher
				s.exchange("SET " + seat + " bob")
				if !comesLate {
					w = s.watchRow()
				}
				c, finish := s.coordinate("CAS.DO {b}request IFVER "+seat+" 0 SET "+seat+" ann SET d x", upToTheDecision)
				s.exchange("DEL " + seat)
				s.exchange("SET {b}later x")
				s.pass(100 * ms)
				if comesLate {
					w = s.watchRow()
				}
				w.check = func(frame.Frame) {
					s.require(w.keys["request"] || !w.keys["later"] && (seat == "a" || w.keys["seat"]), "the watcher has had %v", w.copies)
				}
				w.history()
				finish(1)
				result, _, known := c.Outcome()
				s.require(known && result.Failed == 1, "the story needs a refusal")
				s.require(strings.HasSuffix(w.history(), "[later request]"), "the watcher has had %s", w.history())
			})
		}
	}
}

// The request at the position has followed the release of the seat, although no write of the watched ensemble has.
func TestAWatcherGetsARefusalNoLaterThanARequestWhosePositionFollowsItsTicket(t *testing.T) {
	t.Parallel()
	atBothVersions(t, func(s *story, _ []*node) {
		s.exchange("SET a bob")
		w := s.watchRow()
		w.history()
		later := s.newCoordinator("MSET d x {b}later x")
		prepares := s.takeUpTo(basket.PrepareCommand, later, later.Start())
		later.Handle(prepares[0], s.answer(prepares[0]), 0)
		_, finish := s.coordinate("CAS.DO {b}request IFVER a 0 SET a ann", upToTheDecision)
		s.exchange("DEL a")
		s.takeUpTo("", later, prepares[1:])
		finish(1)
		s.require(w.history() == "[][later request]", "the watcher has had %s", w.history())
	})
}

func TestAWatcherKeepsUpWithRefusalsThatAlwaysOverlap(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{5 * ms, 100 * ms} {
		onPatientStage(t, func(s *story) {
			s.exchange("SET a bob")
			w := s.watchRow()
			type loser struct {
				*basket.Coordinator
				steps []basket.Step
			}
			var losers []loser
			for i := range 100 {
				c := s.newCoordinator(fmt.Sprintf("CAS.DO {b}%d IFVER a 0 SET a ann", i))
				losers = append(losers, loser{c, c.Start()})
				for j := len(losers) - 1; j >= 0; j-- {
					if l := &losers[j]; isStep(l.steps[0], basket.DecideCommand) {
						l.steps = l.Handle(l.steps[0], s.answer(l.steps[0]), 0)
					}
					if l := &losers[j]; len(l.steps) > 0 {
						l.steps = s.takeUpTo(basket.DecideCommand, l.Coordinator, l.steps)
					}
				}
				losers = slices.DeleteFunc(losers, func(l loser) bool { return len(l.steps) == 0 })
				s.require(len(losers) <= 4, "refusals are turned down again and again")
				s.pass(gap)
				w.history()
				s.require(i < 50 || w.keys[fmt.Sprint(i-50)], "with gaps of %v, refusal %d is withheld for later ones", gap, i-50)
			}
		})
	}
}

func TestAWatcherGetsARequestWholeAlthoughItsClaimHasEndedByItsPosition(t *testing.T) {
	t.Parallel()
	onPatientStageWith(t, positioned(calm(3, 1)), func(s *story) {
		s.exchange("POOL.SET {b}pool 9")
		w := s.watchRow()
		w.history()
		c := s.newCoordinator("CAS.DO d SET {b}seat ann TAKE {b}pool {b}claim 1 PX 10")
		steps := s.takeUpTo(basket.PositionCommand, c, c.Start())
		s.pass(30 * ms)
		s.exchange("SET c x PX 1")
		s.pass(2 * ms)
		s.exchange("GET c")
		s.takeUpTo("", c, steps)
		var sent []string
		w.check = func(f frame.Frame) {
			for e := range itemsOf(f) {
				sent = append(sent, fmt.Sprint(string(e.Key), e.Version == f.Number))
			}
		}
		got := w.history()
		s.require(got == "[pool][pool seat]" && slices.Equal(sent, []string{"{b}seattrue", "{b}pooltrue"}), "the watcher has had %s, with %v", got, sent)
		s.require(s.exchange("EXISTS {b}claim").reply == ":0\r\n", "the claim is back")
	})
}

func TestALeaderThatIsDeposedGivesBackTheMemoryOfItsQueueAndItsTickets(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		old := cast[0]
		s.coordinate("CAS.DO c SET a x SET b x", upToTheDecision)
		s.hear(s.utter(kv.Pass{Place: 1}, wordsOf("SET b y")))
		s.require(old.core.Lent() > 0, "the story needs a place")
		s.prefer(cast[1])
		s.successor(old)
	})
}

// The read that follows the seat's release would pass the write, so that would come after the refusal.
func TestAWatchedKeyGetsItsTicketOnlyOnceEarlierWritesAreCommitted(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		s.watchRow()
		held := s.hold(kind(ensemble.Write))
		write, open := s.utter(kv.Pass{}, wordsOf("SET {b}x 1")), s.utter(kv.Pass{}, s.newCoordinator("CAS.DO {b}r DEL a").Start()[0].Args)
		s.pass(10 * ms)
		s.require(!write.over && !open.over, "the request may check its seat while an earlier write is uncommitted")
		s.mend(held)
		s.hear(open)
	})
}

// A deposed leader whose clock has stood still believes in its lease. It has neither the commit nor the part.
func TestALeaderWithoutAQuorumGivesNoAnswerThatUndoesACommit(t *testing.T) {
	t.Parallel()
	part := basket.Part{Attempt: basket.Attempt{ID: [16]byte{1}, Home: slot.Of("b")}, PartID: basket.PartID{Slot: slot.Of("b"), Number: 1}}
	decision := basket.Decision{Commit: basket.Commit{Attempt: part.Attempt, Parts: []basket.CommittedPart{{PartID: part.PartID}}}}
	for _, op := range []kv.Op{
		&participant.Message{Kind: participant.Ask, Part: basket.Settlement{Part: part}},
		&participant.Message{Kind: participant.Apply, Part: basket.Settlement{Part: part}},
		opFunc(func(tx *kv.Txn) { participant.Decide(tx, []byte("b"), &decision) }),
	} {
		onStage(t, 3, 3, func(s *story, cast []*node) {
			held, answered := s.hold(kind(ensemble.Write)), false
			cast[0].step(func() {
				cast[0].takeOn(0, &kv.Request{Op: op, Finish: func(o kv.Outcome, _ quorum.NodeID) { answered = o == kv.Done }})
			})
			s.pass(10 * ms)
			s.require(!answered, "%+v is answered on the word of a lease", op)
			s.mend(held)
			s.await("it is answered", func() bool { return answered })
		})
	}
}

func TestACancelWaitsForNoTicketAndEndsItsAttempt(t *testing.T) {
	t.Parallel()
	onPatientStage(t, func(s *story) {
		c := s.newCoordinator("CAS.DO b SET a ann")
		steps := s.takeUpTo(basket.DecideCommand, c, c.Start())
		cancel := s.exchange("CAS.CANCEL b KEEP 1")
		s.require(cancel.outcome == kv.Done && cancel.reply == "_\r\n", "the cancel gives %q", cancel.reply)
		s.pass(10 * ms)
		c.Handle(steps[0], s.answer(steps[0]), 0)
		_, _, known := c.Outcome()
		s.require(!known, "the attempt has outlived the cancellation")
	})
}

func TestACancelBesideAScriptEndsItsAttemptToo(t *testing.T) {
	t.Parallel()
	onPatientStage(t, func(s *story) {
		c := s.newCoordinator("CAS.DO b SET a ann")
		steps := s.takeUpTo(basket.DecideCommand, c, c.Start())
		id := quorum.EnsembleID(slot.Ensemble(slot.Of("b"), s.ensembles))
		n, cancel := s.leader(id), &utterance{call: callOf(wordsOf("CAS.CANCEL b KEEP 1"))}
		var draft kv.Draft
		draft.Start(func(op kv.Op) { n.core.Read(id, new(kv.Txn), op) })
		cancel.Run(&draft.Txn)
		holds := false
		n.step(func() {
			n.takeOn(id, &kv.Request{Op: opFunc(func(tx *kv.Txn) { holds = draft.ApplyTo(tx) }),
				Finish: func(outcome kv.Outcome, _ quorum.NodeID) { cancel.over, cancel.outcome = true, outcome }})
		})
		s.require(s.hear(cancel).outcome == kv.Done && holds && cancel.reply == "_\r\n", "the cancel gives %q", cancel.reply)
		s.pass(10 * ms)
		c.Handle(steps[0], s.answer(steps[0]), 0)
		_, _, known := c.Outcome()
		s.require(!known, "the attempt has outlived the cancellation")
	})
}

func TestASecondWatcherGetsItsSnapshotAlthoughATicketHasComeSinceTheFirsts(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, _ []*node) {
		s.watchRow().history()
		_, finish := s.coordinate("CAS.DO {b}request DEL a", 1)
		second := s.watchRow()
		second.history()
		finish(stepsInAll)
		s.require(second.history() == "[][request]", "the second watcher has had %s", second.history())
	})
}

func TestACommitGoesWithALaterWriteOrElseWithOneOfItsOwn(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, _ []*node) {
		s.coordinate("CAS.DO b SET a ann", stepsInAll)
		s.require(!s.unmarked(), "the story needs a commit that is left")
		s.exchange("SET c x")
		s.require(s.unmarked(), "the commit outlasts a write")

		s.coordinate("CAS.DO {b}2 SET d ann", stepsInAll)
		before := s.writesSoFar()
		s.pass(time.Second)
		s.require(s.unmarked() && s.writesSoFar() == before+1, "it takes %d writes to delete a commit", s.writesSoFar()-before)
	})
}

func TestOnlyAPartWhoseKeysOrPoolsAreWatchedReadsAPosition(t *testing.T) {
	t.Parallel()
	for clause, want := range map[string]bool{"SET c x": false, "SET {b}1 x": true, "TAKE {b}pool new{b} 1": true, "PERSIST old{b}": true} {
		onStageWith(t, positioned(calm(4, 1)), 3, func(s *story, _ []*node) {
			s.exchange("POOL.SET {b}pool 9")
			s.exchange("POOL.TAKE {b}pool old{b} 1 PX 99999")
			s.watchRow().history()
			c, read := s.newCoordinator("CAS.DO d "+clause), false
			for steps := c.Start(); len(steps) > 0; steps = append(steps[1:], c.Handle(steps[0], s.answer(steps[0]), 0)...) {
				read = read || isStep(steps[0], basket.PositionCommand)
			}
			s.require(read == want, "%s reads a position: %v", clause, read)
		})
	}
}

func TestALoserChecksEachPartOnceWhileMostRequestsLose(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, _ []*node) {
		s.exchange("MSET {b}sold bob")
		s.exchange("MSET {a}sold bob")
		var plenty basket.Plenty
		sent := 0
		stepsOf := func(first, second string) (names []string) {
			sent++
			r, _ := basket.Parse(wordsOf(fmt.Sprintf("CAS.DO {b}r%d IFVER {b}%s 0 SET {b}%[2]s ann IFVER {a}%s 0 SET {a}%[3]s ann", sent, first, second)))
			r.Ensembles, r.Plenty = s.ensembles, &plenty
			c := basket.NewCoordinator(r, [16]byte{15: byte(sent)}, time.Minute)
			for steps := c.Start(); len(steps) > 0; steps = append(steps[1:], c.Handle(steps[0], s.answer(steps[0]), 0)...) {
				names = append(names, strings.TrimPrefix(string(steps[0].Args[0]), "tutti."))
			}
			result, _, _ := c.Outcome()
			return append(names, fmt.Sprint(result.Failed))
		}
		expect := func(first, second, want string) {
			got := strings.Join(stepsOf(first, second), " ")
			s.require(got == want, "with the seats %s and %s, the steps are %s", first, second, got)
		}
		expect("sold", "free", "open check decide 1")
		expect("free", "sold", "open check check decide 3")
		for range 20 {
			stepsOf("sold", "sold")
		}
		expect("sold", "free", "open decide 1")
		expect("free", "sold", "open check decide 3")
		expect("free", "free", "open check prepare prepare decide apply apply forget discharge discharge 0")
	})
}

func TestTheCheckInAnOpenPassesNoLock(t *testing.T) {
	t.Parallel()
	onPatientStage(t, func(s *story) {
		first, steps := s.lockedOrder("SET b ann SET a ann")
		second := s.newCoordinator("CAS.DO {b}other IFEQ b ann SET b bob SET d bob TAKE {d} {d}1 1 OF 9")
		waits := s.takeUpTo(basket.CheckCommand, second, second.Start())
		for !waits[0].Waits {
			s.require(!waits[0].Writes, "the second request does not wait")
			waits = append(waits[1:], second.Handle(waits[0], s.answer(waits[0]), 0)...)
		}
		s.takeUpTo("", first, steps)
		s.takeUpTo("", second, waits)
		result, _, _ := second.Outcome()
		s.require(result.Applied(), "the second request gets %+v", result)
	})
}
