package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/repair"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/root"
)

// The seeds aim reboots at random stages of random moves (moves.go). This goes through every member and
// every stage of one move, of the root and of another ensemble, with a machine that died before or at that stage.
func TestF12AMoveSparesADeadNodeAndAReboot(t *testing.T) {
	t.Parallel()
	const stages, members = 3, 6
	for i := range 2 * 2 * stages * members {
		id, diesFirst := quorum.EnsembleID(i%2)-1, i/2%2 == 0
		stage, victim := quorum.Version(i/4%stages)+1, i/4/stages
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			p := calm(6, 5)
			p.ensembles = 1
			p.lease = 350 * time.Millisecond
			tell(t, p, func(s *story) {
				s.settle()
				before := s.latest.Ensemble(id).View
				followers := before.Old.Without(s.leader(id).id)
				dead, drained, rebooted := s.node(followers[0]), s.node(followers[1]), s.nodes[victim]
				if rebooted == dead {
					return
				}
				if diesFirst {
					dead.crash()
					s.pass(s.leases(30))
				}
				s.command(root.Drain(drained.name), func(error) {})
				s.await("the move is at its stage", func() bool { return s.latest.Ensemble(id).View.Version >= before.Version+stage })
				dead.crash()
				s.powerCut([]*node{rebooted})
				s.pass(5 * time.Second)
				s.require(s.leader(id) != nil, "ensemble %d has no leader, with only %v dead; view %d", id, dead, s.latest.Ensemble(id).View)
				s.recoverAndAudit()
			})
		})
	}
}

func TestNothingWaitsForALearner(t *testing.T) {
	t.Parallel()
	p := calm(4, 3)
	p.ensembles = 1
	tell(t, p, func(s *story) {
		s.settle()
		leader := s.leader(0)
		followers := s.view().Old.Without(leader.id)
		learner := s.anyNode(func(n *node) bool { return !s.view().Has(n.id) })
		s.drop(all(messages, to(learner, s.node(followers[0]))))
		s.order(root.Drain(s.node(followers[1]).name))
		s.never(10, "the view is joint while its new peer has nothing", func() bool { return s.view().Joint() })
		s.require(s.view().Learning, "the story needs a learner")
		s.write(s.awaitLeader(), 0)
		s.recoverAndAudit()
	})
}

// withLearner runs a script in a learning view that never ends. The last of the cast is the learner.
func withLearner(t *testing.T, p params, script func(s *story, cast []*node)) {
	t.Helper()
	onStageWith(t, p, 5, func(s *story, cast []*node) {
		s.drop(all(reports, to(s.root())))
		s.order(func(state *meta.State) ([]meta.Record, error) {
			e := *state.Ensemble(0)
			e.Target = ids(cast[0], cast[1], cast[2], cast[3], cast[5])
			e.View = e.View.AddLearners(e.Target)
			return []meta.Record{&e}, nil
		})
		s.await("the learner is proven", func() bool { return cast[5].peer(0) != nil && cast[5].peer(0).Proven() })
		script(s, cast)
	})
}

func TestALearnerMakesNoQuorum(t *testing.T) {
	t.Parallel()
	withLearner(t, calm(7, 1), func(s *story, cast []*node) {
		minority := []*node{cast[0], cast[1], cast[5]}
		for _, n := range minority {
			s.drop(between(n, cast[2:5]...))
		}
		w := s.start(cast[0], set, 0)
		s.never(2, "two voters and a learner acknowledge a write", w.done)
		s.never(10, "two voters and a learner serve", func() bool {
			return slices.ContainsFunc(minority, func(n *node) bool { return n.serves(0) })
		})
	})
}

func TestALearnerDoesNotStandInAfterAPowerCut(t *testing.T) {
	t.Parallel()
	withLearner(t, withResume(6), func(s *story, cast []*node) {
		s.powerCut(cast, cast[0], cast[1])
		s.never(3*resumeLeases, "three restarted voters and a learner serve", s.served)
	})
}

// What was acknowledged under the learning view does not show that anybody has the joint one.
func TestF3AcknowledgementsDoNotOutliveALearningView(t *testing.T) {
	t.Parallel()
	withLearner(t, calm(7, 1), func(s *story, cast []*node) {
		s.mend(s.cuts[0])
		s.drop(all(messages, to(cast[1:]...)))
		s.await("the leader has the joint view", func() bool { return cast[0].peer(0).View.Joint() })
		s.never(0.5, "the view finishes though no follower has acknowledged it", func() bool { return !s.view().Changing() })
	})
}

func TestDataThatIsGivenUpIsFoundedAgainBesideOverfullNodes(t *testing.T) {
	t.Parallel()
	for full := range 7 {
		p := calm(10, 5)
		p.ensembles = 1
		tell(t, p, func(s *story) {
			s.settle()
			spares := s.latest.Ensemble(quorum.Root).View.Old
			s.move(0, s.nodesWhere(func(n *node) bool { return !spares.Has(n.id) })...)
			s.settle()
			lost, survivors := s.view().Old[:3], s.view().Old[3:]
			s.node(slices.Concat(spares, survivors)[full]).core.SetDiskRoom(room.Overfull)
			s.pass(s.lease)
			s.write(s.leader(0), 0)
			s.ledger(0).forgiven = true
			for _, id := range lost {
				s.node(id).lost = true
				s.node(id).destroy()
				leader := s.leader(quorum.Root)
				leader.step(func() { leader.core.MarkLost(id, func() {}) })
			}
			s.pass(s.leases(20))
			s.order(root.AcceptLoss([]quorum.EnsembleID{0}, s.second()))
			s.awaitLeader()
		})
	}
}

func TestAMoveGoesRoundAnOverfullNode(t *testing.T) {
	t.Parallel()
	for spare := range 2 {
		p := calm(7, 5)
		p.ensembles = 1
		tell(t, p, func(s *story) {
			s.settle()
			s.write(s.leader(0), 0)
			spares := s.nodesWhere(func(n *node) bool { return !s.view().Has(n.id) })
			overfull, empty := spares[spare], spares[1-spare]
			// The root hears of it only after it has planned.
			overfull.core.SetDiskRoom(room.Overfull)
			s.order(root.Drain(s.node(s.view().Old[1]).name))
			s.await("the peer has moved to the node with room", func() bool { return s.view().Old.Has(empty.id) })
			s.recoverAndAudit()
			s.await("the root knows that there is room again", func() bool { return !s.latest.Node(overfull.id).Overfull })
		})
	}
}

func TestADrainWaitsForRoom(t *testing.T) {
	t.Parallel()
	p := calm(6, 5)
	p.ensembles = 1
	tell(t, p, func(s *story) {
		s.settle()
		s.write(s.leader(0), 0)
		spare := s.anyNode(func(n *node) bool { return !s.view().Has(n.id) })
		spare.core.SetDiskRoom(room.Overfull)
		s.pass(s.leases(2))
		s.order(root.Drain(s.node(s.view().Old[1]).name))
		s.never(20, "a move begins onto an overfull node", func() bool { return s.view().Changing() })
		spare.core.SetDiskRoom(room.Plenty)
		s.await("the peer has moved", func() bool { return s.view().Old.Has(spare.id) })
	})
}

// A machine with an empty disk has its old self declared lost, and then joins.
func TestAReplacementGetsItsPeersThroughAChangeOfTheRootsLeader(t *testing.T) {
	t.Parallel()
	p := calm(7, 5)
	p.ensembles = 1
	tell(t, p, func(s *story) {
		s.settle()
		leader := s.leader(quorum.Root)
		wiped := s.node(s.view().Old.Without(leader.id)[0])
		wiped.destroy()
		wiped.lost = true
		leader.step(func() { leader.core.MarkLost(wiped.id, func() {}) })
		s.await("the loss is recorded", func() bool { return s.latest.Node(wiped.id).State == meta.Lost })
		leader.step(leader.core.Leave)
		s.await("another node leads the root", func() bool { return s.leader(quorum.Root) != nil && s.leader(quorum.Root) != leader })
		s.pass(s.lease)
		replacement := s.newNode(wiped.name)
		s.join(replacement)
		s.await("the replacement has the peer", func() bool { return s.view().Old.Has(replacement.id) })
	})
}

// One of two spare nodes cannot be given the data. The root hears it, so it is never down.
func TestAMoveThatStandsStillIsCalledOffAndPlannedRound(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]func(s *story, spare *node) filter{
		"small MTU": func(_ *story, spare *node) filter { return all(large, touching(spare)) },
		"no data":   func(_ *story, spare *node) filter { return all(data, to(spare)) },
		"no seals":  func(_ *story, spare *node) filter { return all(kind(ensemble.Seal), to(spare)) },
		"cut off from the ensemble": func(s *story, spare *node) filter {
			return between(spare, s.nodesWhere(func(n *node) bool { return s.view().Has(n.id) && n != s.leader(quorum.Root) })...)
		},
	} {
		for which := range 2 {
			t.Run(fmt.Sprint(name, ", spare ", which), func(t *testing.T) {
				t.Parallel()
				tell(t, fleetOf(7, 5, 1), func(s *story) {
					s.settle()
					submit(s.leader(0), bulk{count: 20, value: make([]byte, 600)}, map[kv.Outcome]int{})
					s.pass(time.Second)
					spare := s.nodesWhere(func(n *node) bool { return !s.view().Has(n.id) })[which]
					s.drop(lost(s, spare))
					drained := s.node(s.view().Old.Without(s.leader(0).id)[0])
					s.order(root.Drain(drained.name))
					moved := func() bool { return !s.view().Changing() && !s.view().Has(drained.id) }
					s.require(s.within(30*time.Second, moved), "the view is still %v", s.view())
					s.recoverAndAudit()
				})
			})
		}
	}
}

// The learner gets nothing but heartbeats, and something restarts the leader's wait every 8 s.
func TestAMoveThatStandsStillIsCalledOffThoughTheWaitIsInterrupted(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(s *story, spare *node, staying quorum.List){
		"reboots": func(s *story, spare *node, _ quorum.List) { s.powerCut([]*node{spare}) },
		"drop-outs": func(s *story, spare *node, _ quorum.List) {
			cut := s.drop(touching(spare))
			s.pass(500 * time.Millisecond)
			s.mend(cut)
		},
		"handovers": func(s *story, _ *node, staying quorum.List) {
			s.prefer(s.node(staying.Without(s.awaitLeader().id)[0]))
		},
	} {
		for fault, lost := range map[string]filter{"small MTU": large, "no messages": messages} {
			t.Run(name+", "+fault, func(t *testing.T) {
				t.Parallel()
				tell(t, fleetOf(8, 5, 1), func(s *story) {
					s.settle()
					s.outcomeOf(bulk{count: 20, value: make([]byte, 600)})
					spare := s.anyNode(func(n *node) bool { return !s.view().Has(n.id) && n != s.leader(quorum.Root) })
					staying := s.view().Old.Without(s.view().Old.Without(s.leader(0).id)[0])
					s.drop(all(lost, touching(spare)))
					s.order(moveTo(0, append(slices.Clone(staying), spare.id)))
					version := s.view().Version
					for turn := 0; !s.within(8*time.Second, func() bool { return s.view().Version != version }); turn++ {
						s.require(turn < 8, "the view is still pending after a minute")
						interrupt(s, spare, staying)
					}
					s.sitOutProbations()
					s.recoverAndAudit()
				})
			})
		}
	}
}

// joinSpare adds a node that holds no peers.
func (s *story) joinSpare() *node {
	spare := s.newNode("spare")
	s.join(spare)
	s.await("the spare has joined", spare.member)
	s.settle()
	return spare
}

// The spare holds nothing, so no other node has had any reason to listen for it.
func TestANodeThatOnlyTheRootsLeaderCannotHearTakesPeers(t *testing.T) {
	t.Parallel()
	tell(t, fleetOf(5, 5, 8), func(s *story) {
		s.settle()
		spare := s.joinSpare()
		leader := s.leader(quorum.Root)
		s.drop(between(leader, spare))
		leaving := s.anyNode(func(n *node) bool { return n != leader && n != spare })
		s.order(root.Drain(leaving.name))
		holds := func(l *ledger) bool { return s.latest.Ensemble(l.id).View.Has(leaving.id) }
		done := func() bool {
			s.require(!s.latest.Node(spare.id).Down, "the spare is recorded as down")
			return !slices.ContainsFunc(s.ledgers, holds)
		}
		s.require(s.within(30*time.Second, done), "the drain stands still")
		s.never(100, "the spare is recorded as down", func() bool { return s.latest.Node(spare.id).Down })
		s.recoverAndAudit()
	})
}

func TestANodeThatWasDownReturnsThoughTheRootsLeaderCannotHearIt(t *testing.T) {
	t.Parallel()
	tell(t, fleetOf(5, 5, 2), func(s *story) {
		s.settle()
		spare := s.joinSpare()
		spare.crash()
		s.order(root.Drain(s.anyNode(func(n *node) bool { return n != s.leader(quorum.Root) && n != spare }).name))
		down := func() bool { return s.latest.Node(spare.id).Down }
		s.await("the spare is down", down)
		s.pass(s.leases(40))
		leader := s.leader(quorum.Root)
		s.drop(between(leader, spare))
		witness := s.anyNode(func(n *node) bool { return n != leader && n != spare })
		alone := s.drop(all(touching(spare), not(touching(witness))))
		spare.boot()
		s.never(20, "a node that only one other hears is up", func() bool { return !down() })
		s.mend(alone)
		s.await("the spare is up", func() bool { return !down() })
		s.recoverAndAudit()
	})
}

// No node is left to take the lost one's peers, so the root watches it for ever.
func TestALostNodeThatCannotBeReplacedLeavesTheClusterQuiet(t *testing.T) {
	t.Parallel()
	tell(t, fleetOf(5, 5, 2), func(s *story) {
		s.settle()
		lost := s.anyNode(func(n *node) bool { return n != s.leader(quorum.Root) })
		s.giveUpOn(lost)
		declareLost(s.leader(quorum.Root), lost)
		s.await("the lost node is down", func() bool { return s.latest.Node(lost.id).Down })
		s.recoverAndAudit()
	})
}

// Every step of the copy gets on, but the learner's link has no room for the writes.
func TestACopyThatIsSlowerThanTheWritesIsCalledOffAndPlannedRound(t *testing.T) {
	t.Parallel()
	p := fleetOf(7, 5, 1)
	p.repairLimits = repair.Limits{Keys: 16, Bytes: 8 << 10}
	for which := range 2 {
		tell(t, p, func(s *story) {
			s.settle()
			const keys = 200
			s.outcomeOf(bulk{count: keys, value: make([]byte, 600)})
			spare := s.nodesWhere(func(n *node) bool { return !s.view().Has(n.id) })[which]
			pace := 30 * time.Millisecond
			s.delayBy(all(kind(ensemble.Seal), to(spare)), &pace)
			s.drop(all(kind(ensemble.Write), to(spare), func(_ *packet, m *ensemble.Message) bool { return m.Seq%2 == 1 }))
			drained := s.node(s.view().Old.Without(s.leader(0).id)[0])
			s.order(root.Drain(drained.name))
			for end := s.now + 30*time.Second; s.view().Has(drained.id) || s.view().Changing(); s.pass(20 * time.Millisecond) {
				s.require(s.now < end, "the view is still %v", s.view())
				if n := s.leader(0); n != nil {
					submit(n, bulk{first: s.rand.IntN(keys - 5), count: 5, value: make([]byte, 600)}, map[kv.Outcome]int{})
				}
			}
			s.require(!s.view().Has(spare.id), "the story needs a copy that cannot end")
			s.recoverAndAudit()
		})
	}
}

// The copy takes much longer than a move may stand still, but the learner follows the writes.
func TestASlowCopyThatKeepsUpWithTheWritesIsNotCalledOff(t *testing.T) {
	t.Parallel()
	p := fleetOf(6, 5, 1)
	p.repairLimits = repair.Limits{Keys: 16, Bytes: 8 << 10}
	tell(t, p, func(s *story) {
		s.settle()
		s.outcomeOf(bulk{count: 2000, value: make([]byte, 600)})
		spare, pace := s.anyNode(func(n *node) bool { return !s.view().Has(n.id) }), 100*time.Millisecond
		s.delayBy(all(messages, to(spare)), &pace)
		s.order(root.Drain(s.node(s.view().Old.Without(s.leader(0).id)[0]).name))
		s.await("the move begins", func() bool { return s.view().Changing() })
		began := s.now
		s.writeSmall(2*time.Minute, func() bool { return !s.view().Changing() })
		s.require(s.view().Old.Has(spare.id), "the move was called off after %v", s.now-began)
		s.require(s.now-began > 15*time.Second, "the story needs a long copy")
	})
}

// The founder sends heartbeats, so the root never finds it down.
func TestAFoundingViewGoesOnWithoutAMemberThatHoldsItUp(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]func(faulty *node) filter{
		"no data in":  func(faulty *node) filter { return all(data, to(faulty)) },
		"no data out": func(faulty *node) filter { return all(data, from(faulty)) },
		"no seals":    func(faulty *node) filter { return all(anySeal, touching(faulty)) },
	} {
		for _, nodes := range []int{5, 7} {
			t.Run(fmt.Sprint(name, ", ", nodes, " nodes"), func(t *testing.T) {
				t.Parallel()
				tell(t, fleetOf(nodes, 5, 4), func(s *story) {
					// The fault begins with the first seal.
					began := false
					s.drop(all(func(p *packet, m *ensemble.Message) bool {
						began = began || anySeal(p, m)
						return began
					}, lost(s.node(s.latest.Ensemble(quorum.Root).View.New[2]))))
					s.require(s.within(time.Minute, s.allFounded), "a founding view is still pending")
					s.require(s.takesAWrite(5*time.Second), "the ensemble takes no write")
					for _, l := range s.ledgers {
						list := s.latest.Ensemble(l.id).View.Old
						s.require(len(list) >= min(nodes-1, 5), "ensemble %d has only %v", l.id, list)
					}
					s.sitOutProbations()
					s.pass(3 * time.Minute) // The root must have tried the node again before the audit.
					s.recoverAndAudit()
				})
			})
		}
	}
}

// faultAfterFirstElection drops some packets from when the root's first leader has been acknowledged.
func (s *story) faultAfterFirstElection(lost filter) {
	began := false
	s.drop(all(func(_ *packet, m *ensemble.Message) bool {
		began = began || m != nil && m.Kind == ensemble.Ack
		return began
	}, lost))
}

func (s *story) allFounded() bool {
	return !slices.ContainsFunc(s.ledgers, func(l *ledger) bool {
		e := s.latest.Ensemble(l.id)
		return e == nil || e.View.Founding()
	})
}

func TestAFoundingViewGoesOnWithoutAnyMinority(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ nodes, faulty int }{{3, 1}, {5, 2}, {6, 2}, {7, 2}} {
		tell(t, fleetOf(c.nodes, 5, 4), func(s *story) {
			for _, id := range s.latest.Ensemble(quorum.Root).View.New[2:][:c.faulty] {
				s.faultAfterFirstElection(all(data, touching(s.node(id))))
			}
			s.require(s.within(90*time.Second, s.allFounded), "with %d of %d nodes faulty, a founding view is still pending", c.faulty, c.nodes)
		})
	}
}

// The founder answers polls, so only the campaigns that follow them can show that it is missing.
func TestAFoundingViewGoesOnWithoutAFounderThatLosesOnlyItsPromises(t *testing.T) {
	t.Parallel()
	tell(t, fleetOf(5, 5, 4), func(s *story) {
		faulty := s.node(s.latest.Ensemble(quorum.Root).View.New[2])
		s.faultAfterFirstElection(all(touching(faulty), func(_ *packet, m *ensemble.Message) bool {
			return m != nil && m.Kind == ensemble.Promise
		}))
		s.require(s.within(2*time.Minute, s.allFounded), "a founding view is still pending after two minutes")
		t.Logf("all were founded at %v", s.now)
	})
}

func anySeal(_ *packet, m *ensemble.Message) bool { return m != nil && m.Kind == ensemble.Seal }

func TestAMoveThatWasCalledOffIsTriedAgainIfThereIsNoOtherWay(t *testing.T) {
	t.Parallel()
	tell(t, fleetOf(6, 5, 1), func(s *story) {
		s.settle()
		submit(s.leader(0), bulk{count: 20, value: make([]byte, 600)}, map[kv.Outcome]int{})
		spare := s.anyNode(func(n *node) bool { return !s.view().Has(n.id) })
		drained := s.node(s.view().Old.Without(s.leader(0).id)[0])
		cut := s.drop(all(messages, large, to(spare)))
		s.order(root.Drain(drained.name))
		s.await("the move begins", func() bool { return s.view().Changing() })
		s.require(s.within(15*time.Second, func() bool { return !s.view().Changing() }), "the view stays pending")
		s.mend(cut)
		s.require(s.within(time.Minute, func() bool { return !s.view().Has(drained.id) }), "the move is never tried again")
		s.recoverAndAudit()
	})
}

// The peer hears of one handover, is retired, and hears of no later one but from the metadata.
func TestARetiredPeerDoesNotSendClientsToAnOldHeir(t *testing.T) {
	t.Parallel()
	for _, heirDies := range []bool{false, true} {
		onStage(t, 4, 3, func(s *story, cast []*node) {
			retired, heir, next := cast[2], cast[1], cast[3]
			s.drop(all(messages, from(heir), to(retired)))
			s.drop(all(kind(ensemble.Poll), from(retired)))
			s.prefer(heir)
			s.await("the heir leads", func() bool { return heir.serves(0) })
			s.move(0, cast[0], heir, next)
			if heirDies {
				heir.crash()
			} else {
				s.prefer(next)
			}
			leader := s.successor(heir)
			s.pass(s.leases(5))
			to := retired.core.Routes().Leaders[0].Node
			s.require(to == leader.id, "clients are sent to node %d, and %v leads", to, leader)
		})
	}
}

// In the leader's other ensembles, the same node keeps missing a large write and catching up by a small repair.
func TestSmallRepairsElsewhereDoNotHideAMoveThatStandsStill(t *testing.T) {
	t.Parallel()
	tell(t, fleetOf(6, 5, 12), func(s *story) {
		s.settle()
		leader := s.leader(0)
		sick := s.anyNode(func(n *node) bool { return !s.view().Has(n.id) })
		other := quorum.EnsembleID(1)
		s.order(func(state *meta.State) ([]meta.Record, error) {
			for !state.Ensemble(other).View.Has(sick.id) || !state.Ensemble(other).View.Has(leader.id) {
				other++
			}
			e := *state.Ensemble(other)
			e.Preferred = leader.id
			return []meta.Record{&e}, nil
		})
		s.await("one node leads both", func() bool { return leader.serves(other) })
		submit(leader, bulk{count: 20, value: make([]byte, 600)}, map[kv.Outcome]int{})
		s.drop(all(large, to(sick)))
		s.order(moveTo(0, append(s.view().Old.Without(s.view().Old.Without(leader.id)[0]), sick.id)))
		s.await("the move begins", func() bool { return s.view().Changing() })
		for end := s.now + 15*time.Second; s.view().Changing(); s.pass(s.lease) {
			s.require(s.now < end, "the view stays pending")
			for _, size := range []int{20_000, 1} {
				s.pass(s.lease / 2)
				write := &kv.Request{Op: bulk{count: 1, value: make([]byte, size)}, Finish: func(kv.Outcome, quorum.NodeID) {}}
				leader.step(func() { leader.takeOn(other, write) })
			}
		}
	})
}

// Three of an ensemble's five are recorded as lost but run, and only the root's leader cannot hear them.
func TestLostNodesThatOnlyTheRootsLeaderCannotHearGiveUpTheirPeers(t *testing.T) {
	t.Parallel()
	tell(t, fleetOf(8, 5, 1), func(s *story) {
		s.settle()
		leader := s.leader(quorum.Root)
		inRoot := func(n *node) bool { return s.latest.Ensemble(quorum.Root).View.Has(n.id) }
		lost := s.nodesWhere(func(n *node) bool { return !inRoot(n) })
		others := s.nodesWhere(func(n *node) bool { return inRoot(n) && n != leader })
		s.move(0, slices.Concat(lost, others[:2])...)
		s.settle()
		for _, n := range lost {
			n.lost = true
			s.drop(between(leader, n))
		}
		declareLost(leader, lost...)
		holds := func(n *node) bool { return s.latest.Ensemble(0).View.Has(n.id) }
		s.require(s.within(30*time.Second, func() bool { return !slices.ContainsFunc(lost, holds) }), "the ensemble stays on the lost nodes")
	})
}

func TestARebalanceGivesANodeThatIsSetAsideItsShareOnlyWhenItIsBack(t *testing.T) {
	t.Parallel()
	tell(t, fleetOf(7, 5, 14), func(s *story) {
		s.settle()
		slow := s.nodes[0]
		for id := range quorum.EnsembleID(7) {
			if list := s.latest.Ensemble(id).View.Old; list.Has(slow.id) {
				others := s.nodesWhere(func(n *node) bool { return n != slow && list.Has(n.id) })
				s.move(id, append(others, s.anyNode(func(n *node) bool { return !list.Has(n.id) }))...)
			}
		}
		s.settle()
		lags["late sends"](slow)
		s.require(s.sell(10*time.Second, slow.isAside), "the story needs the node to be set aside")
		s.sell(5*time.Second, notYet)
		before := s.peersOn(slow)
		s.order(root.Rebalance(0))
		s.require(s.sell(time.Minute, func() bool { return root.Plan(s.latest).Done() }), "the rebalance does not end")
		s.require(slow.isAside(), "the story needs the node to stay set aside")
		s.require(s.peersOn(slow) == before, "a rebalance gave it %d more peers", s.peersOn(slow)-before)
		slow.limp = limp{}
		even := func() bool { return root.Plan(s.latest).Done() && s.peersOn(slow) >= 10 }
		s.require(s.sell(2*time.Minute, even), "it is well again, and has %d of its 10 peers", s.peersOn(slow))
		s.recoverAndAudit()
	})
}
