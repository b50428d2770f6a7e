package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/lab/knownbug"
)

// overlapRequests sends requests across slots for a second, each marking its keys before the last has been decided. They
// share no key, so it is an error if one is not let mark its own.
func (s *story) overlapRequests(tag string) (failure error) {
	finishLast := func(int) {}
	for i, began := 0, s.now; s.now-began < time.Second; i++ {
		key := fmt.Sprint(tag, i)
		_, finish := s.coordinate(fmt.Sprintf("MSET {a}%d x %s x", i, key), stepsToPrepare)
		if e, _ := s.leader(0).peer(0).Keys.Get([]byte(key)); e.Kind != kv.Marked {
			failure = fmt.Errorf("request %d has to wait, although it shares no key", i)
		}
		finishLast(9 * stepsInAll)
		finishLast = finish
	}
	finishLast(9 * stepsInAll)
	return failure
}

func TestKnownS55RequestsAcrossSlotsWaitForASubscriberOfTheirKeys(t *testing.T) {
	t.Parallel()
	var failure error
	onStage(t, 3, 3, func(s *story, _ []*node) {
		unwatched := s.overlapRequests("{b}")
		s.require(unwatched == nil, "nobody watches, and %v", unwatched)
		s.watchRow()
		failure = s.overlapRequests("{b}")
	})
	knownbug.Expect(t, "S55", failure)
}
