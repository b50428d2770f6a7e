package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/lab/knownbug"
)

// Scripts about followers that are not fit to lead, but are the only ones that can repair a member.

// rebootBehind has the second of the cast miss a write, and reboot once the faults have been made.
func (s *story) rebootBehind(cast []*node, missed bulk, faults func()) {
	cast[1].crash()
	s.outcomeOf(missed)
	faults()
	s.powerCut(cast[1:2])
}

func TestAFollowerThatIsNotFitStandsInToRepairAMember(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]func(s *story, cast []*node){
		"all are full": func(s *story, cast []*node) {
			giveRoom(room.Full, cast[2:5]...)
			s.drop(all(large, between(cast[0], cast[1])))
		},
		"all are full, and the leader cannot hear the member": func(s *story, cast []*node) {
			giveRoom(room.Full, cast[2:5]...)
			s.drop(between(cast[0], cast[1]))
		},
		"those that are fit cannot reach it either": func(s *story, cast []*node) {
			giveRoom(room.Full, cast[4])
			s.drop(all(large, between(cast[1], cast[0], cast[2], cast[3])))
		},
		"all are draining, with nowhere to go": func(s *story, cast []*node) {
			s.setState(meta.Draining, cast[2:]...)
			s.drop(all(large, between(cast[0], cast[1])))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atDefaultLease(t, func(s *story, cast []*node) {
				s.rebootBehind(cast, largeWrite, func() { faults(s, cast) })
				s.require(s.within(10*time.Second, cast[1].peer(0).Proven), "the member is not proven")
				s.require(s.within(5*time.Second, func() bool { return s.leader(0) != nil && s.fitToLead(s.leader(0)) }), "the stand-in stays")
				giveRoom(room.Plenty, cast[2:5]...)
				s.setState(meta.Active, cast[2:]...)
			})
		})
	}
}

func (s *story) setState(to meta.NodeState, nodes ...*node) {
	s.order(func(state *meta.State) (records []meta.Record, _ error) {
		for _, n := range nodes {
			record := *state.Node(n.id)
			record.State = to
			records = append(records, &record)
		}
		return records, nil
	})
}

func (s *story) fitToLead(n *node) bool {
	return !n.core.Status().Full && s.latest.Node(n.id).State == meta.Active
}

// standIn waits until a full follower leads for the sake of a member whose repair takes many slow steps.
func (s *story) standIn(cast []*node) *node {
	step := 150 * ms
	s.rebootBehind(cast, bulk{first: 1 << 28, count: 3000, value: make([]byte, 2500)}, func() {
		giveRoom(room.Full, cast[2:5]...)
		s.drop(all(data, between(cast[0], cast[1])))
		s.delayBy(all(kind(ensemble.Pull), from(cast[1])), &step)
	})
	return s.successor(cast[0])
}

func TestAStandInLeadsUntilTheRepairHasEnded(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		heir, began := s.standIn(cast), s.now
		s.within(time.Minute, func() bool { return !heir.serves(0) })
		s.require(cast[1].peer(0).Proven(), "the stand-in has left before the member was proven")
		s.require(s.now-began > 3*time.Second, "the story needs a long repair")
		s.require(s.fitToLead(s.successor(heir)), "the lead has not gone back")
		giveRoom(room.Plenty, cast[2:5]...)
	})
}

func TestAStandInLeavesAtOnceIfItGetsWorseOrGetsNowhere(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change func(s *story, heir *node)
		within time.Duration
	}{
		"it is overfull":    {func(_ *story, heir *node) { giveRoom(room.Overfull, heir) }, 200 * ms},
		"it is stopping":    {func(_ *story, heir *node) { heir.core.Leave() }, 200 * ms},
		"the repair stalls": {func(s *story, heir *node) { s.drop(all(kind(ensemble.Pull), to(heir))) }, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atDefaultLease(t, func(s *story, cast []*node) {
				heir := s.standIn(cast)
				s.never(2, "the stand-in has left", func() bool { return !heir.serves(0) })
				c.change(s, heir)
				s.require(s.within(c.within, func() bool { return !heir.serves(0) }), "the stand-in stays")
				s.powerCut([]*node{heir})
				giveRoom(room.Plenty, cast[2:5]...)
			})
		})
	}
}

func TestNobodyStandsInWithoutNeedOrWhileStopping(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]func(s *story, cast []*node){
		"a follower that is fit gets through": func(s *story, cast []*node) {
			giveRoom(room.Full, cast[2:4]...)
			s.drop(all(large, between(cast[0], cast[1])))
		},
		"a follower that is fit hears the polls": func(s *story, cast []*node) {
			giveRoom(room.Full, cast[2:4]...)
			s.drop(between(cast[0], cast[1]))
		},
		"the fault is the member's": func(s *story, cast []*node) {
			giveRoom(room.Full, cast[2:5]...)
			s.drop(all(large, to(cast[1])))
		},
		"the followers are stopping": func(s *story, cast []*node) {
			for _, n := range cast[2:5] {
				n.core.Leave()
			}
			s.drop(between(cast[0], cast[1]))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atDefaultLease(t, func(s *story, cast []*node) {
				s.rebootBehind(cast, largeWrite, func() { faults(s, cast) })
				s.never(60, "a follower that is not fit leads", func() bool {
					n := s.leader(0)
					return n != nil && (!s.fitToLead(n) || n.core.Status().Leaving)
				})
				s.powerCut(s.nodesWhere(func(n *node) bool { return n.core.Status().Leaving }))
				giveRoom(room.Plenty, cast[2:5]...)
			})
		})
	}
}

// handoversIn writes for some time, and counts the leaderships that begin meanwhile.
func (s *story) handoversIn(d time.Duration, witness *node) uint64 {
	before := witness.peer(0).Promised.Number
	s.writeSmall(d, notYet)
	return uint64(witness.peer(0).Promised.Number - before)
}

// overProbeSize matches what is larger than a probe, and hugeWrite is such a write.
func overProbeSize(p *packet, _ *ensemble.Message) bool {
	return len(p.payload) > ensemble.MinProbeBytes+4000
}

var hugeWrite = bulk{count: 1, value: make([]byte, 2*ensemble.MinProbeBytes)}

// hugeSeals is a loss that no probe can show.
var hugeSeals = all(overProbeSize, anySeal)

// Every follower seems able to repair the member, and none is. Each may try, but the lead must then come to rest.
func TestTheLeadComesToRestIfNoHeirRepairsTheMemberEither(t *testing.T) {
	t.Parallel()
	for followers, level := range map[string]room.Level{"fit": room.Plenty, "full": room.Full} {
		t.Run(followers, func(t *testing.T) {
			t.Parallel()
			atDefaultLease(t, func(s *story, cast []*node) {
				s.rebootBehind(cast, hugeWrite, func() {
					giveRoom(level, cast[2:5]...)
					s.drop(all(overProbeSize, to(cast[1])))
				})
				first, later := s.handoversIn(30*time.Second, cast[0]), s.handoversIn(time.Minute, cast[0])
				s.require(!cast[1].peer(0).Proven(), "the story needs a member that stays behind")
				s.require(first <= 7 && later <= 1, "the lead moved %d times in 30 s, and %d times in the next minute", first, later)
				giveRoom(room.Plenty, cast[2:5]...)
			})
		})
	}
}

// Each follower has a second try, and no more.
func TestTheLeadComesToRestIfEvenLargeProbesMislead(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		s.rebootBehind(cast, hugeWrite, func() { s.drop(all(hugeSeals, to(cast[1]))) })
		first, later := s.handoversIn(45*time.Second, cast[0]), s.handoversIn(45*time.Second, cast[0])
		s.require(!cast[1].peer(0).Proven(), "the story needs a member that stays behind")
		s.require(first <= 14 && later <= 1, "the lead moved %d times in 45 s, and %d times in the next 45 s", first, later)
	})
}

func TestAnHeirThatFailedTriesAgainAfterAPauseOrAReboot(t *testing.T) {
	t.Parallel()
	failHeirsForAWhile(t, overProbeSize)
	failHeirsForAWhile(t, hugeSeals)
}

func failHeirsForAWhile(t *testing.T, loss filter) {
	t.Helper()
	for _, reboot := range []bool{false, true} {
		atDefaultLease(t, func(s *story, cast []*node) {
			s.drop(all(loss, from(cast[0], cast[2], cast[3]), to(cast[1])))
			lost := s.drop(all(loss, from(cast[4]), to(cast[1])))
			s.rebootBehind(cast, hugeWrite, func() { giveRoom(room.Full, cast[2:5]...) })
			s.require(!s.writeSmall(30*time.Second, cast[1].peer(0).Proven), "the story needs a member that stays behind")
			s.mend(lost)
			limit := 2 * time.Minute
			if reboot {
				s.powerCut(cast[1:2])
				limit = 30 * time.Second
			}
			s.require(s.writeSmall(limit, cast[1].peer(0).Proven), "the member is not proven")
			giveRoom(room.Plenty, cast[2:5]...)
		})
	}
}

// mendHeirsLinks has every follower fail to repair a member, and returns an error unless that is soon proven once their links are mended.
func mendHeirsLinks(t *testing.T, loss filter, lasts time.Duration) (failure error) {
	t.Helper()
	atDefaultLease(t, func(s *story, cast []*node) {
		s.drop(all(loss, from(cast[0]), to(cast[1])))
		lost := s.drop(all(loss, from(cast[2:5]...), to(cast[1])))
		s.rebootBehind(cast, hugeWrite, func() {})
		s.require(!s.writeSmall(lasts, cast[1].peer(0).Proven), "the story needs a member that stays behind")
		s.mend(lost)
		if !s.writeSmall(15*time.Second, cast[1].peer(0).Proven) {
			failure = errors.New("the member is not proven 15 s after every follower's link was mended")
		}
		s.require(s.writeSmall(2*time.Minute, cast[1].peer(0).Proven), "the member is never proven")
	})
	return failure
}

func TestAnHeirThatFailedTriesAgainOnceItsLinkCarriesWhatItLost(t *testing.T) {
	t.Parallel()
	for _, lasts := range []time.Duration{30 * time.Second, 2 * time.Minute} {
		if err := mendHeirsLinks(t, overProbeSize, lasts); err != nil {
			t.Errorf("after a fault of %v, %v", lasts, err)
		}
	}
}

// It cannot know that its link has been mended, since its probes of every size got through before too.
func TestKnownS3AMemberWaitsOutThePauseOfAnHeirThatFailed(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "S3", mendHeirsLinks(t, hugeSeals, 45*time.Second))
}
