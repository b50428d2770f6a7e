package sim

import (
	"fmt"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/lab/knownbug"
)

// The only survivor is an old leader, whose last write never committed. Its successor gave the same version to a write that did.
func TestKnownW62AKeyThatSurvivesALossMayHaveALostWritesVersion(t *testing.T) {
	t.Parallel()
	var failure error
	onStage(t, 3, 3, func(s *story, cast []*node) {
		survivor := cast[0]
		unsent := s.drop(all(messages, from(survivor)))
		s.start(survivor, set, 0)
		s.pass(s.lease / 20)
		survivor.crash()
		s.mend(unsent)
		lost := s.write(s.successor(survivor), 0)
		s.loseMost(cast[1:]...)
		survivor.boot()
		s.order(root.AcceptLoss([]quorum.EnsembleID{0, 1}, s.second()))
		s.settle()
		if read := s.call(s.leader(0), 0, get, 0); read.seen[0] == lost.version && read.seenValues[0] != lost.id {
			failure = fmt.Errorf("version %d was handed out for another value", lost.version)
		}
	})
	knownbug.Expect(t, "W62", failure)
}
