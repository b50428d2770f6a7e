package gateway

import (
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

func TestASpanThatWaitsForASilentEnsembleHoldsUpNoSoundSlot(t *testing.T) {
	t.Parallel()
	l := listenAnywhere(t)
	g := gatewayTo(t, choosy{newTestNode(l), kv.Electing, func(r *kv.Request) bool { return r.Slot == slot.Of("b") }}, l)
	c, reader := call(t, g), call(t, g)
	reader.script("GET a => nil")
	c.script("GET b => CLUSTERDOWN...")
	c.send("GET b", "MSET a late b late")
	await(t, "the write has been taken in", func() bool { return g.fences("a") })
	reader.script("GET a => nil")
	c.Conn.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	if _, err := c.in.Peek(1); err == nil {
		t.Error("the read has waited until the silent ensemble's command timed out")
	}
}
