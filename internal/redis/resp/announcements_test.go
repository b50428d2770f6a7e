package resp

import (
	"testing"

	"github.com/brightgate/tutti/internal/protocol/compat"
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

func TestNothingIsForwardedToALeaderThatKnowsNoAnnouncements(t *testing.T) {
	f := start(t, Config{})
	f.node.Meta().Node(other).Versions = compat.FirstStanding
	f.node.giveAway(3)
	f.dial().script("SET a 1 => MOVED...")
	f.dial().watcher().script("WATCH a => NOTAPPLIED the slot's leader runs an earlier release...\nUNWATCH => OK\nGET a => MOVED...")
	f.expectForwarded()
}
