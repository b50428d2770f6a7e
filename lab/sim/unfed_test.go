package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/repair"
)

// rebootUnfed reboots a member that gets every step of its repair, but no writes from the first few of the cast.
func rebootUnfed(t *testing.T, senders int, script func(s *story, member *node)) {
	p := fleetOf(6, 1, 2)
	p.repairLimits = repair.Limits{Keys: 4, Bytes: 96}
	onStageWith(t, p, 5, func(s *story, cast []*node) {
		late := 30 * ms
		s.rebootBehind(cast, bulk{first: 1 << 28, count: 100}, func() {
			s.drop(all(kind(ensemble.Write), from(cast[:senders]...), to(cast[1])))
			s.delayBy(all(kind(ensemble.Pull), from(cast[1]), to(cast[:senders]...)), &late)
		})
		script(s, cast[1])
	})
}

func TestALeaderHandsOverIfItsRepairGetsThroughButItsWritesDoNot(t *testing.T) {
	t.Parallel()
	rebootUnfed(t, 1, func(s *story, member *node) {
		began := s.now
		s.require(s.writeSmall(30*time.Second, member.peer(0).Proven), "three followers could repair the member, and it is not proven")
		t.Logf("it took %v", s.now-began)
	})
}

func TestALeaderStaysIfNobodysWritesReachAMemberUnderRepair(t *testing.T) {
	t.Parallel()
	rebootUnfed(t, 5, func(s *story, _ *node) {
		leader := s.leader(0)
		s.require(!s.writeSmall(time.Minute, func() bool { return !leader.serves(0) }), "the lead has moved for the member's own fault")
	})
}

func TestAMemberUnderRepairGetsABusyPoolsWritesWhole(t *testing.T) {
	t.Parallel()
	p := fleetOf(6, 1, 2)
	p.repairLimits = repair.Limits{Keys: 4, Bytes: 96}
	onStageWith(t, p, 5, func(s *story, cast []*node) {
		s.exchange("POOL.SET {b}pool 1000000")
		s.rebootBehind(cast, bulk{first: 1 << 28, count: 100}, func() {})
		for i, began := 0, s.now; !cast[1].peer(0).Proven(); i++ {
			s.require(s.now-began < 3*time.Second, "the member never draws level")
			s.utter(kv.Pass{}, wordsOf(fmt.Sprintf("POOL.TAKE {b}pool {b}%d 1", i)))
			s.pass(ms / 20)
		}
		s.require(s.result.Reached["write unpacked"] > 0, "the story needs packed writes")
	})
}

func TestNoWriteIsPackedBeforeAnUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	onStageWith(t, upgrading(calm(4, 1)), 3, func(s *story, _ []*node) {
		for i := range 30 {
			s.utter(kv.Pass{}, wordsOf(fmt.Sprintf("POOL.SET {b}pool %d", i)))
		}
		s.pass(10 * ms)
		s.require(s.result.Reached["write unpacked"] == 0, "a write was packed")
	})
}
