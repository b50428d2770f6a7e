package sim

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/repair"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// ample is the capacity of a disk that does not fill.
const ample = 1 << 50

// outcomeOf runs an op that is not recorded.
func (s *story) outcomeOf(op kv.Op) (outcome kv.Outcome) {
	outcomes := map[kv.Outcome]int{}
	submit(s.awaitLeader(), op, outcomes)
	s.await("the op has ended", func() bool { return len(outcomes) > 0 })
	for outcome = range outcomes {
	}
	return outcome
}

func TestWhatAFullClusterAllowsStaysWithinTheMemoryLimit(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ first, second bulk }{
		"confirms":     {bulk{value: make([]byte, 70), ttl: time.Hour}, bulk{value: make([]byte, 70+table.ConfirmBytes)}},
		"short values": {bulk{}, bulk{value: make([]byte, table.ShortValueBytes)}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := calm(4, 1)
			p.memoryLimit = 1 << 20
			onStageWith(t, p, 3, func(s *story, cast []*node) {
				const row = 100
				c.first.count, c.second.count = row, row
				for ; s.outcomeOf(c.first) != kv.Full; c.first.first += row {
					s.pass(s.lease / 4)
				}
				for ; c.second.first < c.first.first; c.second.first += row {
					s.require(s.outcomeOf(c.second) == kv.Done, "a write within the allowance is refused")
				}
				taken := int64(cast[0].peer(0).Keys.Footprint())
				s.require(taken < p.memoryLimit*5/4, "the keys take %d bytes, under a limit of %d", taken, p.memoryLimit)
				s.outcomeOf(bulkDelete{count: c.first.first})
			})
		})
	}
}

func TestOverwritesKeepAFullNodeAtItsLimitAndAFewDeletesMakeRoom(t *testing.T) {
	t.Parallel()
	p := calm(4, 1)
	p.memoryLimit = 1 << 20
	onStageWith(t, p, 3, func(s *story, cast []*node) {
		row := bulk{count: 20, value: make([]byte, 400)}
		for ; s.outcomeOf(row) != kv.Full; row.first += row.count {
			s.pass(s.lease / 4)
		}
		full := cast[0].core.Stats().KeyBytes
		for range 3 {
			s.require(s.outcomeOf(bulk{count: row.first, value: row.value}) == kv.Done, "an overwrite is refused")
		}
		taken := cast[0].core.Stats().KeyBytes
		s.require(taken <= full, "overwrites took the keys from %d bytes to %d", full, taken)
		s.outcomeOf(bulkDelete{count: row.first / 25})
		s.pass(s.leases(2))
		s.require(s.outcomeOf(row) == kv.Done, "deleting 4%% of the keys made no room")
		s.outcomeOf(bulkDelete{count: row.first + row.count})
	})
}

func TestTimersCannotGrowAKeyOfAFullClusterWithoutEnd(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		set := func(bytes int, ttl time.Duration) kv.Outcome {
			return s.outcomeOf(bulk{count: 1, value: make([]byte, bytes), ttl: ttl})
		}
		set(100, time.Hour)
		for _, n := range cast {
			n.core.SetDiskRoom(room.Full)
		}
		s.pass(s.lease)
		const confirmed = 100 + table.ConfirmBytes
		s.require(set(100, 2*time.Hour) == kv.Done, "a hold cannot be extended")
		s.require(set(confirmed, 0) == kv.Done, "a hold cannot be confirmed")
		for range 2 {
			s.require(set(confirmed, time.Hour) == kv.Done, "a key cannot be given a timer")
			s.require(set(confirmed+1, 0) == kv.Full, "the allowance can be used again")
		}
		keys := cast[0].peer(0).Keys.ClientKeys()
		s.require(set(confirmed, time.Second) == kv.Done, "a key cannot be given a timer")
		s.await("the key has ended", func() bool { return s.awaitLeader().peer(0).Keys.ClientKeys() < keys })
		for _, n := range cast {
			n.core.SetDiskRoom(room.Plenty)
		}
	})
}

// bulkDelete deletes what a bulk has set.
type bulkDelete struct{ first, count int }

func (b bulkDelete) Run(tx *kv.Txn) {
	for i := range b.count {
		tx.Delete(binary.BigEndian.AppendUint32([]byte{'b'}, uint32(b.first+i)))
	}
}

// A repair keeps the old and the new value of every key that differs, also through a restart.
func TestARepairCountsItsSecondCopyAndPausesWhenCramped(t *testing.T) {
	t.Parallel()
	for _, valueBytes := range []int{200, 2000} {
		p := calm(4, 1)
		p.repairLimits = repair.Limits{Keys: 16, Bytes: 8 << 10}
		keepingOldStates(t, p, 3, func(s *story, cast []*node) {
			a, c := cast[0], cast[2]
			everything := bulk{count: 1000, value: make([]byte, valueBytes)}
			s.outcomeOf(everything)
			s.pass(s.lease)
			memory, disk := c.core.Stats().KeyBytes, c.core.DiskNeeds()
			c.crash()
			s.outcomeOf(everything)
			c.boot()
			half := everything.count * valueBytes / 2
			s.await("C has copied half", func() bool { return c.peer(0).Drafted() >= half })
			for range 2 {
				c.core.SetDiskCapacity(0, 0)
				s.pass(s.lease)
				drafted := c.peer(0).Drafted()
				s.require(drafted >= half, "only %d bytes are drafted", drafted)
				s.require(c.core.Stats().KeyBytes >= memory+int64(half)*9/10, "the second copy is not counted in memory")
				s.require(c.core.DiskNeeds() >= disk+int64(half), "the second copy is not counted on disk")
				s.never(10, "C copies more", func() bool { return c.peer(0).Drafted() != drafted })
				c.crash()
				c.boot()
			}
			c.core.SetDiskCapacity(0, c.core.DiskNeeds()-1)
			s.outcomeOf(bulkDelete{count: 700})
			s.await("C has caught up", func() bool { return c.peer(0).Mark == a.peer(0).Mark })
			s.require(c.peer(0).Drafted() == 0 && c.core.DiskNeeds() < disk/2, "the second copy is still counted")
			c.core.SetDiskCapacity(ample, ample)
		})
	}
}

func TestARepairThatDeletesLargeValuesSavesThemInSmallBatches(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a, c := cast[0], cast[2]
		const keys, valueBytes = 60, 100 << 10
		s.outcomeOf(bulk{count: keys, value: make([]byte, valueBytes)})
		s.pass(s.lease)
		c.crash()
		s.outcomeOf(bulkDelete{count: keys})
		c.boot()
		c.core.SetDiskRoom(room.Overfull)
		before := len(c.disk.synced)
		s.await("C has caught up", func() bool { return c.peer(0).Mark == a.peer(0).Mark })
		batches := len(c.disk.synced) - before
		s.require(batches >= keys*valueBytes/(640<<10), "the originals were saved in %d batches", batches)
		c.core.SetDiskRoom(room.Plenty)
	})
}

// A small disk that has plenty of room, for its size, still has none for a batch of 16 MiB.
func TestARepairSavesOriginalsInBatchesThatSuitASmallDisk(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a, c := cast[0], cast[2]
		const keys, valueBytes, backlog = 60, 100 << 10, 1 << 20
		s.outcomeOf(bulk{count: keys, value: make([]byte, valueBytes)})
		s.pass(s.lease)
		c.crash()
		s.outcomeOf(bulkDelete{count: keys})
		c.backlogBytes = backlog
		c.boot()
		before := len(c.disk.synced)
		s.await("C has caught up", func() bool { return c.peer(0).Mark == a.peer(0).Mark })
		batches := len(c.disk.synced) - before
		s.require(batches >= keys*valueBytes/(backlog+valueBytes), "the originals were saved in %d batches", batches)
	})
}

// Both followers miss the same overwrites, so the ensemble waits for their repairs, and no room will ever come.
func TestCrampedFollowersCopyALittleForAnEnsembleThatWaits(t *testing.T) {
	t.Parallel()
	const little, valueBytes, perWrite = 8 << 20, 20 << 10, 50
	for writes, fits := range map[int]bool{2: true, 12: false} {
		onStage(t, 3, 3, func(s *story, cast []*node) {
			a, followers := cast[0], cast[1:3]
			for i := range writes {
				s.outcomeOf(bulk{first: i * perWrite, count: perWrite, value: make([]byte, valueBytes)})
			}
			s.pass(s.lease)
			for _, n := range followers {
				n.core.SetDiskCapacity(0, 0)
			}
			stall := s.drop(all(kind(ensemble.Write), from(a)))
			for i := range writes {
				submit(a, bulk{first: i * perWrite, count: perWrite, value: make([]byte, valueBytes)}, map[kv.Outcome]int{})
			}
			s.pass(s.lease / 4)
			s.mend(stall)
			written := a.peer(0).Mark.Seq
			committed := s.within(s.leases(20), func() bool {
				for _, n := range followers {
					s.require(n.peer(0).Drafted() < little+1<<20, "%v keeps %d bytes twice", n, n.peer(0).Drafted())
				}
				return slices.ContainsFunc(cast[:3], func(n *node) bool { return n.peer(0).Committed().Seq >= written })
			})
			s.require(committed || !fits, "the ensemble has stopped")
			for _, n := range followers {
				n.core.SetDiskCapacity(ample, ample)
			}
		})
	}
}

// Both ensembles wait for the cramped follower, and each needs more than the little that it may copy.
func TestRepairsThatOutgrowThatLittleAreNotCopiedInTurn(t *testing.T) {
	t.Parallel()
	p := calm(4, 1)
	p.ensembles = 2
	keepingOldStates(t, p, 3, func(s *story, cast []*node) {
		cramped := cast[1]
		writeBoth := func() {
			for i := range 24 {
				id := quorum.EnsembleID(i % 2)
				n := s.leader(id)
				op := bulk{first: i / 2 * 50, count: 50, value: make([]byte, 20<<10)}
				n.step(func() { n.takeOn(id, &kv.Request{Op: op, Finish: func(kv.Outcome, quorum.NodeID) {}}) })
				s.pass(s.lease / 8)
			}
			s.pass(s.leases(3))
		}
		writeBoth()
		cramped.core.SetDiskCapacity(0, 0)
		stall := s.drop(func(packet *packet, m *ensemble.Message) bool {
			return m != nil && m.Ensemble != quorum.Root && packet.to == cramped && (m.Kind == ensemble.Write || m.Kind == ensemble.Seal)
		})
		s.pass(s.leases(20))
		writeBoth()
		cast[2].crash()
		s.pass(s.leases(3))
		s.mend(stall)
		before := cramped.core.Stats().RepairBytes
		s.pass(s.leases(300))
		copied := (cramped.core.Stats().RepairBytes - before) >> 20
		s.require(copied >= 8 && copied < 48, "%d MiB have been copied", copied)
		cramped.core.SetDiskCapacity(ample, ample)
	})
}

// All the holds arrive between two heartbeats. Each is a few bytes in a message, but is promised hundreds.
func TestABurstOfHoldsIsNotPromisedMoreRoomThanThereIs(t *testing.T) {
	t.Parallel()
	p := calm(4, 1)
	p.memoryLimit = 4 << 20
	onStageWith(t, p, 3, func(s *story, cast []*node) {
		const rows, row = 150, 1000
		outcomes := map[kv.Outcome]int{}
		for i := range rows {
			submit(cast[0], bulk{first: i * row, count: row, ttl: time.Hour}, outcomes)
		}
		s.pass(s.lease)
		promised := cast[0].core.Stats().KeyBytes
		s.require(outcomes[kv.Done] > 0 && promised < p.memoryLimit+16<<20, "%d MiB are promised, after %v", promised>>20, outcomes)
		s.outcomeOf(bulkDelete{count: rows * row})
	})
}

// The disk has room for the second copy of one ensemble, but not for two thirds of both.
func TestRepairsThatFitOneByOneAllEnd(t *testing.T) {
	t.Parallel()
	twoRepairs(t, func(s *story, c *node, needs int64) {
		cramped := needs * 8 / 5
		c.core.SetDiskCapacity(needs, cramped)
		s.await("C has caught up", func() bool {
			s.require(c.core.DiskNeeds() <= cramped, "the two drafts have taken all the room, and one must be given up")
			return c.peer(0).Proven() && c.peer(1).Proven()
		})
	})
}

// twoRepairs starts a node that has to copy all of two ensembles, and wants it to catch up.
func twoRepairs(t *testing.T, meanwhile func(s *story, c *node, needs int64)) {
	p := calm(4, 1)
	p.ensembles, p.repairLimits = 2, repair.Limits{Keys: 16, Bytes: 8 << 10}
	keepingOldStates(t, p, 3, func(s *story, cast []*node) {
		c := cast[2]
		writeBoth := func() {
			for id := range quorum.EnsembleID(2) {
				n := s.leader(id)
				n.step(func() {
					n.takeOn(id, &kv.Request{Op: bulk{count: 1000, value: make([]byte, 500)}, Finish: func(kv.Outcome, quorum.NodeID) {}})
				})
			}
			s.pass(s.lease)
		}
		writeBoth()
		needs := c.core.DiskNeeds()
		c.crash()
		s.pass(s.leases(4))
		writeBoth()
		c.boot()
		meanwhile(s, c, needs)
		s.await("C has caught up", func() bool { return c.peer(0).Proven() && c.peer(1).Proven() })
		c.core.SetDiskCapacity(ample, ample)
	})
}

// The holds were confirmed while C was away, so the room that it has reserved for them is free for the repair.
func TestARepairMayUseTheRoomReservedForTheHoldsThatItReplaces(t *testing.T) {
	t.Parallel()
	keepingOldStates(t, calm(4, 1), 3, func(s *story, cast []*node) {
		c := cast[2]
		seats := bulk{count: 40_000, value: make([]byte, 220), ttl: time.Hour}
		writeAll := func() {
			for half := seats; half.first < seats.count; half.first += half.count {
				half.count = seats.count / 2
				s.require(s.outcomeOf(half) == kv.Done, "a write failed")
			}
			s.pass(s.lease)
		}
		writeAll()
		needs := c.core.DiskNeeds()
		c.crash()
		seats.ttl = 0
		writeAll()
		c.boot()
		c.core.SetDiskCapacity(needs, needs*11/10)
		s.await("C has caught up", c.peer(0).Proven)
		c.core.SetDiskCapacity(ample, ample)
		s.outcomeOf(bulkDelete{count: seats.count})
	})
}

// The room shrinks while both repairs are under way, as it does when the logs grow. It is still enough for one.
func TestRepairsThatHoldEachOthersRoomGiveWay(t *testing.T) {
	t.Parallel()
	twoRepairs(t, func(s *story, c *node, needs int64) {
		// At a trickle, neither gets ahead of the other.
		c.diskLags = true
		for c.core.DiskNeeds() < needs*33/20 && s.now < time.Minute {
			s.pass(time.Millisecond)
		}
		c.diskLags = false
		s.require(!c.peer(0).Proven() && !c.peer(1).Proven(), "a repair has ended already")
		c.core.SetDiskCapacity(needs, needs*8/5)
	})
}

// C has room for a second copy of the small ensemble, but never for one of the large ensemble.
func TestADraftThatCanNeverFitHoldsUpNoOtherRepair(t *testing.T) {
	t.Parallel()
	p := calm(4, 1)
	p.ensembles, p.repairLimits = 2, repair.Limits{Keys: 16, Bytes: 8 << 10}
	keepingOldStates(t, p, 3, func(s *story, cast []*node) {
		const large, small = 0, 1
		c := cast[2]
		overwrite := func(id quorum.EnsembleID, keys int) {
			n := s.leader(id)
			n.step(func() {
				n.takeOn(id, &kv.Request{Op: bulk{count: keys, value: make([]byte, 500)}, Finish: func(kv.Outcome, quorum.NodeID) {}})
			})
			s.pass(s.lease)
		}
		overwrite(large, 2000)
		overwrite(small, 200)
		needs := c.core.DiskNeeds()
		catchesUpAfterMissing := func(id quorum.EnsembleID, keys int) bool {
			c.crash()
			s.pass(s.leases(4))
			overwrite(id, keys)
			c.boot()
			c.core.SetDiskCapacity(needs, needs*3/2)
			return s.within(s.leases(100), func() bool { return c.peer(id).Proven() && c.peer(id).Mark == s.leader(id).peer(id).Mark })
		}
		s.require(catchesUpAfterMissing(small, 200), "the small repair does not fit even by itself")
		s.require(!catchesUpAfterMissing(large, 2000), "the large repair fits")
		s.require(catchesUpAfterMissing(small, 200), "a repair that fits by itself has not ended after 100 leases")
		c.core.SetDiskCapacity(ample, ample)
		s.await("C has caught up", func() bool { return c.peer(large).Proven() && c.peer(small).Proven() })
	})
}

func TestTwoDraftsThatCanNeverFitAreNotCopiedInTurn(t *testing.T) {
	t.Parallel()
	twoRepairs(t, func(s *story, c *node, needs int64) {
		c.core.SetDiskCapacity(needs, needs*5/4)
		s.pass(s.leases(200))
		before := c.core.Stats().RepairBytes
		s.pass(s.leases(400))
		copied := int64(c.core.Stats().RepairBytes - before)
		s.require(!c.peer(0).Proven() && !c.peer(1).Proven(), "the story needs repairs that do not fit")
		s.require(copied < needs, "another %d bytes were copied, and the keys have %d", copied, needs)
		c.core.SetDiskCapacity(ample, ample)
	})
}

// This is a burst like that of TestABurstOfHoldsIsNotPromisedMoreRoomThanThereIs, but the leader's own node has plenty of room.
func TestABurstDoesNotOverfillFollowersWithLessRoomThanTheirLeader(t *testing.T) {
	t.Parallel()
	const limit = 4 << 20
	p := calm(4, 1)
	p.memoryLimit = limit
	onStageWith(t, p, 3, func(s *story, cast []*node) {
		s.memoryLimit = 1 << 30 // A node reads this when it starts.
		cast[0].crash()
		cast[0].boot()
		s.settle()
		s.crown(cast[0])
		s.pass(s.lease)

		const rows, row = 60, 1000
		outcomes := map[kv.Outcome]int{}
		for i := range rows {
			submit(cast[0], bulk{first: i * row, count: row, ttl: time.Hour}, outcomes)
		}
		// What is refused comes again, and again before the next heartbeat.
		late := s.hold(all(heartbeats, to(cast[0])))
		for i := range rows {
			s.pass(time.Millisecond)
			submit(cast[0], bulk{first: i * row, count: row, ttl: time.Hour}, outcomes)
		}
		s.mend(late)
		s.pass(s.lease)
		s.require(outcomes[kv.Done] > 0, "no hold was made: %v", outcomes)
		promised := min(cast[1].core.Stats().KeyBytes, cast[2].core.Stats().KeyBytes)
		s.require(promised < limit+16<<20, "%d MiB are promised on two nodes of three whose limit is %d, by %d holds", promised>>20, limit>>20, outcomes[kv.Done]*row)
		s.outcomeOf(bulkDelete{count: rows * row})
	})
}

func TestSeveralLeadersDoNotOverfillTheFollowersThatTheyShare(t *testing.T) {
	t.Parallel()
	const leaders = 6
	p := calm(leaders+3, 1)
	shareFollowers(t, p, leaders)
	// Now the followers' word that they are full comes too late to help.
	p.latency = 3 * time.Millisecond
	shareFollowers(t, p, leaders)
	// And now their word leaves out many writes that are on their way.
	p.latency = 10 * time.Millisecond
	shareFollowers(t, p, leaders)
}

func shareFollowers(t *testing.T, p params, leaders int) {
	const limit = 4 << 20
	p.memoryLimit, p.ensembles = limit, leaders
	tell(t, p, func(s *story) {
		s.settle()
		cast := s.nodesWhere(func(n *node) bool { return n != s.root() })
		small, roomy := cast[:2], cast[2:]
		s.memoryLimit = 1 << 32 // A node reads this when it starts.
		for i, n := range roomy {
			s.move(quorum.EnsembleID(i), small[0], small[1], n)
		}
		for i, n := range roomy {
			n.crash()
			n.boot()
			s.settle()
			s.order(func(state *meta.State) ([]meta.Record, error) {
				e := *state.Ensemble(quorum.EnsembleID(i))
				e.Preferred = n.id
				return []meta.Record{&e}, nil
			})
			s.await(n.String()+" leads", func() bool { return n.serves(quorum.EnsembleID(i)) })
		}
		s.pass(s.lease)
		for row := range 120 {
			for i, n := range roomy {
				holds := &kv.Request{Op: bulk{first: row * 1000, count: 1000, ttl: time.Hour}, Finish: func(kv.Outcome, quorum.NodeID) {}}
				n.step(func() { n.takeOn(quorum.EnsembleID(i), holds) })
			}
			s.pass(500 * time.Microsecond)
		}
		s.pass(s.lease)
		promised := small[0].core.Stats().KeyBytes
		s.require(limit <= promised && promised < limit+16<<20, "%d MiB are promised on a node whose limit is %d", promised>>20, limit>>20)
	})
}

func TestAFollowerCopiesTheConfirmsThatItMissedWhileEveryNodeIsOverfull(t *testing.T) {
	t.Parallel()
	onStage(t, 5, 5, func(s *story, cast []*node) {
		leader, late := cast[0], cast[1]
		s.exchange("SET b held PX 99999")
		for _, n := range cast {
			n.core.SetDiskRoom(room.Overfull)
			defer n.core.SetDiskRoom(room.Plenty)
		}
		s.pass(2 * s.lease)
		cut := s.drop(to(late))
		s.pass(2 * s.lease)
		s.require(s.exchange("SET b "+strings.Repeat("sold", 50)).outcome == kv.Done, "the confirm fails")
		s.pass(2 * s.lease)
		s.require(late.peer(0).Keys.Digest() != leader.peer(0).Keys.Digest(), "the follower has missed nothing")
		s.mend(cut)
		s.await("the follower has the confirm", func() bool { return late.peer(0).Keys.Digest() == leader.peer(0).Keys.Digest() })
	})
}

// keepingOldStates is onStageWith where no peer goes hollow, as none does if its ensemble waits for it.
func keepingOldStates(t *testing.T, p params, peers int, play func(*story, []*node)) {
	onStageWith(t, p, peers, func(s *story, cast []*node) {
		s.drop(func(_ *packet, m *ensemble.Message) bool { return m != nil && m.Kind == ensemble.Cramped })
		play(s, cast)
	})
}
