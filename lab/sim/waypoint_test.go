package sim

import (
	"testing"
	"time"
)

// Scripts about what a node knows, as it starts, of the time since it last saved anything.

const downtime = 20 * time.Second

// timeHoldThroughRestart stops every node for the downtime, and does something to each machine meanwhile.
func (s *story) timeHoldThroughRestart(meanwhile func(*clock)) (late time.Duration) {
	s.settle()
	s.anyTime = true
	return s.timeHold(time.Minute, func() {
		s.pass(1500 * ms)
		for _, n := range s.nodes {
			n.crash()
			meanwhile(&n.clock)
		}
		s.pass(downtime)
		for _, n := range s.nodes {
			n.boot()
		}
	})
}

func TestAHoldEndsOnTimeAfterEveryProcessWasDown(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{0, year, -year} {
		tell(t, calm(3, 3), func(s *story) {
			s.requireLate(s.timeHoldThroughRestart(func(c *clock) { c.step = step }), 0, 30*ms)
		})
	}
}

func TestAHoldEndsOnTimeAfterAStalledDiskAndARestart(t *testing.T) {
	t.Parallel()
	tell(t, calm(1, 1), func(s *story) {
		s.settle()
		s.requireLate(s.timeHold(10*time.Second, func() {
			n := s.nodes[0]
			n.stalledUntil = s.now + 5*time.Second
			s.pass(5*time.Second - ms)
			n.crash()
			n.boot()
		}), 0, 10*ms)
	})
}

func TestADiskThatMovesToAnotherOscillatorEndsNoHoldEarly(t *testing.T) {
	t.Parallel()
	for name, move := range map[string]func(*clock){
		"a machine with a wrong clock":        func(c *clock) { c.reboot(); c.step = year },
		"an older clone":                      (*clock).moveToClone,
		"an older clone whose clock is ahead": func(c *clock) { c.moveToClone(); c.step = year },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, calm(3, 3), func(s *story) { s.requireLate(s.timeHoldThroughRestart(move), 0, downtime+1100*ms) })
		})
	}
}

// Each process dies before a batch of its own is on the disk.
func TestRestartsOnAStalledDiskLeaveWhatTheMachineKnowsOfIt(t *testing.T) {
	t.Parallel()
	for _, onClone := range []bool{false, true} {
		tell(t, calm(1, 1), func(s *story) {
			s.settle()
			n, latest := s.nodes[0], 10*ms
			late := s.timeHold(20*time.Second, func() {
				n.crash()
				if onClone {
					n.clock.moveToClone()
					latest = 7 * time.Second
				}
				for range 3 {
					n.stalledUntil = s.now + time.Minute
					n.boot()
					s.pass(2 * time.Second)
					n.syncing = nil
					n.crash()
				}
				n.boot()
			})
			s.requireLate(late, 0, latest)
		})
	}
}
