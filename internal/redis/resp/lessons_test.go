package resp

import (
	"errors"
	"strings"
	"testing"
	"time"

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

func TestOneReadCorrectsAnOldMapOnceTheLeaderHasSettled(t *testing.T) {
	t.Parallel()
	f := start(t, Config{})
	early, reader, writer := f.dial(), f.dial(), f.dial()
	early.script("GET a => nil")
	reader.script("GET a => nil")
	f.node.giveAway(3)
	early.script("GET a => forwarded")
	f.dial().script("GET a => MOVED...")
	f.await("the leader has settled", func() bool { return f.pastRoutes.Load() == f.node.Routes() })
	reader.script("GET a => MOVED...")
	writer.script("SET a 1 => forwarded")
	time.Sleep(lessonAfter)
	writer.script("SET a 2 => MOVED...")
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
