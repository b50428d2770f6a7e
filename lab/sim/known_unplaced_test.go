package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/brightgate/tutti/lab/knownbug"
)

func TestKnownS55OverlappingRequestsOfAnEarlierReleaseHoldASubscriberBack(t *testing.T) {
	t.Parallel()
	var failure error
	onStage(t, 3, 3, func(s *story, _ []*node) {
		w, finishLast := s.watchRow(), func(int) {}
		for i := range 20 {
			_, finish := s.coordinateWith(leftOut, fmt.Sprintf("MSET {a}%d x {b}%[1]d x", i), stepsToPrepare)
			finishLast(2 * stepsInAll)
			finishLast = finish
		}
		if w.history(); !w.keys["0"] {
			failure = errors.New("the first request has not been sent, although 18 more have been applied since")
		}
		finishLast(2 * stepsInAll)
		w.history()
		s.require(len(w.keys) == 20, "in the end the watcher has %d keys", len(w.keys))
	})
	knownbug.Expect(t, "S55", failure)
}
