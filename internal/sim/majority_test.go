package sim

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
)

// Scripts about majorities that run and hear each other, and so must serve, however slow they are.

// fleetOf is a calm cluster with the times that the documents promise.
func fleetOf(nodes, peers, ensembles int) params {
	p := calm(nodes, peers)
	p.lease, p.ensembles = admin.DefaultLease, ensembles
	return p
}

// longestWithoutLeader lets clients shop for a while, and returns the longest that ensemble 0 had no leader.
func (s *story) longestWithoutLeader(d time.Duration) (longest time.Duration) {
	for end, ledAt := s.now+d, s.now; s.now < end; {
		s.shop()
		if s.pass(30 * time.Millisecond); s.leader(0) != nil {
			ledAt = s.now
		}
		longest = max(longest, s.now-ledAt)
	}
	return longest
}

// Fewer than half of the nodes lag, so they are set aside. But they are all that one ensemble has.
func TestPeersThatAreAllSetAsideElectALeader(t *testing.T) {
	for name, c := range map[string]struct {
		peers, dead int
		lag         time.Duration
	}{
		"five are late":                   {5, 0, 10 * time.Millisecond},
		"three are late and two are dead": {5, 2, 30 * time.Millisecond},
		"two are late and one is dead":    {3, 1, 10 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, fleetOf(12, c.peers, 24), func(s *story) {
				s.settle()
				members := s.view().Old
				for _, id := range members[c.dead:] {
					s.node(id).limp.delay = c.lag
				}
				s.pass(5 * time.Second)
				for _, id := range members[c.dead:] {
					s.require(s.node(id).isAside(), "the story needs %v to be set aside", s.node(id))
				}
				for _, id := range members[:c.dead] {
					s.node(id).crash()
				}
				outage := s.longestWithoutLeader(10 * time.Second)
				s.require(outage < 2*time.Second, "there was no leader for %v", outage)
				s.recoverAndAudit()
			})
		})
	}
}
