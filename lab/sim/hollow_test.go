package sim

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/repair"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/internal/protocol/table"
)

func (n *node) isHollow() bool {
	p := n.peer(0)
	return p != nil && !p.Mark.IsZero() && !p.Mark.NamesState()
}

var everything = bulk{count: 2000, value: make([]byte, 500)}

// withEverything stages three peers that have many keys. Cramp leaves the last room for those and half as much again.
func withEverything(t *testing.T, script func(s *story, cast []*node, cramp func())) {
	t.Parallel()
	p := calm(4, 1)
	p.repairLimits = repair.Limits{Keys: 16, Bytes: 8 << 10}
	onStageWith(t, p, 3, func(s *story, cast []*node) {
		s.require(s.outcomeOf(everything) == kv.Done, "the keys were not written")
		s.pass(s.lease)
		needs := cast[2].core.DiskNeeds()
		script(s, cast, func() { cast[2].core.SetDiskCapacity(needs, needs*3/2) })
	})
}

// whileHollow begins its script when the last peer has repaired a little in place.
func whileHollow(t *testing.T, script func(s *story, a, b, c *node, cramp func())) {
	withEverything(t, func(s *story, cast []*node, cramp func()) {
		c := cast[2]
		c.crash()
		s.require(s.outcomeOf(everything) == kv.Done, "the keys were not overwritten")
		s.pass(s.latency)
		c.boot()
		cramp()
		s.await("the follower has given its old state up", c.isHollow)
		c.diskLags = true
		s.pass(s.leases(4))
		s.require(c.isHollow(), "the repair has ended already")
		script(s, cast[0], cast[1], c, cramp)
	})
}

func TestAFollowerWithoutRoomForASecondCopyCatchesUpInPlace(t *testing.T) {
	whileHollow(t, func(s *story, a, _, c *node, cramp func()) {
		c.crash()
		c.boot()
		c.diskLags = false
		cramp()
		s.await("the follower has caught up", func() bool { return c.peer(0).Proven() && c.peer(0).Mark == a.peer(0).Mark })
		c.core.SetDiskCapacity(ample, ample)
	})
}

func TestAHollowPeerHelpsToSurviveALostDisk(t *testing.T) {
	whileHollow(t, func(s *story, lost, b, c *node, _ func()) {
		lost.destroy()
		lost.lost, c.diskLags = true, false
		declareLost(b, lost)
		s.require(s.takesAWrite(time.Minute), "two of three disks are sound, and the ensemble takes no write")
		c.core.SetDiskCapacity(ample, ample)
		s.declareLost(lost)
		s.join(s.newNode(lost.name))
	})
}

func TestAnUnfinishedCopyIsNeverServedEvenIfDataIsGivenUp(t *testing.T) {
	whileHollow(t, func(s *story, a, b, c *node, _ func()) {
		s.giveUpOn(a, b)
		c.diskLags = false
		c.core.SetDiskCapacity(ample, ample)
		declareLost(s.leader(quorum.Root), a, b)
		s.pass(s.leases(10))
		s.order(root.AcceptLoss([]quorum.EnsembleID{0, 1}, s.second(), c.id))
		s.settle()
		s.require(s.leader(0).peer(0).Keys.ClientKeys() == 0, "half of one write and half of another are served")
	})
}

// The third peer's disk hangs, so the cramped follower has the only other copy of what is committed.
func TestAFollowerKeepsTheLastCommittedState(t *testing.T) {
	withEverything(t, func(s *story, cast []*node, cramp func()) {
		a, b, c := cast[0], cast[1], cast[2]
		const keys = 12
		for i := range keys {
			s.require(s.outcomeOf(bulk{first: i, count: 1, value: make([]byte, table.MaxValueBytes)}) == kv.Done, "a key was not written")
		}
		s.pass(s.lease)
		cramp()
		hidden := s.drop(all(messages, from(b)))
		missed := s.drop(all(messages, to(c)))
		for i := range keys {
			submit(a, bulk{first: i, count: 1, value: make([]byte, table.MaxValueBytes)}, map[kv.Outcome]int{})
		}
		s.pass(s.lease / 4)
		s.mend(missed)
		s.never(20, "the follower has given its state up", c.isHollow)
		s.mend(hidden)
		c.core.SetDiskCapacity(ample, ample)
	})
}

// Nodes are cramped at random, beside all other faults, while one ensemble's values are overwritten again and again.
func TestRepairsInPlaceDuringStorms(t *testing.T) {
	t.Parallel()
	var hollowed atomic.Int64
	t.Cleanup(func() {
		if t.Logf("peers were hollow in %d runs", hollowed.Load()); hollowed.Load() == 0 {
			t.Error("no peer was ever hollow")
		}
	})
	for seed := range *generatedSizes {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, storming, seen := newSeededWorld(seed, nil), true, false
			w.repairLimits = repair.Limits{Keys: 4, Bytes: 1 << 10}
			result := w.try(func() {
				w.found()
				w.after(w.calmFirst+1, func() {
					w.every(2*w.lease, func() {
						if n := w.leader(0); n != nil && !n.paused {
							submit(n, bulk{count: 12, value: make([]byte, 300)}, map[kv.Outcome]int{})
						}
					})
					w.every(w.lease/8, func() {
						for i, n := range w.nodes {
							if n.core != nil && storming && i%2 == 0 {
								n.core.SetDiskCapacity(ample, 0)
								n.backlogBytes, seen = 2<<10, seen || n.isHollow()
							}
						}
					})
				})
				w.suffer()
				storming = false
				for _, n := range w.nodes {
					if n.core != nil {
						n.core.SetDiskCapacity(ample, ample)
					}
				}
				w.recoverAndAudit()
			})
			if result.Err != nil {
				t.Error(result.Err)
			}
			if seen {
				hollowed.Add(1)
			}
		})
	}
}

// This is why such a follower may not just drop its mark. Without it, one lost disk of three would leave no majority that has one.
func TestAFollowerWithoutRoomForASecondCopyStillHelpsToSurviveALostDisk(t *testing.T) {
	t.Parallel()
	p := calm(4, 1)
	p.repairLimits = repair.Limits{Keys: 16, Bytes: 8 << 10}
	onStageWith(t, p, 3, func(s *story, cast []*node) {
		lost, b, c := cast[0], cast[1], cast[2]
		s.require(s.outcomeOf(everything) == kv.Done, "the keys were not written")
		s.pass(s.lease)
		needs := c.core.DiskNeeds()
		c.crash()
		s.require(s.outcomeOf(everything) == kv.Done, "the keys were not overwritten")
		s.pass(s.latency) // Otherwise the write may still be on its way, and reach the new process.
		c.boot()
		c.core.SetDiskCapacity(needs, needs*3/2)
		s.await("the repair has begun", func() bool { return c.peer(0).Draft != nil })
		s.within(time.Minute, func() bool { return c.peer(0).Mark.IsZero() })
		lost.destroy()
		lost.lost = true
		b.step(func() { b.core.MarkLost(lost.id, func() {}) })
		c.core.SetDiskCapacity(ample, ample)
		s.require(s.takesAWrite(time.Minute), "two of three disks are sound and have room, and the ensemble takes no write")
		// The stage's cluster wants only one peer, so the root gives a lost member's place to nobody but its heir.
		s.declareLost(lost)
		s.join(s.newNode(lost.name))
	})
}

// withTwoBehind stages five peers. The first is down. The last two have missed an overwrite of everything, and have no room for a second copy.
func withTwoBehind(t *testing.T, script func(s *story, cast []*node)) {
	t.Parallel()
	p := fleetOf(6, 1, 2)
	p.repairLimits, p.tokens = repair.Limits{Keys: 16, Bytes: 8 << 10}, true
	onStageWith(t, p, 5, func(s *story, cast []*node) {
		s.require(s.outcomeOf(everything) == kv.Done, "the keys were not written")
		s.pass(s.lease)
		needs := cast[4].core.DiskNeeds()
		cast[3].crash()
		cast[4].crash()
		s.require(s.outcomeOf(everything) == kv.Done, "the keys were not overwritten")
		s.pass(s.lease)
		cast[0].crash()
		s.pass(s.lease)
		for _, n := range cast[3:] {
			n.backlogBytes = 64 << 10
			n.boot()
			n.core.SetDiskCapacity(needs, needs*3/2)
		}
		script(s, cast)
		for _, n := range cast {
			n.boot()
			n.core.SetDiskCapacity(ample, ample)
		}
	})
}

func TestOneOfTwoAwaitedFollowersCatchesUpInPlace(t *testing.T) {
	withTwoBehind(t, func(s *story, cast []*node) {
		s.require(s.within(time.Minute, anyServes(cast[1:])), "four peers of five run, and nobody serves")
	})
}

func TestAnAwaitedFollowerKeepsItsStateUnlessAQuorumOfOthersHasAsMuch(t *testing.T) {
	withTwoBehind(t, func(s *story, cast []*node) {
		cast[4].crash()
		s.never(100, "the follower has given its state up", cast[3].isHollow)
	})
}

func TestAwaitedFollowersCatchUpInPlaceThroughCrashesAndCuts(t *testing.T) {
	t.Parallel()
	for seed := range sample(*generatedSizes) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 2))
			withTwoBehind(t, func(s *story, cast []*node) {
				pick := func() *node { return cast[1+r.IntN(4)] }
				for range 20 {
					cut := s.drop(all(messages, from(pick()), to(pick())))
					s.pass(time.Duration(r.Int64N(int64(s.leases(3)))))
					s.mend(cut)
					n := pick()
					n.crash()
					if n.boot(); n == cast[3] || n == cast[4] {
						needs := cast[1].core.DiskNeeds()
						n.core.SetDiskCapacity(needs, needs*3/2)
					}
				}
				s.require(s.within(2*time.Minute, anyServes(cast[1:])), "the faults are over, and nobody serves")
				s.pass(3 * time.Minute) // A leader that the cuts have set aside several times is on probation for up to 160 s.
			})
		})
	}
}
