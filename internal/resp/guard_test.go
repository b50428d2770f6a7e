package resp

import (
	"context"
	"testing"
	"time"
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
	c := f.dial()
	c.script("WATCH a => OK")
	f.node.giveAway(0)
	f.node.giveAway(3)
	c.script(`
		GET b => MOVED ...
		GET a => ERR the watched keys may have a new leader...
		WATCH a => MOVED ...`)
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
