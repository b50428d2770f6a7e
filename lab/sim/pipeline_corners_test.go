package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/admission"
	"github.com/brightgate/tutti/internal/protocol/basket"
)

// These corners are too rare for the seeds that TestPipelines usually plays.

type scriptedSequence struct {
	admission.Sequence
	takes int
}

type scriptedPlace struct{ *admission.Place }

func (s *scriptedSequence) joining(t *testing.T, line string) scriptedPlace {
	t.Helper()
	r, err := basket.Parse(bytes.Fields([]byte(line)))
	if err != nil {
		t.Fatal(err)
	}
	p := new(admission.Place)
	s.JoinSpan(p, r)
	return scriptedPlace{p}
}

// takers returns some that have started. Each takes one unit in its first clause.
func (s *scriptedSequence) takers(t *testing.T, n int) (all []scriptedPlace) {
	for range n {
		s.takes++
		p := s.joining(t, fmt.Sprintf("CAS.DO request%d TAKE {p} {p}%[1]d 1", s.takes))
		p.Start()
		all = append(all, p)
	}
	return all
}

func (p scriptedPlace) expect(t *testing.T, want admission.Verdict, intent basket.Intent, left int64) {
	t.Helper()
	o := basket.Outlook{Intent: intent, Takes: []basket.TriedTake{{Clause: 1, Left: left}}}
	if intent == basket.Refusing {
		o.Failed = 1
	}
	if got, _ := p.Ask(o, false); got != want {
		t.Fatalf("a basket gets verdict %d on %+v, want %d", got, o, want)
	}
}

func TestATakeGivesWayIfAnEarlierOneHasMarkedAfterIt(t *testing.T) {
	p := new(scriptedSequence).takers(t, 3)
	p[0].expect(t, admission.Send, basket.Committing, 0)
	p[2].expect(t, admission.Restart, basket.Committing, 1)
}

func TestABasketWhoseUnitsHaveGoneToALaterOneDoesNotTryAgain(t *testing.T) {
	for left, want := range []admission.Verdict{admission.GiveUp, admission.Send} {
		p := new(scriptedSequence).takers(t, 2)
		p[0].expect(t, admission.Send, basket.Committing, int64(left))
		p[1].expect(t, admission.Send, basket.Committing, int64(left))
		p[0].expect(t, want, basket.Marking, 0)
	}
}

func TestARefusalFromBeforeAReleaseIsCheckedAgainWhateverWasTakenSince(t *testing.T) {
	s := new(scriptedSequence)
	release := s.joining(t, "CAS.DO release DEL {p}old")
	p := s.takers(t, 2)
	s.Leave(release.Place, 0)
	p[0].expect(t, admission.Send, basket.Committing, 0)
	p[1].expect(t, admission.Restart, basket.Refusing, basket.TooFew)
}

func TestABasketThatHasBeenPassedGivesUpOnlyAfterAFreshCheck(t *testing.T) {
	p := new(scriptedSequence).takers(t, 2)
	p[1].expect(t, admission.Send, basket.Committing, 1)
	p[0].expect(t, admission.Restart, basket.Refusing, basket.TooFew)
	p[0].Start()
	p[0].expect(t, admission.GiveUp, basket.Refusing, basket.TooFew)
}

func TestAReleaseThatGoesInABurstHasLostNoTimeBehindTakesThatWereServed(t *testing.T) {
	s := new(scriptedSequence)
	served, first := s.takers(t, 1)[0], s.joining(t, "CAS.DO first DEL {p}a")
	s.takers(t, admission.Crowd+1)
	second := s.joining(t, "CAS.DO second DEL {p}b")
	s.Leave(served.Place, 7)
	first.Start()
	if starts, _ := second.Start(); !starts || second.Answered() != 7 {
		t.Errorf("it is %t that it starts, and its time counts from %d", starts, second.Answered())
	}
}

func TestTheEndOfADeepPipelineOnOnePoolWaitsToStart(t *testing.T) {
	s := new(scriptedSequence)
	ahead := s.takers(t, 1000)
	last := s.joining(t, "CAS.DO last TAKE {p} {p}last 1")
	for left := 0; left < len(ahead); left++ {
		if starts, _ := last.Start(); starts {
			if left == 0 || left > len(ahead)-100 {
				t.Errorf("it starts with %d ahead", len(ahead)-left)
			}
			return
		}
		s.Leave(ahead[left].Place, 0)
	}
	t.Error("it overlaps none")
}

func TestABasketWhoseCommitWasTurnedDownKeepsItsClaimToTheUnits(t *testing.T) {
	p := new(scriptedSequence).takers(t, 2)
	p[0].expect(t, admission.Send, basket.Committing, 0)
	p[0].Reopen()
	p[1].expect(t, admission.Restart, basket.Committing, 0)
	p[0].expect(t, admission.Send, basket.Marking, 0)
}

func TestARefusalIsCheckedAgainAfterAReleaseThatFoundItsClaimGone(t *testing.T) {
	s := new(scriptedSequence)
	release, take := s.joining(t, "CAS.DO release IFVER {p}old 7 DEL {p}old"), s.takers(t, 1)[0]
	take.expect(t, admission.Park, basket.Refusing, basket.TooFew)
	release.expect(t, admission.Send, basket.Refusing, 0)
	s.Leave(release.Place, 0)
	take.expect(t, admission.Restart, basket.Refusing, basket.TooFew)
}

func TestReleasesGoInABurstOnlyAmongACrowdOfTakes(t *testing.T) {
	for _, takes := range []int{admission.Crowd, admission.Crowd + 1} {
		s := new(scriptedSequence)
		first := s.joining(t, "CAS.DO first DEL {p}a")
		s.takers(t, takes)
		second := s.joining(t, "CAS.DO second DEL {p}b")
		if starts, _ := second.Start(); starts {
			t.Fatal("a release starts before the takes ahead of it")
		}
		_, wakes := first.Start()
		if starts, _ := second.Start(); starts != (takes > admission.Crowd) || starts != slices.Contains(wakes, second.Place) {
			t.Errorf("behind %d takes, it is %t that the second release starts, and %d are woken", takes, starts, len(wakes))
		}
	}
}

func TestABasketThatReliesOnAPoolsClaimsDoesNotTryAgainAfterALaterRelease(t *testing.T) {
	s := new(scriptedSequence)
	check, release := s.joining(t, "CAS.DO check IFEQ {p} 4"), s.joining(t, "CAS.DO release DEL {p}last")
	check.Start()
	check.Ask(basket.Outlook{Intent: basket.Committing, NeedClaims: []int{slot.Of("p")}}, false)
	if starts, _ := release.Start(); !starts {
		t.Fatal("the release waits for a basket that is settled")
	}
	check.Reopen()
	check.expect(t, admission.GiveUp, basket.Marking, 0)
}

func TestABasketWaitsWithItsMarksOnlyWhileTheEarlierOnesAreMarking(t *testing.T) {
	startsAgain := func(p *admission.Place) admission.Wakes {
		_, wakes := p.Start()
		return wakes
	}
	for _, goesBack := range []func(*admission.Place) admission.Wakes{(*admission.Place).Reopen, startsAgain} {
		p := new(scriptedSequence).takers(t, 2)
		for _, taker := range p {
			taker.expect(t, admission.Send, basket.Marking, 1)
			taker.Yield()
		}
		p[1].expect(t, admission.Wait, basket.Committing, 0)
		if !slices.Contains(goesBack(p[0].Place), p[1].Place) {
			t.Error("it goes on waiting for a basket that has no marks")
		}
		p[1].expect(t, admission.Restart, basket.Committing, 0)
	}
}

func TestAReleaseWaitsForTheChecksOfItsSlotOnlyIfItEndsAClaim(t *testing.T) {
	for want, ends := range map[admission.Verdict][]int{admission.Send: nil, admission.Restart: {slot.Of("p")}} {
		s := new(scriptedSequence)
		check, release := s.joining(t, "CAS.DO check IFEQ {p} 4"), s.joining(t, "CAS.DO release DEL {p}last")
		check.Start()
		if starts, _ := release.Start(); !starts {
			t.Fatal("the release waits before it is known to end a claim")
		}
		verdict, _ := release.Ask(basket.Outlook{Intent: basket.Committing, EndClaims: ends}, false)
		if verdict != want {
			t.Errorf("it ends claims in %v, and has verdict %d", ends, verdict)
		}
	}
}

func TestABasketThatIsSureToBeRefusedHoldsUpOnlyItsOwnCopies(t *testing.T) {
	s := new(scriptedSequence)
	const order = " IFVER seat 0 SET seat x IFEQ state open"
	loser, next, again := s.joining(t, "CAS.DO loser"+order), s.joining(t, "CAS.DO next"+order), s.joining(t, "CAS.DO loser IFVER other 0")
	loser.Start()
	next.Start()
	_, wakes := loser.Ask(basket.Outlook{Intent: basket.Refusing, Failed: 3}, false)
	if starts, _ := next.Start(); !starts || !slices.Contains(wakes, next.Place) {
		t.Error("the next order for the seat waits for a refusal to be saved")
	}
	if starts, _ := again.Start(); starts {
		t.Error("a request starts while its own key is being written")
	}
	loser.expect(t, admission.GiveUp, basket.Refusing, 0)
}

func TestARefusalThatMustBeCheckedAgainDoesNotWaitForItsTurn(t *testing.T) {
	p := new(scriptedSequence).takers(t, 3)
	p[2].expect(t, admission.Park, basket.Refusing, basket.TooFew)
	_, wakes := p[0].Ask(basket.Outlook{Intent: basket.Committing, Takes: []basket.TriedTake{{Clause: 1, Left: 2}}}, false)
	if !slices.Contains(wakes, p[2].Place) {
		t.Error("it sleeps on while the second take is unsettled")
	}
	p[2].expect(t, admission.Restart, basket.Refusing, basket.TooFew)
}

func TestABasketThatIsAloneMayFareOtherwiseWhenItsRefusalIsTurnedDown(t *testing.T) {
	for takers, want := range map[int]admission.Verdict{1: admission.Send, 2: admission.GiveUp} {
		first := new(scriptedSequence).takers(t, takers)[0]
		first.expect(t, admission.Send, basket.Refusing, basket.TooFew)
		first.expect(t, want, basket.Marking, 0)
	}
}

// The extension finds its seat absent. An election turns that refusal down, and the hold behind it has meanwhile guarded the seat.
func TestARefusalThatIsCheckedAgainShowsNoLaterBasket(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		const extension, hold = "CAS.DO b PEXPIRE a 60000", "CAS.DO {a}r IFVER a 0 SET a ann PX 60000"
		sequence := new(scriptedSequence)
		first, later, c := sequence.joining(t, extension), sequence.joining(t, hold), s.newCoordinator(extension)
		first.Start()
		steps := s.takeUpTo(basket.DecideCommand, c, c.Start())
		verdict, _ := first.Ask(c.Outlook(), false)
		starts, _ := later.Start()
		s.require(verdict == admission.Send && starts, "the story needs a refusal that the hold overlaps")
		s.exchange(hold)
		s.crown(cast[1])
		s.crown(cast[0])
		s.takeUpTo(basket.DecideCommand, c, c.Handle(steps[0], s.answer(steps[0]), 0))
		verdict, _ = first.Ask(c.Outlook(), false)
		s.require(verdict == admission.GiveUp, "the extension gets verdict %d on %+v", verdict, c.Outlook())
	})
}
