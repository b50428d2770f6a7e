package sim

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/repair"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// Scripts about leaders that heartbeat but cannot commit, and heirs that are slow.

// atDefaultLease is onStage for five peers, with the times that the documents promise.
func atDefaultLease(t *testing.T, script func(s *story, cast []*node)) {
	t.Helper()
	p := calm(7, 1)
	p.lease = admin.DefaultLease
	tell(t, p, func(s *story) {
		s.settle()
		cast := s.nodesWhere(func(n *node) bool { return n != s.root() })
		s.move(0, cast[:5]...)
		s.crown(cast[0])
		s.write(cast[0], 1)
		script(s, cast)
		s.recoverAndAudit()
	})
}

func data(p *packet, _ *ensemble.Message) bool { return p.class != core.LeaseTraffic }

func large(p *packet, _ *ensemble.Message) bool { return len(p.payload) > 1500 }

func touching(n *node) filter {
	return func(p *packet, _ *ensemble.Message) bool { return p.from == n || p.to == n }
}

var largeWrite = bulk{count: 1, value: make([]byte, 2000)}

func TestALeaderThatCannotCommitGivesWayUntilItIsWell(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]func(*node) filter{
		"data out":         func(n *node) filter { return all(data, from(n)) },
		"data in":          func(n *node) filter { return all(data, to(n)) },
		"data both ways":   func(n *node) filter { return all(data, touching(n)) },
		"large packets":    func(n *node) filter { return all(large, touching(n)) },
		"large ones out":   func(n *node) filter { return all(large, from(n)) },
		"one ensemble":     func(n *node) filter { return all(messages, from(n)) },
		"acknowledgements": func(n *node) filter { return all(kind(ensemble.Ack), to(n)) },
		"writes and pulls": func(n *node) filter { return all(kind(ensemble.Write, ensemble.Pull), touching(n)) },
		"writes, seals and releases": func(n *node) filter {
			return all(kind(ensemble.Write, ensemble.Seal, ensemble.Release), from(n))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atDefaultLease(t, func(s *story, cast []*node) {
				sick, began := cast[0], s.now
				cut := s.drop(lost(sick))
				submit(sick, largeWrite, map[kv.Outcome]int{})
				next := s.successor(sick)
				s.write(next, 0)
				outage := s.now - began
				s.require(outage < 2*time.Second, "the leader gave way after %v", outage)
				epoch := next.peer(0).Promised
				s.never(200, "the leadership moves again", func() bool { return next.peer(0).Promised != epoch })
				s.require(sick.core.Status().Aside != "", "the node does not say that it is set aside")
				s.mend(cut)
				s.await("the node leads again", func() bool { return sick.serves(0) })
				t.Logf("the next write was acknowledged after %v", outage)
			})
		})
	}
}

func TestNothingMovesWhenNoPeerCouldDoBetter(t *testing.T) {
	t.Parallel()
	slowDisks := func(lag time.Duration, first int) func(*story, []*node) {
		return func(_ *story, cast []*node) {
			for _, n := range cast[first:] {
				n.syncLag = lag
			}
		}
	}
	for name, fault := range map[string]func(*story, []*node){
		"every disk is slow":           slowDisks(650*time.Millisecond, 0),
		"most disks are slow":          slowDisks(650*time.Millisecond, 2),
		"all data is lost":             func(s *story, _ []*node) { s.drop(messages) },
		"all large packets are lost":   func(s *story, _ []*node) { s.drop(all(messages, large)) },
		"most followers get no data":   func(s *story, cast []*node) { s.drop(all(messages, to(cast[2:]...))) },
		"all data is held for seconds": func(s *story, _ []*node) { s.holdInSpells(messages, 3*time.Second, 10) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atDefaultLease(t, func(s *story, cast []*node) {
				leader := cast[0]
				epoch := leader.peer(0).Promised
				fault(s, cast)
				for range 300 {
					submit(leader, largeWrite, map[kv.Outcome]int{})
					s.pass(100 * time.Millisecond)
					s.require(leader.peer(0).Committed().Epoch == epoch && leader.core.Stats().SetAside == 0, "the leader has given way")
				}
				slowDisks(0, 0)(s, cast)
			})
		})
	}
}

// holdInSpells holds packets, and lets them all through at the end of each spell.
func (s *story) holdInSpells(matches filter, spell time.Duration, spells int) {
	if spells == 0 {
		return
	}
	c := s.hold(matches)
	s.after(spell, func() {
		s.mend(c)
		s.after(time.Millisecond, func() { s.holdInSpells(matches, spell, spells-1) })
	})
}

// The root's leader hears no reports, so it has nothing to write that could get stuck.
func TestARootLeaderThatReceivesNoDataStillLetsACrashBeRecorded(t *testing.T) {
	t.Parallel()
	tell(t, calm(5, 5), func(s *story) {
		s.settle()
		sick := s.leader(quorum.Root)
		other := s.anyNode(func(n *node) bool { return n != sick && (n.serves(0) || n.serves(1)) })
		s.drop(all(data, to(sick)))
		other.crash()
		s.await("the root records the crash", func() bool { return s.latest.Node(other.id).Down })
		s.order(root.SetHealAfter(time.Hour))
		s.recoverAndAudit()
	})
}

func TestARootLeaderThatReceivesNoDataGivesWay(t *testing.T) {
	t.Parallel()
	tell(t, calm(5, 5), func(s *story) {
		s.settle()
		sick := s.leader(quorum.Root)
		old := s.anyNode(func(n *node) bool { return n != sick })
		s.crown(old)
		s.drop(all(data, to(sick)))
		old.step(old.core.Leave)
		next := s.successor(old)
		s.await("the root records the new leader", func() bool { return s.latest.Ensemble(0).Leader.Node == next.id })
		// Its neighbours would find it slow in the end, but that takes longer.
		reason := sick.core.Status().Aside
		s.require(strings.Contains(reason, "could not commit"), "it did not find that it was stuck: %q", reason)
		s.order(root.SetHealAfter(time.Hour))
		old.crash()
		s.recoverAndAudit()
	})
}

// The node's heartbeats resume before its followers' support has run out, and it can release nobody.
func TestARestartedLeaderBindsNobody(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		s.drop(all(data, touching(cast[0])))
		cast[0].crash()
		cast[0].boot()
		s.require(s.within(s.lease, anyServes(cast[1:])), "its followers stay bound")
		s.write(s.successor(cast[0]), 0)
	})
}

func TestANodeThatIsSetAsideLeadsIfNobodyElseCan(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		sick := cast[0]
		s.drop(all(large, from(sick)))
		submit(sick, largeWrite, map[kv.Outcome]int{})
		s.write(s.successor(sick), 0)
		s.pass(s.leases(10))
		s.drop(all(not(touching(sick)), from(cast[:5]...), to(cast[:5]...)))
		s.await("the only node that reaches the others leads", func() bool { return sick.serves(0) })
		s.write(sick, 0)
	})
}

// Probes pass, since they are writes. But the node can never be elected.
func TestAnHeirThatFailsIsTriedEverMoreSeldom(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		cut := s.drop(all(kind(ensemble.Prepare), from(cast[1])))
		before := cast[0].peer(0).Promised.Number
		s.prefer(cast[1])
		s.pass(time.Minute)
		epochs := cast[0].peer(0).Promised.Number - before
		s.require(epochs <= 10, "a minute took %d epochs", epochs)
		s.mend(cut)
		s.require(s.within(2*time.Minute, func() bool { return cast[1].serves(0) }), "the heir is never tried again")
	})
}

// writeSteadily runs 50 writes a second until done holds, for d at most, and returns their latencies.
func (s *story) writeSteadily(d time.Duration, done func() bool) (took []time.Duration) {
	for end := s.now + d; s.now < end && !done(); s.pass(20 * time.Millisecond) {
		n, began := s.leader(0), s.now
		if n == nil {
			continue
		}
		finish := func(kv.Outcome, quorum.NodeID) { took = append(took, s.now-began) }
		n.step(func() { n.takeOn(0, &kv.Request{Op: bulk{count: 1}, Finish: finish}) })
	}
	return took
}

func notYet() bool { return false }

func TestSlowDisksDoNotBlockAHandover(t *testing.T) {
	t.Parallel()
	for _, slow := range [][]int{{1}, {2}, {3}, {4}, {0, 1, 2, 3, 4}} {
		atDefaultLease(t, func(s *story, cast []*node) {
			for _, i := range slow {
				cast[i].syncLag = 200 * time.Millisecond
			}
			s.writeSteadily(time.Second, notYet)
			cast[0].step(cast[0].core.Leave)
			began, limit := s.now, 100*time.Millisecond
			if len(slow) > 1 {
				limit = 2 * time.Second
			}
			s.writeSteadily(limit, func() bool { return !cast[0].serves(0) })
			s.require(!cast[0].serves(0), "with peers %v slow, the leaving node still leads after %v", slow, limit)
			t.Logf("with peers %v slow, the leader left after %v", slow, s.now-began)
			for _, n := range cast {
				n.syncLag = 0
			}
			cast[0].crash()
		})
	}
}

// The disk has not been slow for long enough to set its node aside.
func TestALeaderThatMustLeavePassesOverAFollowerThatTrails(t *testing.T) {
	t.Parallel()
	for slow := 1; slow < 5; slow++ {
		atDefaultLease(t, func(s *story, cast []*node) {
			s.pass(s.leases(8)) // The last leader's rest would keep it from being the heir.
			cast[slow].syncLag = 200 * time.Millisecond
			s.writeSteadily(700*time.Millisecond, notYet)
			s.require(!cast[slow].isAside(), "the story needs a follower that is not set aside")
			cast[0].step(cast[0].core.Leave)
			s.require(s.within(50*time.Millisecond, anyServes(cast[1:])), "the handover waits for %v", cast[slow])
			cast[slow].syncLag = 0
			cast[0].crash()
		})
	}
}

func TestASlowPreferredNodeHoldsNoWriteBack(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		lateAcks := s.delay(all(kind(ensemble.Ack), from(cast[1])), 200*time.Millisecond)
		s.requireNoWriteWaitsFor(cast[1])
		s.mend(lateAcks)
		s.writeSteadily(3*time.Second, notYet)
		s.require(cast[1].serves(0), "the preferred node is well, and does not lead")
	})
	// A slow disk shows in heartbeats too. So this node is set aside, and must stay well for a while.
	atDefaultLease(t, func(s *story, cast []*node) {
		cast[1].syncLag = 200 * time.Millisecond
		s.requireNoWriteWaitsFor(cast[1])
		cast[1].syncLag = 0
		s.writeSteadily(25*time.Second, notYet)
		s.require(cast[1].serves(0), "the preferred node is well, and does not lead")
	})
}

func (s *story) requireNoWriteWaitsFor(preferred *node) {
	s.writeSteadily(time.Second, notYet)
	s.prefer(preferred)
	for _, took := range s.writeSteadily(time.Minute, notYet) {
		s.require(took < 20*time.Millisecond, "a write took %v", took)
	}
}

// delay makes the packets that match arrive later, until it is mended.
func (s *story) delay(matches filter, by time.Duration) *cut { return s.delayBy(matches, &by) }

// delayBy is delay with a time that may change.
func (s *story) delayBy(matches filter, by *time.Duration) *cut {
	delayed := map[*packet]bool{}
	return s.drop(func(p *packet, m *ensemble.Message) bool {
		if delayed[p] || !matches(p, m) {
			delete(delayed, p)
			return false
		}
		// Packets that have been delivered are used again, so each is known by a copy of its own.
		late := p.with(slices.Clone(p.payload))
		delayed[late] = true
		s.agenda.add(event{at: s.now + *by, packet: late})
		return true
	})
}

func TestAnHeirHearsOfItsTurnThoughEveryReleaseIsLost(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		leaving := cast[0]
		before := leaving.peer(0).Promised.Number
		s.drop(kind(ensemble.Release))
		leaving.step(leaving.core.Leave)
		next := s.successor(leaving)
		s.require(next.peer(0).Promised.Number == before+1, "the handover took %d epochs", next.peer(0).Promised.Number-before)
		leaving.crash()
	})
}

func TestACandidateDoesWithoutAPromiserThatGoesSilent(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		var first *node
		s.drop(all(kind(ensemble.Promise), func(p *packet, _ *ensemble.Message) bool {
			first = cmp.Or(first, p.from)
			return false
		}))
		s.drop(all(kind(ensemble.Confirmed), func(p *packet, _ *ensemble.Message) bool { return p.from == first }))
		s.prefer(cast[1])
		s.await("the leader stops", func() bool { return !cast[0].serves(0) })
		s.require(s.within(s.lease/2, func() bool { return cast[1].serves(0) }), "the heir still waits for %v", first)
	})
}

func TestACandidateDoesWithoutASourceThatGoesSilent(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		s.pass(s.leases(8)) // The last leader's rest would change the order.
		order := slices.Collect(meta.Succession(0, s.view().Old, cast[0].id))
		behind := s.node(order[1])
		s.drop(all(messages, from(cast[0]), to(behind)))
		s.write(cast[0], 0)
		var source *node
		s.drop(all(kind(ensemble.State), func(p *packet, _ *ensemble.Message) bool {
			source = cmp.Or(source, p.from)
			return p.from == source
		}))
		cast[0].crash()
		s.await("the candidate fetches", func() bool { return source != nil })
		s.require(s.within(s.leases(1.5), func() bool { return behind.serves(0) }), "the candidate still waits for %v", source)
	})
}

// No round that chose the source says anything of a promise that arrives later (F1).
func TestAPromiseThatArrivesDuringAFetchProvesNobody(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		s.pass(s.leases(8)) // The last leader's rest would change the order.
		order := slices.Collect(meta.Succession(0, s.view().Old, cast[0].id))
		behind, late := s.node(order[1]), s.node(order[4])
		s.drop(all(messages, from(cast[0]), to(behind)))
		s.write(cast[0], 0)
		promise := s.hold(all(kind(ensemble.Promise), from(late)))
		state := s.hold(kind(ensemble.State))
		cast[0].crash()
		s.await("the candidate fetches", func() bool { return len(state.held) > 0 })
		s.drop(kind(ensemble.Confirmed))
		s.mend(promise)
		s.pass(s.lease / 10)
		vouched := s.tap(all(kind(ensemble.Seal), to(late), func(_ *packet, m *ensemble.Message) bool { return m.Vouch != 0 }))
		s.mend(state)
		s.await("the candidate leads", func() bool { return behind.serves(0) })
		s.require(len(*vouched) == 0, "a seal vouches for a boot that no round has confirmed")
	})
}

// The old leader has the highest mark, by a write that it cannot send to anybody. On a busy machine its
// promise often arrives before those of the sound peers, and nobody may then wait for its state.
func TestAnElectionDoesNotWaitForTheStateOfANodeThatIsSetAside(t *testing.T) {
	t.Parallel()
	promises, confirmations := kind(ensemble.Promise), kind(ensemble.Confirmed)
	for name, c := range map[string]struct {
		// sound is in the order of succession, so the first is the candidate.
		late   func(sick *node, sound []*node) []filter
		leases float64
	}{
		"its heartbeats say so late": {func(sick *node, sound []*node) []filter {
			return []filter{all(heartbeats, from(sick)), all(promises, from(sound[2:]...))}
		}, 0.2},
		"the others promise late": {func(_ *node, sound []*node) []filter {
			return []filter{all(promises, from(sound[2:]...))}
		}, 1.1},
		"one promises and one confirms late": {func(_ *node, sound []*node) []filter {
			return []filter{all(promises, from(sound[2])), all(confirmations, from(sound[3]))}
		}, 0.6},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atDefaultLease(t, func(s *story, cast []*node) {
				s.pass(s.leases(8)) // The last leader's rest would change the order.
				sick := cast[0]
				var sound []*node
				for _, id := range slices.Collect(meta.Succession(0, s.view().Old, sick.id))[1:] {
					sound = append(sound, s.node(id))
				}
				s.drop(all(large, touching(sick)))
				for _, late := range c.late(sick, sound) {
					s.delay(late, s.leases(c.leases))
				}
				prepares := s.tap(kind(ensemble.Prepare))
				submit(sick, largeWrite, map[kv.Outcome]int{})
				s.await("a peer stands", func() bool { return len(*prepares) > 0 })
				began := s.now
				s.successor(sick)
				took := s.now - began
				s.require(took < s.leases(c.leases+0.6), "the election took %v", took)
				t.Logf("the election took %v", took)
			})
		})
	}
}

// Two faulty peers once took turns at failing, and the three sound ones never got theirs.
func TestAPeerThatCannotFetchDoesNotStandFirstAgain(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		s.pass(s.leases(8)) // The last leader's rest would change the order.
		order := slices.Collect(meta.Succession(0, s.view().Old, cast[0].id))
		behind, unlucky := s.node(order[1]), s.node(order[2])
		s.drop(all(large, to(behind)))
		submit(cast[0], largeWrite, map[kv.Outcome]int{})
		s.pass(s.lease / 10)
		fetches := s.tap(all(kind(ensemble.Fetch), from(behind)))
		s.drop(all(kind(ensemble.Ack), to(unlucky)))
		othersWait := s.drop(all(kind(ensemble.Poll), not(from(behind, unlucky))))
		cast[0].pause(time.Hour)
		s.await("the next peer is elected", func() bool { return unlucky.peer(0).Mark.Epoch.Node == unlucky.id })
		s.mend(othersWait)
		s.require(len(*fetches) > 0, "the story needs a fetch that fails")
		s.pass(s.lease / 10)
		prepares := s.tap(kind(ensemble.Prepare))
		unlucky.crash()
		s.await("another peer stands", func() bool { return len(*prepares) > 0 })
		s.require((*prepares)[0].from != behind, "the sound peers wait for the one that cannot fetch")
	})
}

func TestPeersThatDifferOnThePreferredLeaderDoNotKeepSwapping(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		before := cast[0].peer(0).Promised.Number
		s.drop(all(news, to(cast[1])))
		s.prefer(cast[1])
		s.pass(5 * time.Second)
		epochs := cast[0].peer(0).Promised.Number - before
		s.require(epochs <= 3, "five seconds took %d epochs", epochs)
	})
}

func TestTheRootHearsOfALeaderThroughItsOtherPeers(t *testing.T) {
	t.Parallel()
	tell(t, calm(5, 5), func(s *story) {
		s.settle()
		rootLeader, old := s.leader(quorum.Root), s.leader(0)
		next := s.anyNode(func(n *node) bool { return n != rootLeader && n != old })
		s.drop(all(reports, from(next), to(rootLeader)))
		s.prefer(next)
		s.await("the root records the new leader", func() bool { return s.latest.Ensemble(0).Leader.Node == next.id })
		s.recoverAndAudit()
	})
}

func TestALateWriteEndsTheRepairThatItsAbsenceBegan(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		follower, pulls := cast[1], 0
		late := s.hold(all(kind(ensemble.Write), to(follower)))
		s.drop(all(kind(ensemble.Pull), func(*packet, *ensemble.Message) bool {
			pulls++
			return true
		}))
		s.write(cast[0], 0)
		s.await("the follower pulls", func() bool { return pulls > 0 })
		s.mend(late)
		s.never(10, "the follower is in step, and still pulls", func() bool { return pulls > 1 })
	})
}

func TestALeaderThatCannotReachThePeersWithRoomGivesWay(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		cast[1].core.SetDiskRoom(room.Full)
		s.drop(between(cast[0], cast[3], cast[4]))
		began := s.now
		next := s.successor(cast[0])
		s.write(next, 0)
		s.require(s.now-began < 2*time.Second, "the leader gave way after %v", s.now-began)
		s.never(100, "the leadership returns", func() bool { return cast[0].serves(0) })
	})
}

// Neither node receives data, so neither hears of the new leader.
func TestNoClientIsSentToANodeThatIsSetAside(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		sick, uninformed := cast[0], cast[1]
		s.drop(all(data, to(sick, uninformed)))
		uninformed.crash()
		uninformed.boot()
		s.start(sick, set, 0)
		s.successor(sick)
		s.pass(s.lease)
		s.require(uninformed.core.Routes().Leaders[0].Node != sick.id, "clients are still sent to the old leader")
	})
}

// Repairs get through, but each is out of date before it ends.
func TestEndlessRepairsDoNotExcuseALeaderWhoseWritesAreLost(t *testing.T) {
	t.Parallel()
	p := calm(5, 5)
	p.latency = p.lease / 12
	p.repairLimits = repair.Limits{Keys: 4, Bytes: 96}
	tell(t, p, func(s *story) {
		s.settle()
		sick := s.leader(0)
		s.drop(all(kind(ensemble.Write), from(sick)))
		for i := 0; sick.serves(0); i++ {
			s.require(i < 60, "the leader has committed nothing for six leases")
			submit(sick, bulk{first: 10 * i, count: 10}, map[kv.Outcome]int{})
			s.pass(s.lease / 10)
		}
		s.recoverAndAudit()
	})
}

func TestARepairThatStopsHalfwayDoesNotPutOffTheObjection(t *testing.T) {
	t.Parallel()
	p := calm(4, 1)
	p.latency = p.lease / 50
	p.repairLimits = repair.Limits{Keys: 4, Bytes: 96}
	onStageWith(t, p, 3, func(s *story, cast []*node) {
		sick, began := cast[0], s.now
		s.drop(all(kind(ensemble.Write), from(sick)))
		submit(sick, bulk{count: 2000}, map[kv.Outcome]int{})
		s.pass(s.leases(2))
		s.drop(all(messages, from(sick)))
		s.successor(sick)
		s.require(s.now-began < s.leases(outageLeases), "the leader gave way after %v", s.now-began)
	})
}

// Only the follower that has the write can object, and the other declines its probes while a repair gets on. That must
// not pass for a slow disk, for which a stuck leader is given more time.
func TestAProbeThatWasDeclinedDoesNotPutOffTheObjection(t *testing.T) {
	t.Parallel()
	p := calm(4, 1)
	p.latency = p.lease / 50
	p.repairLimits = repair.Limits{Keys: 4, Bytes: 96}
	onStageWith(t, p, 3, func(s *story, cast []*node) {
		sick, ahead, behind := cast[0], cast[1], cast[2]
		s.drop(all(kind(ensemble.Write), from(sick), to(behind)))
		s.drop(all(kind(ensemble.Write), from(behind)))
		s.drop(all(kind(ensemble.Ack), from(ahead), to(sick)))
		submit(sick, bulk{count: 2000}, map[kv.Outcome]int{})
		s.pass(s.leases(4))
		s.require(s.leader(0) == sick, "the story needs a leader that stays while its repair gets on")
		s.drop(all(messages, from(sick)))
		stopped := s.now
		s.await("the leader is set aside", func() bool { return sick.core.Status().Aside != "" })
		s.require(s.now-stopped < s.leases(outageLeases), "the leader gave way after %v", s.now-stopped)
	})
}

// Each of its requests for a promise would keep the others from standing for another lease.
func TestACandidateThatIsSetAsideStopsCampaigning(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		s.pass(s.leases(8)) // Ensemble 1 may yet be handed to its preferred leader.
		sick := s.leader(1)
		s.crown(s.anyNode(func(n *node) bool { return n != sick && n != s.root() }))
		s.drop(func(p *packet, m *ensemble.Message) bool {
			return p.to == sick && m != nil && (m.Kind == ensemble.Promise || m.Kind == ensemble.Ack && isOf(m, 1))
		})
		s.send(s.newRequest(sick, 1, set, 0), 0, 0)
		s.pass(s.leases(1.75))
		s.prefer(sick)
		s.await("it is set aside", func() bool { return sick.core.Status().Aside != "" })
		s.require(s.leader(0) == nil, "it was set aside before the handover")
		asideAt := s.now
		s.successor(sick)
		s.require(s.now-asideAt < s.leases(1.5), "the next leader came %v later", s.now-asideAt)
	})
}

// It is elected, but hears no acknowledgement, and stops just before a follower would object.
func TestAnHeirThatWinsButNeverSealsAQuorumIsNotTriedAgainAtOnce(t *testing.T) {
	t.Parallel()
	p := calm(4, 1)
	p.latency = p.lease / 12
	onStageWith(t, p, 3, func(s *story, cast []*node) {
		sick := cast[1]
		s.drop(all(kind(ensemble.Ack, ensemble.Willing), to(sick)))
		s.prefer(sick)
		const samples = 400
		served := 0
		for range samples {
			s.pass(s.lease / 4)
			if s.leader(0) != nil {
				served++
			}
		}
		s.require(served > samples*4/5, "there was a leader at only %d of %d moments", served, samples)
	})
}

// Each wins its poll and is given promises, but never hears them.
func TestTwoCandidatesThatCannotWinDoNotTakeEveryTurn(t *testing.T) {
	t.Parallel()
	onStage(t, 5, 5, func(s *story, cast []*node) {
		old := s.leader(0)
		var order []*node
		for id := range meta.Succession(0, s.latest.Ensemble(0).View.Old, s.latest.Ensemble(0).Preferred) {
			order = append(order, s.anyNode(func(n *node) bool { return n.id == id }))
		}
		s.require(order[0] == old, "the preferred peer does not lead")
		s.drop(func(p *packet, m *ensemble.Message) bool {
			return (p.to == order[0] || p.to == order[1]) && m != nil && m.Kind == ensemble.Promise
		})
		old.crash()
		old.boot()
		served := s.within(s.leases(2*outageLeases), func() bool { return s.leader(0) != nil })
		s.require(served, "the three sound peers elected nobody")
	})
}

// A leader of the root waits for its own disk twice to be elected, and twice for each decision.
func TestAnHeirWhoseDiskHasJustBecomeSlowGivesWay(t *testing.T) {
	t.Parallel()
	tell(t, calm(3, 3), func(s *story) {
		s.settle()
		old := s.leader(quorum.Root)
		s.drop(func(p *packet, m *ensemble.Message) bool {
			if isOf(m, quorum.Root) && m.Kind == ensemble.Release && m.Heir == p.to.id {
				p.to.syncLag = s.leases(1.2)
			}
			return false
		})
		old.step(old.core.Leave)
		s.await("an heir is named", func() bool { return len(s.nodesWhere(func(n *node) bool { return n.syncLag != 0 })) > 0 })
		began := s.now
		s.order(func(state *meta.State) ([]meta.Record, error) {
			cluster := *state.Cluster
			return []meta.Record{&cluster}, nil
		})
		s.require(s.now-began < s.leases(3), "the next decision came %v later", s.now-began)
	})
}

func TestALeaderThatOnceFailedAsHeirStillDoubtsItsOwnHeir(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		cut := s.drop(all(kind(ensemble.Prepare), from(cast[1])))
		s.prefer(cast[1])
		s.pass(2 * time.Second)
		s.mend(cut)
		s.require(s.within(time.Minute, func() bool { return cast[1].serves(0) }), "the heir is never tried again")

		// Nobody else can be elected, so the leadership comes back to that peer each time.
		s.drop(all(kind(ensemble.Prepare), not(from(cast[1]))))
		before := cast[1].peer(0).Promised.Number
		s.prefer(cast[2])
		s.pass(time.Minute)
		epochs := cast[1].peer(0).Promised.Number - before
		s.require(epochs <= 30, "a minute took %d epochs", epochs)
	})
}

// stickLeaderOnSlowDisks has a leader lose large packets during a sale, and returns when it stopped and when another served.
func stickLeaderOnSlowDisks(t *testing.T, sync, offset time.Duration) (stopped, replaced time.Duration) {
	t.Helper()
	atDefaultLease(t, func(s *story, cast []*node) {
		for _, n := range cast {
			n.limp.sync = sync
		}
		s.sell(3*time.Second+offset, notYet)
		s.drop(all(large, touching(cast[0])))
		began := s.now
		submit(cast[0], largeWrite, map[kv.Outcome]int{})
		s.writeSmall(20*time.Second, func() bool { return !cast[0].serves(0) })
		stopped = s.now - began
		s.require(s.writeSmall(20*time.Second, anyServes(cast[1:])), "the leader never gives way")
		replaced = s.now - began
	})
	return stopped, replaced
}

func TestAStuckLeaderOnSlowDisksStopsInTime(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{200 * ms, 300 * ms, 400 * ms} {
		for i := range 8 {
			if stopped, _ := stickLeaderOnSlowDisks(t, sync, time.Duration(i)*83*ms); stopped > 2*time.Second {
				t.Errorf("with syncs of %v, the leader stopped after %v", sync, stopped)
			}
		}
	}
}

// The syncs vary, and most writes time out before they are committed.
func TestASoundLeaderStaysOnSlowAndUnevenDisks(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{400 * ms, 650 * ms} {
		for _, gap := range []time.Duration{20 * ms, 180 * ms, 420 * ms} {
			atDefaultLease(t, func(s *story, cast []*node) {
				for range 200 {
					for _, n := range cast {
						n.limp.sync = sync/3 + s.upTo(sync*2/3)
					}
					submit(cast[0], largeWrite, map[kv.Outcome]int{})
					s.pass(s.upTo(gap))
					s.require(!cast[0].isAside(), "with syncs of up to %v, the leader is set aside", sync)
				}
			})
		}
	}
}

// stickLeaderInOverload keeps every node waiting for a processor, for up to longestWait at a time. It cuts the leader's data at a
// moment when that has a lease, or has none, and requires the outcome within the limit. Clients go on writing.
func stickLeaderInOverload(t *testing.T, longestWait time.Duration, leased bool, limit time.Duration, outcome func(cast []*node) bool) {
	t.Helper()
	atDefaultLease(t, func(s *story, cast []*node) {
		overloadUntil := func(limit time.Duration, done func() bool) bool {
			for end := s.now + limit; s.now < end && !done(); s.pass(20 * ms) {
				for _, n := range cast {
					if n.awake() {
						n.starve(100*ms + s.upTo(longestWait-100*ms))
					}
				}
			}
			return done()
		}
		overloadUntil(2*time.Second, notYet)
		s.require(overloadUntil(time.Minute, func() bool { return cast[0].awake() && cast[0].serves(0) == leased }), "the story needs leased to be %t", leased)
		s.require(cast[0].peer(0).Leads() && cast[1].core.Leases().Strained(), "the story needs a leader with strained followers")
		stuck := s.drop(all(data, from(cast[0])))
		s.require(overloadUntil(limit, func() bool {
			if cast[0].awake() && cast[0].serves(0) {
				submit(cast[0], largeWrite, map[kv.Outcome]int{})
			}
			return outcome(cast)
		}), "a leader that cannot commit stays for over %v", limit)
		s.mend(stuck)
		s.sitOutProbations()
	})
}

func TestAStuckLeaderGivesWayToFollowersThatStayOverloaded(t *testing.T) {
	t.Parallel()
	stickLeaderInOverload(t, 150*ms, true, 9*time.Second, func(cast []*node) bool { return anyServes(cast[1:])() })
}

// A wait of over a lease counts as a pause. Elections hardly get on at that speed, so this times only the leader's part.
func TestAStuckLeaderGivesWayThoughItKeepsPausing(t *testing.T) {
	t.Parallel()
	for _, leased := range []bool{true, false} {
		stickLeaderInOverload(t, 400*ms, leased, 20*time.Second, func(cast []*node) bool { return !cast[0].peer(0).Leads() })
	}
}
