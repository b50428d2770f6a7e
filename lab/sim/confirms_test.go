package sim

import (
	"fmt"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/lab/knownbug"
)

func TestAFullClusterGivesKeysTimersAcrossSlots(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		s.exchange("SET a sold")
		s.exchange("SET b sold")
		giveRoom(room.Full, cast...)
		defer giveRoom(room.Plenty, cast...)
		s.pass(2 * s.lease)
		c, _ := s.coordinate("CAS.DO r IFEQ a sold PEXPIRE a 99999 SET b sold PX 99999", 2*stepsInAll)
		result, fate, _ := c.Outcome()
		s.require(fate == basket.Answered && result.Applied(), "the timers are refused")
		s.require(cast[0].peer(0).Keys.Reserved() < kv.ConfirmBytes, "room has been reserved that there is not")
		s.require(s.exchange("PERSIST a").reply == ":1\r\n" && s.exchange("PERSIST b").reply == ":1\r\n", "a key has no timer")
	})
}

func TestKnownL20AConfirmIsRefusedOnceItsClientHasUsedUpTheReserve(t *testing.T) {
	t.Parallel()
	p := calm(4, 1)
	p.memoryLimit = 1 << 20
	var failure error
	onStageWith(t, p, 3, func(s *story, _ []*node) {
		for n := 0; n < 5000 && failure == nil; n++ {
			s.require(s.exchange("SET b held PX 99999").outcome == kv.Done, "the hold is refused")
			if s.exchange(fmt.Sprintf("CAS.DO {b}%d PERSIST b", n)).outcome == kv.OverBudget {
				failure = fmt.Errorf("hold %d cannot be confirmed", n)
			}
		}
	})
	knownbug.Expect(t, "L20", failure)
}
