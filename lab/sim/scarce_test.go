package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

// Scripts about a take across slots that finds the last unit of its pool undecided.

// A stepper is a request whose steps a story takes one by one.
type stepper struct {
	*basket.Coordinator
	s     *story
	steps []basket.Step
}

func (s *story) stepper(line string, plenty *basket.Plenty) *stepper {
	r, _, err := basket.ParseAny(wordsOf(line))
	s.require(err == nil, "%s gives %v", line, err)
	r.Plenty = plenty
	c := basket.NewCoordinator(r, [16]byte{14: 0xff, 15: byte(len(line))}, time.Minute)
	return &stepper{c, s, c.Start()}
}

// take reports whether the request has been answered.
func (r *stepper) take(steps int) bool {
	for ; steps > 0 && len(r.steps) > 0; steps-- {
		r.steps = append(r.steps[1:], r.Handle(r.steps[0], r.s.answer(r.steps[0]), 0)...)
	}
	_, fate, known := r.Outcome()
	return known && fate == basket.Answered
}

// atAScarcePool plays a script with Bob's take, and a function that completes Ann's. Bob begins with a check in one run, and with a prepare in the other.
func atAScarcePool(t *testing.T, play func(s *story, bob *stepper, sellToAnn func())) {
	for _, expectsSuccess := range []bool{false, true} {
		onPatientStage(t, func(s *story) {
			s.exchange("POOL.SET {b}pool 1")
			_, finish := s.coordinate("CAS.DO {d}ann TAKE {b}pool {b}ann 1", stepsToPrepare)
			s.require(s.exchange("EXISTS {b}ann").outcome == kv.Undecided, "the story needs an undecided take")
			var plenty basket.Plenty
			plenty.Hint([]byte("{b}pool")).Note(expectsSuccess)
			play(s, s.stepper("CAS.DO {d}bob TAKE {b}pool {b}bob 1", &plenty), func() { finish(2 * stepsInAll) })
		})
	}
}

func TestATakeIsRefusedIfItOnceFindsItsPoolSurelyEmpty(t *testing.T) {
	t.Parallel()
	atAScarcePool(t, func(s *story, bob *stepper, sellToAnn func()) {
		s.require(!bob.take(20), "Bob is answered while Ann's take is undecided")
		sellToAnn()
		bob.take(2)
		s.exchange("DEL {b}ann")
		_, finish := s.coordinate("CAS.DO {d}cat TAKE {b}pool {b}cat 1", stepsToPrepare)
		s.require(bob.take(20), "Bob waits for a take that came after he had found the pool empty")
		result, _, _ := bob.Outcome()
		s.require(result.Failed == 1, "Bob is told %+v", result)
		finish(2 * stepsInAll)
	})
}

func TestAWaitingTakeAndAReadOfItsKeysDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	atAScarcePool(t, func(s *story, bob *stepper, sellToAnn func()) {
		bob.take(3)
		read := s.stepper("MGET {d}bob {b}bob", nil)
		read.take(20)
		bob.take(20)
		sellToAnn()
		s.exchange("DEL {b}ann")
		s.require(bob.take(20) && read.take(20), "they are not both answered")
		s.require(strings.HasSuffix(s.exchange("GET {b}bob").reply, "\n1\r\n"), "Bob has no claim")
	})
}

func TestACensusDoesNotWaitForAWaitingTake(t *testing.T) {
	t.Parallel()
	atAScarcePool(t, func(s *story, bob *stepper, sellToAnn func()) {
		bob.take(20)
		sellToAnn()
		s.require(s.leader(1).peer(1).Keys.HasParts(), "the story needs a reservation")
		s.require(s.leader(1).core.Read(1, new(kv.Txn), opFunc(func(tx *kv.Txn) { tx.Census() })), "the census must wait")
		s.require(bob.take(20), "Bob is not answered")
	})
}
