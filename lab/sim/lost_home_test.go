package sim

import (
	"errors"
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
		s.require(err == client.ErrUnknown, "the replay gives %v, %v", reply, err)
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
		s.require(err == client.ErrUnknown, "the resend gives %v, %v", reply, err)
		for range 2 {
			reply, err = s.sellOnce(old, "d", "{a}seat")
			s.require(err == nil && reply.([]any)[0] == int64(1), "a later sale gives %v, %v", reply, err)
		}
	})
}

// The seat's ensemble keeps no request key, so the resend looks like another fan's first try.
func TestKnownW92AResendUnderTheNewNameIsRefusedByItsOwnSale(t *testing.T) {
	t.Parallel()
	var failure error
	onStage(t, 6, 3, func(s *story, cast []*node) {
		s.move(1, cast[3:]...)
		s.settle()
		sells := func() bool {
			reply, err := s.sellOnce(kv.Pass{Named: true, Generation: s.latest.Name().Generation}, "b", "a")
			s.require(err == nil, "the sale gives %v", err)
			return reply.([]any)[0] == int64(1)
		}
		s.require(sells(), "the seat is not sold")
		s.await("the marks are settled", s.unmarked)
		s.loseMost(cast[:3]...)
		s.order(root.AcceptLoss([]quorum.EnsembleID{0}, s.second()))
		s.settle()
		s.order(root.Open(s.latest.Name().Generation))
		if !sells() {
			failure = errors.New("the resend is told that nothing has changed, though the seat is its own")
		}
	})
	knownbug.Expect(t, "W92", failure)
}

func (s *story) sellOnce(pass kv.Pass, request, seat string) (reply any, err error) {
	c := &caller{w: s.world, pass: pass}
	c.do([]string{"CAS.DO", request, "IFVER", seat, "0", "SET", seat, "sold"}, time.Minute, func(r any, e error) { reply, err = r, e })
	s.await("the sale is over", func() bool { return c.underWay == 0 && (reply != nil || err != nil) })
	return reply, err
}
