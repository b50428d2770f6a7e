package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/lab/knownbug"
)

// appliesWithoutItsHome takes some steps of a request, destroys every disk of its home, and reports whether it then applies in its other slot.
func appliesWithoutItsHome(t *testing.T, steps int) (applies bool) {
	onStage(t, 6, 3, func(s *story, cast []*node) {
		s.move(1, cast[3:]...)
		s.settle()
		s.coordinate("MSET b x a x", steps)
		s.loseMost(cast[:3]...)
		s.order(root.AcceptLoss([]quorum.EnsembleID{0}, s.second()))
		s.await("the marks are settled", s.unmarked)
		applies = s.exchange("EXISTS a").reply == ":1\r\n"
	})
	return applies
}

func TestAnAcknowledgedRequestOutlivesTheDisksOfItsHome(t *testing.T) {
	t.Parallel()
	if !appliesWithoutItsHome(t, stepsToDecide) {
		t.Error("it is undone in a slot that has lost nothing")
	}
}

func TestAReplayIsNotAnsweredFromAReplyThatHasOutlivedItsWrites(t *testing.T) {
	t.Parallel()
	onStage(t, 6, 3, func(s *story, cast []*node) {
		s.move(1, cast[3:]...)
		s.settle()
		sell := func(request string) (reply any, err error) {
			c := &caller{w: s.world, pass: kv.Pass{Named: true, Generation: s.latest.Name().Generation, Early: true}}
			c.do(strings.Fields("CAS.DO "+request+" IFVER b 0 SET b sold"), time.Minute, func(r any, e error) { reply, err = r, e })
			s.await("the sale is over", func() bool { return c.underWay == 0 && (reply != nil || err != nil) })
			return reply, err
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

func TestKnownW30AnUndecidedRequestAppliesIfItsHomeIsLost(t *testing.T) {
	t.Parallel()
	var failure error
	if appliesWithoutItsHome(t, stepsToPrepare) {
		failure = errors.New("a request that never committed has applied")
	}
	knownbug.Expect(t, "W30", failure)
}
