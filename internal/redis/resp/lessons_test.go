package resp

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/lab/knownbug"
)

// taught returns a client whose last write has been redirected, by a node that has then become the leader.
func taught(t *testing.T) (c *testClient, redirected time.Time) {
	t.Parallel()
	f := start(t, Config{})
	leading, c := f.node.Routes(), f.dial()
	f.node.giveAway(3)
	c.script("GET a => MOVED 15495 10.0.0.2:7379")
	redirected = time.Now()
	c.script("SET a 1 => MOVED 15495 10.0.0.2:7379")
	f.node.with(func() { f.node.routes = leading })
	return c, redirected
}

// awaitTenure waits until the server knows that the route of the key a has lasted so long.
func (f *fixture) awaitTenure(least time.Duration) {
	f.await("the leader has settled", func() bool {
		lasted, _ := f.tenures.of(f.node.Routes(), slot.Of("a"), time.Now())
		return lasted > least
	})
}

func TestAWatcherLearnsFromAReadOutsideItsTransactions(t *testing.T) {
	f := start(t, Config{})
	c := f.dial().watcher()
	c.script("WATCH a => OK\n" + sale)
	f.node.giveAway(3)
	f.awaitTenure(settledAfter)
	c.send("GET a", "WATCH a")
	c.expect("MOVED...", "NOTAPPLIED...")
}

// The node is on the smaller side of a partition, where its other ensembles still have a majority.
func TestASlotThatIsAdriftIsReferredToOnePeer(t *testing.T) {
	f := start(t, Config{})
	f.node.strand()
	f.node.with(func() {
		routes := &meta.Routes{State: f.node.routes.State, Leaders: slices.Clone(f.node.routes.Leaders)}
		routes.Leaders[0].Adrift = true
		f.node.routes = routes
	})
	f.onward.refuses.Store(true)
	c, redirects := f.dial(), map[string]bool{}
	for range 8 {
		c.script("SET b 1 => NOTAPPLIED too few...")
		c.send("CAS.WAIT 0 b 0", "SET b 2", "SET b 3")
		redirects[c.reply()], redirects[c.reply()], redirects[c.reply()] = true, true, true
	}
	if len(redirects) != 1 || !redirects["MOVED 3300 10.0.0.2:7379"] && !redirects["MOVED 3300 10.0.0.3:7379"] {
		t.Errorf("every other pipeline is answered %v", redirects)
	}
}

func TestOneReadCorrectsAnOldMapOnceTheLeaderHasSettled(t *testing.T) {
	t.Parallel()
	f := start(t, Config{})
	early, reader, writer := f.dial(), f.dial(), f.dial()
	early.script("GET a => nil")
	reader.script("GET a => nil")
	f.awaitTenure(0)
	f.node.giveAway(3)
	early.script("GET a => forwarded")
	f.dial().script("GET a => MOVED...")
	f.awaitTenure(settledAfter)
	reader.script("GET a => MOVED...")
	early.script("CAS.WAIT 0 a 0 => MOVED...")
	mixer := f.dial()
	mixer.send("SET a 1", "GET a")
	mixer.expect("MOVED...", "MOVED...")
	writer.script("SET a 1 => forwarded")
	time.Sleep(lessonAfter)
	writer.script("SET a 2 => MOVED...")
	f.dial().script("SET a 3 => MOVED...")
}

func TestAClientWithAnOldMapIsRedirectedInTheEndAndNotOvertaken(t *testing.T) {
	c, redirected := taught(t)
	for served := false; !served; time.Sleep(time.Millisecond) {
		c.send("GET a", "SET a 2")
		served = strings.Count(c.reply()+c.reply(), "NOTAPPLIED") < 2
	}
	if after := time.Since(redirected); after < 500*time.Millisecond {
		t.Errorf("the slot was served %v after a redirect", after)
	}
	c.script("SET a 3 => OK")
}

// The writes are one pipeline, which its client sends slowly.
func TestKnownW18ASlowPipelineThatMeetsARedirectAndAChangeOfLeaderLosesItsOrder(t *testing.T) {
	c, _ := taught(t)
	var wrong error
	for end := time.Now().Add(patienceOfTest); wrong == nil && time.Now().Before(end); {
		time.Sleep(quietAfterRedirect / 5)
		if c.send("SET a 2"); c.reply() == "OK" {
			wrong = errors.New("a write has applied before the client could send an earlier one again")
		}
	}
	knownbug.Expect(t, "W18", wrong)
}

// restartOther has the other node lead the key a again, after a restart so quick that the server has not seen it leave.
func (f *fixture) restartOther() {
	for _, boot := range []quorum.Boot{1, 2} {
		var routes meta.Routes
		f.node.with(func() {
			routes = *f.node.routes
			routes.Boots, f.node.routes = map[quorum.NodeID]quorum.Boot{other: boot}, &routes
		})
		if boot == 1 {
			f.await("the server has seen the routes", func() bool {
				known := f.tenures.latest.Load()
				return known != nil && known.routes == &routes
			})
		}
	}
}

// Forwarded, the write would go to a node that the client's scans leave out.
func TestTheFirstWriteForALeaderThatHasRestartedCorrectsTheMap(t *testing.T) {
	f := start(t, Config{})
	f.node.giveAway(3)
	f.restartOther()
	f.dial().script("SET a 1 => MOVED...")
}

func TestALeaderIsANewcomerOnlyIfMapsMayLackIt(t *testing.T) {
	for name, c := range map[string]struct {
		idle       time.Duration
		down, want bool
		boot       quorum.Boot
	}{
		"briefly idle": {idle: time.Second, boot: 1},
		"long idle":    {idle: time.Minute, boot: 1, want: true},
		"down":         {idle: time.Second, boot: 1, down: true, want: true},
		"restarted":    {idle: time.Second, boot: 2, want: true},
	} {
		routes := func(leader quorum.NodeID, boot quorum.Boot, down bool) *meta.Routes {
			state, _ := new(meta.State).Merge(meta.Delta{Records: []meta.Record{&meta.Cluster{Ensembles: 1}, &meta.Node{ID: self}, &meta.Node{ID: other, Down: down}}})
			return &meta.Routes{State: state, Leaders: []meta.Route{{Node: leader}}, Boots: map[quorum.NodeID]quorum.Boot{leader: boot}}
		}
		var all tenures
		now, back := time.Now(), routes(other, c.boot, false)
		all.observe(routes(other, 1, false), self, now)
		all.observe(routes(self, 0, c.down), self, now)
		now = now.Add(c.idle)
		got := []bool{all.isNewcomer(back, 0, now)}
		all.observe(back, self, now)
		got = append(got, all.isNewcomer(back, 0, now.Add(lessonAfter)), all.isNewcomer(back, 0, now.Add(time.Minute)))
		if want := []bool{c.want, c.want, false}; !slices.Equal(got, want) {
			t.Errorf("%s: at once, soon and much later, the answers are %v, want %v", name, got, want)
		}
	}
}

// The client's map has only this node, and it always has a forwarded command under way.
func TestABusyClientIsRedirectedToALeaderThatHasRestarted(t *testing.T) {
	t.Parallel()
	f := start(t, Config{})
	f.node.giveAway(0)
	f.node.giveAway(3)
	scattered, hot := f.dial(), f.dial()
	f.onward.stall(true)
	scattered.send("SET b 1")
	f.expectForwarded("SET b 1")
	hot.send("SET a 1")
	f.expectForwarded("SET a 1")
	f.restartOther()
	scattered.send("SET a 2")
	f.awaitTenure(settledAfter)
	hot.send("SET a 3", "SET c 1")
	f.await("the node has read all of that", func() (read bool) {
		f.node.with(func() { read = f.node.seq > 0 })
		return read
	})
	f.onward.stall(false)
	scattered.expect("forwarded", "MOVED...")
	hot.expect("forwarded", "MOVED...", "OK")
}

// The client's map has only this node. Its writes of one key overlap, so a redirect could change their order.
func TestKnownW90APipelineInALeadersFirstSecondDoesNotCorrectTheMap(t *testing.T) {
	f := start(t, Config{})
	f.node.giveAway(3)
	c := f.dial()
	f.onward.stall(true)
	c.send("SET a 1")
	f.expectForwarded("SET a 1")
	f.restartOther()
	f.node.with(func() {
		routes := *f.node.routes
		routes.Leaders = slices.Clone(routes.Leaders)
		routes.Leaders[3].Epoch++
		f.node.routes = &routes
	})
	c.send("SET a 2", "DBSIZE")
	f.expectForwarded("SET a 2")
	f.onward.stall(false)
	c.expect("forwarded", "forwarded")
	var wrong error
	if c.reply() == "0" {
		wrong = errors.New("the writes were forwarded, no redirect corrected the map, and the count leaves the key out")
	}
	knownbug.Expect(t, "W90", wrong)
}

// A client may have loaded its map in the moment for which the other node led nothing.
func TestOnlyAClientThatAwaitsItsRepliesIsRedirectedAtOnceToALeaderThatWasBrieflyIdle(t *testing.T) {
	f := start(t, Config{})
	leading, awaits, pipelines := f.node.Routes(), f.dial(), f.dial()
	f.node.giveAway(3)
	f.awaitTenure(0)
	f.node.with(func() { f.node.routes = leading })
	f.awaitTenure(0)
	awaits.script("SET a 1 => OK")
	pipelines.send("SET a 2", "SET a 3")
	pipelines.expect("OK", "OK")
	f.node.giveAway(3)
	awaits.script("SET a 4 => MOVED...")
	pipelines.script("SET a 5 => forwarded")
}

// The client's map is from before the restart.
func TestANodeThatHasJustStartedDoesNotRedirectASlotThatIsComingBack(t *testing.T) {
	f := start(t, Config{})
	f.node.Meta().Ensemble(0).Preferred = self
	leading, c := f.node.Routes(), f.dial()
	f.node.giveAway(0)
	c.script("GET b => forwarded")
	f.node.with(func() { f.node.routes = leading })
	c.script("SET b 1 => OK")
}

// queueTooMuch opens a transaction that does not fit in one request, and returns the last reply.
func (c *testClient) queueTooMuch() (last string) {
	c.script("MULTI => OK")
	for range 10 {
		c.Write(encode("SET", "a", strings.Repeat("x", 1<<20)))
		last = c.reply()
	}
	return last
}

func TestABulkyTransactionIsRedirected(t *testing.T) {
	f := start(t, Config{})
	f.node.giveAway(3)
	c := f.dial()
	if last := c.queueTooMuch(); !strings.HasPrefix(last, "MOVED") {
		t.Errorf("the last command gets %q", last)
	}
	c.script("EXEC => EXECABORT...")
}
