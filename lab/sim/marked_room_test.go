package sim

import "testing"

func TestAMarkedHoldKeepsTheRoomForItsConfirm(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, _ []*node) {
		s.exchange("SET b held PX 99999")
		before := s.leader(0).peer(0).Keys.Reserved()
		_, finish := s.coordinate("CAS.DO d IFEQ b held DEL a", stepsToPrepare)
		keys := &s.leader(0).peer(0).Keys
		s.require(keys.HasParts() && keys.Reserved() >= before, "%d bytes were reserved, and under the mark %d are", before, keys.Reserved())
		finish(stepsInAll)
	})
}
