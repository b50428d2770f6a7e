package resp

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

// trusted makes the client one that may watch, and is held to nothing.
func (c *testClient) trusted() *testClient {
	c.t.Helper()
	c.script("CLIENT SETINFO LIB-NAME go-redis(,go1.26) => OK")
	return c
}

const (
	sale        = "MULTI => OK\nSET a sold => QUEUED\nEXEC => [OK]"
	abortedSale = "MULTI => OK\nSET a lost => QUEUED\nEXEC => EXECABORT..."
)

func TestAClientThatMayLoseItsWatchIsRefused(t *testing.T) {
	f := start(t, Config{})
	for _, greeting := range []string{"HELLO 2 => [...", "CLIENT SETINFO LIB-NAME ioredis => OK", "CLIENT SETINFO LIB-NAME go-redis-fork => OK"} {
		c := f.dial()
		c.script(greeting)
		// Three callers share the connection and overlook their refusals. One of them gives up.
		c.script(strings.Repeat("WATCH a => NOWATCH WATCH is refused...\n", 3) + "UNWATCH => OK")
		c.script(abortedSale)
		c.script(abortedSale)
		c.script(sale)
	}
}

func TestATransactionBehindARefusedWatchIsNotRedirected(t *testing.T) {
	f := start(t, Config{})
	f.node.giveAway(3)
	f.dial().script(strings.Repeat("WATCH a => CLUSTERDOWN_NOWATCH...\n", 2) + abortedSale + "\n" + abortedSale + "\nMULTI => OK\nSET a 1 => MOVED...")
}

func TestADeclaredConnectionWritesOnlyUnderAWatch(t *testing.T) {
	f := start(t, Config{})
	for _, declaration := range []string{"CLIENT SETNAME keeps-watch => OK", "HELLO 2 SETNAME keeps-watch => [...", "WATCH a => CLUSTERDOWN_NOWATCH...\nCLIENT SETNAME keeps-watch => OK"} {
		c := f.dial()
		c.script(declaration + "\nWATCH a => OK\n" + sale)
		c.script(abortedSale)
		c.script("WATCH a => OK\nUNWATCH => OK\n" + abortedSale)
		c.script("SET a lost => NOWATCH a connection named...\nEVAL return 1 a => NOWATCH...\nGET a => sold")
		c.script("CLIENT SETNAME other => OK\nSET a free => OK\n" + sale)
	}
}

// After a reconnection it would be the only one, and would vouch for the keys of the first.
func TestADeclaredConnectionTakesNoSecondWatch(t *testing.T) {
	c := start(t, Config{}).dial()
	c.script("CLIENT SETNAME keeps-watch => OK\nHELLO 2 => [...\nWATCH a => OK\nWATCH {a}b => NOWATCH a connection named keeps-watch takes one...")
	c.script(abortedSale)
	c.script("WATCH a {a}b => OK\n" + sale)
}

func TestAWatchOnANodeEndsWithItsLeadership(t *testing.T) {
	f := start(t, Config{})
	c := f.dial().trusted()
	c.script("SET a free => OK\nWATCH a => OK")
	f.node.with(func() { f.node.elections++ })
	c.script("MULTI => OK\nSET a lost => QUEUED\nEXEC => nil\nWATCH a => OK\n" + sale)
}

func TestRedisPyOnANodeWritesOnlyKeysThatItWatches(t *testing.T) {
	c := start(t, Config{}).dial()
	c.script("CLIENT SETINFO LIB-NAME redis-py => OK")
	c.script("WATCH {a}b => OK\nMULTI => OK\nGET a => QUEUED\nSET a lost => NOWATCH on a node...\nEXEC => EXECABORT...")
	c.script("WATCH {a}b => OK\nWATCH a => OK\n" + sale)
}

func TestRedisPyMayNotWatchIfItChecksItsConnections(t *testing.T) {
	f := start(t, Config{})
	f.dial().script("PING => PONG\nCLIENT SETINFO LIB-NAME redis-py => OK\nWATCH a => NOWATCH WATCH is refused...")
	f.dial().script("CLIENT SETINFO LIB-NAME redis-py => OK\nPING => PONG\nWATCH a => OK")
	f.dial().script("PING => PONG\nCLIENT SETNAME keeps-watch => OK\nCLIENT SETINFO LIB-NAME redis-py => OK\nWATCH a => OK")
}

func TestANameThatTheLibraryWouldNotSendAgainDeclaresNothing(t *testing.T) {
	f := start(t, Config{})
	f.dial().script("CLIENT SETINFO LIB-NAME ioredis => OK\nCLIENT SETNAME keeps-watch => NOWATCH a name that is sent by hand...\nWATCH a => NOWATCH...")
	c := f.dial()
	c.send("CLIENT SETINFO LIB-NAME redis-rb", "CLIENT SETNAME keeps-watch")
	c.expect("OK", "OK")
	c.script("WATCH a => OK")
}

func TestNoConnectionIsRedirectedForASlotThatItWatches(t *testing.T) {
	f := start(t, Config{})
	c := f.dial().trusted()
	c.script("WATCH a => OK")
	f.node.giveAway(0)
	f.node.giveAway(3)
	c.script(`
		GET b => MOVED ...
		GET a => NOTAPPLIED the watched keys may have a new leader...
		WATCH {a}too => NOTAPPLIED the watched keys may have a new leader...
		SET a 1 => NOTAPPLIED the watched keys may have a new leader...
		UNWATCH => OK
		WATCH a => MOVED ...`)
}

func TestAWaitIsRefusedAndRedirectedLikeAnyRead(t *testing.T) {
	node := &watchedNode{fakeNode: newFakeNode()}
	f := &fixture{t: t, Server: NewServer(Config{Backend: node})}
	near, far := net.Pipe()
	f.admit(far)
	c := f.newClient(near).trusted()
	node.with(func() { node.outcome = kv.NoQuorum })
	c.script("CAS.WAIT 0 b 0 => NOTAPPLIED too few...\nCAS.WAIT 0 b 0 => MOVED 3300 10.0.0.2:7379")
	node.with(func() { node.outcome = kv.Done })
	c.script("WATCH b => OK")
	node.giveAway(0)
	c.script("CAS.WAIT 0 b 0 => NOTAPPLIED the watched keys may have a new leader...")
	c.script("UNWATCH => OK\nCAS.WAIT 0 b 0 => MOVED ...")
}

func TestAShutdownLetsAWatchedTransactionFinish(t *testing.T) {
	// Only a machine so busy that the grace runs out needs another try.
	for range 5 {
		f := start(t, Config{})
		busy, idle, other := f.dial().trusted(), f.dial().trusted(), f.dial()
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
