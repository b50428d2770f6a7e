package resp

import (
	"bufio"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/redis/budget"
)

// In a bubble, no script takes any time.
func TestABriefScriptRunsOnASharedConnectionUnlessItMustWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewServer(Config{Backend: newFakeNode()})
		defer s.Shutdown(t.Context())
		near, far := net.Pipe()
		defer near.Close()
		s.admit(far)
		c := &testClient{t: t, Conn: near, r: bufio.NewReader(near)}
		c.greet()
		framed := c.frames()
		const increment = "EVAL return(redis.call([[INCR]],KEYS[1])) 1 a => "
		framed.run(relayed, increment+"mustwait ...") // It must be compiled.
		framed.run(costly, increment+"changed 1")
		synctest.Wait()
		framed.run(relayed, increment+"changed 2")

		synctest.Wait()
		turn, holder := s.turnstileOf(slot.Of("a")).Turn, s.Ledger.Open(fair.ClientID{}, nil)
		if !turn.TryEnter(holder, budget.TurnCost) {
			t.Fatal("the turn was kept")
		}
		framed.run(relayed, increment+"mustwait ...")
		turn.Leave(holder, budget.TurnCost, budget.TurnCost)
		framed.run(relayed, increment+"changed 3")
	})
}

func TestALongScriptOnASharedConnectionChangesNothing(t *testing.T) {
	const source = "redis.call([[INCR]],KEYS[1])while(true)do(tostring)(1)end"
	c := start(t, Config{}).dial()
	c.script("SCRIPT LOAD " + source + " => ...")
	c.frames().run(relayed, `
		EVAL `+source+` 1 a, SET {a}2 x => mustwait ..., unavailable TRYAGAIN an earlier command...
		EXISTS a {a}2 => answered 0`)
}

func TestSlowScriptsGetLittleOfASharedConnection(t *testing.T) {
	for took, most := range map[time.Duration]float64{briefScript: 1, 7 * briefScript: 0.14} {
		var b scriptShare
		var now, busy time.Duration
		for ; now < time.Second; now += time.Microsecond {
			if b.admits(now) {
				b.charge(now, took)
				now, busy = now+took, busy+took
			}
		}
		if share := busy.Seconds(); share > most || share < 0.85*most {
			t.Errorf("scripts of %v had %.2f of the time", took, share)
		}
	}
}
