package sim

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/room"
)

// Scripts about peers that are vouched for while they have no room to catch up.

func giveRoom(level room.Level, nodes ...*node) {
	for _, n := range nodes {
		n.core.SetDiskRoom(level)
	}
}

// rebootFarBehind has some nodes miss a thousand keys for lack of room, and reboot one after the other.
func (s *story) rebootFarBehind(level room.Level, nodes ...*node) {
	giveRoom(level, nodes...)
	s.pass(s.lease)
	s.outcomeOf(bulk{count: 1000})
	for _, n := range nodes {
		s.powerCut([]*node{n})
		giveRoom(level, n)
		s.pass(s.leases(10))
		s.require(!n.peer(0).Proven(), "%v has caught up", n)
	}
}

// The two have no room to be proven while there is still a quorum. Afterwards there is none.
func TestOverfullFollowersThatRebootedFarBehindHelpToElectOnceTheyHaveRoom(t *testing.T) {
	t.Parallel()
	for _, level := range []room.Level{room.Overfull, room.None} {
		for dies := range 3 {
			t.Run(fmt.Sprint("level ", level, ", peer ", dies, " dies"), func(t *testing.T) {
				t.Parallel()
				onStage(t, 5, 5, func(s *story, cast []*node) {
					full := cast[3:]
					s.rebootFarBehind(level, full...)
					cast[dies].crash()
					s.pass(s.leases(10))
					for _, n := range full {
						s.require(level < room.None || n.peer(0).Keys.Len() < 1000 && !n.peer(0).Proven(), "%v has copied without room", n)
					}
					giveRoom(room.Plenty, full...)
					s.pass(s.lease)
					s.write(s.awaitLeader(), 0)
				})
			})
		}
	}
}

// The leader is replaced at once, by the three that have room.
func TestAPeerThatIsVouchedForCopiesNothingWhileOthersCanElect(t *testing.T) {
	t.Parallel()
	onStage(t, 5, 5, func(s *story, cast []*node) {
		s.rebootFarBehind(room.Overfull, cast[4])
		fetches := s.tap(all(kind(ensemble.Fetch), from(cast[4])))
		cast[0].crash()
		s.pass(s.leases(20))
		s.require(s.served() && len(*fetches) == 0, "the overfull peer has fetched %d times", len(*fetches))
		giveRoom(room.Plenty, cast[4])
	})
}

// B is proven but never had the last write, and C has forgotten it. C has been vouched for, but only A holds it.
func TestAnOlderStateProvesNoPeerThatIsVouchedFor(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a, b, c := cast[0], cast[1], cast[2]
		restoreC := s.backup(c)
		giveRoom(room.None, b)
		s.pass(s.lease)
		s.require(s.outcomeOf(bulk{count: 1000}) == kv.Done, "the write was refused")
		restoreC()
		s.powerCut(cast)
		giveRoom(room.None, b, c)
		s.pass(s.leases(20))
		a.crash()
		giveRoom(room.Plenty, b, c)
		s.never(20, "B or C leads", s.served)
		a.boot()
	})
}

// The only proven peer that is left is ahead of the one that was vouched for, but lacks the state in which that was.
func TestAProvenPeerThatIsBehindProvesNobody(t *testing.T) {
	t.Parallel()
	onStage(t, 5, 5, func(s *story, cast []*node) {
		s.write(cast[0], 0)
		giveRoom(room.None, cast[4])
		s.pass(s.lease)
		s.write(cast[0], 0)
		s.drop(all(kind(ensemble.Write, ensemble.Seal), to(cast[3])))
		s.rebootFarBehind(room.None, cast[4])
		for _, n := range cast[:3] {
			n.crash()
		}
		s.powerCut(cast[2:3])
		giveRoom(room.Plenty, cast[4])
		s.never(20, "a peer is proven by a state that is too old", cast[4].peer(0).Proven)
	})
}

// Disks fill and empty while machines reboot, die and get old disks, so that peers are proven in every way.
func TestPeersWithoutRoomAreProvenSoundlyInAnyOrder(t *testing.T) {
	t.Parallel()
	for seed := range cmp.Or(*seedCount, sample[uint64](40)) {
		w := newWorld(*firstSeed+seed, nil)
		w.params = calm(5, 5)
		w.repairLimits = repairLimitsOf(seed)
		s := &story{world: w}
		err := s.try(func() {
			s.found()
			s.settle()
			s.rebootFarBehind(pick(s.rand, room.Overfull, room.None), s.nodesWhere(func(n *node) bool { return n != s.leader(0) })[:2]...)
			for range 30 {
				n := pick(s.rand, s.nodes...)
				switch level := pick(s.rand, room.Plenty, room.Plenty, room.Overfull, room.None); {
				case !n.up():
					if s.chance(0.3) {
						n.rollBack(1 + s.rand.IntN(len(n.disk.synced)))
					}
					n.boot()
					giveRoom(level, n)
				case s.chance(0.4):
					n.crash()
				default:
					giveRoom(level, n)
				}
				for range s.rand.IntN(8) {
					s.shop()
					s.pass(s.upTo(s.leases(pick(s.rand, 0.05, 2))))
				}
			}
			s.recoverAndAudit()
		}).Err
		if err != nil {
			t.Errorf("seed %d: %v", *firstSeed+seed, err)
		}
	}
}
