package resp

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/protocol/kv"
)

func TestIoredisIsToldOfMaintenanceWhileItWatches(t *testing.T) {
	f := start(t, Config{})
	for library, told := range map[string]bool{"ioredis(tag)": true, "go-redis": false} {
		c := f.dial()
		c.script("HELLO 3 => map...\nCLIENT MAINT_NOTIFICATIONS ON => ERR ...\nCLIENT SETINFO LIB-NAME " + library + " => OK")
		for range 2 {
			c.send("WATCH a", "WATCH a", "MULTI", "SET a 1", "EXEC", "PING")
			if told {
				c.expect("[MIGRATING 0 0]", "OK", "OK", "OK", "QUEUED", "[OK]", "[MIGRATED 0]", "PONG")
			} else {
				c.expect("OK", "OK", "OK", "QUEUED", "[OK]", "PONG")
			}
		}
	}
}

func TestAWatchingClientIsToldToStartAgainBeforeItIsRedirected(t *testing.T) {
	f := start(t, Config{})
	c, other := f.dial(), f.dial()
	c.script("CLIENT SETINFO LIB-NAME ioredis => OK\nWATCH a => OK")
	other.script("WATCH a => OK")
	f.node.giveAway(0)
	f.node.giveAway(3)
	c.script(`
		GET b => MOVED ...
		GET a => NOTAPPLIED the watched keys may have a new leader...`)
	began := time.Now()
	if c.send("GET a"); !strings.HasPrefix(c.reply(), "NOTAPPLIED") && time.Since(began) < holdBackFor/2 {
		t.Error("a client that merely repeats its read is redirected")
	}
	c.script("WATCH a => MOVED ...")
	other.script("GET a => MOVED ...")
}

func TestAWaitIsRefusedAndRedirectedLikeAnyRead(t *testing.T) {
	node := &watchedNode{fakeNode: newFakeNode()}
	f := &fixture{t: t, Server: NewServer(Config{Backend: node})}
	near, far := net.Pipe()
	f.admit(far)
	c := f.newClient(near)
	node.with(func() { node.outcome = kv.NoQuorum })
	c.script("CAS.WAIT 0 b 0 => NOTAPPLIED too few...\nCAS.WAIT 0 b 0 => MOVED 3300 10.0.0.2:7379")
	node.with(func() { node.outcome = kv.Done })
	c.script("CLIENT SETINFO LIB-NAME ioredis => OK\nWATCH b => OK")
	node.giveAway(0)
	c.script("CAS.WAIT 0 b 0 => NOTAPPLIED the watched keys may have a new leader...")
	for c := range f.conns {
		c.watchLost.Store(new(time.Now().Add(-holdBackFor)))
	}
	c.script("CAS.WAIT 0 b 0 => MOVED ...")
}

func TestAShutdownLetsAWatchedTransactionFinish(t *testing.T) {
	// Only a machine so busy that the grace runs out needs another try.
	for range 5 {
		f := start(t, Config{})
		busy, idle, other := f.dial(), f.dial(), f.dial()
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
