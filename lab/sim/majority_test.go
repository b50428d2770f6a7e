package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/repair"
	"github.com/brightgate/tutti/internal/protocol/room"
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
	t.Parallel()
	for name, c := range map[string]struct {
		peers, dead int
		lag         time.Duration
	}{
		"five are late":                   {5, 0, 10 * time.Millisecond},
		"three are late and two are dead": {5, 2, 30 * time.Millisecond},
		"two are late and one is dead":    {3, 1, 10 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tell(t, fleetOf(12, c.peers, 24), func(s *story) {
				s.settle()
				// In cells, the members would have hardly any other neighbours.
				for id := range quorum.EnsembleID(s.ensembles) {
					mixed := slices.Clone(s.nodes)
					s.rand.Shuffle(len(mixed), func(i, j int) { mixed[i], mixed[j] = mixed[j], mixed[i] })
					s.move(id, mixed[:c.peers]...)
				}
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
	t.Parallel()
	for _, sync := range []time.Duration{400 * time.Millisecond, 680 * time.Millisecond} {
		for name, c := range map[string]struct{ slow, dead int }{
			"one is slow and two die":   {1, 2},
			"all are slow and one dies": {4, 1},
			"all are slow and two die":  {4, 2},
		} {
			t.Run(fmt.Sprint(name, ", ", sync), func(t *testing.T) {
				t.Parallel()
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

// The quick member promises at once and never confirms, so a candidate needs the last of the slow promises too.
// If those that have confirmed heard nothing meanwhile, one of them would stand, with that member's vote.
func TestACandidateKeepsItsVotersWhileItWaitsForASlowPromise(t *testing.T) {
	t.Parallel()
	for i := range 16 {
		if (testing.Short() || sampling()) && i != 6 { // the trial that first showed it
			continue
		}
		tell(t, fleetOf(5, 5, 10), func(s *story) {
			s.settle()
			const sync = 680 * time.Millisecond
			leader := s.leader(0)
			others := s.nodesWhere(func(n *node) bool { return n != leader })
			for j, n := range others {
				if j == i%4 {
					s.drop(all(kind(ensemble.Confirm, ensemble.Willing), to(n)))
				} else {
					n.limp.sync = sync
				}
				s.longestWithoutLeader(time.Duration(i/4+1) * 90 * time.Millisecond)
			}
			s.longestWithoutLeader(5 * time.Second)
			s.require(s.leader(0) == leader, "the story needs the leader to stay")
			leader.crash()
			outage := s.longestWithoutLeader(20 * time.Second)
			s.require(outage < 4*time.Second+6*sync, "there was no leader for %v", outage)
			s.endFaults()
			s.sitOutProbations()
			s.recoverAndAudit()
		})
	}
}

// writeSmall writes ten small values a second to ensemble 0 until done holds, and reports whether it did in time.
func (s *story) writeSmall(limit time.Duration, done func() bool) bool {
	for end := s.now + limit; s.now < end && !done(); s.pass(100 * time.Millisecond) {
		if n := s.leader(0); n != nil {
			submit(n, bulk{first: int(s.now / time.Millisecond), count: 1, value: make([]byte, 100)}, map[kv.Outcome]int{})
		}
	}
	return done()
}

// takesAWrite reports whether ensemble 0 acknowledges a write in time. It leaves the key of largeWrite alone.
func (s *story) takesAWrite(limit time.Duration) bool {
	outcomes := map[kv.Outcome]int{}
	for end := s.now + limit; s.now < end && outcomes[kv.Done] == 0; s.pass(50 * time.Millisecond) {
		if n := s.leader(0); n != nil {
			submit(n, bulk{first: 1, count: 1}, outcomes)
		}
	}
	return outcomes[kv.Done] > 0
}

// The large write comes before the leader has found that it can repair neither of two peers. The other
// two cannot elect without it, and can never fetch that write.
func TestALeaderThatNobodyCanDoWithoutWithdrawsAWriteThatItCannotSend(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{-time.Second, 0, time.Second} {
		atDefaultLease(t, func(s *story, cast []*node) {
			leader := cast[0]
			s.drop(all(large, touching(leader)))
			cast[1].crash()
			cast[2].crash()
			s.writeSmall(5*time.Second, notYet)
			s.write(leader, 0)
			s.after(max(-after, 0), func() { s.powerCut(cast[1:3]) })
			s.pass(max(after, 0))
			committed := leader.peer(0).Keys.Digest()
			submit(leader, largeWrite, map[kv.Outcome]int{})
			s.start(leader, set, 0)
			s.start(leader, set, 0)
			s.start(leader, erase, 1)
			s.require(s.within(3*time.Second, func() bool { return !leader.serves(0) }), "the leader stays")
			s.require(leader.peer(0).Keys.Digest() == committed, "the leader has not gone back to the committed state")
			s.require(s.takesAWrite(2*time.Second), "the ensemble takes no more writes")
		})
	}
}

// The ensemble is whole when the write is made, and the two reboot before anybody has objected.
func TestALeaderWithdrawsALargeWriteThatCameJustBeforeTwoReboots(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		s.drop(all(large, touching(cast[0])))
		submit(cast[0], largeWrite, map[kv.Outcome]int{})
		s.start(cast[0], set, 0)
		s.pass(s.lease / 2)
		s.powerCut(cast[1:3])
		s.require(s.takesAWrite(4*time.Second), "the ensemble takes no more writes")
	})
}

// The write would confirm a hold, which must get its timer back.
func TestAWithdrawalRestoresAHold(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		s.outcomeOf(bulk{count: 1, ttl: time.Hour})
		held := cast[0].peer(0).Keys.Digest()
		s.drop(all(large, touching(cast[0])))
		submit(cast[0], largeWrite, map[kv.Outcome]int{})
		s.powerCut(cast[1:3])
		s.require(s.successor(cast[0]).peer(0).Keys.Digest() == held, "the hold is not as it was")
	})
}

// Every link loses large packets. The ensemble gets going again, and the lead goes to nobody else.
func TestALeaderThatWithdrawsStaysIfNoOtherCouldDoBetter(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		s.drop(all(messages, large))
		submit(cast[0], largeWrite, map[kv.Outcome]int{})
		s.powerCut(cast[1:3])
		var unserved time.Duration
		for range 5000 {
			s.pass(time.Millisecond)
			s.require(!anyServes(cast[1:])() && !cast[0].isAside(), "the leader has given way")
			if !cast[0].serves(0) {
				unserved += time.Millisecond
			}
		}
		s.require(unserved < 10*time.Millisecond, "there was no leader for %v", unserved)
		s.require(s.takesAWrite(time.Second), "the ensemble takes no more writes")
	})
}

// The two that have rebooted acknowledge the write, and would answer a probe no better.
func TestASoundLeaderThatWithdrawsIsNotSetAsideForAFollowersFault(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		s.drop(all(large, touching(cast[4])))
		submit(cast[0], largeWrite, map[kv.Outcome]int{})
		s.powerCut(cast[1:3])
		s.require(!s.within(5*time.Second, cast[0].isAside), "the sound leader's node is set aside")
		s.require(s.takesAWrite(time.Second), "the ensemble takes no more writes")
	})
}

// Only the leader loses large packets, and the others are a quorum only with the two that have rebooted.
func TestALeaderThatWithdrawsGivesWayInTimeIfOthersCouldDoBetter(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		s.drop(all(large, touching(cast[0])))
		submit(cast[0], largeWrite, map[kv.Outcome]int{})
		s.powerCut(cast[1:3])
		s.require(s.within(2*time.Second, anyServes(cast[1:])) && cast[0].isAside(), "the leader has not been set aside and replaced")
	})
}

// The leader commits small writes, so it is never stuck. If it stayed, the peers that reboot would
// stay unproven, and no election could do without the first large write, which it can send to nobody.
func TestALeaderThatCannotRepairAPeerHandsOver(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]func(cast []*node) filter{
		"large packets":      func(cast []*node) filter { return all(large, touching(cast[0])) },
		"large ones out":     func(cast []*node) filter { return all(large, from(cast[0])) },
		"two cut links":      func(cast []*node) filter { return between(cast[0], cast[1], cast[2]) },
		"pulls and findings": func(cast []*node) filter { return all(kind(ensemble.Pull, ensemble.Reached), to(cast[0])) },
		"heartbeats out":     func(cast []*node) filter { return all(heartbeats, from(cast[0]), to(cast[1], cast[2])) },
		"two one-way links":  func(cast []*node) filter { return all(from(cast[1], cast[2]), to(cast[0])) },
		"writes and acknowledgements": func(cast []*node) filter {
			return all(kind(ensemble.Write, ensemble.Ack), between(cast[0], cast[1], cast[2]))
		},
		"two bad links": func(cast []*node) filter { return all(data, between(cast[0], cast[1], cast[2])) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atDefaultLease(t, func(s *story, cast []*node) {
				s.drop(lost(cast))
				for _, n := range cast[1:3] {
					s.require(s.writeSmall(time.Minute, func() bool { return cast[0].serves(0) }), "the story needs the faulty leader")
					n.crash()
					s.writeSmall(5*time.Second, notYet)
					s.powerCut([]*node{n})
					s.require(s.writeSmall(3*time.Second, n.peer(0).Proven), "%v is still not proven", n)
				}
				s.writeSmall(time.Minute, func() bool { return cast[0].serves(0) })
				s.require(cast[0].serves(0), "the story needs the faulty leader")
				submit(cast[0], largeWrite, map[kv.Outcome]int{})
				s.require(s.takesAWrite(3*time.Second), "the ensemble takes no more writes")
			})
		})
	}
}

func TestALeaderThatCannotReachALearnerHandsOver(t *testing.T) {
	t.Parallel()
	for _, lost := range []filter{data, all()} {
		atDefaultLease(t, func(s *story, cast []*node) {
			s.drop(all(lost, between(cast[0], cast[5])))
			s.move(0, cast[0], cast[1], cast[2], cast[3], cast[5])
		})
	}
}

// The peer is in step and acknowledges every write, but the seal that would prove it never arrives.
func TestALeaderWhoseVouchIsLostHandsOver(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		vouches := func(_ *packet, m *ensemble.Message) bool { return m.Vouch == cast[1].bootID }
		s.drop(all(kind(ensemble.Seal), from(cast[0]), to(cast[1]), vouches))
		s.powerCut(cast[1:2])
		s.require(s.writeSmall(5*time.Second, cast[1].peer(0).Proven), "the peer is still not proven")
	})
}

// The followers pass on the polls of the member, which hears nothing from the leader. Those are no answers to its requests.
func TestALeaderWhoseRequestsToReachAMemberAreLostHandsOver(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		s.drop(all(kind(ensemble.Reach), from(cast[0])))
		s.drop(all(messages, from(cast[0]), to(cast[1])))
		s.powerCut(cast[1:2])
		s.require(s.writeSmall(10*time.Second, cast[1].peer(0).Proven), "the peer is still not proven")
	})
}

// The learner hears only two of the five, so it could never be elected. But those two reach both it and a quorum.
func TestALeaderHandsOverForALearnerThatHearsNoQuorum(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		cast[4].crash()
		s.drop(between(cast[5], cast[0], cast[1]))
		s.move(0, cast[0], cast[1], cast[2], cast[3], cast[5])
	})
}

func TestALeaderStaysIfNoOtherWouldRepairAPeerBetter(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(s *story, behind *node){
		"the peer gets no large packets":  func(s *story, behind *node) { s.drop(all(large, to(behind))) },
		"the peer sends no large packets": func(s *story, behind *node) { s.drop(all(large, from(behind))) },
		"the peer gets no data":           func(s *story, behind *node) { s.drop(all(data, to(behind))) },
		"the peer has no room":            func(_ *story, behind *node) { behind.core.SetDiskRoom(room.None) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atDefaultLease(t, func(s *story, cast []*node) {
				behind, epoch, keys := cast[1], cast[0].peer(0).Promised, bulk{first: 1 << 28, count: 3000}
				if name == "the peer sends no large packets" {
					keys.count, keys.value = 150, make([]byte, 16<<10) // So few are repaired by digests, whose requests are large.
				}
				submit(cast[0], keys, map[kv.Outcome]int{})
				s.pass(s.lease)
				behind.crash()
				s.writeSmall(5*time.Second, notYet)
				s.powerCut([]*node{behind})
				fault(s, behind)
				s.writeSmall(30*time.Second, notYet)
				s.require(!behind.peer(0).Proven(), "the story needs a peer that stays behind")
				s.require(cast[0].peer(0).Committed().Epoch == epoch, "the leadership has moved")
			})
		})
	}
}

// The last write is on one disk alone, and no election can do without it. So the others must copy it, room or not.
func TestFullDisksElectALeaderAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for _, level := range []room.Level{room.Overfull, room.Exhausted, room.None} {
		onStageWith(t, fleetOf(6, 1, 2), 5, func(s *story, cast []*node) {
			lost := s.drop(all(kind(ensemble.Write), from(cast[0])))
			s.start(cast[0], erase, 1)
			s.pass(2 * time.Millisecond)
			s.powerCut(cast)
			s.mend(lost)
			for _, n := range cast {
				n.core.SetDiskRoom(level)
			}
			began := s.now
			s.require(s.within(15*time.Second, anyServes(cast)), "at level %d there is no leader", level)
			t.Logf("at level %d there was a leader after %v", level, s.now-began)
			s.require(s.call(s.leader(0), 0, get, 0).done(), "at level %d a read is refused", level)
		})
	}
}

// queueDataFor makes all data for a node wait for one link, which takes the given time over each byte.
func (s *story) queueDataFor(n *node, perByte time.Duration) {
	var freeAt, wait time.Duration
	s.delayBy(all(data, to(n), func(p *packet, _ *ensemble.Message) bool {
		freeAt = max(freeAt, s.now) + time.Duration(len(p.payload))*perByte
		wait = freeAt - s.now
		return true
	}), &wait)
}

// Each repair waits for seconds behind the others, although the link is sound and in full use.
func TestARebootBehindASlowLinkMovesNoLeadership(t *testing.T) {
	t.Parallel()
	const ensembles = 64
	p := fleetOf(5, 5, ensembles)
	p.repairLimits = repair.Limits{Keys: 1024, Bytes: 32 << 10}
	tell(t, p, func(s *story) {
		s.settle()
		rebooted := s.anyNode(func(n *node) bool { return n != s.leader(quorum.Root) })
		rebooted.crash()
		s.pass(5 * time.Second)
		for id := range quorum.EnsembleID(ensembles) {
			n := s.leader(id)
			n.step(func() {
				n.takeOn(id, &kv.Request{Op: bulk{count: 18, value: make([]byte, 10_000)}, Finish: func(kv.Outcome, quorum.NodeID) {}})
			})
		}
		s.pass(time.Second)
		handovers := func() (total uint64) {
			for _, n := range s.nodesWhere(func(n *node) bool { return n != rebooted }) {
				total += n.core.Stats().Handovers
			}
			return total
		}
		before := handovers()
		s.queueDataFor(rebooted, 1500*time.Nanosecond)
		s.powerCut([]*node{rebooted})
		m := &machines{w: s.world, rebooted: rebooted}
		s.require(s.within(22*time.Second, m.recovered), "the repairs take much longer than the 17 s that the link needs")
		s.require(handovers() == before, "there were %d handovers among the others", handovers()-before)
	})
}

// Each link carries the ensembles' own traffic with ease, but not the probes of every follower as well.
func TestProbesDoNotChokeAMajorityOfThinLinks(t *testing.T) {
	t.Parallel()
	tell(t, fleetOf(5, 5, 10), func(s *story) {
		s.settle()
		leader := s.leader(0)
		for _, n := range s.nodes {
			lags["thin link with a fair queue"](n)
		}
		s.drop(all(data, from(leader)))
		s.longestWithoutLeader(10 * time.Second)
		outcomes := map[kv.Outcome]int{}
		const writes = 100
		for range writes {
			if n := s.leader(0); n != nil {
				submit(n, bulk{count: 1}, outcomes)
			}
			s.longestWithoutLeader(200 * time.Millisecond)
		}
		s.require(outcomes[kv.Done] > writes*4/5, "only %d of %d writes were acknowledged", outcomes[kv.Done], writes)
		s.recoverAndAudit()
	})
}

// Such a copy would use up the end of the log, which the node's other ensembles need for their elections.
func TestACandidateWithNoRoomAtAllCopiesNoLargeState(t *testing.T) {
	t.Parallel()
	onStageWith(t, fleetOf(6, 1, 2), 5, func(s *story, cast []*node) {
		for _, n := range cast[3:] {
			n.core.SetDiskRoom(room.None)
		}
		s.pass(s.lease)
		submit(cast[0], bulk{count: 100, value: make([]byte, 1000)}, map[kv.Outcome]int{})
		s.pass(s.lease)
		cast[0].crash()
		s.never(60, "a node with no room has grown", func() bool {
			return slices.ContainsFunc(cast[3:], func(n *node) bool { return n.peer(0).Keys.Bytes() > 10_000 || n.peer(0).Draft != nil })
		})
	})
}

// The leader cannot know that the member is proven in its other ensembles, and asks about those too.
func TestAMemberThatIsAwaitedIsNotLostAmongThoseThatAreNot(t *testing.T) {
	t.Parallel()
	const ensembles = 48
	tell(t, fleetOf(5, 5, ensembles), func(s *story) {
		s.settle()
		leader := s.leader(0)
		member := s.anyNode(func(n *node) bool { return n != leader && n != s.leader(quorum.Root) })
		s.drop(all(data, between(leader, member)))
		s.powerCut([]*node{member})
		m := &machines{w: s.world, rebooted: member}
		s.require(s.within(5*time.Second, m.recovered), "the member is not proven")
		s.pass(15 * time.Second)
		s.require(leader.serves(0), "the story needs the leader to be back")
		asked := s.tap(func(p *packet, m *ensemble.Message) bool {
			return m != nil && m.Kind == ensemble.Reach && p.from == leader
		})
		s.pass(10 * time.Second)
		s.require(len(*asked) == 0, "the leader still asks about a member that is proven")
	})
}

// The rack's nodes are set aside, and find most of their neighbours' data late. The old leader cannot
// release them, so they are free only in the spells in which its node asks for no support.
func TestAMajorityInARackThatLosesAllOtherDataTakesOver(t *testing.T) {
	t.Parallel()
	for i := range 8 {
		idle := time.Duration(i%4) * time.Second
		tell(t, fleetOf(7+i/4*5, 5, 24), func(s *story) {
			s.settle()
			leader := s.leader(0)
			rack := s.nodesWhere(func(n *node) bool { return n != leader && s.view().Has(n.id) })[i%2:][:3]
			s.drop(all(data, func(p *packet, m *ensemble.Message) bool { return from(rack...)(p, m) != to(rack...)(p, m) }))
			s.pass(idle)
			s.require(s.writeSmall(12*time.Second, anyServes(rack)), "after %v without writes, the rack does not take over", idle)
		})
	}
}

// Each link has lost a packet before, one at a time. Then it happens on all of them at once.
func TestLinksThatLosePacketsGetLongerTerms(t *testing.T) {
	t.Parallel()
	atDefaultLease(t, func(s *story, cast []*node) {
		leader, epoch := cast[0], cast[0].peer(0).Promised
		holdUp := func(followers ...*node) {
			resent := s.hold(all(heartbeats, from(leader), to(followers...)))
			s.pass(240 * time.Millisecond)
			s.mend(resent)
			s.pass(5 * time.Second)
		}
		for _, n := range cast[1:5] {
			holdUp(n)
		}
		holdUp(cast[1:5]...)
		s.require(leader.peer(0).Committed().Epoch == epoch, "there has been an election")
	})
}
