package sim

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/table"
)

func TestAnOverfullFollowerSitsGrowthOutUntilItIsNeeded(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a, b, c := cast[0], cast[1], cast[2]
		c.core.SetDiskRoom(room.Overfull)
		s.pass(s.lease)
		held := c.peer(0).Keys.Len()
		s.write(a, 0)
		s.never(4, "C grows", func() bool { return c.peer(0).Keys.Len() > held })

		// No read is served until a quorum holds every write, and now C must be part of it.
		b.crash()
		s.await("C has caught up", func() bool { return c.peer(0).Keys.Len() > held })
		s.await("A serves", func() bool { return a.serves(0) })
		b.boot()
		c.core.SetDiskRoom(room.Plenty)
	})
}

// After a power cut every peer must vote. One that has no room must not use up the rest on a copy.
func TestElectionsSpareAnOverfullPeerThatIsBehind(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a, c := cast[0], cast[2]
		c.core.SetDiskRoom(room.Overfull)
		s.pass(s.lease)
		held := c.peer(0).Keys.Len()
		s.write(a, 0)
		s.prefer(c)
		s.pass(s.lease)
		for _, n := range cast {
			n.crash()
		}
		for _, n := range cast {
			n.boot()
			n.core.SetDiskRoom(room.Overfull)
		}
		s.never(10, "C grows", func() bool { return c.peer(0).Keys.Len() > held })
		s.require(s.leader(0) != nil, "nobody leads")
		for _, n := range cast {
			n.core.SetDiskRoom(room.Plenty)
		}
	})
}

func TestAFullFollowerStaysInStep(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a, c := cast[0], cast[2]
		c.core.SetDiskRoom(room.Full)
		s.pass(s.lease)
		s.write(a, 0)
		s.await("C has the write", func() bool { return c.peer(0).Mark == a.peer(0).Mark })
		c.core.SetDiskRoom(room.Plenty)
	})
}

// What is left of the logs at the last level is for elections, without which there are no reads.
func TestSweepsWaitWhileThereIsNoRoomEvenForDeletes(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		keys := cast[0].peer(0).Keys.ClientKeys
		before := keys()
		submit(cast[0], bulk{count: 1000, ttl: time.Second}, map[kv.Outcome]int{})
		held := keys()
		for _, n := range cast {
			n.core.SetDiskRoom(room.None)
		}
		s.never(20, "a sweep takes room that a client's delete is refused", func() bool { return keys() < held })
		outcomes := map[kv.Outcome]int{}
		submit(s.leader(0), peek{}, outcomes)
		s.await("a read that ends a hold is answered", func() bool { return outcomes[kv.Done] == 1 })
		for _, n := range cast {
			n.core.SetDiskRoom(room.Full)
		}
		s.await("all are swept", func() bool { return keys() == before })
		for _, n := range cast {
			n.core.SetDiskRoom(room.Plenty)
		}
	})
}

// A peer that is a quorum by itself needs nobody's support, so a stalled disk does not end its lease.
func TestALonePeerBoundsWhatPilesUpBehindAStalledDisk(t *testing.T) {
	t.Parallel()
	onStage(t, 1, 1, func(s *story, cast []*node) {
		lone, outcomes := cast[0], map[kv.Outcome]int{}
		lone.stalledUntil = s.now + s.leases(60)
		megabyte := bulk{count: 1, value: make([]byte, table.MaxValueBytes)}
		for range 50 {
			submit(lone, megabyte, outcomes)
			s.pass(s.lease)
		}
		waiting := lone.peer(0).Mark.Seq - lone.peer(0).Committed().Seq
		s.require(waiting <= 36, "%d MiB wait in memory for the disk, after outcomes %v", waiting, outcomes)
		s.pass(s.leases(11))
		s.write(lone, 0)
	})
}

// Once a third peer has failed, it would be too late: there would be no quorum left to prove them.
func TestOverfullFollowersGetThemselvesProvenWhileTheyCan(t *testing.T) {
	t.Parallel()
	onStage(t, 5, 5, func(s *story, cast []*node) {
		restartBehind := func(n *node) {
			n.crash()
			s.write(cast[0], 0)
			n.boot()
			n.core.SetDiskRoom(room.Overfull)
			s.pass(s.leases(10))
		}
		restartBehind(cast[3])
		s.require(!cast[3].peer(0).Proven(), "an overfull peer catches up while the others have one to spare")
		restartBehind(cast[4])
		s.require(cast[3].peer(0).Proven() || cast[4].peer(0).Proven(), "neither is proven, although the others have none to spare")
		cast[2].crash()
		s.pass(s.leases(10))
		s.require(s.served(), "four running peers have no leader")
	})
}

func TestOverfullFollowersGetThemselvesProvenBesideAThirdThatIsOverfull(t *testing.T) {
	t.Parallel()
	onStage(t, 5, 5, func(s *story, cast []*node) {
		cast[3].crash()
		cast[4].crash()
		s.write(cast[0], 0)
		for _, n := range cast[2:] {
			n.boot()
			n.core.SetDiskRoom(room.Overfull)
		}
		s.pass(s.leases(10))
		cast[2].crash()
		s.pass(s.leases(10))
		s.require(s.served(), "four running peers have no leader")
	})
}

func TestAnOverfullFollowerThatIsFarBehindDoesNotFillUpToBeProven(t *testing.T) {
	t.Parallel()
	onStage(t, 5, 5, func(s *story, cast []*node) {
		cast[3].crash()
		cast[4].crash()
		submit(cast[0], bulk{count: 1000}, map[kv.Outcome]int{})
		s.pass(s.lease)
		for _, n := range cast[3:] {
			n.boot()
			n.core.SetDiskRoom(room.Overfull)
		}
		s.never(20, "an overfull peer copies a thousand keys", func() bool { return cast[3].peer(0).Keys.Len() > 1000 })
	})
}
