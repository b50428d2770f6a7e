package resp

import (
	"errors"
	"strings"
	"testing"

	"github.com/brightgate/tutti/lab/knownbug"
)

// announce returns a token for the slot of the key a.
func (c *testClient) announce() string {
	c.send("TUTTI.ANNOUNCE 15495 0")
	return c.reply()
}

func (c *testClient) writeUnder(token, want string) {
	c.t.Helper()
	c.Write(encode("TUTTI.BY", "abcdef0123456789", "2000", "TUTTI.AGAIN", "1", "TUTTI.ANNOUNCED", token, "2", "100", "3", "SET", "a", "ann"))
	c.expect(want)
}

func TestAnyRequestOfItsSlotVoidsAnAnnouncement(t *testing.T) {
	const void = "TRYAGAIN void..."
	f := start(t, Config{})
	c := f.dial().smart()
	for _, between := range []string{"GET a => nil", "DEL {a}b => 0", "EVAL return 1 a => nil", "DBSIZE => 0", "MULTI => OK\nGET a => QUEUED\nEXEC => [nil]"} {
		for _, other := range []*testClient{f.dial(), f.dial().smart()} {
			token := c.announce()
			other.script(between)
			c.writeUnder(token, void)
		}
	}
	token := c.announce()
	f.node.with(func() { f.node.elections++ })
	c.writeUnder(token, void)

	first, second, third := c.announce(), c.announce(), c.announce()
	f.dial().script("GET b => nil")
	c.writeUnder(second, "OK")
	c.writeUnder(first, void)
	c.writeUnder(third, "OK")
}

// startBesideOldLeader gives the key a to a node of the first cluster version.
func startBesideOldLeader(t *testing.T) *fixture {
	f := start(t, Config{})
	f.node.Meta().Node(other).Versions.Newest = 1
	f.node.giveAway(3)
	return f
}

func TestNothingIsForwardedToALeaderThatKnowsNoAnnouncements(t *testing.T) {
	f := startBesideOldLeader(t)
	f.dial().script("SET a 1 => MOVED...")
	c := f.dial().watcher()
	c.script("WATCH a" + oldLeader)
	c.expect("closed")
	f.dial().watcher().script("GET a => MOVED...")
	f.expectForwarded()
}

const (
	oldLeader = " => NOTAPPLIED the slot's leader runs an earlier release...\n"
	asGoRedis = naming + "\nCLIENT SETINFO LIB-NAME go-redis(,go1.26) => OK\n"
)

// The library sends no UNWATCH after EXEC, so nothing on that connection may be redirected.
func TestGoRedisLearnsOfAnOldLeaderOnANewConnection(t *testing.T) {
	f := startBesideOldLeader(t)
	c := f.dial()
	c.script(asGoRedis + "WATCH b => OK\nMULTI => OK\nEXEC => []\nGET a" + oldLeader)
	c.expect("closed")
	f.dial().script(asGoRedis + "GET a => MOVED...")
}

func TestKnownR64GoRedisIsRefusedBesideAnOldLeaderIfItOnlyWatches(t *testing.T) {
	c := startBesideOldLeader(t).dial()
	c.script(asGoRedis)
	c.send("WATCH a")
	var stuck error
	if reply := c.reply(); strings.HasPrefix(reply, "NOTAPPLIED") {
		stuck = errors.New("WATCH is neither served nor redirected: " + reply)
	}
	knownbug.Expect(t, "R64", stuck)
}
