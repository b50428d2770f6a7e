package root

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

func settledModel(t rapid.TB, nodes, zones, ensembles int) *model {
	m := newModel(t, nodes, zones, 5, ensembles)
	m.settle()
	return m
}

func TestFoundsEvenlyAndThenRests(t *testing.T) {
	for _, nodes := range []int{1, 3, 5, 40} {
		m := settledModel(t, nodes, 1, 256)
		if m.checkEven(); m.root.Due() != mono.Never {
			t.Errorf("with %d nodes, the root is not idle", nodes)
		}
		revision := m.s.Revision
		m.must(Rebalance(0))
		if m.failOver(); m.settle() != tick || m.s.Revision != revision {
			t.Errorf("with %d nodes, a rebalance or a new leader changed an even cluster", nodes)
		}
	}
}

func TestDecisionsAreDeterministic(t *testing.T) {
	history := func() meta.Delta {
		m := settledModel(t, 30, 3, 200)
		m.join(30, 36)
		m.must(Rebalance(0))
		m.lose(1, 31)
		m.run(heirWait * lease)
		m.settle()
		return m.s.Since(0)
	}
	if !reflect.DeepEqual(history(), history()) {
		t.Error("the same events led to different metadata")
	}
}

func TestReplacesTheWholeFleet(t *testing.T) {
	m := settledModel(t, 5, 1, 4096)
	m.join(5, 10)
	planned, err := DryRun(m.s, Rebalance(0))
	m.must(Rebalance(0))
	took := m.settle()
	if m.checkEven(); err != nil || m.moves != planned.Moves || m.moves != 10240 || took > 25*time.Second {
		t.Fatalf("%d moves in %v; the dry run said %d, %v", m.moves, took, planned.Moves, err)
	}
	for i := range 5 {
		m.must(Remove(name(i)))
	}
	m.settle()
	for i := range 5 {
		if m.node(i).State != meta.Removed {
			t.Errorf("node %d is %v", i, m.node(i).State)
		}
	}
	m.checkEven()
	t.Logf("grew in %d rounds; %d moves in all", took/tick, m.moves)
}

func TestThrottles(t *testing.T) {
	for _, maxMoves := range []int{0, 20} {
		m := settledModel(t, 200, 5, 4096)
		m.join(200, 240)
		m.must(Rebalance(maxMoves))
		rounds := 0
		for ; !m.done(); rounds++ {
			joint, incoming := 0, map[quorum.NodeID]int{}
			for e := range m.s.Ensembles() {
				for _, id := range e.View.New.Without(e.View.Old...) {
					joint++
					if incoming[id]++; incoming[id] > maxIncoming || joint > DefaultMaxMoves || maxMoves > 0 && joint > maxMoves {
						t.Fatalf("%d moves at once, %d onto one node", joint, incoming[id])
					}
				}
			}
			m.step()
		}
		m.checkEven()
		t.Logf("%d moves in %d rounds", m.moves, rounds)
	}
}

func TestAThrottleSlowsOnlyItsOwnRebalance(t *testing.T) {
	for what, begin := range map[string]func(*model){
		"a later drain":  func(m *model) { m.must(Drain(name(0))) },
		"a later choice": func(m *model) { m.must(SetZoning(new(meta.Quotas("0=3,1=2")), nil)) },
		"a loss beside it": func(m *model) {
			m.join(9, 10)
			m.must(Rebalance(1))
			m.lose(0)
		},
	} {
		m, most := settledModel(t, 9, 3, 360), 0
		m.must(Rebalance(1))
		m.settle()
		for begin(m); !m.done(); m.step() {
			most = max(most, Plan(m.s).Joint)
		}
		if most < 10 {
			t.Errorf("%s moves %d ensembles at once", what, most)
		}
	}
}

func TestAbortsWhenTheIncomingPeerDies(t *testing.T) {
	m := settledModel(t, 5, 1, 64)
	m.join(5, 7)
	m.kill(6)
	m.must(Rebalance(0))
	m.run(4 * lease)
	if sum := Plan(m.s); sum.Joint > 0 || sum.Done() {
		t.Fatalf("soon after the death, no view should be pending and the plan should wait: %+v", sum)
	}
	m.settle()
	if m.checkEven(); m.load(6).Peers > 0 {
		t.Error("the dead node was given peers")
	}
}

func TestResumesWhenTheIncomingPeerRestarts(t *testing.T) {
	m := settledModel(t, 5, 1, 64)
	m.join(5, 6)
	m.kill(5)
	m.must(Rebalance(0))
	m.run(6 * lease)
	clear(m.dead)
	m.settle()
	m.checkEven()
}

func TestCancelAndUndrain(t *testing.T) {
	m := settledModel(t, 5, 1, 512)
	m.join(5, 10)
	for _, pair := range [][2]Command{{Rebalance(10), CancelMoves()}, {Remove(name(0)), Undrain(name(0))}} {
		m.must(pair[0])
		if m.step(); Plan(m.s).Joint == 0 {
			t.Fatal("nothing is moving")
		}
		if m.must(pair[1]); !Plan(m.s).Done() {
			t.Fatal("something is still moving")
		}
	}
	m.must(Drain(name(0)))
	m.must(CancelMoves())
	if m.settle(); m.load(0).Peers > 0 || m.node(0).State != meta.Draining {
		t.Error("cancelling stopped a drain, or the drain removed the node")
	}
}

func TestNodesAreRemovedAllOrNone(t *testing.T) {
	m := settledModel(t, 7, 1, 16)
	revision := m.s.Revision
	for _, names := range [][]string{{name(6), name(5), name(4)}, {name(6), "nobody"}, {}} {
		if err := m.try(Remove(names...)); err == nil || m.s.Revision != revision {
			t.Fatalf("removing %v of seven gives %v, and takes the revision from %d to %d", names, err, revision, m.s.Revision)
		}
	}
	m.must(Remove(name(6), name(5), name(6)))
	if m.settle(); m.node(5).State != meta.Removed || m.node(6).State != meta.Removed {
		t.Errorf("the two are %v and %v", m.node(5).State, m.node(6).State)
	}
}

func TestRefusals(t *testing.T) {
	m := settledModel(t, 7, 1, 16)
	m.must(Remove(name(6)))
	m.settle()
	m.must(Drain(name(5)))
	copied := *m.node(0)
	copied.PeerAddr = "elsewhere:1"
	for want, cmd := range map[string]Command{
		"join another node first": Drain(name(0)),
		"no such node":            Remove("nobody"),
		"never return":            Join(*m.node(6)),
		"a copy of it":            Join(copied),
		"is removed":              Undrain(name(6)),
		"still has a majority":    AcceptLoss([]quorum.EnsembleID{3}, 1),
		"restore a backup":        AcceptLoss([]quorum.EnsembleID{quorum.Root}, 1),
		"no ensemble 16":          AcceptLoss([]quorum.EnsembleID{16}, 1),
		"only an active node":     Prefer(name(5), 1),
		"negative":                SetHealAfter(-1),
	} {
		if err := m.try(cmd); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error that says %q", err, want)
		}
	}
	m.settle()
	revision := m.s.Revision
	for _, repeated := range []Command{Join(*m.node(0)), Join(*m.node(5)), Drain(name(5)), Remove(name(6))} {
		m.must(repeated)
	}
	if m.s.Revision != revision {
		t.Error("repeating a command changed something")
	}
}

func TestEveryCommandIsAnswered(t *testing.T) {
	m := settledModel(t, 5, 1, 4)
	answers := map[error]int{}
	submit := func() { m.root.Submit(SetHealAfter(time.Hour), func(err error) { answers[err]++ }) }
	submit()
	if m.root.Decide(m.now, m.s, nil); len(answers) > 0 || m.root.Due() != mono.Never {
		t.Fatal("the root went on before its decision was committed")
	}
	for range maxQueued + 1 {
		submit()
	}
	m.root.Stop()
	if submit(); answers[ErrBusy] != 1 || answers[ErrStopped] != maxQueued+2 {
		t.Errorf("got %v", answers)
	}
}

func TestPreferLastsUntilARebalance(t *testing.T) {
	m := settledModel(t, 10, 1, 200)
	m.must(Prefer(name(3), 80))
	m.failOver()
	if m.settle(); m.load(3).Leaders != 80 {
		t.Fatalf("it leads %d", m.load(3).Leaders)
	}
	m.must(Rebalance(0))
	m.settle()
	m.checkEven()
}

func TestDownNeedsTheRootsOwnEars(t *testing.T) {
	m := settledModel(t, 5, 1, 4)
	for range 30 {
		m.root.Report(m.now, m.node(0).ID, meta.Report{Silent: quorum.List{m.node(1).ID}})
		if m.step(); m.node(1).Down {
			t.Fatal("one deaf neighbour took a node down")
		}
	}
	m.kill(1)
	if m.run(lease); m.node(1).Down {
		t.Fatal("down too soon")
	}
	if m.run(2 * lease); !m.node(1).Down {
		t.Fatal("never down")
	}
	m.failOver()
	m.run(lease)
	clear(m.dead)
	if m.run(lease); m.node(1).Down || len(m.root.Watching()) > 0 {
		t.Fatal("a new leader did not notice the node's return")
	}
}

func TestHealsOneNodeAtATime(t *testing.T) {
	m := settledModel(t, 10, 1, 100)
	m.must(SetHealAfter(time.Minute))
	m.kill(0, 1)
	emptied := func() int { return rank(m.load(0).Peers == 0) + rank(m.load(1).Peers == 0) }
	for want, wait := range []time.Duration{time.Minute, 4 * time.Second, healEvery * lease} {
		if m.run(wait); emptied() != want {
			t.Fatalf("%d nodes are healed, want %d", emptied(), want)
		}
	}
}

func TestHealingHoldsBackInAnOutage(t *testing.T) {
	m := settledModel(t, 20, 5, 100)
	m.must(SetHealAfter(time.Second))
	m.kill(0, 6, 12, 18)
	if m.run(time.Minute); m.moves > 0 {
		t.Fatal("a fifth of the fleet was given up")
	}
	clear(m.dead)
	m.kill(0)
	if m.run(time.Minute); m.load(0).Peers > 0 {
		t.Fatal("the node that stayed down was not healed")
	}
}

func TestWaitsForASpare(t *testing.T) {
	for how, end := range map[string]func(*model){"lost": func(m *model) { m.lose(0) }, "dead": func(m *model) { m.kill(0) }} {
		m := settledModel(t, 5, 1, 20)
		m.must(SetHealAfter(time.Second))
		end(m)
		if m.run(time.Minute); m.load(0).Peers != 20 || !Plan(m.s).Done() {
			t.Fatalf("%s: the lists changed with no spare", how)
		}
		m.join(5, 6)
		m.settle()
		if m.checkEven(); how == "lost" && m.node(0).State != meta.Removed {
			t.Errorf("the lost node is %v", m.node(0).State)
		}
	}
}

func TestAnEmptyNodeInheritsItsOldPeers(t *testing.T) {
	m := settledModel(t, 12, 1, 120)
	old, before := m.node(3), m.s
	// As on real nodes, the loss is reported before the heir is admitted.
	m.lose(3)
	m.run(2 * lease)
	m.join(3, 4)
	m.settle()
	for e := range before.Ensembles() {
		if e.View.Has(old.ID) != m.s.Ensemble(e.ID).View.Has(m.node(3).ID) {
			t.Fatalf("ensemble %d went elsewhere", e.ID)
		}
	}
	if m.checkEven(); !errors.Is(m.try(Join(*old)), ErrRetired) || m.s.Node(old.ID).State != meta.Removed {
		t.Error("the old id lives on")
	}
}

func TestWipingANodeDoesNotCallOffItsDeparture(t *testing.T) {
	wipes := map[string]func(*model, Command){
		"the join reports the loss": func(m *model, depart Command) { m.must(depart); m.kill(3) },
		"the loss comes first":      func(m *model, depart Command) { m.must(depart); m.lose(3); m.failOver() },
		"the loss precedes the command": func(m *model, depart Command) {
			m.lose(3)
			m.must(depart)
		},
		"its peers move before it joins": func(m *model, depart Command) {
			m.must(depart)
			m.lose(3)
			m.run(heirWait * lease / 2)
		},
		"it is wiped twice": func(m *model, depart Command) {
			m.must(depart)
			m.kill(3)
			m.join(3, 4)
			m.kill(3)
		},
	}
	for when, wipe := range wipes {
		for want, depart := range map[meta.NodeState]Command{meta.Draining: Drain(name(3)), meta.Removed: Remove(name(3))} {
			m := settledModel(t, 7, 1, 16)
			wipe(m, depart)
			m.join(3, 4)
			m.run(2 * heirWait * lease)
			m.settle()
			if m.node(3).State != want || m.load(3).Peers > 0 {
				t.Errorf("%s: the node is %s with %d peers, want %s", when, m.node(3).State, m.load(3).Peers, want)
			}
		}
	}
}

func TestADrainOutlastsItsNodeButARemovalEnds(t *testing.T) {
	m := settledModel(t, 7, 1, 16)
	m.must(Drain(name(3)))
	m.settle()
	m.lose(3)
	m.settle()
	m.join(3, 4)
	if m.node(3).State != meta.Draining {
		t.Errorf("a drained node came back %s", m.node(3).State)
	}
	m.must(Remove(name(3)))
	m.settle()
	m.join(3, 4)
	if m.node(3).State != meta.Active {
		t.Errorf("a new node under a removed one's name is %s", m.node(3).State)
	}

	m.must(Remove(name(2)))
	m.lose(2)
	m.must(Undrain(name(2)))
	m.join(2, 3)
	if m.node(2).State != meta.Active {
		t.Errorf("a removal was called off, but the replacement is %s", m.node(2).State)
	}
}

func TestListsGrowWithASmallCluster(t *testing.T) {
	m := settledModel(t, 1, 1, 20)
	m.join(1, 7)
	m.settle()
	for e := range m.s.Ensembles() {
		if len(e.View.Old) != 5 {
			t.Fatalf("%+v", e)
		}
	}
}

func TestFoundsWithoutAMissingMemberOnlyOnceAnotherTakesItsPlace(t *testing.T) {
	for how, end := range map[string]func(*model){
		"lost":                 func(m *model) { m.decide(); m.lose(0) },
		"down":                 func(m *model) { m.decide(); m.kill(0) },
		"lost before the plan": func(m *model) { m.lose(0) },
	} {
		m := newModel(t, 5, 1, 5, 20)
		end(m)
		m.run(time.Minute)
		if v := m.s.Ensemble(0).View; len(v.Members()) != 5 {
			t.Errorf("with a founder %s, the view is %v", how, v)
		}
		m.join(5, 6)
		if m.settle(); len(m.up(m.s.Ensemble(0).View.Old)) != 5 {
			t.Errorf("the founder that is %s is never replaced: %+v", how, m.s.Ensemble(0))
		}
	}
}

func TestAFounderIsNotLeftOutForTheTimeThatItWasDown(t *testing.T) {
	for _, meanwhile := range []func(*model){func(*model) {}, (*model).failOver} {
		m := newModel(t, 5, 1, 5, 1)
		m.decide()
		m.kill(0)
		m.run(time.Minute)
		blame := func(when string) {
			m.root.Report(m.now, 0, meta.Report{Leads: []meta.Lead{{Stalled: m.s.Ensemble(0).View.Version, Founder: m.node(0).ID}}})
			if m.decide(); len(m.s.Ensemble(0).View.New) != 5 {
				t.Fatalf("it is left out %s", when)
			}
		}
		blame("while it is down")
		clear(m.dead)
		blame("as it returns")
		meanwhile(m)
		blame("just after it has returned")
	}
}

// Under a view that needed the joiner, the root could not tell it that it had been admitted.
func TestAJoinIsAnsweredBeforeAnyViewNeedsTheJoiner(t *testing.T) {
	m := settledModel(t, 1, 1, 4)
	r := New(m.now)
	r.Submit(Join(meta.Node{ID: 99, Name: "joiner", Versions: thisRelease}), func(error) {})
	planned := false
	for _, rec := range r.Decide(m.now, m.s, func(quorum.NodeID) bool { return true }) {
		if e, ok := rec.(*meta.Ensemble); ok {
			if planned = planned || e.Target.Has(99); e.View.Has(99) {
				t.Errorf("the decision that admits the node puts it in ensemble %d", e.ID)
			}
		}
	}
	if !planned {
		t.Error("no ensemble is headed for the node")
	}
}

func TestGivesUpDataOnlyWhenTold(t *testing.T) {
	m := settledModel(t, 20, 1, 64)
	victim, root := m.s.Ensemble(0), m.s.Ensemble(quorum.Root).View.Old
	for e := range m.s.Ensembles() {
		if len(e.View.Old.Without(root...)) >= 3 {
			victim = e
		}
	}
	gone := victim.View.Old.Without(root...)[:3]
	for _, id := range gone {
		m.dead[id] = true
	}
	m.root.Report(m.now, 0, meta.Report{Lost: gone})
	m.run(time.Minute)
	var ids []quorum.EnsembleID
	for e := range m.s.Ensembles() {
		if BeyondRepair(m.s, e) {
			ids = append(ids, e.ID)
		}
	}
	if !slices.Contains(ids, victim.ID) || m.s.Ensemble(victim.ID).View.Version != victim.View.Version {
		t.Fatalf("the view changed without a quorum: %+v", m.s.Ensemble(victim.ID))
	}
	if _, err := AcceptLoss(ids, victim.View.Generation)(m.s); !errors.Is(err, ErrBusy) {
		t.Fatalf("a generation that is not newer would repeat versions, but got: %v", err)
	}
	m.must(AcceptLoss(ids, 1))
	m.must(AcceptLoss(ids, 1))
	m.settle()
	v := m.s.Ensemble(victim.ID).View
	if v.Generation != 1 || len(v.Old) != 5 || !victim.View.Old.Without(v.Old...).Same(gone) || m.s.Node(gone[0]).State != meta.Removed {
		t.Errorf("the survivors were not founded again in full: %+v", v)
	}
}

// Whatever operators and machines do, every decision keeps the rules in model.fault, and
// once the machines are back the cluster comes to rest, whole and even.
func TestAnyHistoryEndsWell(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes, peers := rapid.IntRange(1, 14).Draw(t, "nodes"), rapid.SampledFrom([]int{5, 3}).Draw(t, "peers")
		m := newModel(t, nodes, rapid.SampledFrom([]int{1, 3}).Draw(t, "zones"), peers, rapid.IntRange(1, 40).Draw(t, "ensembles"))
		m.loss, m.stubborn = 0.3, rapid.Bool().Draw(t, "stubborn")
		anyNode := func(t *rapid.T) int { return rapid.IntRange(0, nodes-1).Draw(t, "node") }
		ask := func(cmd Command) { t.Log(m.try(cmd)) }
		t.Repeat(map[string]func(*rapid.T){
			"wait":      func(t *rapid.T) { m.run(tick << rapid.IntRange(0, 7).Draw(t, "doublings")) },
			"join":      func(*rapid.T) { m.join(nodes, nodes+1); nodes++ },
			"kill":      func(t *rapid.T) { m.kill(anyNode(t)) },
			"restart":   func(*rapid.T) { m.restartAll() },
			"wipe":      func(t *rapid.T) { m.wipeIfTolerated(anyNode(t)) },
			"fail over": func(*rapid.T) { m.failOver() },
			"drain":     func(t *rapid.T) { ask(Drain(name(anyNode(t)))) },
			"undrain":   func(t *rapid.T) { ask(Undrain(name(anyNode(t)))) },
			"remove":    func(t *rapid.T) { ask(Remove(name(anyNode(t)))) },
			"rebalance": func(t *rapid.T) { ask(Rebalance(rapid.IntRange(0, 5).Draw(t, "limit"))) },
			"cancel":    func(*rapid.T) { ask(CancelMoves()) },
			"heal":      func(*rapid.T) { ask(SetHealAfter(2 * time.Second)) },
		})
		m.restartAll()
		m.stubborn = false
		m.run(lease)
		m.settle()
		m.must(Rebalance(0))
		m.settle()
		active := 0
		for _, l := range Plan(m.s).Nodes {
			if active += rank(open(l.Node)); departing(l.Node) || l.Node.Down || l.Node.State == meta.Draining && l.Peers > 0 {
				t.Fatalf("unfinished: %+v with %d peers", l.Node, l.Peers)
			}
		}
		for e := range m.s.Ensembles() {
			if len(e.View.Old) != min(peers, active) {
				t.Fatalf("with %d active nodes: %+v", active, e)
			}
		}
		if m.zones == 1 {
			m.checkEven()
		}
	})
}

// The list was growing when its only member went down, and healing has since planned to replace that one instead.
func TestAListDoesNotOutgrowATargetThatHasShrunk(t *testing.T) {
	m := settledModel(t, 1, 1, 1)
	m.must(SetHealAfter(2 * time.Second))
	m.join(1, 2)
	m.kill(0)
	m.run(4 * time.Second)
	m.must(CancelMoves())
	m.must(Drain(name(0)))
	m.restartAll()
	m.run(lease)
	if m.settle(); m.load(0).Peers > 0 {
		t.Errorf("the drain will never end: %+v", m.s.Ensemble(0))
	}
}

func (m *model) restartAll() {
	for _, n := range m.s.Nodes() {
		m.dead[n.ID] = m.dead[n.ID] && n.State >= meta.Lost
	}
}

// tolerates reports whether every list keeps a majority of its disks without a node's.
func (m *model) tolerates(i int) bool {
	for e := range m.s.Ensembles() {
		for _, list := range []quorum.List{e.View.Old, e.View.New} {
			if len(list) > 0 && 2*len(survivors(m.s, list).Without(m.node(i).ID)) <= len(list) {
				return false
			}
		}
	}
	return true
}

// wipeIfTolerated brings a node back empty.
func (m *model) wipeIfTolerated(i int) {
	if m.tolerates(i) {
		m.kill(i)
		m.join(i, i+1)
	}
}

// BenchmarkDecide measures how long a decision holds the node's lock.
func BenchmarkDecide(b *testing.B) {
	for _, ensembles := range []int{4096, 16384} {
		m := settledModel(b, 1000, 5, ensembles)
		m.join(1000, 1040)
		bench := func(what string, prepare func(*Root)) {
			b.Run(fmt.Sprintf("ensembles=%d/%s", ensembles, what), func(b *testing.B) {
				for b.Loop() {
					r := New(m.now)
					r.mustPlan, r.health.resumed = false, true
					prepare(r)
					r.Decide(m.now, m.s, nil)
				}
			})
		}
		bench("nothing", func(*Root) {})
		bench("one leader", func(r *Root) {
			r.Report(m.now, 0, meta.Report{Leads: []meta.Lead{{Epoch: quorum.Epoch{Number: 9, Node: m.node(0).ID}}}})
		})
		bench("new term", func(r *Root) { r.mustPlan = true })
		bench("drain", func(r *Root) { r.Submit(Drain(name(0)), func(error) {}) })
		bench("rebalance", func(r *Root) { r.Submit(Rebalance(0), func(error) {}) })
		m.must(Rebalance(0))
		bench("amid moves", func(r *Root) { r.mustMove = true })
	}
}

func TestALostMemberThatAnswersCanCarryARepair(t *testing.T) {
	for _, c := range []struct{ down, heard, want bool }{{}, {down: true, heard: true}, {heard: true, want: true}} {
		s, _ := new(meta.State).Merge(meta.Delta{Records: []meta.Record{&meta.Cluster{},
			&meta.Node{ID: 1}, &meta.Node{ID: 2, State: meta.Lost, Down: c.down}, &meta.Node{ID: 3}}})
		m := newMover(s)
		m.hears = func(quorum.NodeID) bool { return c.heard }
		if got := m.viable(quorum.List{1, 2}, quorum.List{1, 3}, m.listen); got != c.want {
			t.Errorf("%+v: viable is %t", c, got)
		}
	}
}

func TestLossesAreRecordedBeforeCommandsRun(t *testing.T) {
	m := settledModel(t, 5, 1, 4)
	r := New(m.now)
	r.Report(m.now, 0, meta.Report{Lost: m.s.Ensemble(0).View.Old[:3]})
	r.Submit(AcceptLoss([]quorum.EnsembleID{0}, 1<<30), func(err error) {
		if err != nil {
			t.Error(err)
		}
	})
	r.Decide(m.now, m.s, func(quorum.NodeID) bool { return true })
}

func TestResumingIsConfirmedOffOnlyByWhoeverSawItsLastChange(t *testing.T) {
	m := settledModel(t, 5, 5, 1)
	turnOnAndOff := func() meta.Revision {
		m.must(SetResumeAfter(time.Minute))
		m.must(SetResumeAfter(0))
		return m.s.Revision
	}
	first, second := turnOnAndOff(), turnOnAndOff()
	m.must(ConfirmResumeOff(first))
	if !m.s.Cluster.ResumeTurningOff {
		t.Error("it is off, though nodes may only have heard that it was turned on again")
	}
	m.must(ConfirmResumeOff(second))
	if m.s.Cluster.ResumeTurningOff {
		t.Error("it is still being turned off")
	}
}

// A member that is left out of the founding view deletes what it has.
func TestGivingUpDataKeepsEveryCopyThatSurvives(t *testing.T) {
	index := func(m *model, id quorum.NodeID) (i int) {
		_, _ = fmt.Sscanf(m.s.Node(id).Name, "n%d", &i)
		return i
	}
	for name, prepare := range map[string]func(m *model, e *meta.Ensemble, survivors quorum.List) quorum.List{
		"draining": func(m *model, _ *meta.Ensemble, survivors quorum.List) quorum.List {
			m.must(Drain(m.s.Node(survivors[0]).Name))
			m.must(Remove(m.s.Node(survivors[1]).Name))
			return survivors
		},
		"down for longer than healing waits": func(m *model, _ *meta.Ensemble, survivors quorum.List) quorum.List {
			m.must(SetHealAfter(time.Second))
			m.kill(index(m, survivors[0]), index(m, survivors[1]))
			m.run(time.Minute)
			return survivors
		},
		"lost, but running": func(m *model, _ *meta.Ensemble, survivors quorum.List) quorum.List {
			m.root.Report(m.now, 0, meta.Report{Lost: survivors[:1]})
			m.run(time.Minute)
			return survivors
		},
		"incoming": func(m *model, e *meta.Ensemble, survivors quorum.List) quorum.List {
			spare := slices.IndexFunc(m.s.Nodes(), func(n *meta.Node) bool { return !e.View.Has(n.ID) })
			incoming := m.s.Nodes()[spare].ID
			e = clone(m.s.Ensemble(e.ID))
			e.View = e.View.Begin(append(e.View.Old.Without(survivors[0]), incoming))
			e.Revision = m.s.Revision + 1
			m.s, _ = m.s.Merge(meta.Delta{From: m.s.Revision, To: e.Revision, Records: []meta.Record{e}})
			m.run(time.Minute)
			return append(survivors, incoming)
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := settledModel(t, 30, 1, 64) // One of six cells has no peer of the root.
			var victim *meta.Ensemble
			root := m.s.Ensemble(quorum.Root).View.Old
			for e := range m.s.Ensembles() {
				if len(e.View.Old.Without(root...)) == len(e.View.Old) {
					victim = e
				}
			}
			gone := victim.View.Old[:3]
			m.lose(index(m, gone[0]), index(m, gone[1]), index(m, gone[2]))
			kept := prepare(m, victim, victim.View.Old.Without(gone...))
			m.must(AcceptLoss([]quorum.EnsembleID{victim.ID}, 1, kept...))
			for range 600 {
				v := m.s.Ensemble(victim.ID).View
				if missing := kept.Without(v.Members()...); len(missing) > 0 {
					t.Fatalf("%v may have the last copy of a write, and are left out of %v", missing, v)
				}
				if !v.Founding() {
					return
				}
				m.step()
			}
			clear(m.dead)
			m.settle()
			if v := m.s.Ensemble(victim.ID).View; v.Founding() || len(v.Old) != 5 {
				t.Errorf("the ensemble ends as %v", v)
			}
		})
	}
}

// It may only have started once without its volume, or be lost already and have paused.
func TestASurvivorThatIsLostMeanwhileIsGivenUpOnlyWhenTold(t *testing.T) {
	m := settledModel(t, 20, 1, 64)
	members, ids := m.s.Ensemble(0).View.Old, []quorum.EnsembleID{0}
	for _, id := range members {
		m.dead[id] = true
	}
	m.root.Report(m.now, 0, meta.Report{Lost: members[:3]})
	m.must(AcceptLoss(ids, 1))
	m.root.Report(m.now, 0, meta.Report{Lost: members[3:]})
	m.run(time.Minute)
	m.must(AcceptLoss(ids, 2, members[3:]...))
	if v := m.s.Ensemble(0).View; len(members[3:].Without(v.New...)) > 0 {
		t.Fatalf("survivors are left out of %v", v)
	}
	m.must(AcceptLoss(ids, 2))
	m.run(time.Minute)
	if v := m.s.Ensemble(0).View; len(v.Old) != 5 || slices.ContainsFunc(v.Old, members.Has) {
		t.Errorf("the ensemble ends as %v", v)
	}
}

func TestNoMoveIsCalledOffOnTheStrengthOfLostMembers(t *testing.T) {
	m := settledModel(t, 20, 1, 64)
	e := clone(m.s.Ensemble(0))
	spare := slices.IndexFunc(m.s.Nodes(), func(n *meta.Node) bool { return !e.View.Has(n.ID) })
	gone, incoming := e.View.Old[:3], m.s.Nodes()[spare].ID
	e.View, e.Revision = e.View.Begin(append(e.View.Old.Without(gone[0]), incoming)), m.s.Revision+1
	m.s, _ = m.s.Merge(meta.Delta{From: m.s.Revision, To: e.Revision, Records: []meta.Record{e}})
	for _, id := range gone {
		m.dead[id] = true
	}
	// The root hears that they are lost before it hears that they are silent.
	m.root.Report(m.now, 0, meta.Report{Lost: gone})
	m.decide()
	m.run(time.Minute)
	if v := m.s.Ensemble(0).View; !v.Has(incoming) {
		t.Errorf("the incoming peer is left out of %v", v)
	}
}

func TestNoDataIsGivenUpUnderARestore(t *testing.T) {
	m := settledModel(t, 20, 1, 64)
	m.root.Report(m.now, 0, meta.Report{Lost: m.s.Ensemble(0).View.Old})
	m.must(func(s *meta.State) ([]meta.Record, error) {
		c := clone(s.Cluster)
		c.Restoring = 1
		return []meta.Record{c}, nil
	})
	if err := m.try(AcceptLoss([]quorum.EnsembleID{0}, 1)); err == nil || !strings.Contains(err.Error(), "restore again") {
		t.Errorf("the restore could finish without keys that it has sent: %v", err)
	}
}
