package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/lab/knownbug"
)

// The node is sound, and makes at most 125 writes a second.
func TestKnownK29ALongPipelineIsRefusedOnSlowNodes(t *testing.T) {
	t.Parallel()
	const writes = 600
	l := listenAnywhere(t)
	n := stepped{newTestNode(l), slot.Of("k"), make(chan *kv.Request, writes)}
	g := gatewayTo(t, n, l)
	go func() {
		for req := range n.held {
			time.Sleep(8 * time.Millisecond)
			n.serve(req)
		}
	}()
	var pipeline []string
	for i := range writes {
		pipeline = append(pipeline, fmt.Sprintf("SET {k}%d v", i))
	}
	c := call(t, g)
	c.send(pipeline...)
	var failure error
	for i := range pipeline {
		if reply := c.reply(); failure == nil && (strings.HasPrefix(reply, "NOTAPPLIED") || strings.HasPrefix(reply, "TIMEOUT")) {
			failure = fmt.Errorf("write %d gets %s", i, reply)
		}
	}
	knownbug.Expect(t, "K29", failure)
}
