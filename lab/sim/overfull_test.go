package sim

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// oldHold writes a hold with a timer that 47501fc could have written, at an even microsecond that is no multiple of four.
type oldHold struct{}

func (oldHold) Run(tx *kv.Txn) {
	timer := (tx.Now()+table.Wall(time.Hour.Microseconds()))&^3 + 2
	tx.Restore(table.Entry{Key: []byte{'b', 0, 0, 0, 0}, Value: make([]byte, 100), Version: 1, Expiry: table.Timer(timer)})
}

func TestAHoldFromBeforeTheUpgradeCanGrowOnAFullCluster(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		s.require(s.outcomeOf(oldHold{}) == kv.Done, "the hold was not made")
		for _, n := range cast {
			n.core.SetDiskRoom(room.Full)
		}
		s.pass(s.lease)
		s.require(s.outcomeOf(bulk{count: 1, value: make([]byte, 150)}) == kv.Done, "a confirm that is 50 bytes longer is refused")
		for _, n := range cast {
			n.core.SetDiskRoom(room.Plenty)
		}
	})
}
