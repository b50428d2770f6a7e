package resp

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/meta"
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
		c.send("SET b 2", "SET b 3")
		redirects[c.reply()], redirects[c.reply()] = true, true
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

// The two writes are one pipeline, whose second packet is late.
func TestKnownW18APipelineThatStallsBetweenARedirectAndAChangeOfLeaderLosesItsOrder(t *testing.T) {
	c, _ := taught(t)
	time.Sleep(2 * quietAfterRedirect)
	c.send("SET a 2")
	var wrong error
	if c.reply() == "OK" {
		wrong = errors.New("a write has applied before the client could send an earlier one again")
	}
	knownbug.Expect(t, "W18", wrong)
}

// The client's map has only this node, since the other was down when it looked.
func TestKnownW90AClientWithAnOldMapDoesNotCountAKeyThatItHasJustWritten(t *testing.T) {
	f := start(t, Config{})
	f.node.giveAway(3)
	c := f.dial()
	c.send("SET a 1", "DBSIZE")
	var wrong error
	if written, count := c.reply(), c.reply(); written == "forwarded" && count == "0" {
		wrong = errors.New("the write was forwarded, no redirect corrected the map, and the count leaves the key out")
	}
	knownbug.Expect(t, "W90", wrong)
}
