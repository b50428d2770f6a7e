package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/lab/knownbug"
)

// The home's answer comes late, as it does from a slow disk.
func TestKnownS86AWatchedRequestIsGivenUpWhileItsHomeCommitsItsReservation(t *testing.T) {
	t.Parallel()
	var failure error
	onStage(t, 3, 3, func(s *story, _ []*node) {
		s.watchRow().history()
		r, _, _ := basket.ParseAny(wordsOf("CAS.DO d SET {a}1 x SET {b}1 x"))
		r.Ensembles = s.ensembles
		c := basket.NewCoordinator(r, [16]byte{15: 1}, time.Minute)
		steps := c.Start()
		upTo := func(what string, found func(*basket.Step) bool) {
			for len(steps) > 0 && !found(&steps[0]) {
				steps = append(steps[1:], c.Handle(steps[0], s.answer(steps[0]), 0)...)
			}
			s.require(len(steps) > 0, "the story needs %s", what)
		}
		upTo("a reservation", (*basket.Step).Places)
		late := s.answer(steps[0])
		for range 8 {
			s.pass(basket.RenewEvery)
			for _, step := range c.Renew() {
				c.Handle(step, s.answer(step), 0)
			}
		}
		steps = c.Handle(steps[0], late, 0)
		upTo("a decision", func(step *basket.Step) bool { return step.Decides })
		c.Handle(steps[0], s.answer(steps[0]), 0)
		if _, fate, known := c.Outcome(); !known || fate != basket.Answered {
			failure = errors.New("the cluster has given the attempt up, although its coordinator ran throughout")
		}
		s.await("the marks are gone", s.unmarked)
	})
	knownbug.Expect(t, "S86", failure)
}
