package resp

import (
	"strings"
	"testing"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/command"
)

// expectNothingApplies runs the transaction that a client has pipelined behind a WATCH that failed.
// The next transaction must be unaffected.
func (c *testClient) expectNothingApplies() {
	c.t.Helper()
	c.script("MULTI => OK\nSET a sold => QUEUED\nEXEC => nil\nWATCH a => OK\nMULTI => OK\nGET a => QUEUED\nEXEC => [nil]")
}

func TestNoRefusedWatchLetsItsTransactionApply(t *testing.T) {
	for name, script := range map[string]string{
		"no keys":            "WATCH => ERR wrong number...",
		"two slots":          "WATCH a b => CROSSSLOT...",
		"then one that held": "WATCH a b => CROSSSLOT...\nWATCH a => OK",
		"a long key":         "WATCH " + strings.Repeat("a", table.MaxKeyBytes+1) + " => ERR a key may hold...",
		"too many keys":      "WATCH" + strings.Repeat(" a", command.MaxKeys+1) + " => ERR a command may name...",
		"no memory":          "WATCH" + strings.Repeat(" a", command.MaxKeys) + " => NOTAPPLIED...",
		"no leader":          "WATCH c => NOTAPPLIED...",
		"caching":            "CLIENT CACHING YES => ERR...\nWATCH a => ERR Tutti does not support client-side caching...",
		"a bad deadline":     "TUTTI.BY clock soon WATCH a => ERR...",
		"nested deadlines":   "TUTTI.BY clock 1 TUTTI.BY clock 1 watch a => ERR...",
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, Config{BufferBytes: 100 << 10})
			f.node.giveAway(1)
			f.onward.refuses.Store(true)
			c := f.dial().watcher()
			c.script(script)
			c.expectNothingApplies()
		})
	}
}

func TestNoWatchThatTheEnsembleFailedLetsItsTransactionApply(t *testing.T) {
	f := start(t, Config{})
	c := f.dial().watcher()
	f.onward.refuses.Store(true)
	for outcome := kv.Moved; outcome <= kv.Unknown; outcome++ {
		f.node.with(func() { f.node.outcome = outcome })
		c.send("WATCH a")
		if reply := c.reply(); reply == "OK" {
			t.Fatalf("WATCH succeeded with outcome %d", outcome)
		}
		f.node.with(func() { f.node.outcome = kv.Done })
		c.expectNothingApplies()
	}
}

func TestAWatchAtTheWrongMomentStopsItsTransaction(t *testing.T) {
	c := start(t, Config{Authenticate: granting(func(_, _ string) auth.Role { return auth.Write })}).dial()
	c.script("WATCH a => NOAUTH...\nAUTH x => OK\n" + abortedSale)
	c = start(t, Config{}).dial().watcher()
	c.script("WATCH a => OK\nMULTI => OK\nWATCH a => ERR WATCH inside MULTI...\nSET a sold => QUEUED\nEXEC => nil\nGET a => nil")
	c.script("WATCH a b => CROSSSLOT...\nUNWATCH => OK\nWATCH a => OK\nMULTI => OK\nSET a sold => QUEUED\nEXEC => [OK]")
}

// A cluster client that is redirected sends MULTI to EXEC to the other node, where no WATCH has failed.
func TestNothingBehindAFailedWatchInvitesAResend(t *testing.T) {
	f := start(t, Config{BufferBytes: 100 << 10})
	f.node.giveAway(1)
	c := f.dial().watcher()
	c.script("WATCH a c => CROSSSLOT...\nMULTI => OK\nSET c sold => QUEUED\nEXEC => nil")
	c.script("WATCH a c => CROSSSLOT...\nMULTI => OK\nMGET" + strings.Repeat(" a", 2000) + " => ERR the node has no room...\nEXEC => EXECABORT...")
}
