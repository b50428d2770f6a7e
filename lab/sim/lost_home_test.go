package sim

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/lab/knownbug"
)

// Some steps of a request are taken, and then two or all three disks of its home are destroyed.
func TestARequestWhoseHomeIsLostWaitsForAVerdict(t *testing.T) {
	t.Parallel()
	for _, lost := range []int{2, 3} {
		for steps, want := range map[int]string{stepsToPrepare: ":0\r\n", stepsToDecide: ":1\r\n"} {
			onStage(t, 6, 3, func(s *story, cast []*node) {
				s.move(1, cast[3:]...)
				s.settle()
				s.coordinate("MSET b x a x", steps)
				s.pass(s.lease / 10)
				s.loseMost(cast[:lost]...)
				s.order(root.AcceptLoss([]quorum.EnsembleID{0}, s.second()))
				s.pass(s.leases(20))
				read := s.exchange("EXISTS a")
				s.require(read.outcome != kv.Done, "its fate is guessed: EXISTS gives %q", read.reply)
				doubts := s.doubts()
				s.require(len(doubts) == 1 && doubts[0].CommitSurvives == (lost == 2 && steps == stepsToDecide), "the operator is shown %+v", doubts)
				s.require(s.rule(doubts[0], steps == stepsToDecide), "the verdict is refused")
				s.require(!s.rule(doubts[0], steps != stepsToDecide), "the opposite verdict is taken too")
				s.await("the marks are settled", s.unmarked)
				read = s.exchange("EXISTS a")
				s.require(read.reply == want, "after %d steps and the verdict, EXISTS gives %q", steps, read.reply)
			})
		}
	}
}

// The caller has its answer, and the marks are just those of a request that was cancelled before its decision.
func TestKnownF31AVerdictReleasesARequestThatWasAcknowledged(t *testing.T) {
	t.Parallel()
	var failure error
	onStage(t, 6, 3, func(s *story, cast []*node) {
		s.move(1, cast[3:]...)
		s.settle()
		c, _ := s.coordinate("MSET b x a x", stepsToDecide)
		s.require(c.IsKnown(), "the story needs an answer")
		s.loseMost(cast[:3]...)
		s.order(root.AcceptLoss([]quorum.EnsembleID{0}, s.second()))
		s.pass(s.leases(20))
		if s.rule(s.doubts()[0], false) && s.within(s.leases(40), s.unmarked) && s.exchange("EXISTS a").reply == ":0\r\n" {
			failure = errors.New("a slot that has lost nothing lacks an acknowledged write")
		}
	})
	knownbug.Expect(t, "F31", failure)
}

// The request has marked only one of the keys a and d when its home is lost.
func TestNoVerdictAppliesARequestThatHadNotReachedAllItsSlots(t *testing.T) {
	t.Parallel()
	onStage(t, 6, 3, func(s *story, cast []*node) {
		s.move(1, cast[3:]...)
		s.settle()
		s.coordinate("MSET b x a x d x", stepsToPrepare)
		s.loseMost(cast[:3]...)
		s.order(root.AcceptLoss([]quorum.EnsembleID{0}, s.second()))
		s.pass(s.leases(20))
		doubts := s.doubts()
		s.require(len(doubts) == 1, "the operator is shown %+v", doubts)
		s.require(s.rule(doubts[0], true) || s.rule(doubts[0], false), "both verdicts are refused")
		s.await("the marks are settled", s.unmarked)
		s.require(s.exchange("EXISTS a").reply == s.exchange("EXISTS d").reply, "of two keys whose ensemble has lost nothing, only one is set")
	})
}

// The request has seats in two sound ensembles. Its coordinator stops after each step in turn, and wakes once its home's data has been
// given up, just before the verdict. The operator tries one verdict, and then the other.
func TestNoVerdictTearsARequest(t *testing.T) {
	t.Parallel()
	const line = "CAS.DO {b}request DEL c DEL a"
	for run := range 2 * stepsInAll {
		steps, apply := run/2, run%2 == 0
		p := calm(7, 1)
		p.ensembles = 3
		onStageWith(t, p, 3, func(s *story, cast []*node) {
			s.move(1, cast[3:]...)
			s.move(2, cast[3:]...)
			s.settle()
			s.require(s.ensembleOf([]byte("c")) == 1 && s.ensembleOf([]byte("a")) == 2, "the story needs three ensembles")
			s.exchange("SET c ann")
			s.exchange("SET a ann")
			_, wake := s.coordinate(line, steps)
			s.loseMost(cast[:3]...)
			s.order(root.AcceptLoss([]quorum.EnsembleID{0}, s.second()))
			s.pass(s.leases(20))
			doubts := s.doubts()
			if steps >= stepsToDecide {
				wake(1)
			}
			for _, d := range doubts {
				s.require(s.rule(d, apply) || s.rule(d, !apply), "both verdicts on %+v are refused", d)
			}
			s.await("the marks and the remnants are gone", func() bool { return s.unmarked() && !s.hasRemnants() })
			first, second := s.exchange("EXISTS c").reply, s.exchange("EXISTS a").reply
			s.require(first == second, "after %d steps, with the verdict to apply: %t, one seat gives %q and the other %q", steps, apply, first, second)
		})
	}
}

func TestARemnantIsDeletedAlongWithTheNextWrite(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		s.coordinate("MSET a x b x", 2*stepsInAll)
		p := cast[0].peer(0)
		s.require(p.Keys.Records().Remnants == 1, "the story needs a remnant")
		before := p.Mark.Seq
		s.exchange("SET c x")
		s.require(p.Keys.Records().Remnants == 0 && p.Mark.Seq == before+1, "the remnant is still there, or has taken a write")
		cast[0].crash()
		defer cast[0].boot()
		s.require(s.within(5*time.Second, func() bool { return !s.hasRemnants() }), "an ensemble without writes keeps its remnant")
	})
}

func TestAReplayIsNotAnsweredFromAReplyThatHasOutlivedItsWrites(t *testing.T) {
	t.Parallel()
	onStage(t, 6, 3, func(s *story, cast []*node) {
		s.move(1, cast[3:]...)
		s.settle()
		sell := func(request string) (reply any, err error) {
			return s.sellOnce(kv.Pass{Named: true, Generation: s.latest.Name().Generation, Early: true}, request, "b")
		}
		sell("a")
		s.loseMost(cast[:3]...)
		s.order(root.AcceptLoss([]quorum.EnsembleID{0}, s.second()))
		s.settle()
		reply, err := sell("a")
		s.require(errors.Is(err, client.ErrUnknown) && errors.Is(err, client.ErrLost), "the replay gives %v, %v", reply, err)
		for range 2 {
			reply, err = sell("d")
			s.require(err == nil && reply.([]any)[0] == int64(1), "under a fresh key it gives %v, %v", reply, err)
		}
	})
}

// Its gateway has been overlooked, and may go on using the slots that have lost nothing.
func TestAResendUnderTheOldNameIsNotAnsweredFromAReplyThatHasOutlivedItsWrites(t *testing.T) {
	t.Parallel()
	onStage(t, 6, 3, func(s *story, cast []*node) {
		s.move(1, cast[3:]...)
		s.settle()
		old := kv.Pass{Named: true}
		s.sellOnce(old, "a", "b")
		s.loseMost(cast[:3]...)
		s.order(root.AcceptLoss([]quorum.EnsembleID{0}, s.second()))
		s.settle()
		reply, err := s.sellOnce(old, "a", "b")
		s.require(errors.Is(err, client.ErrUnknown) && errors.Is(err, client.ErrLost), "the resend gives %v, %v", reply, err)
		for range 2 {
			reply, err = s.sellOnce(old, "d", "{a}seat")
			s.require(err == nil && reply.([]any)[0] == int64(1), "a later sale gives %v, %v", reply, err)
		}
	})
}

// The seat's ensemble keeps no request key, so the resend looks like another fan's first try. Neither may run for its KEEP.
func TestAResendWhoseReplyWasGivenUpIsNotTakenForANewRequest(t *testing.T) {
	t.Parallel()
	onStage(t, 6, 3, func(s *story, cast []*node) {
		s.move(1, cast[3:]...)
		s.settle()
		send := func(early bool, line string) string {
			return s.ask(kv.Pass{Named: true, Generation: s.latest.Name().Generation, Early: early}, line)
		}
		const sale = "CAS.DO b KEEP 60000 IFVER a 0 SET a sold"
		s.require(strings.HasPrefix(send(false, sale), "[1 "), "the seat is not sold")
		s.await("the marks are settled", s.unmarked)
		s.loseMost(cast[:3]...)
		s.order(root.AcceptLoss([]quorum.EnsembleID{0}, s.second()))
		s.settle()
		s.require(strings.HasPrefix(send(true, "CAS.DO {b}replay SET {a}1 sold"), "[1 "), "a replay is refused")
		s.order(root.Open(s.latest.Name().Generation))
		resent := send(false, sale)
		s.require(strings.HasPrefix(resent, "LOST "), "the resend gives %s", resent)
		for _, line := range []string{"CAS.DO {b}here SET {b}1 sold", "CAS.DO {a}sound SET {b}2 sold"} {
			s.require(strings.HasPrefix(send(false, line), "[1 "), "%s is refused, though its reply cannot have been lost without its writes", line)
		}
		s.require(strings.HasPrefix(send(false, "CAS.CANCEL b KEEP 1"), "LOST "), "a cancel says that the sale was not made")
		s.require(send(false, "CAS.CANCEL {a}unsent") == "<nil>", "a cancel in a sound slot is in doubt")
		s.pass(63 * time.Second)
		s.require(strings.HasPrefix(send(false, "CAS.DO {b}later KEEP 60000 SET {a}2 sold"), "[1 "), "requests are refused for longer than their KEEP")
	})
}

// ask returns the reply to a line, or its error, as text.
func (s *story) ask(pass kv.Pass, line string) (answer string) {
	c := &caller{w: s.world, pass: pass}
	c.do(strings.Fields(line), time.Minute, func(reply any, err error) {
		if answer = fmt.Sprint(reply); err != nil {
			refusal, _ := errors.AsType[client.ServerError](err)
			answer = cmp.Or(string(refusal), err.Error())
		}
	})
	s.await("the request is over", func() bool { return c.underWay == 0 && answer != "" })
	return answer
}

func (s *story) sellOnce(pass kv.Pass, request, seat string) (reply any, err error) {
	c := &caller{w: s.world, pass: pass}
	c.do([]string{"CAS.DO", request, "IFVER", seat, "0", "SET", seat, "sold"}, time.Minute, func(r any, e error) { reply, err = r, e })
	s.await("the sale is over", func() bool { return c.underWay == 0 && (reply != nil || err != nil) })
	return reply, err
}
