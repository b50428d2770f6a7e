package sim

import (
	"strings"
	"testing"
	"time"
)

// Scripts about requests across slots that both take a claim and delete it.

func TestNoRequestTakesFromAPoolThatHasSoldOutSinceItsVote(t *testing.T) {
	t.Parallel()
	onPatientStage(t, func(s *story) {
		s.exchange("POOL.SET {b}pool 1")
		c, finish := s.coordinate("CAS.DO d TAKE {b}pool {b}probe 1 DEL {b}probe SET a ann", upToTheDecision)
		s.require(s.exchange("POOL.TAKE {b}pool {b}bob 1").reply[:2] == "*2", "the story needs the pool to sell out")
		finish(9 * stepsInAll)
		result, _, known := c.Outcome()
		s.require(known && strings.Contains(result.Error, "cannot delete a claim that it takes"), "the request gives %+v", result)
		s.require(s.within(time.Minute, s.unmarked), "the marks stay")
	})
}

func TestAClaimThatIsDeletedAndTakenAgainChangesItsPoolsVersion(t *testing.T) {
	t.Parallel()
	onPatientStage(t, func(s *story) {
		s.exchange("POOL.SET {b}pool 2")
		s.exchange("POOL.TAKE {b}pool {b}ann 2")
		s.exchange("SET {b}owner ann")
		for _, request := range []string{"{d}1", "{d}2", "{d}3"} {
			before := s.exchange("CAS.GET {b}pool").reply
			s.coordinate("CAS.DO "+request+" IFEQ {b}owner ann PERSIST {b}owner DEL {b}ann TAKE {b}pool {b}ann 2", 9*stepsInAll)
			s.require(s.exchange("CAS.GET {b}pool").reply != before, "the pool is still %q", before)
			sums, amount := s.exchange("POOL.GET {b}pool").reply, s.exchange("GET {b}ann").reply
			s.require(sums == "*3\r\n:2\r\n:0\r\n:2\r\n" && amount == "$1\r\n2\r\n", "the sums are %q, and the claim is %q", sums, amount)
		}
	})
}
