package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

// Scripts in which a leader sends far more than its followers do.

// modestLink carries 1.25 MB a second.
const modestLink = 800 * time.Nanosecond

// writeEvery gives ensemble 0 a write of 8 kB after each gap, for some time or until done holds. It reports whether that did.
func (s *story) writeEvery(gap, limit time.Duration, done func() bool) bool {
	for end := s.now + limit; s.now < end && !done(); s.pass(gap) {
		if n := s.leader(0); n != nil {
			submit(n, bulk{count: 1, value: make([]byte, 8<<10)}, map[kv.Outcome]int{})
		}
	}
	return done()
}

// All five machines are alike and sound. Only the writes fill the leader's link.
func TestOverloadSetsNoSoundNodeAside(t *testing.T) {
	t.Parallel()
	onFive(t, func(s *story, cast []*node) {
		for _, n := range cast {
			n.limp.perByte = modestLink
		}
		s.writeEvery(200*ms, 14*time.Second, notYet)
		s.require(s.timesSetAside() == 0, "the story needs links that are good enough for a light load")
		s.writeEvery(20*ms, 14*time.Second, notYet)
		s.require(s.timesSetAside() == 0, "in 14 s of too many writes, sound nodes were set aside %d times", s.timesSetAside())
		s.sitOutProbations()
	})
}

// All links are alike, and carry one pool's takes well until there are too many.
func TestAHotPoolsLeaderStaysThoughItsLinkIsFull(t *testing.T) {
	t.Parallel()
	onFive(t, func(s *story, cast []*node) {
		for _, n := range cast {
			n.limp.perByte = modestLink
		}
		shop := &caller{w: s.world, pass: replaying, findsRoom: true}
		s.exchange("POOL.SET {show}pool 1000000")
		takeEvery := func(gap time.Duration) {
			for end := s.now + 5*time.Second; s.now < end; s.pass(gap) {
				line := fmt.Sprintf("POOL.TAKE {show}pool {show}claim%d 1 PX 600000", s.now)
				shop.do(strings.Fields(line), time.Second, func(any, error) {})
			}
		}
		takeEvery(20 * ms)
		s.require(s.timesSetAside() == 0, "the story needs links that are good enough for a light load")
		takeEvery(ms / 2)
		s.require(s.timesSetAside() == 0, "sound nodes were set aside %d times", s.timesSetAside())
		s.sitOutProbations()
	})
}

// The leader sends just as much as above, but the others' links are ten times as good.
func TestSendingMuchExcusesNoFaultOfTheLeadersOwn(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*node){"a modest link": func(n *node) { n.limp.perByte = modestLink }}
	for _, name := range []string{"late sends", "slightly late", "lost packets", "starved of CPU"} {
		faults[name] = lags[name]
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onFive(t, func(s *story, cast []*node) {
				for _, n := range cast {
					n.limp.perByte = modestLink / 10
				}
				s.writeEvery(20*ms, 2*time.Second, notYet)
				fault(cast[0])
				s.require(s.writeEvery(20*ms, 3*time.Second, s.ledByNoneOf(cast[0])), "it still leads")
				s.require(s.timesSetAside() == 1, "nodes were set aside %d times", s.timesSetAside())
				cast[0].limp = limp{}
				s.sitOutProbations()
			})
		})
	}
}
