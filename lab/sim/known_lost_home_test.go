package sim

import (
	"errors"
	"testing"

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

func TestKnownW30AnUndecidedRequestAppliesIfItsHomeIsLost(t *testing.T) {
	t.Parallel()
	var failure error
	if appliesWithoutItsHome(t, stepsToPrepare) {
		failure = errors.New("a request that never committed has applied")
	}
	knownbug.Expect(t, "W30", failure)
}
