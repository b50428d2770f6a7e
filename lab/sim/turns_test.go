package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

const gatewaysPatience = 1400 * time.Millisecond

// repeatAll sends each command again as soon as it is answered, which must be within a gateway's patience. Each
// time it has a new number for #. One that starts with ? is sent by a user who may only read.
func repeatAll(t *testing.T, syncTime time.Duration, lines []string) {
	p := calm(4, 1)
	p.syncTime = syncTime
	for _, p := range eitherWay(p) {
		onStageWith(t, p, 3, func(s *story, _ []*node) { s.repeatAll(lines) })
	}
}

// repeatOften is repeatAll with several streams of random numbers.
func repeatOften(t *testing.T, syncTime time.Duration, lines []string) {
	p := calm(3, 3)
	p.syncTime = syncTime
	for trial := range 20 {
		retell(t, trial/2, eitherWay(p)[trial%2], func(s *story) {
			s.settle()
			s.repeatAll(lines)
		})
	}
}

func (s *story) repeatAll(lines []string) {
	s.require(s.exchange("POOL.SET {p} 1000000").outcome == kv.Done, "the story needs a pool")
	callers := map[bool]*caller{false: {w: s.world}, true: {w: s.world, pass: kv.Pass{Connection: 1, OnlyReads: true}}}
	sent, open := 0, true
	var repeat func(line string)
	repeat = func(line string) {
		sent++
		words, onlyReads := strings.CutPrefix(strings.ReplaceAll(line, "#", fmt.Sprint(sent)), "?")
		callers[onlyReads].do(strings.Fields(words), gatewaysPatience, func(_ any, err error) {
			if s.require(err == nil, "with syncs of %v, %s gives %v", s.syncTime, line, err); open {
				repeat(line)
			}
		})
	}
	for _, line := range lines {
		repeat(line)
	}
	s.pass(4 * time.Second)
	open = false
	s.await("all are answered", func() bool { return callers[false].underWay+callers[true].underWay == 0 })
}

// Each of four keys is wanted by requests that need no other and never let up, so the four are never free together.
func TestNoRequestStarvesAtKeysThatAreAlwaysWanted(t *testing.T) {
	t.Parallel()
	var crowd []string
	for i := range 12 {
		crowd = append(crowd, fmt.Sprintf("MSET %c x own%d x", "abcd"[i%4], i))
	}
	repeatAll(t, 15*time.Millisecond, append(crowd, "MSET a y b y c y d y", "MGET a b c d"))
	repeatAll(t, time.Millisecond, append(crowd, "SET a y", "APPEND b y", "SET c y", "APPEND d y"))
}

func TestAPlainWriteGetsInBetweenTwoTurns(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, _ []*node) {
		_, first := s.coordinate("MSET a x b x", stepsToDecide)
		_, next := s.coordinate("MSET b y", stepsToPrepare)
		outcome := kv.Done
		(&caller{w: s.world}).send(&commandOp{call: callOf(wordsOf("SET b z"))}, s.now+time.Second, func(o kv.Outcome) { outcome = o })
		s.await("the write has met the mark", func() bool { return outcome == kv.Undecided })
		first(stepsInAll)
		next(1)
		s.require(s.exchange("SET b z").outcome == kv.Done, "the key has gone straight to the next request")
		s.pass(2 * time.Millisecond)
		next(stepsInAll)
		s.require(s.exchange("GET b").reply == "$1\r\ny\r\n", "the next request has not had its turn")
	})
}

func TestAReadOfManyBusySlotsDoesNotWaitForThemOneByOne(t *testing.T) {
	t.Parallel()
	skipInSample(t)
	lines := []string{"MGET"}
	for i := range 30 {
		lines[0] += fmt.Sprint(" a", i)
		lines = append(lines, fmt.Sprintf("MSET a%d x b%[1]d x", i))
	}
	repeatAll(t, 15*time.Millisecond, lines)
	repeatOften(t, 15*time.Millisecond, lines)
}

var takers = slices.Repeat([]string{"CAS.DO r# TAKE {p} {p}# 1"}, 24)

func TestABasketThatChecksABusyPoolDoesNotStarve(t *testing.T) {
	t.Parallel()
	skipInSample(t)
	checks := slices.Repeat([]string{"CAS.DO r# IFEQ {p} 1000000 TAKE {p} {p}# 1"}, 2)
	repeatOften(t, 15*ms, slices.Concat(takers, checks, []string{"POOL.GET {p}", "POOL.SET {p} 1000000"}))
}

func TestNoReadOfABusyPoolStarvesAmongOthers(t *testing.T) {
	t.Parallel()
	skipInSample(t)
	repeatOften(t, 15*ms, slices.Concat(takers, slices.Repeat([]string{"POOL.GET {p}", "?POOL.GET {p}"}, 8)))
}

// Half of its keys are absent, while others are deleted all the time.
func TestAReadOfManyBusySlotsGetsThroughOnSlowDisks(t *testing.T) {
	t.Parallel()
	skipInSample(t)
	for _, read := range []string{"MGET", "?MGET"} {
		var writes []string
		for i := range 30 {
			read += fmt.Sprintf(" a%d none%[1]d", i)
			writes = append(writes, fmt.Sprintf("MSET a%d 1 b%[1]d 1", i), fmt.Sprint("INCR a", i))
		}
		repeatOften(t, 40*ms, append(writes, read))
	}
}

func TestAPlainReadOfKeysThatAreNeverFreeTogetherDoesNotStarve(t *testing.T) {
	t.Parallel()
	lines := []string{"MGET"}
	for i := range 30 {
		lines[0] += fmt.Sprint(" {a}", i)
		lines = append(lines, slices.Repeat([]string{fmt.Sprintf("MSET {a}%d x b# x", i)}, 2)...)
	}
	repeatAll(t, 15*ms, lines)
}

func TestOverlappingBasketsDoNotLivelockOnSlowDisksAndLinks(t *testing.T) {
	t.Parallel()
	skipInSample(t)
	p := calm(3, 3)
	p.lease, p.latency, p.syncTime, p.ensembles = time.Second, 83*ms, 125*ms, 3
	tell(t, p, func(s *story) {
		s.settle()
		m := s.marketOf(seedsWithoutMarket + 1)
		for range 1000 {
			took := m.stampede()
			s.require(took < 7*time.Second, "no progress: it takes %v until eight requests are answered", took)
		}
	})
}

// The first request has died while it was next at b.
func TestThePlaceOfADeadCoordinatorLapses(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, _ []*node) {
		_, holder := s.coordinate("MSET a x d x", stepsToDecide)
		s.coordinate("MSET a y b y", 12)
		holder(stepsInAll)
		began, answered := s.now, false
		(&caller{w: s.world}).do(strings.Fields("MSET b z d z"), gatewaysPatience, func(_ any, err error) { answered = err == nil })
		s.require(s.within(600*ms, func() bool { return answered }), "the key is not freed")
		s.require(s.now-began > 100*ms, "the story needs the dead request to have a place")
	})
}

// apart moves ensemble 1 to nodes of its own, and returns them.
func (s *story) apart(cast []*node) []*node {
	s.move(1, cast[3:]...)
	s.settle()
	return cast[3:]
}

func TestRequestsThatWaitForAnOutageHoldNoSoundKeyUp(t *testing.T) {
	t.Parallel()
	onStage(t, 6, 3, func(s *story, cast []*node) {
		others, c, open := s.apart(cast), &caller{w: s.world}, true
		s.exchange("POOL.SET {c} 999")
		s.exchange("SET {c}k z")
		s.coordinate("CAS.DO a SET b x TAKE {c} {c}0 1", 5)
		for _, n := range others {
			n.crash()
			defer n.boot()
		}
		var repeat func(line string)
		repeat = func(line string) {
			c.do(strings.Fields(line), gatewaysPatience, func(_ any, err error) {
				if s.require(err != nil, "the story needs %s to be stuck", line); open {
					repeat(line)
				}
			})
		}
		for _, line := range []string{"CAS.DO {b}stuck IFEQ {c}k z SET b y SET {c}k z", "MGET b {c}k", "POOL.GET {c}", "MGET a {c}k"} {
			repeat(line)
		}
		s.pass(600 * ms)
		for i := range 100 {
			answered := false
			c.do(strings.Fields(fmt.Sprintf("CAS.DO {b}%d IFEQ {c}k z SET {c}k z TAKE {c} {c}n%[1]d 1", i)), gatewaysPatience, func(_ any, err error) { answered = err == nil })
			s.pass(30 * ms)
			s.require(answered, "request %d on sound keys is held up", i)
		}
		open = false
		s.await("all are answered", func() bool { return c.underWay == 0 })
	})
}

// A write that is ahead of the read makes the key, and deletes it again.
func TestAReadWithAPlaceNoticesAKeyThatHasComeAndGone(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		key := []byte("b")
		var stamps []table.Seq
		look := func(tx *kv.Txn) {
			turn := tx.TurnOf(2, 0, 2)
			turn.NeedStill(key)
			turn.Stay()
			stamps = append(stamps, tx.ValueStamp(key))
		}
		for _, op := range []opFunc{look, func(tx *kv.Txn) { tx.TurnOf(1, 0, 1).Set(key, key, 0) }, func(tx *kv.Txn) { tx.TurnOf(1, 0, 1).Delete(key) }, look} {
			done := false
			cast[0].step(func() {
				cast[0].takeOn(0, &kv.Request{Op: op, Finish: func(o kv.Outcome, _ quorum.NodeID) { done = o == kv.Done }})
			})
			s.await("the step is done", func() bool { return done })
		}
		s.require(stamps[0] != stamps[len(stamps)-1], "the key's stamp is the same")
	})
}

func (s *story) answer(step basket.Step) basket.Reply {
	u := s.hear(s.utter(kv.Pass{User: s.user}, step.Args))
	if u.outcome != kv.Done {
		return basket.Reply{Fate: basket.NotApplied}
	}
	_, body, _ := strings.Cut(strings.TrimSuffix(u.reply, "\r\n"), "\r\n")
	return basket.Reply{Body: []byte(body)}
}

func TestABasketThatSetsAShortTimerCommitsOnSlowDisks(t *testing.T) {
	t.Parallel()
	p := calm(3, 3)
	p.lease, p.syncTime = time.Second, 150*ms
	tell(t, p, func(s *story) {
		s.settle()
		for i := range 20 {
			c := &caller{w: s.world}
			c.do(strings.Fields(fmt.Sprintf("CAS.DO r%d SET {a}%[1]d sold SET {b}%[1]d 1 PX 1", i)), 3*time.Second, func(_ any, err error) { s.require(err == nil, "request %d gives %v", i, err) })
			s.require(s.within(time.Minute, func() bool { return c.underWay == 0 }), "request %d never ends", i)
		}
	})
}

func TestConfirmsAndReadsOfASoldOutPoolDoNotWaitBehindItsTakers(t *testing.T) {
	t.Parallel()
	sellOut(t)
}

func TestTheLosersAtAPoolWhoseHoldsKeepEndingAreToldSo(t *testing.T) {
	t.Parallel()
	if err := sellOut(t); err != nil {
		t.Fatal("a take gives", err)
	}
}

// sellOut requires confirms and reads to be prompt while a crowd waits at a pool, whose holds end more often than
// a take can be decided. It returns the first error that a take gets.
func sellOut(t *testing.T) (failure error) {
	p := calm(3, 3)
	p.syncTime = 8 * ms
	tellEitherWay(t, p, func(s *story) {
		s.settle()
		s.exchange("POOL.SET {p} 520")
		firstEnds := s.now + 8*time.Second
		for i := range 520 {
			s.exchange(fmt.Sprintf("POOL.TAKE {p} {p}old%d 1 PX %d", i, int((firstEnds-s.now)/ms)+5*i+i/500*60_000))
		}
		s.pass(firstEnds - s.now)
		c, sent, open := &caller{w: s.world}, 0, true
		var take func()
		take = func() {
			if sent++; open {
				c.do(strings.Fields(fmt.Sprintf("CAS.DO r%d TAKE {p} {p}%[1]d 1", sent)), gatewaysPatience, func(_ any, err error) {
					failure = cmp.Or(failure, err)
					take()
				})
			}
		}
		for range 400 {
			take()
		}
		s.pass(300 * ms)
		for i := 500; i < 520; i++ {
			for _, line := range []string{"POOL.GET {p}", fmt.Sprintf("CAS.DO c%d PERSIST {p}old%[1]d", i)} {
				c.do(strings.Fields(line), 150*ms, func(_ any, err error) { s.require(err == nil, "%s gives %v", line, err) })
				s.pass(30 * ms)
			}
		}
		open = false
		s.await("all are answered", func() bool { return c.underWay == 0 })
	})
	return failure
}

// Units come back every 5 ms, by their timers or by releases, across slots or in one, and ten times as many are asked for. A take needs 16 ms of syncs.
func TestLosersAtASoldOutPoolAreRefusedWithinAFewCommits(t *testing.T) {
	t.Parallel()
	resell(t, true, 20*resellSync)
}

// A release that its leader has no room to keep goes through at once, between two bursts.
func TestLosersAtASoldOutPoolAreRefusedInTimeThoughSomeReleasesCannotWait(t *testing.T) {
	t.Parallel()
	resell(t, false, gatewaysPatience)
}

const resellSync = 8 * ms

func resell(t *testing.T, findsRoom bool, longest time.Duration) {
	const holds = 300
	for _, request := range []string{"", "{a}end", "{b}end"} {
		released := request != ""
		for _, watched := range []bool{false, true} {
			p := calm(3, 3)
			p.syncTime = resellSync
			tellEitherWay(t, p, func(s *story) {
				s.settle()
				s.exchange(fmt.Sprint("POOL.SET {b}pool ", holds))
				start := s.now + 8*time.Second
				for i := range holds {
					lasts := map[bool]time.Duration{false: start - s.now + time.Duration(i)*5*ms, true: time.Hour}[released]
					s.exchange(fmt.Sprintf("CAS.DO {b}hold%d SET {b}seat%[1]d x TAKE {b}pool {b}old%[1]d 1 PX %d", i, lasts/ms))
				}
				if s.pass(start - s.now); watched {
					s.watchRow()
				}
				c, won := &caller{w: s.world, findsRoom: findsRoom}, 0
				send := func(line string, done func(applied bool)) {
					began := s.now
					c.do(strings.Fields(line), gatewaysPatience, func(reply any, err error) {
						s.require(err == nil && s.now-began < longest, "%s gives %v after %v", line, err, s.now-began)
						done(reply.([]any)[0] == int64(1))
					})
				}
				for i := range 11 * holds {
					if released && i%10 == 0 && i < 10*holds {
						send(fmt.Sprintf("CAS.DO %s%d IFEQ {b}seat%[2]d x DEL {b}seat%[2]d DEL {b}old%[2]d", request, i/10), func(applied bool) { s.require(applied, "a release is refused") })
					}
					send(fmt.Sprintf("CAS.DO {a}r%d TAKE {b}pool {b}new%[1]d 1", i), func(applied bool) {
						if applied {
							won++
						}
					})
					s.pass(ms / 2)
				}
				s.await("all are answered", func() bool { return c.underWay == 0 })
				s.require(won == holds, "%d of %d units are sold again", won, holds)
			})
		}
	}
}

func TestAStepThatWaitsIsAnsweredAsSoonAsItsTurnHasComeOrItsTimeIsUp(t *testing.T) {
	t.Parallel()
	onPatientStage(t, func(s *story) {
		_, holder := s.coordinate("CAS.DO a SET b x", upToTheDecision)
		wait := func(place uint32) (*basket.Coordinator, basket.Step, *utterance) {
			c := s.newCoordinator(fmt.Sprintf("CAS.DO {a}%d IFEQ b x SET b x", place))
			steps := c.Start()
			for !steps[0].Waits {
				steps = append(steps[1:], c.Handle(steps[0], s.answer(steps[0]), 0)...)
			}
			return c, steps[0], s.utter(kv.Pass{Waits: true, Place: place, Connection: place}, steps[0].Args)
		}
		first, step, u := wait(1)
		_, _, second := wait(2)
		s.pass(basket.FirstWait / 4)
		s.require(!u.over && !second.over, "a step is answered while the key is marked")
		holder(2)
		s.require(u.over && !second.over, "the apply does not give the key to the first alone")
		prepare := first.Handle(step, s.answer(step), 0)[0]
		s.takeUpTo("", first, first.Handle(prepare, basket.Reply{Fate: basket.NotApplied}, 0))
		s.require(second.over, "the second waits although the first has left")

		_, _, third := wait(3)
		s.require(s.within(2*basket.FirstWait, func() bool { return third.over }), "a step is kept for ever")
	})
}

func TestATakeFindsTheUnitsOfClaimsThatWereDueWhenItBegan(t *testing.T) {
	t.Parallel()
	onPatientStage(t, func(s *story) {
		s.exchange("POOL.SET {b}pool 2")
		s.exchange("POOL.TAKE {b}pool {b}old 1 PX 20")
		s.coordinate("CAS.DO d TAKE {b}pool {b}stuck 1", upToTheDecision)
		s.pass(21 * ms)
		c, _ := s.coordinate("CAS.DO a TAKE {b}pool {b}new 1", stepsInAll)
		result, _, known := c.Outcome()
		s.require(known && result.Applied(), "the take gets %+v", result)
	})
}

// The takers wait for a take that is not decided, and the read for that too. No later taker may get in before the read.
func TestTakersGiveWayToAReadOfTheirPoolsSums(t *testing.T) {
	t.Parallel()
	onPatientStage(t, func(s *story) {
		s.exchange("POOL.SET {b}pool 1")
		holder := s.newCoordinator("CAS.DO d TAKE {b}pool {b}first 1")
		decide := s.takeUpTo(basket.DecideCommand, holder, holder.Start())
		taker := s.newCoordinator("CAS.DO a TAKE {b}pool {b}second 1")
		steps := taker.Start()
		for !steps[0].Waits {
			steps = append(steps[1:], taker.Handle(steps[0], s.answer(steps[0]), 0)...)
		}
		s.answer(steps[0])
		s.require(s.hear(s.utter(kv.Pass{Place: 1}, wordsOf("POOL.GET {b}pool"))).outcome == kv.Undecided, "the story needs a read that waits")
		s.takeUpTo("", holder, holder.Handle(decide[0], basket.Reply{Fate: basket.NotApplied}, 0))
		s.require(!taker.Handle(steps[0], s.answer(steps[0]), 0)[0].Writes, "the taker goes before the read")
	})
}

func TestTwoReadsThatComeAgainKeepAPlaceEach(t *testing.T) {
	t.Parallel()
	onPatientStage(t, func(s *story) {
		_, holder := s.coordinate("MSET b x d x", upToTheDecision)
		read := func(place uint32) kv.Outcome { return s.hear(s.utter(kv.Pass{Place: place}, wordsOf("GET b"))).outcome }
		s.require(read(1) == kv.Undecided && read(2) == kv.Undecided, "the story needs two reads that wait")
		holder(stepsInAll)
		s.require(read(2) == kv.Done, "the second read fails")
		s.coordinate("MSET b y d y", stepsToPrepare)
		s.require(read(1) == kv.Done, "the second read has used up the turn of the first")
	})
}

// An expiry must wake a subscriber within 100 ms.
func TestTakersPutASweepOffOnlyBrieflyHoweverSlowTheDisks(t *testing.T) {
	t.Parallel()
	p := calm(3, 3)
	p.lease, p.syncTime = time.Second, 40*ms
	tell(t, p, func(s *story) {
		s.settle()
		s.watchRow()
		for range 100 { // The leader learns how slow its disk is.
			s.exchange("POOL.SET {b}pool 1")
		}
		s.coordinate("CAS.DO d TAKE {b}pool {b}first 1", upToTheDecision)
		taker := s.newCoordinator("CAS.DO a TAKE {b}pool {b}second 1")
		steps := taker.Start()
		for !steps[0].Waits {
			steps = append(steps[1:], taker.Handle(steps[0], s.answer(steps[0]), 0)...)
		}
		s.answer(steps[0])
		s.utter(kv.Pass{}, wordsOf("SET {b}seat held PX 200"))
		isStored := func() bool {
			_, stored := s.leader(0).peer(0).Keys.Get([]byte("{b}seat"))
			return stored
		}
		s.pass(220 * ms)
		s.require(isStored(), "the story needs a sweep that is put off")
		s.pass(30 * ms)
		s.require(!isStored(), "the hold has not been swept 50 ms after its time")
	})
}

// A pool's subscribers hear of a claim's end only by its sweep, even if somebody else has ended it.
func TestAWatchedPoolsClaimIsSweptPromptlyBesideASoldOutPool(t *testing.T) {
	t.Parallel()
	tell(t, calm(3, 3), func(s *story) {
		s.settle()
		s.watchRow()
		s.exchange("POOL.SET {b}pool 5")
		s.exchange("POOL.SET {b}empty 0")
		s.exchange("POOL.TAKE {b}empty {b}loser 1")
		s.exchange("POOL.TAKE {b}pool {b}claim 1 PX 200")
		isStored := func() bool {
			_, stored := s.leader(0).peer(0).Keys.Get([]byte("{b}claim"))
			return stored
		}
		s.pass(210 * ms)
		s.exchange("POOL.GET {b}pool")
		s.require(isStored(), "the story needs a claim that has ended, and is not swept")
		s.pass(50 * ms)
		s.require(!isStored(), "the claim has not been swept 60 ms after its time")
	})
}
