package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/address"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/internal/protocol/wallclock"
	"github.com/brightgate/tutti/lab/knownbug"
)

// declareLost tells a node that others are lost, whether or not they are.
func declareLost(to *node, lost ...*node) {
	for _, n := range lost {
		to.step(func() { to.core.MarkLost(n.id, func() {}) })
	}
}

// Three of five peers are destroyed. Only one of the two others has the last write, and it is slow to vote.
func TestGivingUpDataKeepsTheLastCopyOfAWrite(t *testing.T) {
	t.Parallel()
	for name, hinder := range map[string]func(s *story, keeper *node){
		"on a draining node": func(s *story, keeper *node) { s.order(root.Drain(keeper.name)) },
		"on a node that is lost but running": func(s *story, keeper *node) {
			keeper.lost = true
			declareLost(s.leader(quorum.Root), keeper)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tell(t, calm(10, 5), func(s *story) {
				s.settle()
				cast := s.nodesWhere(func(n *node) bool { return !s.latest.Ensemble(quorum.Root).View.Has(n.id) })
				s.move(0, cast...)
				s.move(1, cast...)
				s.crown(cast[0])
				keeper, behind := cast[3], cast[4]
				missed := s.drop(all(messages, to(behind)))
				last := s.write(cast[0], 0)
				s.pass(s.lease)
				s.giveUpOn(cast[:3]...)
				s.mend(missed)
				declareLost(s.leader(quorum.Root), cast[:3]...)
				hinder(s, keeper)
				s.pass(s.leases(10))
				slow := s.drop(all(messages, from(keeper)))
				s.order(root.AcceptLoss([]quorum.EnsembleID{0, 1}, s.second(), keeper.id))
				s.pass(s.leases(10))
				s.mend(slow)
				s.settle()
				seen := s.call(s.leader(0), 0, get, 0).seen[0]
				s.require(seen != 0, "the write at version %d is gone, although %v survived with it", last.version, keeper)
				s.recoverAndAudit()
			})
		})
	}
}

// Nodes that started once without their disks are recorded as lost, and then come back one by one.
func TestNodesLostByMistakeKeepTheirSayInTheTime(t *testing.T) {
	t.Parallel()
	for _, wrongClocks := range []int{1, 2} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(wrongClocks, " wrong, restarts ", restarts), func(t *testing.T) {
				t.Parallel()
				tell(t, calm(5, 5), func(s *story) {
					s.settle()
					wrong, away := s.nodes[:wrongClocks], s.nodes[wrongClocks:]
					setClocks(time.Hour, wrong...)
					s.pass(censusTime)
					s.require(s.holdFor(10*time.Minute), "the hold is refused")
					for _, n := range away {
						n.crash()
						n.lost = true
					}
					declareLost(wrong[0], away...)
					s.pass(censusTime)
					if restarts {
						// Now they cannot know better, but nor can they have a lease.
						s.anyTime = true
						reboot(wrong...)
						s.await("they believe their own clocks", wrong[0].knowsTime)
					}
					for _, n := range away {
						n.boot()
						s.pass(censusTime)
						s.anyTime = false
						s.require(s.leader(0) == nil || !s.holdFor(time.Minute), "a second fan wins the seat when %v is back", n)
					}
					// If nobody has carried the time, the two censuses disagree until the clocks are set right.
					if restarts {
						setClocks(0, wrong...)
					}
					s.await("all know the time", s.allKnowTime)
					s.require(!s.holdFor(time.Minute), "a second fan wins the seat")
				})
			})
		}
	}
}

// loseFourOfSeven leaves the three peers of ensemble 0, of which two have wrong clocks, with a hold of 50 minutes.
func (s *story) loseFourOfSeven() (left []*node) {
	// The fastest steady clock and the slowest would keep each other's bounds narrow for ever.
	for _, n := range s.nodes {
		n.clock.steadyDrift = 1
	}
	s.settle()
	left, away := s.nodes[:3], s.nodes[3:]
	s.move(0, left...)
	setClocks(time.Hour, left[:2]...)
	s.pass(censusTime)
	s.require(s.holdFor(50*time.Minute), "the hold is refused")
	for _, n := range away {
		n.crash()
		n.lost = true
	}
	declareLost(left[0], away...)
	s.pass(censusTime)
	return left
}

func TestTheRestOfAFleetNeverContradictsTheTimeThatItCarried(t *testing.T) {
	t.Parallel()
	p := calm(7, 3)
	p.lease = 2 * time.Second
	tell(t, p, func(s *story) {
		left := s.loseFourOfSeven()
		s.pass(25 * time.Minute)
		s.require(!left[2].knowsTime(), "the time that they carry has not run out")
		setClocks(0, left...)
		s.await("they know the time again", func() bool { return left[0].knowsTime() && left[2].knowsTime() })
		s.require(!s.holdFor(time.Minute), "a second fan wins the seat")
	})
}

// It has forgotten the time that it carried, but the other two have not.
func TestANodeThatRestartsAmongTheRestIsNotMisled(t *testing.T) {
	t.Parallel()
	for i := range 3 {
		p := calm(7, 3)
		p.lease = 2 * time.Second
		tell(t, p, func(s *story) {
			left := s.loseFourOfSeven()
			s.pass(25 * time.Minute)
			reboot(left[i])
			s.pass(4 * censusTime)
			setClocks(0, left...)
			s.await("it knows the time again", left[i].knowsTime)
			s.require(!s.holdFor(time.Minute), "a second fan wins the seat")
		})
	}
}

// The one that has not restarted tells the others what it knows, whether or not its own clock is right.
func TestOneNodeThatHasNotRestartedKeepsTheRestFromAWrongTime(t *testing.T) {
	t.Parallel()
	for i := range 3 {
		p := calm(7, 3)
		p.lease = 2 * time.Second
		tell(t, p, func(s *story) {
			left := s.loseFourOfSeven()
			s.pass(25 * time.Minute)
			reboot(left[(i+1)%3], left[(i+2)%3])
			s.pass(4 * censusTime)
			// They pass it on in their turn.
			reboot(left[i])
			s.pass(4 * censusTime)
			setClocks(0, left...)
			s.await("they know the time again", func() bool { return left[0].knowsTime() && left[1].knowsTime() && left[2].knowsTime() })
			s.require(!s.holdFor(time.Minute), "a second fan wins the seat")
		})
	}
}

// loseFourAndThenMisleadTwo is like loseFourOfSeven, but no census of the whole fleet sees the wrong clocks.
func (s *story) loseFourAndThenMisleadTwo() (left []*node) {
	for _, n := range s.nodes {
		n.clock.steadyDrift = 1
	}
	s.settle()
	left, away := s.nodes[:3], s.nodes[3:]
	s.move(0, left...)
	s.giveUpOn(away...)
	declareLost(left[0], away...)
	s.pass(censusTime)
	setClocks(time.Hour, left[:2]...)
	return left
}

// No disk names these clocks, so only the bounds that the third node carries can show them to be wrong.
func TestBoundsArePassedOnForClocksThatWereNeverOutvoted(t *testing.T) {
	t.Parallel()
	p := calm(7, 3)
	p.lease = 2 * time.Second
	tell(t, p, func(s *story) {
		left := s.loseFourAndThenMisleadTwo()
		s.pass(25 * time.Minute)
		reboot(left[:2]...)
		s.pass(4 * censusTime)
		setClocks(0, left...)
		s.await("they know the time again", left[0].knowsTime)
	})
}

// keepAllOnThree leaves four nodes of seven with nothing, so that the root removes them once they are lost.
func (s *story) keepAllOnThree() (left, away []*node) {
	for _, n := range s.nodes {
		n.clock.steadyDrift = 1
	}
	s.settle()
	inRoot := func(n *node) bool { return s.latest.Ensemble(quorum.Root).View.Has(n.id) }
	left, away = s.nodesWhere(inRoot), s.nodesWhere(func(n *node) bool { return !inRoot(n) })
	s.move(0, left...)
	s.move(1, left...)
	s.pass(censusTime)
	return left, away
}

func (s *story) loseAndRemove(away []*node) {
	s.giveUpOn(away...)
	declareLost(s.leader(quorum.Root), away...)
	s.await("the lost nodes are removed", func() bool {
		return !slices.ContainsFunc(away, func(n *node) bool { return s.latest.Node(n.id).State != meta.Removed })
	})
}

func (s *story) requireTimeOffBy(by time.Duration, nodes []*node) {
	for _, n := range nodes {
		off := time.Duration(n.core.TimeOfDay()-s.timeOfDay())*time.Microsecond - by
		s.require(off.Abs() <= wallclock.MaxError, "%v is %v from the corrected clocks", n, off)
	}
}

func TestOutvotedClocksDoNotWinByTheRemovalOfTheOthers(t *testing.T) {
	t.Parallel()
	for _, by := range []time.Duration{-time.Hour, time.Hour} {
		p := calm(7, 3)
		p.lease = 2 * time.Second
		tell(t, p, func(s *story) {
			left, away := s.keepAllOnThree()
			setClocks(by, left[:2]...)
			s.pass(censusTime)
			s.require(s.holdFor(50*time.Minute), "the hold is refused")
			s.loseAndRemove(away)
			s.pass(25 * time.Minute)
			reboot(left[:2]...)
			s.pass(4 * censusTime)
			setClocks(0, left...)
			s.pass(2 * censusTime)
			s.requireTimeOffBy(0, left)
			s.require(!s.holdFor(time.Minute), "a second fan wins the seat")

			// The clocks have agreed with the carried time, so the next change of them all is a correction.
			s.anyTime = true
			setClocks(-time.Hour, left...)
			s.pass(2 * censusTime)
			s.requireTimeOffBy(-time.Hour, left)
		})
	}
}

// The power cut that destroys four nodes restarts the wrong two, so the last censuses of the whole fleet lack them.
func TestClocksStayOutvotedWhileTheyAreNotHeard(t *testing.T) {
	t.Parallel()
	tell(t, calm(7, 3), func(s *story) {
		left, away := s.keepAllOnThree()
		setClocks(time.Hour, left[:2]...)
		s.pass(censusTime)
		left[0].crash()
		left[1].crash()
		s.pass(censusTime)
		s.giveUpOn(away...)
		left[0].boot()
		left[1].boot()
		s.await("the root has a leader", func() bool { return s.leader(quorum.Root) != nil })
		s.loseAndRemove(away)
		s.pass(4 * censusTime)
	})
}

// Each of two clocks is outvoted in its turn, which is not to stop the correction once it has reached all four.
func TestACorrectionOfOneClockAfterAnotherIsFollowed(t *testing.T) {
	t.Parallel()
	tell(t, calm(4, 3), func(s *story) {
		s.settle()
		s.anyTime = true
		setClocks(time.Hour, s.nodes[0])
		s.pass(censusTime)
		s.nodes[0].crash()
		s.pass(censusTime)
		setClocks(time.Hour, s.nodes[1])
		s.pass(censusTime)
		setClocks(time.Hour, s.nodes...)
		s.nodes[0].boot()
		s.pass(2 * censusTime)
		s.requireTimeOffBy(time.Hour, s.nodes)
	})
}

// These clocks were never outvoted: they are set when the others have already gone.
func TestACorrectionOfTheRestIsFollowedAfterARemoval(t *testing.T) {
	t.Parallel()
	tell(t, calm(7, 3), func(s *story) {
		left, away := s.keepAllOnThree()
		s.giveUpOn(away...)
		s.anyTime = true
		setClocks(time.Hour, left...)
		s.loseAndRemove(away)
		s.pass(2 * censusTime)
		s.requireTimeOffBy(time.Hour, left)
	})
}

// The one node that has kept running is not heard when the other two start. Its own clock may be right or wrong.
func TestNodesThatRestartAfterARemovalRememberWhichClocksWereOutvoted(t *testing.T) {
	t.Parallel()
	for wrong := 2; wrong <= 3; wrong++ {
		for i := range 3 {
			tell(t, calm(7, 3), func(s *story) {
				left, away := s.keepAllOnThree()
				setClocks(time.Hour, left[:wrong]...)
				s.pass(censusTime)
				s.require(s.holdFor(50*time.Minute), "the hold is refused")
				s.loseAndRemove(away)
				s.pass(censusTime)
				silence := s.drop(apart(left[i]))
				reboot(left[(i+1)%3], left[(i+2)%3])
				s.pass(2 * censusTime)
				s.mend(silence)
				s.await("they have the time", func() bool { return s.count(ids(left...), (*node).knowsTime) == 3 })
				s.require(!s.holdFor(time.Minute), "a second fan wins the seat")
			})
		}
	}
}

func TestTheRestOfAFleetRestartsWithMostlyWrongClocks(t *testing.T) {
	t.Parallel()
	tell(t, calm(7, 3), func(s *story) {
		left := s.loseFourOfSeven()
		reboot(left...)
		s.pass(censusTime)
		setClocks(0, left...)
		s.await("they know the time again", func() bool { return s.count(ids(left...), (*node).knowsTime) == 3 })
		s.require(!s.holdFor(time.Minute), "a second fan wins the seat")
	})
}

// Nobody has kept running, and the disks are from before the loss. The one right clock was away when the others went wrong.
func TestOutvotedClocksDoNotWinByAPowerCutThatDestroysTheOthers(t *testing.T) {
	t.Parallel()
	for _, by := range []time.Duration{-time.Hour, time.Hour} {
		tell(t, calm(7, 3), func(s *story) {
			left, away := s.keepAllOnThree()
			left[2].crash()
			setClocks(by, left[:2]...)
			s.pass(censusTime)
			s.require(s.holdFor(50*time.Minute), "the hold is refused")
			s.giveUpOn(away...)
			reboot(left...)
			s.await("the root has a leader", func() bool { return s.leader(quorum.Root) != nil })
			s.loseAndRemove(away)
			s.pass(censusTime)
			reboot(left...)
			s.pass(censusTime)
			setClocks(0, left...)
			s.await("they know the time again", func() bool { return s.count(ids(left...), (*node).knowsTime) == 3 })
			s.require(!s.holdFor(time.Minute), "a second fan wins the seat")

			// The clocks have agreed, so any two of them are enough again.
			s.pass(censusTime)
			left[2].crash()
			reboot(left[:2]...)
			s.require(s.within(s.lease, left[0].knowsTime), "two right clocks of three do not find the time within a lease")
		})
	}
}

// The first node's disk names its own clock and the third's, which has been set right since. The second went wrong later.
func TestEveryDiskHasASayInWhichClocksWereOutvoted(t *testing.T) {
	t.Parallel()
	for i := range 3 {
		tell(t, calm(7, 3), func(s *story) {
			left, away := s.keepAllOnThree()
			first, second, third := left[i], left[(i+1)%3], left[(i+2)%3]
			setClocks(time.Hour, first, third)
			s.pass(censusTime)
			first.crash()
			setClocks(0, third)
			s.pass(censusTime)
			setClocks(time.Hour, second)
			s.pass(censusTime)
			s.require(s.holdFor(50*time.Minute), "the hold is refused")
			s.giveUpOn(away...)
			reboot(left...)
			s.await("the root has a leader", func() bool { return s.leader(quorum.Root) != nil })
			s.loseAndRemove(away)
			s.pass(censusTime)
			setClocks(0, left...)
			s.await("they know the time again", func() bool { return s.count(ids(left...), (*node).knowsTime) == 3 })
			s.require(!s.holdFor(time.Minute), "a second fan wins the seat")
		})
	}
}

// The first node's disk is from before the fleet's time was set back, so its list looks like the latest.
func TestAListFromBeforeACorrectionEndsNobodysDoubt(t *testing.T) {
	t.Parallel()
	for i := range 3 {
		tell(t, calm(7, 3), func(s *story) {
			left, away := s.keepAllOnThree()
			first, second, third := left[i], left[(i+1)%3], left[(i+2)%3]
			rest := append([]*node{second, third}, away...)
			s.anyTime = true
			setClocks(time.Hour, rest...)
			s.pass(4 * censusTime)
			first.crash()
			setClocks(0, rest...)
			s.pass(4 * censusTime)
			s.anyTime = false
			setClocks(time.Hour, second, third)
			s.pass(censusTime)
			s.require(s.holdFor(50*time.Minute), "the hold is refused")
			s.giveUpOn(away...)
			reboot(left...)
			s.await("the root has a leader", func() bool { return s.leader(quorum.Root) != nil })
			s.loseAndRemove(away)
			s.pass(censusTime)
			setClocks(0, left...)
			s.await("they know the time again", func() bool { return s.count(ids(left...), (*node).knowsTime) == 3 })
			s.require(!s.holdFor(time.Minute), "a second fan wins the seat")
		})
	}
}

// The first node's old list names three of the four that are lost. It gives cause for doubt once the fourth has gone, and none later.
func TestAnOldListOfOutvotedClocksDoesNotDisplaceANewOne(t *testing.T) {
	t.Parallel()
	for i := range 3 {
		tell(t, calm(7, 3), func(s *story) {
			left, away := s.keepAllOnThree()
			first, second, third := left[i], left[(i+1)%3], left[(i+2)%3]
			setClocks(time.Hour, away[1:]...)
			s.pass(censusTime)
			first.crash()
			setClocks(0, away...)
			s.pass(censusTime)
			setClocks(time.Hour, second, third)
			s.pass(censusTime)
			s.require(s.holdFor(50*time.Minute), "the hold is refused")
			for _, n := range away {
				n.crash()
			}
			reboot(left...)
			s.await("the root has a leader", func() bool { return s.leader(quorum.Root) != nil })
			for _, n := range away {
				s.loseAndRemove([]*node{n})
				s.pass(censusTime)
			}
			setClocks(0, left...)
			s.await("they know the time again", func() bool { return s.count(ids(left...), (*node).knowsTime) == 3 })
			s.require(!s.holdFor(time.Minute), "a second fan wins the seat")
		})
	}
}

// Only the third node's own list names both wrong clocks, and it is the last to start.
func TestABorrowedListOfOutvotedClocksOutlastsARestart(t *testing.T) {
	t.Parallel()
	tell(t, calm(7, 3), func(s *story) {
		left, away := s.keepAllOnThree()
		setClocks(time.Hour, left[0])
		s.pass(censusTime)
		left[0].crash()
		setClocks(time.Hour, left[1])
		s.pass(censusTime)
		s.giveUpOn(away...)
		reboot(left...)
		s.await("the root has a leader", func() bool { return s.leader(quorum.Root) != nil })
		s.loseAndRemove(away)
		s.giveUpOn(left[1])
		left[1] = s.joinWithClock(left[1].name, time.Hour)
		s.pass(4 * censusTime)
		left[2].crash()
		reboot(left[:2]...)
		s.pass(censusTime)
		reboot(left[2])
		setClocks(0, left...)
		s.await("they know the time again", func() bool { return s.count(ids(left...), (*node).knowsTime) == 3 })
	})
}

// The first node was paused while the others were outvoted. It still has bounds, and only their disks have the list.
func TestASurvivorThatWasPausedHeedsTheListsOfTheOthers(t *testing.T) {
	t.Parallel()
	tell(t, calm(7, 3), func(s *story) {
		left, away := s.keepAllOnThree()
		left[0].pause(censusTime)
		setClocks(time.Hour, left[1:]...)
		s.pass(censusTime - time.Second)
		s.giveUpOn(away...)
		s.anyTime = true
		reboot(left[1:]...)
		s.pass(2 * time.Second)
		s.await("the root has a leader", func() bool { return s.leader(quorum.Root) != nil })
		s.pass(5 * time.Second)
		s.loseAndRemove(away)
		var failure error
		s.within(2*censusTime, func() bool {
			failure = s.aheadOfTime(left[0])
			return failure != nil
		})
		s.require(failure == nil, "%v", failure)
		s.anyTime = false
		s.requireTimeOffBy(0, left)

		// The clocks have agreed with the carried time, so the list is gone, and a correction is followed.
		setClocks(0, left...)
		s.pass(2 * censusTime)
		s.anyTime = true
		setClocks(-time.Hour, left...)
		s.pass(2 * censusTime)
		s.requireTimeOffBy(-time.Hour, left)
	})
}

// Two nodes are left, and the second was down while the first was outvoted. It is half of the fleet, so it takes a tally before it hears of that.
func TestANodeThatNeverHeardOfAListDoesNotEraseIt(t *testing.T) {
	t.Parallel()
	tell(t, calm(5, 1), func(s *story) {
		left, away := s.keepAllOnThree()
		first, second := left[0], away[0]
		second.crash()
		setClocks(time.Hour, first)
		s.pass(censusTime)
		s.require(s.holdFor(50*time.Minute), "the hold is refused")
		s.loseAndRemove(away[1:])
		reboot(first)
		s.pass(censusTime)
		second.boot()
		s.await("the first knows the time", first.knowsTime)
		s.pass(censusTime)
		second.crash()
		s.pass(2 * censusTime)
		s.requireTimeOffBy(0, left)
		s.require(!s.holdFor(time.Minute), "a second fan wins the seat")
	})
}

// awayWithAnOldList removes four nodes while the first of the rest is down. Its disk names the other two, whose clocks have been set right.
func (s *story) awayWithAnOldList() (left []*node) {
	left, away := s.keepAllOnThree()
	setClocks(time.Hour, left[1:]...)
	s.pass(censusTime)
	left[0].crash()
	setClocks(0, left...)
	s.pass(censusTime)
	s.loseAndRemove(away)
	s.pass(censusTime)
	return left
}

// The other two have taken a census of the three, so a list that is half of those must be older.
// If the first is cut off for a while after it starts, they do not even borrow its list.
func TestAnOldListDoesNotStopACorrection(t *testing.T) {
	t.Parallel()
	for _, cutOff := range []time.Duration{0, censusTime} {
		tell(t, calm(7, 3), func(s *story) {
			left := s.awayWithAnOldList()
			s.anyTime = true
			silence := s.drop(apart(left[0]))
			left[0].boot()
			s.pass(cutOff)
			setClocks(-time.Hour, left...)
			s.pass(2 * time.Second)
			s.mend(silence)
			s.pass(2 * censusTime)
			s.requireTimeOffBy(-time.Hour, left)
		})
	}
}

// Two clocks of three are right. But nothing shows that the list which names them is the older one, and the third disagrees.
func TestKnownW5AnOldListMakesTheRestDoubtWithoutNeed(t *testing.T) {
	t.Parallel()
	tell(t, calm(7, 3), func(s *story) {
		left := s.awayWithAnOldList()
		left[1].crash()
		left[2].crash()
		setClocks(time.Hour, left[0])
		reboot(left[:2]...)
		s.pass(censusTime)
		reboot(left[2])
		var failure error
		if !s.within(4*censusTime, left[1].knowsTime) {
			failure = errors.New("a node does not find the time, though most clocks are right")
		}
		setClocks(0, left...)
		s.await("they know the time", func() bool { return s.count(ids(left...), (*node).knowsTime) == 3 })
		knownbug.Expect(t, "W5", failure)
	})
}

// Right clocks may be 100 ms apart, and so be listed as outvoted. The one node that was not listed is away.
func TestKnownW5AnOldListOfRightClocksMakesTheRestDoubt(t *testing.T) {
	t.Parallel()
	tell(t, calm(7, 3), func(s *story) {
		left, away := s.keepAllOnThree()
		setClocks(45*ms, left...)
		setClocks(-45*ms, away...)
		s.pass(2 * censusTime)
		away[0].crash()
		s.loseAndRemove(away[1:])
		s.pass(2 * censusTime)
		reboot(away[0])
		s.pass(3 * time.Second)
		away[0].crash()
		for _, n := range left {
			n.crash()
		}
		reboot(left...)
		var failure error
		if !s.within(4*censusTime, left[0].knowsTime) {
			failure = errors.New("a node does not find the time, though all clocks are right")
		}
		reboot(away[0])
		s.await("they know the time", func() bool { return s.count(ids(left...), (*node).knowsTime) == 3 })
		knownbug.Expect(t, "W5", failure)
	})
}

// With the one that is away, three clocks of six have been outvoted, which no list may say. The last two must be noted all the same.
func TestClocksAreNotedAsOutvotedWhileAnotherIsAway(t *testing.T) {
	t.Parallel()
	tell(t, calm(6, 3), func(s *story) {
		left, away := s.keepAllOnThree()
		setClocks(time.Hour, away[0])
		s.pass(censusTime)
		away[0].crash()
		s.pass(censusTime)
		setClocks(time.Hour, left[:2]...)
		s.pass(censusTime)
		s.require(s.holdFor(50*time.Minute), "the hold is refused")
		s.loseAndRemove(away)
		s.pass(2 * censusTime)
		s.require(!s.holdFor(time.Minute), "a second fan wins the seat")
	})
}

// The third clock was set right while its node was down, so the list names all three.
func TestClocksThatWereAllOutvotedMustAllAgree(t *testing.T) {
	t.Parallel()
	tell(t, calm(7, 3), func(s *story) {
		left, away := s.keepAllOnThree()
		setClocks(time.Hour, left...)
		s.pass(censusTime)
		s.require(s.holdFor(50*time.Minute), "the hold is refused")
		s.loseAndRemove(away)
		left[2].crash()
		setClocks(0, left[2])
		reboot(left...)
		s.pass(censusTime)
		setClocks(0, left...)
		s.await("they know the time again", func() bool { return s.count(ids(left...), (*node).knowsTime) == 3 })
		s.require(!s.holdFor(time.Minute), "a second fan wins the seat")
	})
}

// joinWithClock adds a node whose clock is off by so much.
func (s *story) joinWithClock(name string, by time.Duration) *node {
	n := s.newNode(name)
	n.clock.step = by
	s.join(n)
	s.await("it has joined", n.up)
	return n
}

func TestAMachineWithAnEmptyDiskHasTheClockThatWasOutvoted(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		tell(t, calm(7, 3), func(s *story) {
			left, away := s.keepAllOnThree()
			setClocks(time.Hour, left[:2]...)
			s.pass(censusTime)
			s.require(s.holdFor(50*time.Minute), "the hold is refused")
			s.loseAndRemove(away)
			s.giveUpOn(left[0])
			left[0] = s.joinWithClock(left[0].name, time.Hour)
			s.pass(4 * censusTime)
			if restart {
				reboot(left...)
				s.pass(censusTime)
			}
			setClocks(0, left...)
			s.await("they know the time", func() bool { return s.count(ids(left...), (*node).knowsTime) == 3 })
			s.require(!s.holdFor(time.Minute), "a second fan wins the seat")
		})
	}
}

// They see just what they would if the old time had been wrong, and the new machines had brought the right one.
func TestKnownW5NewMachinesShareTheWrongTimeOfTheRest(t *testing.T) {
	t.Parallel()
	tell(t, calm(7, 3), func(s *story) {
		left, away := s.keepAllOnThree()
		setClocks(time.Hour, left[:2]...)
		s.pass(censusTime)
		s.loseAndRemove(away)
		s.anyTime = true
		s.joinWithClock("eighth", time.Hour)
		s.joinWithClock("ninth", time.Hour)
		s.pass(2 * censusTime)
		knownbug.Expect(t, "W5", s.aheadOfTime(left[2]))
	})
}

// They see just what they would if their clocks had been set right during the restart, and must believe those.
func TestKnownW5AllClocksOfTheRestAreWrongAndAllRestart(t *testing.T) {
	t.Parallel()
	tell(t, calm(7, 3), func(s *story) {
		left, away := s.keepAllOnThree()
		setClocks(time.Hour, left...)
		s.pass(censusTime)
		s.loseAndRemove(away)
		s.anyTime = true
		reboot(left...)
		s.pass(censusTime)
		knownbug.Expect(t, "W5", s.aheadOfTime(left[2]))
	})
}

// No census of the whole fleet saw these clocks wrong. The survivors of a disaster, with one clock an hour behind, see the same.
func TestKnownW5ClocksGoWrongAfterTheLossAndTheRestRestart(t *testing.T) {
	t.Parallel()
	tell(t, calm(7, 3), func(s *story) {
		left := s.loseFourAndThenMisleadTwo()
		s.anyTime = true
		reboot(left...)
		s.pass(censusTime)
		knownbug.Expect(t, "W5", s.aheadOfTime(left[2]))
	})
}

func (s *story) aheadOfTime(n *node) error {
	if n.knowsTime() && time.Duration(n.core.TimeOfDay()-s.timeOfDay())*time.Microsecond > time.Minute {
		return errors.New("a node goes by a time that is an hour ahead")
	}
	return nil
}

// They see just what those of TestACorrectionOfTheRestIsFollowedAfterARemoval do.
func TestKnownW5ClocksGoWrongAfterTheLossAndTheLostAreRemoved(t *testing.T) {
	t.Parallel()
	tell(t, calm(7, 3), func(s *story) {
		left, away := s.keepAllOnThree()
		s.giveUpOn(away...)
		s.anyTime = true
		setClocks(time.Hour, left[:2]...)
		s.loseAndRemove(away)
		s.pass(2 * censusTime)
		var failure error
		if left[2].knowsTime() && time.Duration(left[2].core.TimeOfDay()-s.timeOfDay())*time.Microsecond > time.Minute {
			failure = errors.New("a node with a right clock goes by a time that is an hour ahead")
		}
		knownbug.Expect(t, "W5", failure)
	})
}

func TestTheSurvivorsOfMostOfTheFleetFindTheTime(t *testing.T) {
	t.Parallel()
	tell(t, calm(5, 5), func(s *story) {
		s.settle()
		left := s.nodes[:2]
		s.giveUpOn(s.nodes[2:]...)
		declareLost(left[0], s.nodes[2:]...)
		s.pass(s.lease)
		reboot(left...)
		s.await("they know the time", func() bool { return left[0].knowsTime() && left[1].knowsTime() })
		s.never(200, "they lose it", func() bool { return !left[0].core.Status().Clock.Known })
	})
}

// Only the root's own nodes hear of a move by gossip. One of them leads the ensemble, and tells its peers.
func TestARefoundedRootGoesOnFromTheViewsThatPeersHold(t *testing.T) {
	t.Parallel()
	for _, stranger := range []bool{false, true} {
		t.Run(fmt.Sprint("onto a node that no survivor knows: ", stranger), func(t *testing.T) {
			t.Parallel()
			tell(t, calm(10, 5), func(s *story) {
				s.settle()
				inRoot := func(n *node) bool { return s.latest.Ensemble(quorum.Root).View.Has(n.id) }
				doomed, rest := s.nodesWhere(inRoot), s.nodesWhere(func(n *node) bool { return !inRoot(n) })
				s.move(0, doomed[0], rest[0], rest[1], rest[2], rest[3])
				s.move(1, rest...)
				s.crown(doomed[0])
				noNews := s.drop(all(news, to(rest...)))
				incoming := rest[4]
				if stranger {
					incoming = s.newNode("stranger")
					s.order(root.Join(*incoming.record()))
					incoming.install(s.leader(quorum.Root).meta.Since(0))
					incoming.boot()
					doomed = append(doomed, incoming)
				}
				s.move(0, doomed[0], rest[0], rest[1], rest[2], incoming)
				held := s.view().Version
				s.await("the peers have the view", func() bool { return rest[0].peer(0).View.Version == held })
				s.await("it serves", func() bool { return s.leader(0) != nil })
				s.write(s.leader(0), 0)
				s.giveUpOn(doomed...)
				clear(s.wishes) // The root's last commands have gone with it.
				s.mend(noNews)
				declareLost(rest[0], doomed[:5]...)
				s.pass(s.leases(10))
				s.refoundRoot()
				s.recoverAndAudit()
				s.require(s.view().Version > held, "the root is at version %d, and the peers were at %d", s.view().Version, held)
				_, err := address.Parse(address.Of(s.latest.Node(incoming.id)).String())
				s.require(!stranger || err == nil, "no status that lists the node can be read: %v", err)
			})
		})
	}
}

// Most clocks are wrong, but not most of those of the nodes that are not lost.
func TestLostNodesWithWrongClocksMisleadNobody(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ left, right int }{{3, 2}, {1, 1}} {
		tell(t, calm(5, 5), func(s *story) {
			s.settle()
			lost := s.nodes[c.left:]
			for _, n := range lost {
				n.lost = true
			}
			declareLost(s.nodes[0], lost...)
			s.pass(censusTime)
			setClocks(time.Hour, s.nodes[c.right:]...)
			s.pass(4 * censusTime)
			s.require(s.allKnowTime(), "the time is given up")
		})
	}
}

// With the root gone, all revisions stay equal. Few start an exchange with a node that has no neighbours, and here nobody does.
func TestWordOfALossReachesANodeThatOnlyAsks(t *testing.T) {
	t.Parallel()
	tell(t, calm(6, 1), func(s *story) {
		s.settle()
		gone := s.root()
		loner := s.anyNode(func(n *node) bool { return n.core.Stats().Hosted == 0 })
		var askedAt time.Duration
		s.drop(all(news, func(p *packet, _ *ensemble.Message) bool {
			if p.from == loner {
				askedAt = s.now
			}
			return p.to == loner && s.now-askedAt > 2*ms
		}))
		gone.crash()
		s.pass(s.leases(4))
		for _, n := range s.nodesWhere(func(n *node) bool { return n.up() && n != loner }) {
			declareLost(n, gone)
		}
		s.require(s.within(10*time.Second, func() bool { return gone.knownLostTo(loner) }), "the node asks, and is not told")
	})
}
