package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quota"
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

func TestKnownK13ASmallSellersFloodOfSalesStopsALargerSeller(t *testing.T) {
	t.Parallel()
	p := calm(4, 1)
	p.memoryLimit = 1 << 20
	var failure error
	onStageWith(t, p, 3, func(s *story, _ []*node) {
		sells := func(user, tag string, n int) bool {
			s.user = user
			seat := fmt.Sprint(tag, n)
			return s.exchange("SET "+seat+" held PX 3600000").outcome == kv.Done && s.exchange("SET "+seat+" sold").outcome == kv.Done
		}
		s.sellAs("large", quota.Limits{}, "{b}")
		s.exchange("SET {b}sold " + strings.Repeat("x", 600_000))
		s.sellAs("small", quota.Limits{}, "{c}")
		s.require(sells("large", "{b}", 0), "the larger seller cannot sell by itself")
		sales := 0
		for ; sells("small", "{c}", sales); sales++ {
		}
		if s.user = "large"; s.exchange("SET {b}next held PX 3600000").outcome != kv.Done {
			failure = fmt.Errorf("after %d sales of the smaller seller, the larger one can make no hold", sales)
		}
	})
	knownbug.Expect(t, "K13", failure)
}

// RESERVE stands in for data. Eight ninths of a node are what one seller of two may fill.
func TestKnownF53OnLargeNodesASellerPassesItsShare(t *testing.T) {
	t.Parallel()
	fill := func(limit int64) (failure error) {
		p := calm(4, 1)
		p.memoryLimit = limit
		onStageWith(t, p, 3, func(s *story, cast []*node) {
			s.sellAs("club", quota.Limits{}, "{c}")
			s.sellAs("arena", quota.Limits{}, "{b}")
			for n := 0; s.applies(false, fmt.Sprint("r", n), fmt.Sprintf("SET {b}%d hold PX 3600000 RESERVE %d", n, 1<<20)); n++ {
				s.pass(ms)
			}
			if share := float64(cast[0].core.Stats().KeyBytes) / float64(limit); share > 0.92 {
				failure = fmt.Errorf("it is stopped at %.1f%% of a node of %d GiB", 100*share, limit>>30)
			}
		})
		return failure
	}
	if err := fill(4 << 30); err != nil {
		t.Fatalf("even on small nodes, %v", err)
	}
	knownbug.Expect(t, "F53", fill(20<<30))
}
