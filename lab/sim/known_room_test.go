package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/lab/knownbug"
)

// Scripts that show what is still wrong with nodes that are full.

func TestKnownS6ALongValueThatGotItsTimerOnAFullClusterCannotGrow(t *testing.T) {
	t.Parallel()
	var failure error
	onStage(t, 3, 3, func(s *story, cast []*node) {
		set := func(bytes int, ttl time.Duration) kv.Outcome {
			return s.outcomeOf(bulk{count: 1, value: make([]byte, bytes), ttl: ttl})
		}
		s.require(set(400, 0) == kv.Done, "the key was not written")
		giveRoom(room.Full, cast...)
		s.pass(s.lease)
		s.require(set(400, time.Hour) == kv.Done, "the key cannot be given a timer")
		if set(450, 0) == kv.Full {
			failure = errors.New("a confirm that is 50 bytes longer is refused")
		}
		giveRoom(room.Plenty, cast...)
	})
	knownbug.Expect(t, "S6", failure)
}

func TestKnownL20AConfirmWithALongReplyIsRefusedOnAnOverfullCluster(t *testing.T) {
	t.Parallel()
	p := calm(4, 1)
	p.memoryLimit = 1 << 20
	var failure error
	onStageWith(t, p, 3, func(s *story, cast []*node) {
		const holds = 400
		for n := range holds {
			s.exchange(fmt.Sprintf("SET {b}s%d held PX 3600000", n))
		}
		giveRoom(room.Overfull, cast...)
		s.pass(s.lease)
		for n := 0; n < holds && failure == nil; n++ {
			if confirm := fmt.Sprintf("PERSIST {b}s%d", n); !s.applies(false, fmt.Sprintf("%01000d", n), confirm) {
				failure = fmt.Errorf("confirm %d is refused", n)
				s.require(s.applies(false, "r", confirm), "so is one with a short request key")
			}
		}
		giveRoom(room.Plenty, cast...)
	})
	knownbug.Expect(t, "L20", failure)
}
