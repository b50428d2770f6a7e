package sim

import (
	"fmt"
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

// A sync of less than two leases is no stall. But on a disk that is in use, an answer waits for two.
func TestElectionsEndOnSlowDisksThatAreInUse(t *testing.T) {
	for _, sync := range []time.Duration{400 * time.Millisecond, 680 * time.Millisecond} {
		for name, c := range map[string]struct{ slow, dead int }{
			"one is slow and two die":   {1, 2},
			"all are slow and one dies": {4, 1},
			"all are slow and two die":  {4, 2},
		} {
			t.Run(fmt.Sprint(name, ", ", sync), func(t *testing.T) {
				tell(t, fleetOf(5, 5, 10), func(s *story) {
					s.settle()
					leader := s.leader(0)
					cast := append(s.nodesWhere(func(n *node) bool { return n != leader }), leader)
					for _, n := range cast[:c.slow] {
						n.limp.sync = sync
					}
					s.longestWithoutLeader(5 * time.Second)
					for _, n := range cast[len(cast)-c.dead:] {
						n.crash()
					}
					// The promise and the seal wait for two syncs each, and a fetch for two more.
					outage := s.longestWithoutLeader(15 * time.Second)
					s.require(outage < 2*time.Second+6*sync, "there was no leader for %v", outage)
					s.recoverAndAudit()
				})
			})
		}
	}
}
