package clients

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/redis/gateway"
	"github.com/brightgate/tutti/lab/devtest"
)

// setting is a kind of client, and what it is pointed at.
type setting struct{ kind, way string }

var (
	plainAtGateway   = setting{"plain", "gateway"}
	clusterAtGateway = setting{"cluster", "gateway"}
	clusterAtNodes   = setting{"cluster", "node"}
	settings         = []setting{plainAtGateway, clusterAtGateway, clusterAtNodes}
)

// stall is two nodes, perhaps behind a gateway, and a library that buys seats there.
type stall struct {
	t         *testing.T
	nodes     []*stubNode
	routes    *meta.Routes
	handovers uint64
	// paths are all that the library can connect through.
	paths []*brittlePath
	send  sender
	seats int
	// keepsWatch is that of the next gateway.
	keepsWatch bool
}

func newStall(t *testing.T, library buyerLibrary, in setting) *stall {
	s := &stall{t: t, nodes: startStubs(t, 2)}
	for _, n := range s.nodes {
		if in.way == "node" {
			s.paths = append(s.paths, newBrittlePath(t, n.addr))
			n.addr = s.paths[len(s.paths)-1].addr
		}
	}
	s.handOver()
	if in.way == "gateway" {
		s.paths = []*brittlePath{newBrittlePath(t, "")}
		s.replaceGateway()
	}
	s.send = library.start(t, s.paths[0].addr, in.kind)
	return s
}

// handOver has the nodes swap their ensembles.
func (s *stall) handOver() {
	s.handovers++
	first := quorum.NodeID(1 + s.handovers%2)
	s.routes = &meta.Routes{State: stateOf(s.nodes, 2), Leaders: []meta.Route{{Node: first, Epoch: s.handovers}, {Node: 3 - first, Epoch: s.handovers}}}
	for _, n := range s.nodes {
		n.with(func() {
			n.routes = s.routes
			n.fate = func(at int) kv.Outcome {
				if leaderOf(n.routes, at) != n.id {
					return kv.Moved
				}
				return kv.Done
			}
		})
	}
}

// replaceGateway puts a gateway that knows nothing of the past at the old one's address.
func (s *stall) replaceGateway() {
	path := s.paths[0]
	g, err := gateway.Start(gateway.Config{Addrs: []string{s.nodes[0].addr}, Listen: "127.0.0.1:0", Advertise: path.addr, KeepsWatch: s.keepsWatch})
	devtest.Must(s.t, err)
	s.t.Cleanup(func() {
		path.snap() // A watch would prolong the stop.
		g.Stop()
	})
	// On a busy machine its first command may run out of time.
	probe := dialRaw(s.t, g.Addrs()[0])
	devtest.Must(s.t, devcluster.Until(devtest.Context(s.t), time.Millisecond, func() error {
		if reply := probe.do(s.t, "EXISTS", "f")[0]; reply != ":0" {
			return errors.New(reply)
		}
		return nil
	}))
	path.to.Store(&g.Addrs()[0])
	path.snap()
}

func (s *stall) snap() {
	for _, path := range s.paths {
		path.snap()
	}
}

// breakAt loses the next message that has a word, which is given in lower case. The empty word loses none.
func (s *stall) breakAt(word string) {
	for _, path := range s.paths {
		path.fatal.Store(nil)
		if word != "" {
			path.fatal.Store(new("\r\n" + word + "\r\n"))
		}
	}
}

// step takes a step that may fail.
func (s *stall) step(words ...string) (any, error) { return s.send(devtest.Context(s.t), words...) }

func (s *stall) must(words ...string) {
	s.t.Helper()
	if _, err := s.step(words...); err != nil {
		s.t.Fatalf("%v: %v", words, err)
	}
}

// open makes a new client, and returns a seat that is free.
func (s *stall) open(how ...string) string {
	s.t.Helper()
	if len(how) == 0 {
		how = []string{"-"}
	}
	s.must(append([]string{"open"}, how...)...)
	s.seats++
	return fmt.Sprint("{b}seat", s.seats) // The tag puts it in the ensemble of "f", and in another slot.
}

// atLeader runs a command for somebody else, and returns the reply.
func (s *stall) atLeader(words ...string) string {
	c := dialRaw(s.t, s.nodes[leaderOf(s.routes, slot.Of(words[1]))-1].addr)
	defer c.Close()
	return c.do(s.t, words...)[0]
}

func (s *stall) expectOwner(seat, fan, story string) {
	s.t.Helper()
	if owner := s.atLeader("GET", seat); owner != fmt.Sprintf("$%q", fan) {
		s.t.Errorf("%s, the seat that %s had bought belongs to %s", story, fan, owner)
	}
}

// race has Ann watch a seat and read it. Bob buys it, and then she tries to. The mishap comes before one of her steps.
func (s *stall) race(how []string, story string, mishap func(), before string) {
	seat := s.open(how...)
	s.must("watch", "ann", seat)
	defer s.breakAt("")
	if before == "get" {
		mishap()
	}
	if _, err := s.step("get", "ann", seat); err != nil {
		return
	}
	if before == "buy" {
		mishap()
	}
	story = fmt.Sprintf("after %s before %q, with the %v", story, before, how)
	if reply := s.atLeader("SET", seat, "bob", "NX"); reply != "+OK" {
		s.t.Fatalf("%s, Bob was told %s", story, reply)
	}
	if bought, _ := s.step("buy", "ann", seat); bought == true {
		s.t.Errorf("%s, Ann was told that she had bought Bob's seat", story)
	}
	s.expectOwner(seat, "bob", story)
}

// expectWatchesKept checks a client that is allowed to watch.
func (s *stall) expectWatchesKept(in setting, how ...string) {
	seat := s.open(how...)
	s.must("watch", "ann", seat)
	s.must("get", "ann", seat)
	if bought, err := s.step("buy", "ann", seat); bought != true {
		s.t.Errorf("with the %v, an undisturbed purchase failed: %v", how, err)
	}
	s.expectOwner(seat, "ann", "undisturbed")

	s.race(how, "nothing", func() {}, "buy")
	s.race(how, "the loss of MULTI", func() { s.breakAt("multi") }, "buy")
	for _, before := range []string{"get", "buy"} {
		s.race(how, "a handover", s.handOver, before)
		s.race(how, "a handover that another caller met", func() {
			s.handOver()
			s.step("browse", "-", "f")
		}, before)
		s.race(how, "a reconnection", s.snap, before)
		if in.way == "gateway" {
			s.race(how, "a gateway's restart", s.replaceGateway, before)
		}
	}
	if in.way == "node" {
		s.expectLeaderFound(how)
	}
}

// expectLeaderFound has a client begin at a node that no longer leads, which must forward its transaction.
func (s *stall) expectLeaderFound(how []string) {
	seat := s.open(how...)
	s.must("browse", "-", seat)
	s.handOver()
	devtest.Must(s.t, devcluster.Until(devtest.Context(s.t), 20*time.Millisecond, func() error {
		if _, err := s.step("watch", "ann", seat); err != nil {
			return err
		}
		if bought, err := s.step("buy", "ann", seat); bought != true {
			return fmt.Errorf("the purchase failed: %v", err)
		}
		return nil
	}))
	s.expectOwner(seat, "ann", "at the new leader")
}

// raceOnOneClient has two callers of one client want the same seat. They go on whatever they are told.
// It returns what they were told of their watches.
func (s *stall) raceOnOneClient() (refusals []error) {
	seat, fans := s.open(), []string{"ann", "bob"}
	for _, fan := range fans {
		if _, err := s.step("watch", fan, seat); err != nil {
			refusals = append(refusals, err)
		}
	}
	buyers := slices.DeleteFunc(fans, func(fan string) bool {
		bought, _ := s.step("buy", fan, seat)
		return bought != true
	})
	if len(buyers) > 1 {
		s.t.Error("two callers of one client have both bought a seat")
	}
	return refusals
}

func TestNoLibrarySellsASeatTwiceWithWatch(t *testing.T) {
	t.Parallel()
	shareOneSlot(t)
	// They mostly wait for libraries to reconnect, so they all run side by side.
	var running sync.WaitGroup
	defer running.Wait()
	for _, library := range buyerLibraries {
		for _, in := range settings {
			running.Go(func() {
				t.Run(fmt.Sprintf("%s, %s, at a %s", library.name, in.kind, in.way), func(t *testing.T) { testWatches(t, library, in) })
			})
		}
	}
}

func testWatches(t *testing.T, library buyerLibrary, in setting) {
	s := newStall(t, library, in)
	if library.name == "redis-py 4" && in.kind == "cluster" {
		if _, err := s.step("watch", "ann", s.open()); err == nil {
			t.Error("this client was thought to have no transactions")
		}
		return
	}
	refusals := s.raceOnOneClient()
	if len(refusals) != 2 {
		t.Fatalf("of two watches, %d were refused", len(refusals))
	}
	if text := refusals[0].Error(); !strings.Contains(text, "CAS.SET") || !strings.Contains(text, byName[1]) || !strings.Contains(text, byUser[1]) {
		t.Errorf("the refusal lacks the remedies: %s", text)
	}
	if in == plainAtGateway {
		seat := s.open()
		s.must("nameByHand", "-", "-")
		if _, err := s.step("watch", "ann", seat); err == nil {
			t.Error("a name that the library would not send again allows a watch")
		}
	}
	for _, declaration := range library.declarations {
		s.expectWatchesKept(in, declaration...)
	}
	if library.declarations == nil && in.way == "gateway" {
		s.keepsWatch = true
		s.replaceGateway()
		s.expectWatchesKept(in)
	}
}

// If its last attempt ends in a redirect, go-redis reports success. Here each node takes the other for the leader.
func TestGoRedisIsNeverToldOfASaleThatDidNotRun(t *testing.T) {
	t.Parallel()
	shareOneSlot(t)
	s, ctx := newStall(t, buyerLibraries[0], clusterAtNodes), devtest.Context(t)
	s.handOver()
	swapped := s.routes
	s.handOver()
	for _, n := range s.nodes {
		n.with(func() {
			if leaderOf(n.routes, slot.Of("b")) == n.id {
				n.routes = swapped
			}
		})
	}
	for _, name := range []string{"", "keeps-watch"} {
		c := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{s.paths[0].addr}, ClientName: name})
		defer c.Close()
		if c.Watch(ctx, func(*redis.Tx) error { return errors.New("the seat is taken") }, "b") == nil {
			t.Errorf("with the name %q, a transaction that never ran has succeeded", name)
		}
	}
}
