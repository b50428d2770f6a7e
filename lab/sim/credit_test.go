package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// largestBatch returns the most that a node has saved at once, apart from its snapshot, from one of its batches on.
func largestBatch(n *node, first int) (most int) {
	for _, b := range n.disk.synced[first:] {
		bytes := 0
		for _, r := range b.records[b.ofSnapshot:] {
			bytes += len(r.bytes)
		}
		most = max(most, bytes)
	}
	return most
}

// The leader refuses writes, a follower with less credit misses some, and its repairs go on in smaller steps.
func TestNoPeerSavesBeyondItsCredit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			value := make([]byte, 2000+r.IntN(20_000))
			least := (3 + r.IntN(4)) * len(value)
			credits := []int{8 * least, 8 * least, least}
			onStage(t, 3, 3, func(s *story, cast []*node) {
				const keys = 100
				s.require(s.outcomeOf(bulk{count: keys, value: value}) == kv.Done, "the keys were not written")
				s.pass(s.lease)
				var first []int
				for i, n := range cast {
					n.core.SetDiskCredit(room.Credit{Bytes: int64(credits[i]), Freeing: int64(credits[i])})
					first = append(first, len(n.disk.synced))
				}
				inStep := func() bool { return cast[2].peer(0).Mark == cast[0].peer(0).Mark }
				outcomes := map[kv.Outcome]int{}
				for i := range 3 * keys {
					submit(cast[0], bulk{first: i % keys, count: 1, value: value}, outcomes)
				}
				s.await("the follower has caught up", inStep)
				s.require(outcomes[kv.Done] > 0 && outcomes[kv.Overloaded] > 0 && cast[0].core.WantsCredit(), "the outcomes are %v", outcomes)
				// It misses one write, and so must save the originals of all that the next deletes.
				submit(cast[0], bulk{count: 8, value: value}, outcomes)
				submit(cast[0], bulkDelete{count: keys}, outcomes)
				s.await("the follower has caught up with the deletes", inStep)
				s.pass(s.lease)
				for i, n := range cast {
					// An original needs no further copy, and so takes half as much credit as its size.
					s.require(largestBatch(n, first[i]) <= 2*credits[i], "%s has saved %d bytes on a credit of %d", n.name, largestBatch(n, first[i]), credits[i])
					n.core.SetDiskCredit(room.Unlimited)
				}
			})
		})
	}
}

func TestDeletesGoOnWhenTheLastCreditIsGone(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		keys := bulk{count: 10, value: make([]byte, 100)}
		s.require(s.outcomeOf(keys) == kv.Done, "the keys were not written")
		s.pass(s.lease)
		for _, n := range cast {
			n.core.SetDiskCredit(room.Credit{Freeing: 1000, Final: true})
			defer n.core.SetDiskCredit(room.Unlimited)
		}
		s.require(s.outcomeOf(keys) == kv.Full, "a write that can never be saved is not told so")
		s.require(s.outcomeOf(bulkDelete{count: keys.count}) == kv.Done, "a delete is refused")
	})
}

// Both followers are cramped, and miss every write for a while. They can copy only so much.
func TestALeaderRunsNoFurtherAheadThanFullFollowersCanCopy(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		const keys = 14
		value := make([]byte, table.MaxValueBytes)
		for i := range keys {
			s.require(s.outcomeOf(bulk{first: i, count: 1, value: value}) == kv.Done, "a key was not written")
		}
		s.pass(s.lease)
		for _, n := range cast {
			n.core.SetDiskCapacity(0, 0)
			defer n.core.SetDiskCapacity(ample, ample)
		}
		s.pass(s.lease)
		for _, n := range cast[1:] {
			n.core.SetDiskCredit(room.Credit{})
		}
		for i := range keys {
			submit(cast[0], bulk{first: i, count: 1, value: value}, map[kv.Outcome]int{})
		}
		s.pass(s.lease / 2)
		for _, n := range cast[1:] {
			n.core.SetDiskCredit(room.Unlimited)
		}
		committed := func() bool { return cast[0].peer(0).Committed() == cast[0].peer(0).Mark }
		s.require(s.within(10*time.Second, committed), "the writes are never committed")
		s.outcomeOf(bulkDelete{count: keys})
	})
}
