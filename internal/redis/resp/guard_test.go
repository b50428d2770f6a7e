package resp

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

// watcher opens the connection as one that may watch.
func (c *testClient) watcher() *testClient {
	c.t.Helper()
	c.script(naming + "\n" + introduction)
	return c
}

// introduced opens the connection as a library that names itself.
func (c *testClient) introduced() *testClient {
	c.t.Helper()
	c.script(introduction)
	return c
}

// smart opens the connection as the Go client does.
func (c *testClient) smart() *testClient {
	c.t.Helper()
	c.script("TUTTI.CLUSTER => [...\nTUTTI.CLOCK => [...")
	return c
}

const (
	introduction = "CLIENT SETINFO LIB-NAME some-library => OK"
	naming       = "CLIENT SETNAME keeps-watch => OK"
	sale         = "MULTI => OK\nSET a sold => QUEUED\nEXEC => [OK]"
	abortedSale  = "MULTI => OK\nSET a lost => QUEUED\nEXEC => EXECABORT..."
)

func TestOnlyADeclarationInTheHandshakeAllowsAWatch(t *testing.T) {
	const hello, login = "HELLO 2 => [...", "AUTH default~keeps-watch x => OK"
	f := start(t, Config{})
	for name, opening := range map[string][]string{
		"nothing":                     nil,
		"go-redis":                    {hello, "CLIENT SETINFO LIB-NAME go-redis(,go1.26) => OK"},
		"redis-py":                    {"CLIENT SETINFO LIB-NAME redis-py => OK"},
		"a TUTTI command":             {"TUTTI.CLOCK => [..."},
		"the Go client's handshake":   {"TUTTI.CLUSTER => [...", "TUTTI.CLOCK => [..."},
		"a name alone":                {naming},
		"a login alone":               {login},
		"a greeting in RESP2 alone":   {"HELLO 2 SETNAME keeps-watch => [..."},
		"a login in such a greeting":  {"HELLO 2 AUTH default~keeps-watch x => [..."},
		"a name after a greeting":     {hello, naming},
		"a name after a library's":    {introduction, naming, introduction},
		"a second greeting":           {hello, "HELLO 3 SETNAME keeps-watch => map..."},
		"a greeting after a library":  {introduction, "HELLO 3 SETNAME keeps-watch => map..."},
		"a handshake after a command": {"GET b => nil", naming, introduction},
		"a handshake after RESET":     {"RESET => RESET", naming, introduction},
		"a login after a greeting":    {hello, login},
		"a login after a PING":        {"PING => PONG", login},
		"a login after a command":     {"GET b => nil", login},
		"a second login":              {"AUTH default x => OK", login},
	} {
		c := f.dial()
		for _, line := range opening {
			c.script(line)
		}
		c.send("WATCH a")
		if reply := c.reply(); !strings.Contains(reply, "NOWATCH WATCH is refused") {
			t.Errorf("after %s, WATCH was answered %s", name, reply)
		}
	}
}

func TestAnAddressDeclaresForEveryConnection(t *testing.T) {
	f := start(t, Config{KeepsWatch: true})
	f.dial().script("WATCH a => OK\n" + sale)
	f.dial().script(abortedSale + "\nRESET => RESET\nSET a lost => NOWATCH...\nGET a => sold")
}

// Many callers may share the connection, and any of them may have overlooked a refusal.
func TestAConnectionThatWasRefusedAWatchRunsNoMoreTransactions(t *testing.T) {
	f := start(t, Config{})
	for _, watch := range []string{"WATCH a => NOWATCH...", "WATCH a b => CROSSSLOT..."} {
		c := f.dial().introduced()
		c.script(sale + "\n" + watch)
		for _, between := range []string{"UNWATCH => OK", "MULTI => OK\nDISCARD => OK", naming, "RESET => RESET", "SET a free => OK"} {
			c.script(between + "\n" + abortedSale)
		}
	}
}

func TestATransactionBehindARefusedWatchIsNotForwarded(t *testing.T) {
	f := start(t, Config{})
	f.node.giveAway(3)
	f.dial().script("SET a 1 => forwarded\nWATCH a => CLUSTERDOWN_NOWATCH...\n" + abortedSale + "\n" + abortedSale)
}

func TestADeclaredConnectionWritesOnlyUnderAWatch(t *testing.T) {
	f := start(t, Config{})
	for _, declaration := range []string{
		naming + "\n" + introduction, "PING => PONG\n" + naming + "\n" + introduction, "HELLO 2 => [...\n" + naming + "\n" + introduction,
		"HELLO 3 SETNAME keeps-watch => map...", "AUTH default~keeps-watch x => OK\n" + introduction, "HELLO 3 AUTH default~keeps-watch x => map...",
	} {
		c := f.dial()
		c.script(declaration + "\n" + abortedSale + "\nWATCH a => OK\n" + sale)
		c.script(abortedSale)
		c.script("WATCH a => OK\nUNWATCH => OK\n" + abortedSale)
		c.script("SET a lost => NOWATCH a keeps-watch connection...\nEVAL return 1 a => NOWATCH...\nGET a => sold")
		c.script("CLIENT SETNAME other => OK\n" + abortedSale + "\nRESET => RESET\n" + abortedSale)
	}
	f.dial().script(naming + "\nSET a lost => NOWATCH...\n" + abortedSale)
}

func TestADeclarationByLoginTakesTheUsersOwnPassword(t *testing.T) {
	f := start(t, Config{Authenticate: granting(func(user, password string) auth.Role {
		return map[string]auth.Role{"ann secret": auth.Write}[user+" "+password]
	})})
	f.dial().script("AUTH ann~keeps-watch guess => WRONGPASS...\nAUTH ann~keeps-watch secret => OK\nACL WHOAMI => ann\nWATCH a => OK\n" + sale)
}

// After a reconnection it would be the only one, and would vouch for the keys of the first.
func TestADeclaredConnectionTakesNoSecondWatch(t *testing.T) {
	c := start(t, Config{}).dial().watcher()
	c.script("WATCH a => OK\nWATCH {a}b => NOWATCH a keeps-watch connection takes one...")
	// The second caller starts again, and the first one's transaction must not pass under that watch.
	c.script("UNWATCH => OK\nWATCH a => OK\n" + abortedSale)
	c.script("WATCH a {a}b => OK\n" + sale)
}

func TestAnyNumberOfLeftoverWatchesCostTwoTransactions(t *testing.T) {
	c := start(t, Config{}).dial().watcher()
	c.script("WATCH a => OK")
	for range 20 {
		c.script("WATCH a => NOWATCH...\nWATCH a => OK")
	}
	c.script(strings.Repeat(abortedSale+"\nWATCH a => OK\n", 2) + sale)
}

func TestAWatchOnANodeEndsWithItsLeadership(t *testing.T) {
	f := start(t, Config{})
	f.dial().script("SET a free => OK")
	c := f.dial().watcher()
	c.script("WATCH a => OK")
	f.node.with(func() { f.node.elections++ })
	c.script("MULTI => OK\nSET a lost => QUEUED\nEXEC => nil\nWATCH a => OK\n" + sale)
}

// The client may have watched the other key on a connection that it has lost.
func TestATransactionWritesOnlyKeysThatItWatches(t *testing.T) {
	c := start(t, Config{}).dial().watcher()
	for _, write := range []string{"SET a lost", "MSET {a}b 1 a lost", "RENAME {a}b a", "EVAL return 1 a", "ONCE {a}b SET a lost"} {
		c.script("WATCH {a}b => OK\nMULTI => OK\nGET a => QUEUED\n" + write + " => NOWATCH a keeps-watch connection writes only keys...\nEXEC => EXECABORT...")
	}
	const unnamed = "MULTI => OK\nSET {a}b 1 => QUEUED\nEVAL pcall(redis.pcall,unpack(ARGV)) 1 {a}b SET a sold => QUEUED\nEXEC => "
	c.script("WATCH {a}b => OK\n" + unnamed + "NOWATCH...\nMGET a {a}b => [nil nil]")
	c.script("WATCH a {a}b => OK\n" + unnamed + "[OK nil]\nMGET a {a}b => [sold 1]")
}

func TestNoStepOfAWatchedTransactionIsRedirected(t *testing.T) {
	f := start(t, Config{})
	c, stranded := f.dial().watcher(), f.dial().watcher()
	c.script("WATCH a => OK")
	f.node.giveAway(0)
	f.node.giveAway(3)
	c.script("GET b => forwarded\nGET a => forwarded")
	f.Dismiss()
	c.script("GET a => forwarded\nMULTI => OK\nSET a 1 => QUEUED\nEXEC => nil\nGET a => forwarded\nWATCH a => OK")

	f.leaving.Store(false)
	f.node.strand()
	stranded.script(strings.Repeat("WATCH b => NOTAPPLIED too few...\n", 4))
}

func TestGoRedisIsNotRedirectedBetweenExecAndUnwatch(t *testing.T) {
	f := start(t, Config{})
	f.node.giveAway(3)
	f.awaitTenure(settledAfter)
	for _, opening := range []string{naming + "\nCLIENT SETINFO LIB-NAME go-redis(,go1.26) => OK", "HELLO 3 SETNAME keeps-watch => map..."} {
		f.dial().script(opening + "\nWATCH b => OK\nMULTI => OK\nEXEC => []\nGET a => forwarded\nUNWATCH => OK\nGET a => MOVED...")
	}
}

func TestAWaitIsForwardedLikeAnyRead(t *testing.T) {
	node := &watchedNode{fakeNode: newFakeNode()}
	f := &fixture{t: t}
	f.Server = NewServer(Config{Backend: node, Embed: f.onward.embed})
	near, far := net.Pipe()
	f.admit(far)
	c := f.newClient(near).watcher()
	node.with(func() { node.outcome = kv.NoQuorum })
	c.script("CAS.WAIT 0 b 0 => NOTAPPLIED too few...")
	node.with(func() { node.outcome = kv.Moved })
	c.script("CAS.WAIT 0 b 0 => [[forwarded 1]]")
	node.with(func() { node.outcome = kv.Done })
	node.giveAway(0)
	c.script("CAS.WAIT 0 b 0 => [[forwarded 1]]")
}

func TestAShutdownLetsAWatchedTransactionFinish(t *testing.T) {
	// Only a machine so busy that the grace runs out needs another try.
	for range 5 {
		f := start(t, Config{})
		busy, idle, other := f.dial().watcher(), f.dial().watcher(), f.dial()
		busy.script("WATCH a => OK")
		idle.script("WATCH a => OK")
		other.script("PING => PONG")
		began := time.Now()
		go f.Shutdown(context.Background())
		other.expect("closed")
		busy.send("MULTI", "SET a 1", "EXEC")
		if busy.reply() == "OK" {
			busy.expect("QUEUED", "[OK]", "closed")
			idle.expect("closed")
			return
		}
		if time.Since(began) < watchGrace {
			break
		}
	}
	t.Error("the connection was closed between WATCH and EXEC")
}
