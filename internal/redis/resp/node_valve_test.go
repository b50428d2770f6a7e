package resp

import (
	"strings"
	"testing"
	"time"
)

// A caller of protocol 1 would take a gap for a malformed frame.
func TestANodeWhoseStepsStallNamesAGapToThoseWhoCanReadIt(t *testing.T) {
	f := start(t, Config{})
	old, greeted := f.dial().frames(), f.connect()
	greeted.script("TUTTI.HELLO 1 2 anywhere:1 0000000000000001 => [2 0000000000000001]")
	c := greeted.frames()
	if c.run(relayed, "PING => answered PONG"); c.gap != 0 {
		t.Errorf("an idle node asks for %v", c.gap)
	}
	const steps, step = 50, "TUTTI.RELEASE a garbled"
	f.node.stall(true)
	old.start(relayed, strings.Repeat(step+", ", steps-1)+step)
	f.await("the node has found them late", func() bool {
		old.start(relayed, step)
		time.Sleep(10 * time.Millisecond)
		c.run(relayed, "PING => answered PONG")
		return c.gap > 0
	})
	if old.run(relayed, "PING => answered PONG"); old.gap != 0 {
		t.Errorf("a caller of protocol 1 has been sent a gap of %v", old.gap)
	}
	f.node.stall(false)
	f.await("the gap is over", func() bool { c.run(relayed, "PING => answered PONG"); return c.gap == 0 })
}
