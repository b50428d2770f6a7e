package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/lab/knownbug"
)

// loseTheRightClocks makes a hold with a date, and leaves three nodes, of which two are an hour ahead.
func (s *story) loseTheRightClocks() (left []*node) {
	left, away := s.keepAllOnThree()
	setClocks(time.Hour, left[:2]...)
	s.require(s.holdUntil(50*time.Minute), "the hold is refused")
	s.giveUpOn(away...)
	declareLost(s.leader(quorum.Root), away...)
	return left
}

func TestOutvotedClocksGetNoSayFromALossUntilTheyAreRight(t *testing.T) {
	t.Parallel()
	p := calm(7, 3)
	p.lease = 5 * time.Second
	tell(t, p, func(s *story) {
		left := s.loseTheRightClocks()
		s.pass(45 * time.Minute)
		s.require(!s.holdFor(time.Minute), "a second fan wins the seat")
		setClocks(0, left[0])
		s.pass(2 * censusTime)
		s.require(s.sees(s.leader(0), byName, 0), "the hold is gone")

		s.anyTime = true
		setClocks(time.Hour, left[0])
		s.pass(2 * censusTime)
		s.require(microseconds(left[2].core.TimeOfDay()-s.timeOfDay()) > 59*time.Minute, "a later correction of most clocks is not followed")
	})
}

func TestLimitOutvotedClocksPrevailAfterALossAndARestart(t *testing.T) {
	t.Parallel()
	var failure error
	tell(t, calm(7, 3), func(s *story) {
		left := s.loseTheRightClocks()
		s.anyTime = true
		s.pass(s.lease)
		reboot(left...)
		s.pass(2 * censusTime)
		if s.holdFor(time.Minute) {
			failure = errors.New("a second fan wins the seat")
		}
	})
	knownbug.Limit(t, failure)
}
