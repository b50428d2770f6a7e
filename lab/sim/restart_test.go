package sim

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/root"
)

func withTokens(actors int) params {
	p := calm(actors+1, 1)
	p.tokens = true
	return p
}

// resumeLeases is how long the ensembles of withResume wait for a missing peer.
const resumeLeases = 10

func withResume(actors int) params {
	p := calm(actors+1, 1)
	p.resumeAfter = resumeLeases * p.lease
	return p
}

func (s *story) served() bool { return s.leader(0) != nil }

func (s *story) awaitLeader() *node {
	s.await("there is a leader", s.served)
	return s.leader(0)
}

// powerCut stops the nodes, and starts all but the missing ones again.
func (s *story) powerCut(nodes []*node, missing ...*node) {
	for _, n := range nodes {
		n.crash()
		n.loseMemory()
	}
	for _, n := range nodes {
		if !ids(missing...).Has(n.id) {
			n.boot()
		}
	}
}

func TestOneRestartBesideTwoDeadNodes(t *testing.T) {
	t.Parallel()
	onStageWith(t, withTokens(5), 5, func(s *story, cast []*node) {
		cast[3].crash()
		cast[4].crash()
		// Each crash comes a little later in the course of a write.
		for i := range 30 {
			s.start(s.awaitLeader(), set, 0)
			s.pass(time.Duration(i) * 20 * time.Microsecond)
			for range 1 + i%2 {
				cast[i%3].crash()
				cast[i%3].boot()
			}
			s.pass(s.leases(5))
			s.write(s.awaitLeader(), 1)
		}
	})
}

// The checks of every start do the rest: see checkProof.
func TestATokenVouchesForNoOtherDisk(t *testing.T) {
	t.Parallel()
	for name, swap := range map[string]func(s *story, c *node, older int){
		"an old one": func(s *story, c *node, older int) { s.require(c.rollBack(older), "not tolerable") },
		"one that lacks only the last batch": func(s *story, c *node, _ int) {
			s.require(c.rollBack(len(c.disk.synced)-1), "not tolerable")
		},
		"an old one that has run since": func(s *story, c *node, older int) {
			s.require(c.rollBack(older), "not tolerable")
			c.boot()
			s.pass(s.leases(3))
			c.crash()
		},
		"an old one beside another node's token": func(s *story, c *node, older int) {
			s.require(c.rollBack(older), "not tolerable")
			s.root().crash()
			c.token = s.root().token
			s.root().loseMemory()
			s.root().boot()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onStageWith(t, withTokens(5), 5, func(s *story, cast []*node) {
				a, b, c := cast[0], cast[1], cast[2]
				older := len(c.disk.synced)
				s.drop(all(messages, to(cast[3:]...)))
				s.write(a, 0)
				a.crash()
				b.crash()
				c.crash()
				s.mend(s.cuts[0])
				swap(s, c, older)
				c.boot()
				s.never(8, "three peers serve without the write", s.served)
			})
		})
	}
}

func TestATokenTellsDisksThatDivergedApart(t *testing.T) {
	t.Parallel()
	onStageWith(t, withTokens(5), 5, func(s *story, cast []*node) {
		a, c := cast[0], cast[2]
		fork := len(c.disk.synced)
		runUntil := func(batches int) {
			c.boot()
			s.await("it is proven", func() bool { return c.peer(0).Proven() })
			for len(c.disk.synced) < batches {
				s.start(a, set, 0)
				s.pass(s.lease / 10)
			}
			s.require(len(c.disk.synced) == batches, "the story overshoots")
			c.crash()
		}
		c.crash()
		runUntil(fork + 20)
		first := c.disk
		s.require(c.rollBack(fork), "not tolerable")
		runUntil(fork + 20)
		s.require(c.swapDisk(first, true), "not tolerable")
		c.boot()
	})
}

func TestATokenWaitsForTheSealToBeSynced(t *testing.T) {
	t.Parallel()
	onStageWith(t, withTokens(3), 3, func(s *story, cast []*node) {
		// C promises while its disk works, and is sealed and proven in memory alone.
		c := cast[2]
		s.drop(all(kind(ensemble.Poll), from(c)))
		seals := s.hold(all(kind(ensemble.Seal), to(c)))
		s.powerCut(cast)
		s.await("a seal is on its way", func() bool { return len(seals.held) > 0 })
		c.stalledUntil = s.now + time.Hour
		s.mend(seals)
		s.await("it is proven", func() bool { return c.peer(0).Proven() })
		c.syncing = nil
		c.crash()
		c.boot()
		s.require(!c.peer(0).Proven(), "a peer starts proven by a seal that never reached its disk")
	})
}

func TestATokenForgetsAPeerThatWasRetired(t *testing.T) {
	t.Parallel()
	onStageWith(t, withTokens(4), 3, func(s *story, cast []*node) {
		a, b, c, d := cast[0], cast[1], cast[2], cast[3]
		s.move(0, a, b, d)
		s.await("it is retired", func() bool { return c.peer(0).Members() == nil })
		s.drop(all(messages, to(c)))
		s.order(moveTo(0, ids(a, b, c)))
		s.await("it is a member again", func() bool { return c.peer(0).Members() != nil })
		s.pass(s.lease / 10)
		c.crash()
		c.boot()
	})
}

func TestANodeThatKnowsItIsLostStartsUnproven(t *testing.T) {
	t.Parallel()
	p := calm(5, 5)
	p.tokens = true
	tell(t, p, func(s *story) {
		s.settle()
		c := s.nodes[2]
		c.lost = true
		c.step(func() { c.core.MarkLost(c.id, func() {}) })
		s.pass(s.lease / 10)
		c.crash()
		c.boot()
		s.require(!c.peer(0).Proven(), "a lost node starts proven")
		s.replace(c)
		s.recoverAndAudit()
	})
}

func TestARestartedPeerThatIsStillProvenKeepsQuiet(t *testing.T) {
	t.Parallel()
	onStageWith(t, withTokens(3), 3, func(s *story, cast []*node) {
		a, b, c := cast[0], cast[1], cast[2]
		// A's lease rests on B alone, while C stands again and again.
		s.drop(between(a, c))
		s.pass(s.leases(3))
		s.drop(between(a, b))
		b.crash()
		b.boot()
		s.write(s.successor(a), 0)
	})
}

func TestAPowerCutWaitsForAMissingPeerByDefault(t *testing.T) {
	t.Parallel()
	onStage(t, 5, 5, func(s *story, cast []*node) {
		s.powerCut(cast, cast[0])
		s.never(100, "four restarted peers serve", s.served)
	})
}

func TestAPowerCutResumesWithoutOneMissingPeer(t *testing.T) {
	t.Parallel()
	onStageWith(t, withResume(5), 5, func(s *story, cast []*node) {
		a, b := cast[0], cast[1]
		// One old disk is borne besides.
		restore := s.backup(b)
		cut := s.drop(all(messages, to(cast[3:]...)))
		s.write(a, 0)
		s.powerCut(cast, a, cast[4])
		s.mend(cut)
		restore()
		s.never(3*resumeLeases, "three restarted peers serve", s.served)

		// The time counts from when only one is missing.
		cast[4].boot()
		s.never(resumeLeases-1, "it resumes early", s.served)
		status := b.peer(0).Status()
		s.require(status.Resumes && status.ResumesIn < s.leases(2) && status.Waited > s.leases(3*resumeLeases), "the status is %+v", status)
		s.write(s.awaitLeader(), 1)

		// The next power cut waits afresh, and A is still a member.
		s.powerCut(cast, a)
		s.never(resumeLeases-1, "it resumes early", s.served)
		s.awaitLeader()
		a.boot()
		s.require(!a.peer(0).Proven(), "the missing peer returns proven")
		s.await("A is proven", func() bool { return a.peer(0).Proven() })
	})
}

func TestTheMissingPeerMayBeLeadingBehindAPartition(t *testing.T) {
	t.Parallel()
	p := withResume(5)
	p.resumeAfter = time.Nanosecond
	onStageWith(t, p, 5, func(s *story, cast []*node) {
		a, rest := cast[0], cast[1:]
		late := s.hold(between(a, rest...))
		w := s.start(a, set, 0)
		s.powerCut(rest)
		s.write(s.successor(a), 0)
		s.mend(late)
		s.never(3, "the deposed leader acknowledges its write", w.done)
	})
}

func TestShortListsNeverResume(t *testing.T) {
	t.Parallel()
	for _, peers := range []int{3, 4} {
		onStageWith(t, withResume(peers), peers, func(s *story, cast []*node) {
			s.powerCut(cast, cast[0])
			s.never(3*resumeLeases, "a short list resumes", s.served)
		})
	}
}

func TestAJointViewResumesOnlyIfTheMissingPeerIsInNoShortList(t *testing.T) {
	t.Parallel()
	for missing, resumes := range map[int]bool{0: false, 4: true} {
		onStageWith(t, withResume(5), 5, func(s *story, cast []*node) {
			s.drop(all(reports, from(cast...)))
			s.order(moveTo(0, ids(cast[:3]...)))
			s.pass(s.lease / 2)
			s.root().pause(s.leases(4 * resumeLeases))
			s.require(cast[1].peer(0).View.Joint(), "the view is not joint")
			s.powerCut(cast, cast[missing])
			s.require(s.within(s.leases(3*resumeLeases), s.served) == resumes, "without peer %d, resuming is not %t", missing, resumes)
		})
	}
}

func TestTheRootResumesToo(t *testing.T) {
	t.Parallel()
	p := calm(5, 5)
	p.resumeAfter = resumeLeases * p.lease
	tell(t, p, func(s *story) {
		s.settle()
		s.powerCut(s.nodes, s.leader(quorum.Root))
		s.await("the root has a leader", func() bool { return s.leader(quorum.Root) != nil })
		s.recoverAndAudit()
	})
}

func TestResumingDoesNotWaitForAPeerThatIsHeardButNeverVotes(t *testing.T) {
	t.Parallel()
	crashLoop := func(up float64) func(*story, *node) {
		return func(s *story, n *node) {
			var loop func()
			loop = func() {
				n.boot()
				n.stalledUntil = s.now + time.Hour
				s.after(s.leases(up), n.crash)
				s.after(s.leases(up+2), func() {
					if !s.served() {
						loop()
					}
				})
			}
			loop()
		}
	}
	for name, fault := range map[string]func(*story, *node){
		"it dies as soon as it starts":    crashLoop(0.25),
		"it dies at its first promise":    crashLoop(1.5),
		"only its heartbeats get through": func(s *story, n *node) { s.drop(all(data, touching(n))); n.boot() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			onStageWith(t, withResume(5), 5, func(s *story, cast []*node) {
				s.powerCut(cast, cast[4])
				fault(s, cast[4])
				s.never(resumeLeases-1, "it resumes early", s.served)
				s.require(s.within(s.leases(6), s.served), "four healthy peers do not resume")
				s.pass(s.leases(4))
			})
		})
	}
}

func TestF13OldDisksDoNotTurnResumingBackOn(t *testing.T) {
	t.Parallel()
	p := withResume(5)
	p.resumeAfter = p.lease
	onStageWith(t, p, 5, func(s *story, cast []*node) {
		a, b, c := cast[0], cast[1], cast[2]
		restoreB, restoreC := s.backup(b), s.backup(c)
		s.turnResumeOff()
		s.await("every node has heard", func() bool { return s.resumeIsOff })
		cut := s.drop(all(messages, to(cast[3:]...)))
		s.write(a, 0)
		a.crash()
		s.drop(news)
		restoreB()
		restoreC()
		s.mend(cut)
		s.never(20, "two old disks resume without the write", s.served)
	})
}

// Nobody is proven until a leader has sealed it, so no follower can show that it would do better.
func TestALeaderThatCannotRepairAfterAPowerCutGivesWay(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		a, b := cast[0], cast[1]
		unsent := s.drop(all(messages, to(cast[2:]...)))
		submit(a, largeWrite, map[kv.Outcome]int{})
		s.await("B has the write", func() bool { return b.peer(0).Mark == a.peer(0).Mark })
		s.pass(5 * ms)
		s.powerCut(cast[:5])
		s.mend(unsent)
		s.drop(all(large, from(a)))
		s.require(s.within(5*time.Second, s.served), "there is no leader, though B has the same state as A")
	})
}

func TestOneVoterThatKnowsResumingIsOffIsEnough(t *testing.T) {
	t.Parallel()
	onStageWith(t, withResume(5), 5, func(s *story, cast []*node) {
		s.drop(all(news, to(cast[2:]...)))
		s.order(root.SetResumeAfter(0))
		s.await("B has heard", func() bool { return !cast[1].mayRememberResume })
		s.pass(s.lease)
		s.powerCut(cast, cast[0])
		s.never(3*resumeLeases, "it resumes against the word of one voter", s.served)
	})
}

func TestTheWaitForTheLastPeerStandsStillWhileTwoAreMissing(t *testing.T) {
	t.Parallel()
	onStageWith(t, withResume(5), 5, func(s *story, cast []*node) {
		s.powerCut(cast, cast[4])
		s.pass(s.leases(2))
		cast[3].crash()
		s.pass(s.leases(3 * resumeLeases))
		cast[4].boot()
		s.never(resumeLeases-4, "it resumes early", s.served)
		s.awaitLeader()
	})
}

func TestAnUnprovenPeerWaitsForNobodyWhileItHasALeader(t *testing.T) {
	t.Parallel()
	onStageWith(t, withResume(5), 5, func(s *story, cast []*node) {
		unproven := cast[3]
		unproven.crash()
		s.write(cast[0], 0)
		unproven.boot()
		unproven.core.SetDiskRoom(room.Overfull)
		s.pass(s.leases(2 * resumeLeases))
		s.require(!unproven.peer(0).Proven(), "the story needs a peer that stays unproven")
		s.powerCut(cast[:3], cast[0])
		s.never(resumeLeases-1, "it resumes early", s.served)
	})
}
