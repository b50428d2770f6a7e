package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/internal/protocol/wallclock"
)

// Scripts about the time of day. After every step of every node, checkTime holds the time that it
// tells against the true one, so most of these need only set the trap.

// censusTime is long enough for a small fleet to count its clocks without a hurry.
const censusTime = 15 * time.Second

func (n *node) knowsTime() bool { return n.up() && n.core.TimeOfDay() != 0 }

func (s *story) allKnowTime() bool {
	return !slices.ContainsFunc(s.nodes, func(n *node) bool { return !n.knowsTime() })
}

// apart picks the packets between some nodes and the rest.
func apart(side ...*node) filter {
	return func(p *packet, m *ensemble.Message) bool { return from(side...)(p, m) != to(side...)(p, m) }
}

func setClocks(step time.Duration, nodes ...*node) {
	for _, n := range nodes {
		n.clock.step = step
	}
}

func reboot(nodes ...*node) {
	for _, n := range nodes {
		n.crash()
		n.clock.reboot()
	}
	for _, n := range nodes {
		n.boot()
	}
}

// holdFor asks the leader for a hold on key 0, and reports whether it was won.
func (s *story) holdFor(ttl time.Duration) bool { return s.holdWith(duration, ttl) }

// holdUntil is holdFor with a time of day, which is so far ahead.
func (s *story) holdUntil(ttl time.Duration) bool { return s.holdWith(date, ttl) }

func (s *story) holdWith(timer timerKind, ttl time.Duration) bool {
	s.await("there is a leader", func() bool { return s.leader(0) != nil })
	r := s.newRequest(s.leader(0), 0, hold, 0)
	r.expect[0] = 0
	r.timer, r.ttl = timer, ttl
	s.send(r, 0, 0)
	s.await("the hold is answered", func() bool { return r.ended != 0 })
	return r.done() && r.wrote && r.left[0] == r.version
}

// Three such nodes of ten once ended a hold of ten minutes after 3.5 s, and a second fan won the seat.
func TestWrongClocksCutOffTogether(t *testing.T) {
	t.Parallel()
	ways := map[string]func(s *story, wrong []*node, by time.Duration){
		"stepped": func(_ *story, wrong []*node, by time.Duration) { setClocks(by, wrong...) },
		"from boot": func(s *story, wrong []*node, by time.Duration) {
			setClocks(by, wrong...)
			reboot(s.nodes...)
			s.pass(s.leases(10))
			// Five wrong clocks leave no right one to spare, and a node without peers is asked only once somebody draws it as a contact.
			s.await("the time is found", func() bool { return len(wrong) < 5 || s.allKnowTime() })
		},
		"creeping": func(s *story, wrong []*node, by time.Duration) {
			for i := range time.Duration(500) {
				setClocks(i*4*time.Millisecond*(by/by.Abs()), wrong...)
				s.pass(s.lease / 10)
			}
		},
	}
	for way, mislead := range ways {
		for _, count := range []int{3, 5} {
			for _, by := range []time.Duration{-time.Hour, time.Hour} {
				t.Run(fmt.Sprint(count, " ", way, " ", by), func(t *testing.T) {
					t.Parallel()
					tell(t, calm(11, 5), func(s *story) {
						s.settle()
						var wrong []*node
						for _, id := range s.view().Old[:count] {
							wrong = append(wrong, s.node(id))
						}
						mislead(s, wrong, by)
						cut := s.drop(apart(wrong...))
						s.pass(censusTime)
						s.require(wrong[0].core.Status().Clock.SystemError/by >= 0, "the error has the wrong sign")
						s.require(wrong[0].core.Status().Clock.SystemError != 0, "the wrong clock is not noticed")
						s.require(s.holdUntil(10*time.Minute), "a quorum with wrong clocks grants no hold")
						s.require(!s.holdUntil(time.Minute), "a second fan wins the seat in the partition")

						reboot(wrong...)
						s.never(30, "a minority knows the time by itself", func() bool { return slices.ContainsFunc(wrong, (*node).knowsTime) })
						s.mend(cut)
						s.require(s.within(s.lease, s.allKnowTime), "the time does not come back within a lease")
						s.pass(s.leases(10))
						s.require(!s.holdUntil(time.Minute), "a second fan wins the seat after the partition")
						setClocks(0, wrong...)
						s.recoverAndAudit()
					})
				})
			}
		}
	}
}

// Two wrong clocks are most of the three nodes that make a quorum. When that was enough, they stamped
// holds an hour short, and a seat was sold twice.
func TestTwoWrongClocksCannotOutvoteTheThirdOfAQuorum(t *testing.T) {
	t.Parallel()
	for _, by := range []time.Duration{-time.Hour, time.Hour} {
		tell(t, calm(5, 5), func(s *story) {
			s.settle()
			cuts := []*cut{s.drop(apart(s.nodes[3])), s.drop(apart(s.nodes[4]))}
			s.pass(censusTime)
			setClocks(by, s.nodes[:2]...)
			s.pass(2 * censusTime)
			s.require(s.holdUntil(10*time.Minute), "the quorum grants no hold")
			for _, c := range cuts {
				s.mend(c)
			}
			s.pass(2 * censusTime)
			s.require(!s.holdUntil(time.Minute), "a second fan wins the seat")
			setClocks(0, s.nodes...)
			s.recoverAndAudit()
		})
	}
}

func TestAWrongClockGoesOnLeading(t *testing.T) {
	t.Parallel()
	tell(t, calm(3, 3), func(s *story) {
		s.settle()
		leader := s.leader(0)
		setClocks(time.Hour, leader)
		s.never(100, "it stops", func() bool { return !leader.serves(0) || !leader.knowsTime() })
	})
}

func TestARestartedNodeGetsTheTimeFromAnyOther(t *testing.T) {
	t.Parallel()
	tell(t, calm(9, 3), func(s *story) {
		s.settle()
		a, b := s.node(s.view().Old[0]), s.node(s.view().Old[1])
		s.drop(apart(a, b))
		s.pass(censusTime)
		setClocks(-time.Hour, a, b)
		reboot(a)
		s.require(s.within(s.lease, a.knowsTime), "it does not have the time within a lease")
	})
}

func TestHalfOfTheFleetFindsTheTimeAfterAPowerCut(t *testing.T) {
	t.Parallel()
	tell(t, calm(6, 3), func(s *story) {
		s.settle()
		for _, n := range s.nodes {
			n.crash()
		}
		reboot(s.nodes[:2]...)
		s.never(20, "a third of the fleet knows the time", s.nodes[0].knowsTime)
		s.nodes[2].boot()
		s.await("they know the time", func() bool { return s.count(ids(s.nodes...), (*node).knowsTime) == 3 })
	})
}

// At no instant are more than two of the five clocks wrong, but three are seen to be.
func TestMinoritiesThatAreWrongInTurnMakeNoMajority(t *testing.T) {
	t.Parallel()
	tell(t, calm(5, 5), func(s *story) {
		s.settle()
		a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
		for _, n := range s.nodes {
			n.crash()
		}
		setClocks(time.Hour, a, b)
		reboot(a, b)
		s.pass(s.leases(5))
		a.crash()
		setClocks(0, a)
		setClocks(time.Hour, c)
		c.boot()
		s.never(40, "two nodes of five know the time", c.knowsTime)
	})
}

func TestAnAnswerThatWasHeldUpTellsNoOldTime(t *testing.T) {
	t.Parallel()
	tell(t, calm(3, 3), func(s *story) {
		s.settle()
		n := s.nodes[0]
		held := s.hold(to(n))
		reboot(n)
		s.pass(s.lease)
		mute := s.drop(from(n))
		s.pass(s.leases(10))
		s.mend(held)
		s.never(2, "it goes by old answers", n.knowsTime)
		s.mend(mute)
		s.await("it knows the time", n.knowsTime)
	})
}

// The node's metadata is from when it was half of the fleet, and so enough by itself.
func TestMetadataOfASmallerFleetMisleadsNobody(t *testing.T) {
	t.Parallel()
	tell(t, calm(2, 1), func(s *story) {
		s.settle()
		stale := s.anyNode(func(n *node) bool { return n != s.root() })
		s.move(0, s.root())
		s.move(1, s.root())
		s.settle()
		noNews := s.drop(all(to(stale), news))
		for i := range 3 {
			joiner := s.newNode(fmt.Sprint("joiner", i))
			s.order(root.Join(*joiner.record()))
			joiner.install(s.root().meta.Since(0))
			joiner.boot()
		}
		s.move(0, stale, s.nodes[2], s.nodes[3])

		// Alone it cannot know better, but nor can it have a lease.
		believeOwnClock := func() *cut {
			s.anyTime = true
			noBeats := s.drop(all(to(stale), heartbeats))
			s.await("it believes its own clock", stale.knowsTime)
			return noBeats
		}
		setClocks(time.Hour, stale)
		reboot(stale)
		s.mend(believeOwnClock())
		s.await("a heartbeat tells it of the larger fleet", func() bool { return !stale.knowsTime() })
		s.anyTime = false
		s.pass(s.leases(10))

		// This time the metadata comes before any heartbeat.
		noBeats := believeOwnClock()
		s.mend(noNews)
		s.await("it learns of the larger fleet", func() bool { return len(stale.core.Timekeepers()) > 2 })
		s.anyTime = false
		s.pass(s.leases(10))
		s.mend(noBeats)
		s.await("all know the time", s.allKnowTime)
		s.pass(censusTime)
	})
}

func TestTheTimeIsCarriedUntilDriftHasUsedUpTheError(t *testing.T) {
	t.Parallel()
	p := calm(5, 1)
	p.lease = 5 * time.Second
	tell(t, p, func(s *story) {
		s.settle()
		// One steady clock is as fast as it may be, and the other as slow.
		for _, n := range s.nodes[:2] {
			s.drop(apart(n))
		}
		lost := func() bool { return !s.nodes[0].core.Status().Clock.Known || !s.nodes[1].core.Status().Clock.Known }
		s.require(!s.within(14*time.Minute, lost), "the time is given up too soon")
		s.pass(10 * time.Minute)
		s.require(lost(), "the time is never given up")
	})
}

func TestTheTimeIsKeptWithoutTheRoot(t *testing.T) {
	t.Parallel()
	p := calm(5, 1)
	p.lease = 5 * time.Second
	tell(t, p, func(s *story) {
		s.settle()
		other := s.anyNode(func(n *node) bool { return !s.latest.Ensemble(quorum.Root).View.Has(n.id) })
		s.move(0, other)
		s.root().crash()
		s.pass(20 * time.Minute)
		s.require(other.knowsTime(), "the time is given up")
		s.requireLate(s.timeHold(time.Minute, func() {}), 0, 30*ms)
	})
}

// The time that the node tells must be corrected again and again.
func TestCorrectionsOfASlewedClockShortenNoHold(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		cast[0].clock.setDrift(-maxDrift)
		for range 40 {
			s.holdFor(s.lease)
			for range 50 {
				s.pass(s.lease / 40)
				s.call(cast[0], 0, get, 0)
			}
		}
		cast[0].clock.setDrift(0)
	})
}

func TestACorrectionOfMostClocksIsFollowed(t *testing.T) {
	t.Parallel()
	for _, by := range []time.Duration{-time.Hour, time.Hour} {
		tell(t, calm(5, 3), func(s *story) {
			s.settle()
			s.pass(censusTime)
			setClocks(by, s.nodes...)
			s.pass(3 * time.Second)
			setClocks(0, s.nodes...)
			s.pass(censusTime) // A mistake as short as that is not followed.

			s.anyTime = true
			setClocks(by, s.nodes[:4]...)
			s.pass(2 * censusTime)
			for _, n := range s.nodes {
				off := time.Duration(n.core.TimeOfDay()-s.timeOfDay())*time.Microsecond - by
				s.require(off.Abs() <= wallclock.MaxError, "%v is %v from the corrected clocks", n, off)
			}
		})
	}
}

// The middle one of such clocks was once believed, and ended dates early.
func TestScatteredClocksTellNoTime(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	for _, days := range [][]time.Duration{{0, -300, 30, 100, 365}, {0, -300, 30, 30, 365}} {
		p := calm(5, 1)
		p.lease = 5 * time.Second
		tell(t, p, func(s *story) {
			s.settle()
			for i, n := range s.nodes {
				setClocks(days[i]*day, n)
			}
			s.pass(2 * censusTime)
			s.require(s.allKnowTime(), "the time is not carried")
			reboot(s.nodes...)
			s.never(10, "the time is known", func() bool { return slices.ContainsFunc(s.nodes, (*node).knowsTime) })
			setClocks(0, s.nodes...)
			s.await("the time comes back", s.allKnowTime)
		})
	}
}

// All five peers are back after a power cut, but most of the fleet is not, so nobody knows the time.
func TestARequestThatNeedsTheTimeHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	tell(t, calm(11, 1), func(s *story) {
		s.settle()
		peers := append(s.nodesWhere(func(n *node) bool { return n != s.root() })[:4], s.root())
		s.move(0, peers...)
		s.powerCut(s.nodes, s.nodesWhere(func(n *node) bool { return !ids(peers...).Has(n.id) })...)
		leader := s.awaitLeader()
		s.require(s.holdUntil(time.Minute), "the key is not set")
		refused := s.start(leader, get, 0)
		s.pass(time.Millisecond)
		read := s.call(leader, 0, get, 1)
		s.require(refused.outcome == kv.Electing, "the read of a key with a date is %s", outcomeNames[refused.outcome])
		s.require(read.done() && read.endedAt == read.beganAt, "a read waits %v behind it", read.endedAt-read.beganAt)
	})
}
