package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/lab/knownbug"
)

// Four peers of five run, and two have every write. The other two lack 100 KB, and have no room for them.
func TestKnownS15AnEnsembleThatNeedsAPeerWithNoRoomAtAllHasNoLeader(t *testing.T) {
	t.Parallel()
	var failure error
	onStageWith(t, fleetOf(6, 1, 2), 5, func(s *story, cast []*node) {
		giveRoom(room.None, cast[3:]...)
		s.pass(s.lease)
		submit(cast[0], bulk{count: 100, value: make([]byte, 1000)}, map[kv.Outcome]int{})
		s.pass(s.lease)
		cast[0].crash()
		if !s.within(time.Minute, anyServes(cast[1:])) {
			failure = errors.New("one peer of five has died, and after a minute nobody serves reads or deletes")
		}
		giveRoom(room.Plenty, cast[3:]...)
		s.await("there is a leader, now that they have room", anyServes(cast[1:]))
	})
	knownbug.Expect(t, "S15", failure)
}
