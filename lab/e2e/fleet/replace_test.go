package fleet

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/lab/fault"
)

func TestFiveNodesAreReplacedByFiveOthers(t *testing.T) {
	ensembles := 64
	if *long {
		ensembles = 4096
	}
	f := start(t, 5, ensembles)
	f.play(func() {
		first := f.Nodes()
		_, err := f.Admin(f.ctx(), "drain", first[0].Name)
		f.refused(err, "join another node first")

		second := f.add(5)
		f.tutti("rebalance", "--wait")
		f.awaitEven()
		for _, n := range first {
			f.tutti("drain", n.Name)
		}
		if stay := except(f.rootPeers(), second...); len(stay) > 0 {
			t.Fatalf("the root is still on the drained %v", stay)
		}
		for _, n := range first {
			f.tutti("remove", n.Name)
			f.awaitExit(n)
		}
		f.awaitMembers(second...)
		f.awaitEven()
	})
}

// awaitEven waits until peers and leaders are within 10% of even, or within one.
func (f *fleet) awaitEven() {
	f.t.Helper()
	f.until(func() error {
		status := f.status()
		leads := float64(status.Ensembles.Total) / float64(len(status.Nodes))
		near := func(n int, even float64) bool { return math.Abs(float64(n)-even) <= max(1, even/10) }
		for _, n := range status.Nodes {
			if !near(n.Leads, leads) || !near(n.Peers, leads*float64(status.Peers)) {
				return fmt.Errorf("%s has %d peers and leads %d, where %.1f is even", n.Name, n.Peers, n.Leads, leads)
			}
		}
		return nil
	})
}

// awaitExit waits for a node that has been removed to stop by itself.
func (f *fleet) awaitExit(n *node) {
	f.t.Helper()
	if err := n.Wait(f.ctx()); n.Running() {
		f.t.Fatal(err)
	}
}

// stage is a moment in a change of view. Its fault slows what would end it, so that a
// test can catch the cluster there.
type stage struct {
	name    string
	slow    func(incoming, rootLeader bool, s *fault.State)
	reached func(e admin.EnsembleStatus) bool
}

// slowSync is under the two leases after which a disk counts as stalled.
const slowSync = lease

var stages = []stage{
	{"decided", func(incoming, _ bool, s *fault.State) {
		if s.Gossip.Delay = 2 * lease; incoming {
			s.SyncDelay = slowSync
		}
	}, func(e admin.EnsembleStatus) bool { return joint(e) || learning(e) }},
	{"copying", func(incoming, _ bool, s *fault.State) {
		if incoming {
			s.SyncDelay = slowSync
		}
	}, func(e admin.EnsembleStatus) bool {
		return learning(e) && slices.Contains(e.Behind, added(e.Lists[0], e.Next))
	}},
	{"joining", func(incoming, _ bool, s *fault.State) {
		if s.Gossip.Delay = 2 * lease; incoming {
			s.SyncDelay = slowSync
		}
	}, func(e admin.EnsembleStatus) bool {
		return joint(e) && slices.Contains(e.Behind, added(e.Lists[0], e.Lists[1]))
	}},
	{"installed", func(_, rootLeader bool, s *fault.State) {
		if rootLeader {
			s.SyncDelay = slowSync
		}
	}, func(e admin.EnsembleStatus) bool { return joint(e) && e.Serving && len(e.Behind) == 0 }},
	{"finished", func(_, _ bool, s *fault.State) { s.Gossip.Delay = 2 * lease },
		func(e admin.EnsembleStatus) bool { return !joint(e) && !learning(e) }},
}

func joint(e admin.EnsembleStatus) bool { return len(e.Lists) == 2 }

func learning(e admin.EnsembleStatus) bool { return len(e.Next) > 0 }

// added returns a name that is in next but not in old, or "".
func added(old, next []string) string {
	if i := slices.IndexFunc(next, func(name string) bool { return !slices.Contains(old, name) }); i >= 0 {
		return next[i]
	}
	return ""
}

var victims = []string{"root's leader", "incoming peer", "ensemble's leader", "outgoing peer"}

// strike is one fault in one change of the fleet.
type strike struct {
	stage  stage
	victim string
	freeze bool
}

// strikeNumber goes through all 40 combinations, in an order whose first ten have every
// stage and every victim both killed and frozen.
func strikeNumber(i int) strike {
	return strike{stages[i%5], victims[i/2%4], i%2 == 1}
}

// The fleet is replaced one node at a time, and each of the ten changes is struck once.
func TestReplacementSurvivesFaultsAtEveryStage(t *testing.T) {
	t.Parallel()
	generations := 1
	if *long {
		generations = 4
	}
	for g := range generations {
		t.Run(fmt.Sprint(g), func(t *testing.T) {
			f := start(t, 5, 32)
			f.play(func() {
				first, hits := f.Nodes(), 0
				for i := range 5 {
					hits += f.strikeDuring(strikeNumber(10*g+i), f.add(1), "rebalance", "--wait")
				}
				second := except(f.Nodes(), first...)
				for i, n := range first {
					hits += f.strikeDuring(strikeNumber(10*g+5+i), second, "remove", n.Name)
					f.awaitExit(n)
				}
				if f.awaitMembers(second...); hits < 5 {
					t.Errorf("only %d of 10 changes were caught at their stage", hits)
				}
			})
		})
	}
}

// strikeDuring runs a command, which must succeed in spite of the strike. It returns 1, or 0
// if the command was done before it could be caught at the stage.
func (f *fleet) strikeDuring(s strike, incoming []*node, command ...string) int {
	f.t.Helper()
	f.must(f.WaitHealthy(f.ctx()))
	before, rootLeader := f.status().Details, f.rootPeers()[0]
	f.afflict(f.Live(), func(n *node, state *fault.State) { s.stage.slow(slices.Contains(incoming, n), n == rootLeader, state) })
	done := f.background(command...)
	var victim *node
	for victim == nil && len(done) == 0 {
		victim = f.findVictim(s, before)
		time.Sleep(10 * time.Millisecond)
	}
	f.t.Logf("%v: when %s, the %s is %v; freeze: %t", command, s.stage.name, s.victim, victim, s.freeze)
	if victim == nil {
		f.cure()
		f.must(<-done)
		return 0
	}
	if s.freeze {
		victim.Freeze()
	} else {
		victim.Kill()
	}
	f.cure()
	// Long enough for elections, and for the root to abort what waits on the victim.
	time.Sleep(5 * lease)
	victim.Thaw()
	if err := victim.Start(f.ctx()); err != nil && victim.Name != command[1] {
		f.t.Fatal(err)
	}
	f.must(<-done)
	return 1
}

// findVictim returns the node to strike, if some ensemble is at the stage now.
func (f *fleet) findVictim(s strike, before []admin.EnsembleStatus) *node {
	status := f.status()
	for i, e := range status.Details {
		old, next := before[i].Lists[0], e.Lists[len(e.Lists)-1]
		if learning(e) {
			next = e.Next
		}
		if joint(e) || learning(e) {
			old = e.Lists[0]
		}
		if added(old, next) != "" && s.stage.reached(e) {
			names := []string{status.RootLeader, added(old, next), e.Leader, added(next, old)}
			if n := f.Node(names[slices.Index(victims, s.victim)]); n != nil {
				return n
			}
		}
	}
	return nil
}

func TestNoViewWaitsForADeadIncomingPeer(t *testing.T) {
	f := start(t, 5, 32)
	f.play(func() {
		added := f.add(2)
		dead := added[1]
		dead.Kill()
		f.tutti("rebalance", "--wait")
		for _, n := range f.status().Nodes {
			if (n.Peers == 0) != (n.Name == dead.Name) {
				t.Errorf("%s has %d peers", n.Name, n.Peers)
			}
		}
		f.tutti("remove", dead.Name)
		f.awaitEven()
		// It slept through its removal, so only the others can tell it.
		_ = dead.Start(f.ctx())
		f.awaitExit(dead)
		f.refused(dead.Start(f.ctx()), "removed")
	})
}

func TestADeadNodesPeersAreReplaced(t *testing.T) {
	f := start(t, 7, 32)
	f.play(func() {
		f.tutti("set", "--heal-after", "2s")
		dead := f.rootPeers()[0]
		dead.Kill()
		f.until(func() error {
			for _, e := range f.status().Details {
				if joint(e) || learning(e) || len(e.Lists[0]) != 5 || slices.Contains(e.Lists[0], dead.Name) {
					return fmt.Errorf("ensemble %d is on %v", e.ID, e.Lists)
				}
			}
			return nil
		})
		// It comes back to views that it has never heard of, and is put to work again.
		f.startAll(dead)
		f.until(func() error {
			f.tutti("rebalance", "--wait")
			if n := f.status().Nodes[dead.Index]; n.Peers == 0 {
				return fmt.Errorf("%+v", n)
			}
			return nil
		})
		f.awaitEven()
	})
}

// The incoming node's heartbeats arrive, so nobody reports it silent, but it can copy nothing.
func TestNoViewWaitsForADeafIncomingPeer(t *testing.T) {
	f := start(t, 5, 16)
	f.play(func() {
		deaf := f.add(1)
		f.afflict(deaf, func(_ *node, s *fault.State) { s.SyncDelay = slowSync })
		f.tutti("rebalance", "--max-moves", "1")
		f.until(func() error {
			if f.status().Nodes[5].Peers < 2 {
				return errors.New("it is not a neighbour yet")
			}
			return nil
		})
		f.afflict(deaf, func(_ *node, s *fault.State) { *s = fault.State{From: f.links(fault.Link{Loss: 1})} })
		f.until(func() error {
			if totals := f.status().Ensembles; totals.Moving+totals.Queued > 0 {
				return fmt.Errorf("%+v", totals)
			}
			return nil
		})
		f.cure()
	})
}

func TestALargeCopySurvivesInterruptions(t *testing.T) {
	f := start(t, 5, 2)
	c, err := client.Dial(f.ctx(), client.Options{Addrs: f.Address()})
	f.must(err)
	defer c.Close()
	const posters = 200
	key := func(i int) string { return fmt.Sprint("{poster}", i) }
	value := func(i int) string { return strings.Repeat(fmt.Sprintf("%8d", i), 16<<10) }
	for i := range posters {
		f.until(func() error {
			_, err := c.Do(f.ctx(), "SET", key(i), value(i))
			return err
		})
	}
	f.play(func() {
		incoming, leaving := f.add(1)[0], f.Nodes()[0]
		// A round trip for each part makes the copy last seconds.
		f.afflict([]*node{incoming}, func(_ *node, s *fault.State) {
			s.From = f.links(fault.Link{Delay: lease / 4})
		})
		drained := f.background("drain", leaving.Name)
		for _, victim := range []func() *node{func() *node { return incoming }, func() *node { return f.leaderOf(key(0)) }} {
			time.Sleep(2 * lease)
			n := victim()
			if len(drained) > 0 {
				t.Fatalf("the copy ended before %s could be killed: %v", n, <-drained)
			}
			n.Kill()
			f.startAll(n)
		}
		f.cure()
		f.must(<-drained)
		// Only the copy can answer now.
		f.tutti("prefer", incoming.Name)
		if leader := f.leaderOf(key(0)); leader != incoming {
			t.Fatalf("%s leads instead of %s", leader, incoming)
		}
		for i := range posters {
			f.until(func() error {
				item, err := c.Get(f.ctx(), key(i))
				if err == nil && string(item.Value) != value(i) {
					t.Fatalf("%s is damaged", key(i))
				}
				return err
			})
		}
	})
}
