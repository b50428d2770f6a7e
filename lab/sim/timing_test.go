package sim

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func TestTimeoutComesInTimeAtDefaultSettings(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]func(leader *node) filter{
		"the leader keeps its lease": func(*node) filter { return kind(ensemble.Ack) },
		"the leader is cut off":      func(leader *node) filter { return to(leader) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := calm(admin.DefaultPeers, admin.DefaultPeers)
			p.lease = admin.DefaultLease
			tell(t, p, func(s *story) {
				s.settle()
				leader := s.leader(0)
				s.drop(lost(leader))
				w := s.start(leader, set, 0)
				s.require(s.within(1500*time.Millisecond, func() bool { return w.ended != 0 }), "%v has no answer", w)
				s.require(w.outcome == kv.Unknown, "%v is %s", w, outcomeNames[w.outcome])
			})
		})
	}
}

func TestALeaseDoesNotOutliveItsView(t *testing.T) {
	t.Parallel()
	onStage(t, 4, 3, func(s *story, cast []*node) {
		a, b, d := cast[0], cast[1], cast[3]
		old := s.view().Version
		s.drop(all(kind(ensemble.Ack), to(a)))
		s.call(a, 0, get, 0)
		s.order(moveTo(0, ids(a, b, d)))
		s.await("A has the view", func() bool { return a.peer(0).View.Version > old })
		s.require(!s.call(a, 0, get, 0).done(), "A reads under a view that nobody has acknowledged")
	})
}

func isPart(p *packet, m *ensemble.Message) bool {
	return kind(ensemble.Seal)(p, m) && m.Reply.Answered > 0
}

// Each lost message used to cost a whole lease, or a pause twice as long as the last.
func TestARepairSoonMakesUpForLostMessages(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]filter{"pulls": kind(ensemble.Pull), "parts": isPart, "seals": kind(ensemble.Seal)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onStage(t, 3, 3, func(s *story, cast []*node) {
				leader, follower := cast[0], cast[1]
				losses := 0
				s.drop(all(kind(ensemble.Write), to(follower)))
				s.drop(all(between(leader, follower), lost, func(*packet, *ensemble.Message) bool {
					losses++
					return losses <= 4
				}))
				s.write(leader, 0)
				repaired := s.within(s.leases(1.75), func() bool { return follower.peer(0).Mark == leader.peer(0).Mark })
				s.require(repaired && losses > 4, "after %d %s, the follower is repaired: %t", losses, name, repaired)
			})
		})
	}
}

func TestAPartOnItsWayIsNotSentAgain(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		leader, follower := cast[0], cast[1]
		parts := 0
		s.drop(all(kind(ensemble.Write), to(follower)))
		slow := s.hold(all(messages, to(follower), func(p *packet, m *ensemble.Message) bool {
			if isPart(p, m) {
				parts++
			}
			return parts > 0
		}))
		s.write(leader, 0)
		s.pass(s.leases(5))
		s.require(parts == 1, "the part was sent %d times", parts)
		s.mend(slow)
		s.await("the follower is repaired", func() bool { return follower.peer(0).Mark == leader.peer(0).Mark })
	})
}

// A peer is bound to its leader's node, not its boot, so it may promise what an earlier boot asked.
func TestOutbidLeaderDoesNotWaitForAWriteThatCannotCommit(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a, b := cast[0], cast[1]
		cast[2].crash()
		s.pass(s.leases(2))
		leading := a.peer(0).Promised
		late := ensemble.Message{Kind: ensemble.Prepare, View: s.view(),
			Epoch: quorum.Epoch{Number: leading.Number, Node: a.id, Boot: leading.Boot + 1}}
		const tagEnsemble = 2
		s.replay([]*packet{{from: a, to: b, class: core.DataTraffic, payload: late.Append([]byte{tagEnsemble})}})
		s.await("the peer promises", func() bool { return b.peer(0).Promised == late.Epoch })
		submit(a, bulk{count: 1}, map[kv.Outcome]int{})
		s.await("the leader has a higher epoch", func() bool { return a.serves(0) && late.Epoch.Less(a.peer(0).Promised) })
		s.write(a, 0)
	})
}
