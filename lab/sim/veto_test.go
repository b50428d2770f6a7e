package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/lab/knownbug"
)

// These stories are of --resume-with-majority, and of the veto by which neighbours show that a disk is old.

// majorityLeases is how long a majority waits for the rest.
const majorityLeases = 16

func withMajority() params {
	p := calm(6, 1)
	p.withMajority = true
	return p
}

// sellOnThree has only the first three of the cast save a sale, and returns what takes the given nodes back to before it.
// Whoever hears those nodes meanwhile is a witness.
func (s *story) sellOnThree(cast []*node, unlucky ...*node) (takeBack func()) {
	var syncs []int
	for _, n := range unlucky {
		syncs = append(syncs, len(n.disk.synced))
	}
	missed := s.drop(all(messages, to(cast[3:]...)))
	s.write(cast[0], 0)
	s.pass(s.leases(4))
	return func() {
		for i, n := range unlucky {
			old := n.disk.asOf(syncs[i])
			n.disk, n.witnesses = old, s.witnessesOf(n, old)
			n.clock.saving.diskSwapped = true
			for i := range n.peers {
				n.peers[i].rolledBack = true
			}
		}
		s.mend(missed)
	}
}

func bootAll(nodes ...*node) {
	for _, n := range nodes {
		n.boot()
	}
}

func TestAMajorityResumesAfterAPowerCut(t *testing.T) {
	t.Parallel()
	onStageWith(t, withMajority(), 5, func(s *story, cast []*node) {
		takeBack := s.sellOnThree(cast)
		s.powerCut(cast, cast[:3]...)
		takeBack()
		s.never(3*majorityLeases, "two peers serve", s.served)
		cast[2].boot()
		s.never(majorityLeases-1, "it does not wait for the rest", s.served)
		s.require(s.within(s.leases(6), s.served), "a majority does not resume")
		s.write(s.leader(0), 1)
	})
}

func TestAnOldDiskIsVetoed(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(s *story, old *node, others []*node){
		"at once": func(*story, *node, []*node) {},
		"after a second power cut": func(s *story, old *node, others []*node) {
			bootAll(old, others[0], others[1])
			s.pass(s.leases(6))
			s.require(old.core.Status().OldDisk, "the node does not say that its disk is old")
			s.powerCut(append(others, old), append(others, old)...)
		},
		"though its neighbours heard it first, and it did not hear them": func(s *story, old *node, others []*node) {
			deaf := s.drop(to(old))
			bootAll(old, others[0], others[1])
			s.pass(s.leases(6))
			s.powerCut(append(others, old), append(others, old)...)
			s.mend(deaf)
		},
		"though it has since run more often than its neighbours saw": func(s *story, old *node, _ []*node) {
			alone := s.drop(touching(old))
			for range 40 {
				old.boot()
				s.pass(s.leases(2))
				old.crash()
			}
			s.mend(alone)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onStageWith(t, withMajority(), 5, func(s *story, cast []*node) {
				old := cast[2]
				takeBack := s.sellOnThree(cast, old)
				s.powerCut(cast, cast...)
				takeBack()
				s.drop(all(heartbeats, between(s.root(), old)))
				before(s, old, slices.Clone(cast[3:]))
				bootAll(cast[2:]...)
				s.never(3*majorityLeases, "an old disk completes a majority", s.served)
				cast[1].boot()
				s.awaitLeader()
			})
		})
	}
}

// C starts again and again, while E is dark and D may be.
func TestAGoodDiskIsTrustedHoweverOftenItHasStarted(t *testing.T) {
	t.Parallel()
	for _, dark := range []int{3, 4} {
		onStageWith(t, withMajority(), 5, func(s *story, cast []*node) {
			c := cast[2]
			s.pass(s.leases(4))
			s.powerCut(cast, append(slices.Clone(cast[dark:]), cast[0], cast[1], c)...)
			for range 40 {
				c.boot()
				s.pass(s.leases(3))
				c.crash()
			}
			bootAll(cast[2:]...)
			s.require(s.within(s.leases(majorityLeases+6), s.served), "a majority does not resume")
		})
	}
}

func TestADiskThatHasCaughtUpIsTrustedAgain(t *testing.T) {
	t.Parallel()
	onStageWith(t, withMajority(), 5, func(s *story, cast []*node) {
		old := cast[2]
		takeBack := s.sellOnThree(cast, old)
		old.crash()
		takeBack()
		old.boot()
		s.await("it knows that its disk is old", func() bool { return old.core.Status().OldDisk })
		s.await("it has caught up", func() bool { return !old.core.Status().OldDisk })
		s.pass(s.lease)
		s.powerCut(cast, cast[0], cast[1])
		s.require(s.within(s.leases(majorityLeases+6), s.served), "a majority does not resume")
	})
}

// Only D has heard how far C got. Both vote for E, but cannot hear each other.
func TestAVoterThatCannotBeHeardKeepsItsVeto(t *testing.T) {
	t.Parallel()
	onStageWith(t, withMajority(), 5, func(s *story, cast []*node) {
		c, d, e := cast[2], cast[3], cast[4]
		unseen := s.drop(between(c, e, s.root()))
		takeBack := s.sellOnThree(cast, c)
		s.powerCut(cast, cast...)
		takeBack()
		s.mend(unseen)
		s.drop(between(c, d))
		bootAll(c, d, e)
		s.never(3*majorityLeases, "an old disk completes a majority", s.served)
	})
}

// No peer reaches all the others, but A, B and C reach each other.
func TestAMajorityResumesBesidePeersWithBadLinks(t *testing.T) {
	t.Parallel()
	onStageWith(t, withMajority(), 5, func(s *story, cast []*node) {
		s.drop(between(cast[3], cast[0], cast[1]))
		s.drop(between(cast[4], cast[2]))
		s.powerCut(cast)
		s.require(s.within(s.leases(majorityLeases+12), s.served), "a majority does not resume")
	})
}

func TestTwoOldDisksThatAreNoticedDoNotResumeWithoutAPeer(t *testing.T) {
	t.Parallel()
	onStageWith(t, withResume(5), 5, func(s *story, cast []*node) {
		takeBack := s.sellOnThree(cast, cast[1], cast[2])
		s.powerCut(cast, cast...)
		takeBack()
		// The other checks take two old disks to be beyond this setting.
		s.ledger(0).forgiven = true
		bootAll(cast[1:]...)
		s.never(3*resumeLeases, "two old disks resume without the sale", s.served)
	})
}

func TestOneVoterThatKnowsAMajorityIsNotEnoughStopsIt(t *testing.T) {
	t.Parallel()
	onStageWith(t, withMajority(), 5, func(s *story, cast []*node) {
		s.drop(all(news, to(cast[3:]...)))
		s.order(root.SetResumeWithMajority(false))
		s.await("C has heard", func() bool { return !cast[2].core.Meta().Cluster.ResumeWithMajority })
		s.powerCut(cast, cast[0], cast[1])
		s.never(3*majorityLeases, "it resumes against the word of one voter", s.served)
	})
}

func TestIdleNeighboursDoNotKeepEachOtherSaving(t *testing.T) {
	t.Parallel()
	onStage(t, 5, 5, func(s *story, cast []*node) {
		s.pass(s.leases(6))
		syncs := len(cast[1].disk.synced)
		s.never(20, "an idle node saves", func() bool { return len(cast[1].disk.synced) > syncs })
	})
}

// This is the price of the setting. D and E heard nothing of C while it saved the sale.
func TestLimitAMajorityWithAnOldDiskThatNobodyNoticesLosesASale(t *testing.T) {
	t.Parallel()
	var failure error
	tell(t, withMajority(), func(s *story) {
		s.settle()
		cast := s.nodesWhere(func(n *node) bool { return n != s.root() })
		s.move(0, cast...)
		s.move(1, cast...)
		s.crown(cast[0])
		s.pass(s.leases(6))
		unseen := s.drop(between(cast[2], cast[3], cast[4], s.root()))
		syncs := len(cast[2].disk.synced)
		missed := s.drop(all(messages, to(cast[3:]...)))
		s.write(cast[0], 0)
		s.powerCut(cast, cast...)
		s.mend(unseen)
		s.mend(missed)
		bootAll(cast[3:]...)
		s.goBack(cast[2], syncs)
		if s.within(s.leases(3*majorityLeases), s.served) {
			if _, sold := s.leader(0).peer(0).Keys.Get(keyName(0)); !sold {
				failure = errors.New("the ensemble serves, and the sold seat is free")
			}
		}
	})
	knownbug.Limit(t, failure)
}

// restartAll takes some nodes through power cuts, after each of which they serve.
func (s *story) restartAll(times int, nodes []*node) {
	for range times {
		s.powerCut(nodes)
		s.settle()
	}
}

// The old disk names runs of its neighbours that those have long forgotten.
func TestAnOldDiskCondemnsNoGoodOne(t *testing.T) {
	t.Parallel()
	for _, p := range []params{withResume(5), withMajority()} {
		onStageWith(t, p, 5, func(s *story, cast []*node) {
			s.restartAll(2, cast)
			s.pass(s.leases(4))
			takeBack := s.sellOnThree(cast, cast[0])
			s.cuts = nil
			s.restartAll(12, cast)
			s.powerCut(cast, cast...)
			takeBack()
			bootAll(cast[:4]...)
			s.require(s.within(s.leases(majorityLeases+6), s.served), "three good disks do not resume")
		})
	}
}

// A new neighbour hears C, and C does not hear of that until it has forgotten the run.
func TestANodeIsNotBlamedForARunThatItDidNotKnowWasSeen(t *testing.T) {
	t.Parallel()
	onStage(t, 4, 3, func(s *story, cast []*node) {
		stranger := cast[3]
		deaf := s.drop(all(heartbeats, from(stranger), to(cast[2])))
		s.move(1, cast[2], cast[1], stranger)
		s.pass(s.leases(4))
		apart := s.drop(between(stranger, cast[2]))
		s.mend(deaf)
		for range 12 {
			s.powerCut(cast[2:3])
			s.pass(s.leases(6))
		}
		s.mend(apart)
	})
}

// D has saved a run of C, but the last heartbeat that C gets from it is an earlier one.
func TestANodeKeepsARunThatANeighbourHasNotYetNamed(t *testing.T) {
	t.Parallel()
	onStage(t, 5, 5, func(s *story, cast []*node) {
		c, d := cast[2], cast[3]
		restart := func() { s.powerCut(cast[2:3]) }
		s.drop(between(c, s.root()))
		restart()
		s.pass(s.leases(8))
		before := c.disk.asOf(len(c.disk.synced))
		restart()
		beats := s.tap(all(heartbeats, from(d), to(c)))
		for !s.witnessesOf(c, before).Has(d.id) {
			saved := len(d.disk.synced)
			s.await("D saves", func() bool { return len(d.disk.synced) > saved })
		}
		earlier := slices.Clone(*beats)
		restart()
		s.replay(earlier)
		s.pass(time.Microsecond)
		s.drop(between(c, d))
		s.pass(s.leases(2))
		for range 12 {
			restart()
			s.pass(s.leases(6))
		}
	})
}

// The neighbours hear C before they have ticked, and are then cut off from it.
func TestAFirstHeartbeatHasItsSendersEvidence(t *testing.T) {
	t.Parallel()
	onStageWith(t, withMajority(), 5, func(s *story, cast []*node) {
		old := cast[2]
		takeBack := s.sellOnThree(cast, old)
		s.powerCut(cast, cast...)
		takeBack()
		s.drop(all(heartbeats, between(s.root(), old)))
		bootAll(cast[2:]...)
		cast[3].jam(s.leases(4))
		cast[4].jam(s.leases(4))
		s.pass(s.leases(2))
		s.require(old.core.Lineage().Heard(cast[3].id), "the story needs heartbeats")
		s.require(old.core.Status().OldDisk, "a neighbour has had its say without its evidence")
	})
}

// takeMostBack leaves a sale on none of five disks. The three that had it are known to be old. It returns their good ones.
func (s *story) takeMostBack(cast []*node) (good []disk) {
	takeBack := s.sellOnThree(cast, cast[:3]...)
	s.powerCut(cast, cast...)
	for _, n := range cast[:3] {
		good = append(good, n.disk)
	}
	takeBack()
	s.ledger(0).forgiven, s.ledger(1).forgiven = true, true
	bootAll(cast...)
	s.never(40, "disks that are known to be old elect a leader", s.served)
	return good
}

func TestOldDisksElectNobodyUntilTheirDataIsGivenUp(t *testing.T) {
	t.Parallel()
	onStage(t, 5, 5, func(s *story, cast []*node) {
		s.takeMostBack(cast)
		s.order(root.Census{OldDisks: ids(cast[:3]...)}.AcceptLoss([]quorum.EnsembleID{0, 1}, s.second()))
		s.await("it is founded again", func() bool { return s.view().Generation > 0 && !s.view().Founding() })
		s.require(s.latest.Ensemble(0).Closed, "the ensemble is open")
		s.order(root.Open(s.latest.Generation()))
		s.await("the disks count as good", func() bool {
			return !slices.ContainsFunc(cast, func(n *node) bool { return n.core.Status().OldDisk })
		})
	})
}

func TestGoodDisksThatArePutBackAfterOldOnesLoseNothing(t *testing.T) {
	t.Parallel()
	onStage(t, 5, 5, func(s *story, cast []*node) {
		good := s.takeMostBack(cast)
		s.powerCut(cast[:3], cast...)
		for i, d := range good {
			cast[i].disk = d
		}
		s.ledger(0).forgiven, s.ledger(1).forgiven = false, false
		bootAll(cast...)
		s.awaitLeader()
	})
}

// Any election that goes on without a peer would otherwise miss the sale.
func TestAnOriginalThatLacksWhatItsCopyHasServedCountsAsOld(t *testing.T) {
	t.Parallel()
	onStage(t, 5, 5, func(s *story, cast []*node) {
		c := cast[2]
		takeBack := s.sellOnThree(cast, c)
		c.crash()
		original := c.disk
		takeBack()
		s.drop(all(to(c), func(_ *packet, m *ensemble.Message) bool { return isOf(m, 1) }))
		c.boot()
		s.await("it is proven", func() bool { return c.peer(0).Proven() })
		s.pass(s.leases(4))
		s.require(c.core.Status().OldDisk, "the story needs a copy that has not caught up")
		takeBack = s.sellOnThree(cast, c)
		c.crash()
		takeBack()
		c.disk = original
		c.boot()
		s.await("the original counts as old", func() bool { return c.core.Status().OldDisk })
	})
}

// C's copy has not caught up in the other ensemble, and saves a sale. Its original is then put back.
func TestAMajorityDoesNotTrustAnOriginalThatLacksWhatItsCopyHasServed(t *testing.T) {
	t.Parallel()
	onStageWith(t, withMajority(), 5, func(s *story, cast []*node) {
		c := cast[2]
		takeBack := s.sellOnThree(cast, c)
		c.crash()
		original := c.disk
		takeBack()
		behind := s.drop(all(to(c), func(_ *packet, m *ensemble.Message) bool { return isOf(m, 1) }))
		c.boot()
		s.await("it is proven", func() bool { return c.peer(0).Proven() })
		s.pass(s.leases(4))
		takeBack = s.sellOnThree(cast, c)
		s.powerCut(cast, cast...)
		takeBack()
		s.mend(behind)
		c.disk = original
		bootAll(cast[2:]...)
		s.never(3*majorityLeases, "an old disk completes a majority", s.served)
	})
}

// A move from C to N has ended, and only A and N know. Their disks go back to before that, and before a sale.
func TestOldDisksDoNotPassAnEndedMoveOffAsUnfinished(t *testing.T) {
	t.Parallel()
	onStage(t, 4, 3, func(s *story, cast []*node) {
		a, b, c, n := cast[0], cast[1], cast[2], cast[3]
		report := s.hold(all(reports, from(a)))
		s.order(moveTo(0, ids(a, b, n)))
		s.pass(s.leases(4))
		syncs := []int{len(a.disk.synced), len(n.disk.synced)}
		s.drop(all(news, to(b, c)))
		missed := s.drop(all(messages, to(b, c)))
		s.mend(report)
		s.await("the move has ended", func() bool { return !a.peer(0).View.Changing() && a.serves(0) })
		s.write(a, 0)
		s.pass(s.leases(4))
		s.powerCut(cast, a, n)
		s.drop(news)
		s.mend(missed)
		good := []disk{a.disk, n.disk}
		s.goBack(a, syncs[0])
		s.goBack(n, syncs[1])
		s.never(40, "the ensemble serves without the sale", s.served)
		s.powerCut(cast, cast...)
		a.disk, n.disk = good[0], good[1]
	})
}

// C has been proven in one ensemble and not in the other, so its disk still counts as old.
func TestAPeerThatHasBeenProvenSinceIsNotOld(t *testing.T) {
	t.Parallel()
	onStage(t, 5, 5, func(s *story, cast []*node) {
		c := cast[2]
		takeBack := s.sellOnThree(cast, c)
		c.crash()
		takeBack()
		s.drop(all(to(c), func(_ *packet, m *ensemble.Message) bool { return isOf(m, 1) }))
		c.boot()
		s.await("it is proven", func() bool { return c.core.Status().OldDisk && c.peer(0).Proven() && c.settled() })
		s.powerCut(cast[2:3])
		s.require(!c.peer(0).Status().Old && c.peer(1).Status().Old, "the wrong peers count as old")
	})
}

// The disks of D and E hang, and so keep neither the sale nor what they have heard of C. With C's copy, they
// hold just what they would if the power had failed before the sale, when the setting promises to resume.
func TestLimitNeighboursWhoseDisksHungDoNotNoticeAnOldOne(t *testing.T) {
	t.Parallel()
	var failure error
	tell(t, withMajority(), func(s *story) {
		cast := s.setStage(5)
		s.pass(s.leases(6))
		s.drop(between(cast[2], s.root()))
		var syncs []int
		for _, n := range cast {
			syncs = append(syncs, len(n.disk.synced))
		}
		cast[3].stalledUntil, cast[4].stalledUntil = s.now+time.Hour, s.now+time.Hour
		s.write(cast[0], 0)
		s.pass(s.leases(20))
		cast[3].syncing, cast[4].syncing = nil, nil
		s.powerCut(cast, cast...)
		s.require(len(cast[3].disk.synced) == syncs[3] && len(cast[4].disk.synced) == syncs[4], "the story needs disks that saved nothing")
		bootAll(cast[3:]...)
		s.goBack(cast[2], syncs[2])
		if s.within(s.leases(3*majorityLeases), s.served) {
			if _, sold := s.leader(0).peer(0).Keys.Get(keyName(0)); !sold {
				failure = errors.New("the ensemble serves, and the sold seat is free")
			}
		}
	})
	knownbug.Limit(t, failure)
}
