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
	"github.com/brightgate/tutti/internal/protocol/root"
)

// Scripts for the rules that Tutti adds to the protocol: identities, founding, the root, clocks.

func TestOldDisksCannotOutvoteAWrite(t *testing.T) {
	t.Parallel()
	for _, old := range []int{1, 2} {
		t.Run(fmt.Sprint(old), func(t *testing.T) {
			t.Parallel()
			onStage(t, 5, 5, func(s *story, cast []*node) {
				restore := []func(){s.backup(cast[2]), s.backup(cast[1])}
				s.drop(all(messages, from(cast[0]), to(cast[3:]...)))
				s.write(cast[0], 0)
				for _, n := range cast[:3-old] {
					s.drop(between(n, cast...))
				}
				for _, f := range restore[:old] {
					f()
				}
				s.pass(s.leases(2))
				s.never(10, "peers that lack the write serve", func() bool { return s.leader(0) != nil })
			})
		})
	}
}

func TestAnOldSealDoesNotProveANewBoot(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		seals := s.tap(all(kind(ensemble.Seal), from(cast[0]), to(cast[2])))
		cast[2].crash()
		cast[2].boot()
		s.await("a seal proves the boot", func() bool { return cast[2].peer(0).Status().Proven })
		s.settle()
		restore := s.backup(cast[2])
		s.write(cast[0], 0)
		s.drop(all(heartbeats, between(cast[2], cast...)))
		s.drop(all(messages, from(cast[2])))
		restore()
		s.require(len(*seals) > 0, "the story has no seal to replay")
		s.replay(*seals)
		s.never(2, "a disk that lacks a write is proven", func() bool { return cast[2].peer(0).Status().Proven })
	})
}

func TestEmptyMajorityRefusesService(t *testing.T) {
	t.Parallel()
	tell(t, calm(3, 3), func(s *story) {
		s.settle()
		for _, n := range s.nodes {
			n.crash()
		}
		for _, n := range s.nodes[1:] {
			n.disk = n.disk.asOf(1)
		}
		for _, l := range s.ledgers {
			l.forgiven = true
		}
		for _, n := range s.nodes {
			n.boot()
		}
		s.never(30, "an ensemble serves with most of its disks empty", func() bool { return s.leader(0) != nil })
	})
}

func TestRecoverLostNeedsNoRoot(t *testing.T) {
	t.Parallel()
	tell(t, calm(5, 5), func(s *story) {
		s.settle()
		gone := s.leader(quorum.Root)
		s.write(s.leader(0), 0)
		for _, n := range s.nodes {
			n.crash()
		}
		gone.lost, gone.gone = true, true
		for _, n := range s.nodes {
			n.boot()
		}
		s.never(10, "four restarted peers of five elect", func() bool { return s.leader(0) != nil || s.leader(quorum.Root) != nil })
		for _, n := range s.nodesWhere((*node).up) {
			waiting := n.peer(0).Status().WaitingFor
			s.require(slices.Equal(waiting, ids(gone)), "%v says that it waits for %d", n, waiting)
		}
		s.replace(gone)
		s.recoverAndAudit()
		s.require(s.removed(gone), "the lost node is still a member")
	})
}

func TestLostNodeThatLivesMakesNoSecondMajority(t *testing.T) {
	t.Parallel()
	tell(t, calm(3, 3), func(s *story) {
		s.settle()
		old := s.leader(0)
		others := s.nodesWhere(func(n *node) bool { return n != old })
		// One peer still follows the old node; the other is told that it is lost.
		s.drop(between(old, others[0]))
		old.lost = true
		others[0].step(func() { others[0].core.MarkLost(old.id, func() {}) })
		s.replace(old)
		for range 40 {
			for _, n := range s.nodesWhere((*node).up) {
				s.start(n, compareAndSet, 0)
			}
			s.pass(s.lease / 2)
		}
		s.recoverAndAudit()
	})
}

func TestNoClientIsServedBeforeTheFirstStableView(t *testing.T) {
	t.Parallel()
	tell(t, calm(3, 3), func(s *story) {
		s.drop(all(kind(ensemble.Ack), from(s.nodes[2])))
		s.drop(all(kind(ensemble.Poll), from(s.nodes[2])))
		s.pass(s.leases(10))
		n := s.anyNode(func(n *node) bool { return n.peer(0).Status().Leading })
		s.require(n != nil && s.view().Founding(), "the story needs a leader under a founding view")
		s.require(!s.call(n, 0, set, 0).done(), "a write is taken under a founding view")
		s.recoverAndAudit()
	})
}

func TestRootShowsOnlyWhatItHasCommitted(t *testing.T) {
	t.Parallel()
	tell(t, calm(3, 3), func(s *story) {
		s.settle()
		leader := s.leader(quorum.Root)
		s.drop(func(p *packet, m *ensemble.Message) bool { return isOf(m, quorum.Root) && p.from == leader })
		s.command(root.SetHealAfter(time.Hour), func(error) {})
		s.never(2, "a decision gets out that only the root's leader has", func() bool { return s.latest.Cluster.HealAfter != 0 })
		leader.crash()
		s.recoverAndAudit()
	})
}

func TestRootMovesOnePeerAtATime(t *testing.T) {
	t.Parallel()
	tell(t, calm(6, 3), func(s *story) {
		s.settle()
		first := s.latest.Ensemble(quorum.Root).View.Old
		for _, id := range first {
			s.order(root.Remove(s.node(id).name))
		}
		s.recoverAndAudit()
		views := s.ledger(quorum.Root).views
		for _, v := range views {
			s.require(v.Founding() || len(v.New.Without(v.Old...)) <= 1, "the root goes through %d", v)
		}
		s.require(len(first.Without(views[len(views)-1].Old...)) == 3, "the root has not moved")
	})
}

func TestEnsemblesFailOverWithoutTheRoot(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		s.root().crash()
		cast[0].crash()
		s.write(s.successor(cast[0]), 0)
	})
}

func TestOldDiskShowsNoViewUntilConfirmed(t *testing.T) {
	t.Parallel()
	onStage(t, 4, 3, func(s *story, cast []*node) {
		a, b, c, d := cast[0], cast[1], cast[2], cast[3]
		restoreC := s.backup(c)
		s.move(0, a, c, d)
		s.move(0, a, b, c)
		s.settle()
		s.drop(all(news, to(c)))
		restoreC()
		s.never(10, "a node is confirmed with old views", c.core.Confirmed)
	})
}

func TestLeaderThatCannotHearLetsGo(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		s.drop(to(cast[0]))
		s.drop(kind(ensemble.Release))
		s.require(s.within(s.leases(3), func() bool { return cast[1].serves(0) || cast[2].serves(0) }), "its followers stay bound")
	})
}

func TestLeaderWithAStalledDiskLetsGo(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		cast[0].stalledUntil = s.now + s.leases(10)
		s.write(cast[0], 0)
		s.require(s.within(s.leases(4), func() bool { return cast[1].serves(0) || cast[2].serves(0) }), "it goes on leading")
	})
}

func TestWriteThatSatOutAPauseIsRefused(t *testing.T) {
	t.Parallel()
	onStage(t, 1, 1, func(s *story, cast []*node) {
		cast[0].pause(s.leases(4))
		r := s.call(cast[0], 0, set, 0)
		s.require(r.outcome == kv.Late, "it is %s", outcomeNames[r.outcome])
	})
}

func TestHoldOutlastsAFailoverToAClockThatIsAhead(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{200 * time.Millisecond, time.Hour} {
		t.Run(ahead.String(), func(t *testing.T) {
			t.Parallel()
			tell(t, calm(3, 3), func(s *story) {
				a, b := s.nodes[0], s.nodes[1]
				b.clock.step = ahead
				s.pass(s.leases(10))
				s.prefer(a)
				s.await("A leads", func() bool { return a.serves(0) })
				s.pass(s.lease)
				h := s.newRequest(a, 0, hold, 0)
				h.ttl = s.leases(10)
				s.send(h, 0, 0)
				s.prefer(b)
				for range 300 {
					if s.pass(s.lease / 20); s.leader(0) != nil {
						s.call(s.leader(0), 0, get, 0)
					}
				}
				b.clock.step = 0
				s.require(h.done() && s.lastSeen[[2]int{0, 0}] == 0, "the hold never ends")
				s.recoverAndAudit()
			})
		})
	}
}

// giveUpOn destroys nodes for good, whatever the protocol tolerates.
func (s *story) giveUpOn(nodes ...*node) {
	for _, n := range nodes {
		n.lost = true
		n.destroy()
	}
	for _, l := range s.ledgers {
		l.forgiven = !s.most(s.latest.Ensemble(l.id).View.Old, func(n *node) bool { return !n.lost })
	}
}

func TestGivingUpDataReusesNoVersion(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		a, b, c := cast[0], cast[1], cast[2]
		missed := s.drop(all(messages, to(c)))
		lost := s.write(a, 0)
		s.giveUpOn(a, b)
		s.mend(missed)
		s.replace(a)
		s.replace(b)
		s.await("the root knows", func() bool { return root.BeyondRepair(s.latest, s.latest.Ensemble(0)) })
		s.order(root.AcceptLoss([]quorum.EnsembleID{0, 1}, s.second()))
		s.settle()
		w := s.write(s.leader(0), 0)
		s.require(w.version > lost.version, "version reused: %d follows %d", w.version, lost.version)
		s.require(s.call(s.leader(0), 0, get, 1).seen[0] != 0, "what the survivor held is gone")
	})
}

// The rest are regression tests, each named in journal/bugs.md.

func TestRefoundedRootIsLedByAnotherSurvivor(t *testing.T) {
	t.Parallel()
	tell(t, calm(5, 5), func(s *story) {
		s.settle()
		founder, other := s.nodes[0], s.nodes[1]
		s.giveUpOn(s.nodes[2:]...)
		for _, n := range s.nodes[2:5] {
			founder.step(func() { founder.core.MarkLost(n.id, func() {}) })
		}
		s.drop(func(p *packet, m *ensemble.Message) bool {
			return isOf(m, quorum.Root) && m.Kind == ensemble.Prepare && p.from == founder
		})
		founder.step(func() { _ = founder.core.RefoundRoot(root.Refounding{Members: ids(founder, other)}, func() {}) })
		s.await("the root is stable again", func() bool {
			v := s.latest.Ensemble(quorum.Root).View
			return v.Generation > 0 && !v.Joint()
		})
	})
}

func TestLostNodeIsReplacedInAShortList(t *testing.T) {
	t.Parallel()
	tell(t, calm(3, 5), func(s *story) {
		s.settle()
		lost := s.nodes[2]
		s.giveUpOn(lost)
		s.nodes[0].step(func() { s.nodes[0].core.MarkLost(lost.id, func() {}) })
		s.pass(s.lease)
		s.join(s.newNode("spare"))
		s.recoverAndAudit()
		s.require(s.removed(lost), "the lost node is still a member")
	})
}

// Without the lost member that still runs, the others are no majority of the list.
func TestALostMemberThatStillRunsHelpsToReplaceItself(t *testing.T) {
	t.Parallel()
	for _, members := range []int{2, 4} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			t.Parallel()
			tell(t, calm(members, members+1), func(s *story) {
				s.settle()
				s.write(s.leader(0), 0)
				survivor, lost := s.nodes[0], slices.Clone(s.nodes[members/2:])
				for _, n := range lost[1:] {
					n.destroy()
				}
				for _, n := range lost {
					n.lost = true
					survivor.step(func() { survivor.core.MarkLost(n.id, func() {}) })
				}
				s.pass(s.lease)
				for i := range lost {
					s.join(s.newNode(fmt.Sprint("spare", i)))
				}
				s.recoverAndAudit()
				for _, n := range lost {
					s.require(s.removed(n), "%v is still a member", n)
				}
			})
		})
	}
}

func TestOnlySpareNodeReplacesTheLostNotTheLeaving(t *testing.T) {
	t.Parallel()
	tell(t, calm(4, 3), func(s *story) {
		s.settle()
		members := s.view().Old
		leaving, lost := s.node(members[1]), s.node(members[2])
		stuck := s.drop(all(messages, not(to(s.node(members[0]), leaving, lost))))
		s.order(root.Remove(leaving.name))
		s.giveUpOn(lost)
		leaving.step(func() { leaving.core.MarkLost(lost.id, func() {}) })
		s.pass(s.lease)
		s.mend(stuck)
		s.recoverAndAudit()
		s.require(!s.view().Has(lost.id), "the lost node is still a member")
	})
}

func TestNodeKnownOnlyFromAViewCanBeMarkedLost(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		s.drop(all(news, to(cast[1])))
		stranger := s.newNode("stranger")
		s.order(root.Join(*stranger.record()))
		cast[1].step(func() { cast[1].core.MarkLost(stranger.id, func() {}) })
		s.require(stranger.knownLostTo(cast[1]), "it is not marked")
		stranger.lost = true
	})
}

func TestRootIsNotFoundedWithAPeerLeftEmpty(t *testing.T) {
	t.Parallel()
	tell(t, calm(5, 5), func(s *story) {
		slow, lost := s.nodes[3], s.nodes[4]
		s.drop(func(p *packet, m *ensemble.Message) bool {
			return isOf(m, quorum.Root) && m.Kind == ensemble.Seal && (p.to == slow || p.to == lost)
		})
		s.await("the root serves", func() bool { return s.leader(quorum.Root) != nil })
		lost.lost = true
		lost.destroy()
		s.replace(lost)
		s.never(5, "the founding view ends while a peer has nothing", func() bool { return !s.latest.Ensemble(quorum.Root).View.Joint() })
		s.recoverAndAudit()
	})
}

func TestStateFromBeforeARefoundingNeverWins(t *testing.T) {
	t.Parallel()
	onStage(t, 4, 3, func(s *story, cast []*node) {
		a, b, c, x := cast[0], cast[1], cast[2], cast[3]
		// X is being added. It is sealed in epochs that neither C nor the root ever hears of.
		unreported := s.drop(all(reports, from(a, b, x)))
		s.order(moveTo(0, ids(a, b, x)))
		s.await("X is proven", func() bool { return x.peer(0) != nil && x.peer(0).Status().Proven })
		hideC := s.drop(all(messages, to(c)))
		for _, n := range []*node{b, a, b, a} {
			s.prefer(n)
			s.await("the handover is done", func() bool { return n.serves(0) && x.peer(0).Mark == n.peer(0).Mark })
		}
		hideX := s.drop(between(x, s.nodes...))
		s.drop(all(news, to(x)))
		s.giveUpOn(a, b)
		s.mend(hideC)
		s.order(func(state *meta.State) (records []meta.Record, _ error) {
			for _, n := range []*node{a, b} {
				rec := *state.Node(n.id)
				rec.State, records = meta.Lost, append(records, &rec)
			}
			// The change is called off, or X would be kept in the founding view.
			e := *state.Ensemble(0)
			e.View, e.Target = e.View.Abort(), nil
			return append(records, &e), nil
		})
		s.order(root.AcceptLoss([]quorum.EnsembleID{0, 1}, s.second()))
		s.await("C serves", func() bool { return c.serves(0) })
		s.write(c, 0)

		// X returns, and the first view that it hears of has it as a member again.
		s.mend(hideX)
		s.await("the root hears X", func() bool { return !s.latest.Node(x.id).Down })
		s.mend(unreported) // Either of the two may be elected.
		s.move(0, x)
	})
}

func TestLeaderOfAnAbandonedFoundingIsSuperseded(t *testing.T) {
	t.Parallel()
	onStage(t, 3, 3, func(s *story, cast []*node) {
		// Its report arrives late, and its epoch happens to be the higher.
		s.order(func(state *meta.State) ([]meta.Record, error) {
			e := *state.Ensemble(0)
			e.Leader = quorum.Epoch{Number: e.Leader.Number + 5, Node: cast[1].id, Boot: 1}
			return []meta.Record{&e}, nil
		})
	})
}

func TestTargetThatOnlyDropsPeersIsGivenUp(t *testing.T) {
	t.Parallel()
	onStage(t, 4, 3, func(s *story, cast []*node) {
		// The plan changed in the very decision that finished a step.
		s.order(func(state *meta.State) ([]meta.Record, error) {
			e := *state.Ensemble(0)
			e.View, e.Target = e.View.Begin(ids(cast...)), ids(cast[0], cast[1], cast[3])
			return []meta.Record{&e}, nil
		})
	})
}

func TestRootThatGrowsOntoALostNodeCanBeRefounded(t *testing.T) {
	t.Parallel()
	tell(t, calm(1, 3), func(s *story) {
		s.settle()
		only, joiner := s.nodes[0], s.newNode("joiner")
		w := s.write(only, 0)
		// The other ensembles would be quicker than the root, and come to need the joiner too.
		s.drop(func(p *packet, m *ensemble.Message) bool {
			return p.to == joiner && m != nil && m.Ensemble != quorum.Root
		})
		s.join(joiner)
		s.await("the root counts on the joiner", func() bool { return only.peer(quorum.Root).View.Joint() })
		joiner.crash()
		joiner.lost, joiner.gone = true, true
		s.pass(s.leases(10))
		s.require(s.leader(quorum.Root) == nil, "the story needs a root that is stuck")
		only.step(func() { only.core.MarkLost(joiner.id, func() {}) })
		s.giveUpLostData(func() {})
		s.recoverAndAudit()
		s.require(s.call(only, 0, get, 0).seen[0] > w.version, "the keys are gone")
	})
}

func TestRootNeverCountsOnANodeThatHasNotStarted(t *testing.T) {
	t.Parallel()
	tell(t, calm(1, 3), func(s *story) {
		s.settle()
		only, joiner := s.nodes[0], s.newNode("joiner")
		s.order(root.Join(*joiner.record()))
		s.never(10, "the root's quorum needs a node that never got its answer", func() bool {
			return voters(only.peer(quorum.Root).View).Has(joiner.id)
		})
		s.require(only.serves(quorum.Root), "the root has stopped")
		s.join(joiner)
		s.await("the root takes it in", func() bool { return only.peer(quorum.Root).View.Old.Has(joiner.id) })
	})
}

func TestWatchingADeadNodeLeavesTheRootsLeaderFit(t *testing.T) {
	t.Parallel()
	tell(t, calm(3, 5), func(s *story) {
		s.settle()
		a, b, c, spare := s.nodes[0], s.nodes[1], s.nodes[2], s.newNode("spare")
		s.order(root.Join(*spare.record()))
		c.crash()
		c.lost, c.gone = true, true
		for _, n := range []*node{a, b} {
			n.crash()
			n.boot()
			n.step(func() { n.core.MarkLost(c.id, func() {}) })
		}
		s.pass(s.leases(30))
		handovers := func() uint64 { return a.core.Stats().Handovers + b.core.Stats().Handovers }
		before := handovers()
		s.never(10, "leaderships go back and forth", func() bool { return handovers() > before })
		s.join(spare)
	})
}

func TestADecisionHeldBackByAHandoverIsNotTakenForCommitted(t *testing.T) {
	t.Parallel()
	tell(t, calm(3, 3), func(s *story) {
		s.settle()
		leader, joiner := s.leader(quorum.Root), s.newNode("joiner")
		// An heir that has not acknowledged the last write keeps the handover waiting.
		var heir *node
		for id := range meta.Succession(quorum.Root, s.latest.Ensemble(quorum.Root).View.Old, leader.id) {
			if heir == nil && id != leader.id {
				heir = s.node(id)
			}
		}
		held := s.drop(all(from(heir), func(_ *packet, m *ensemble.Message) bool { return m != nil && m.Kind == ensemble.Ack }))
		s.order(root.SetHealAfter(time.Hour))
		leader.step(leader.core.Leave)
		s.pass(s.lease / 20)
		answered := false
		s.command(root.Join(*joiner.record()), func(err error) { answered = err == nil })
		s.never(0.15, "a join is acknowledged before it is committed", func() bool { return answered && s.latest.Node(joiner.id) == nil })
		s.mend(held)
	})
}
