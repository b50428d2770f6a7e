package transport

import (
	"bytes"
	"testing"

	"github.com/brightgate/tutti/internal/protocol/meta"
)

func TestAnOutboxKeepsEachNodesPayloadsInOrder(t *testing.T) {
	a, b := newPair(t)
	c := newNode(t, 3)
	a.learn(c.id, c, meta.Active)
	serve(a, b, c)
	outbox, want := a.NewOutbox(), map[*node][]byte{}
	// Small payloads fill several piles, and the large ones in between bypass them.
	for i := range 3000 {
		to, size := []*node{b, c}[i%2], 1+i%200
		if i%1001 == 1000 {
			size = worthAFrame
		}
		payload := bytes.Repeat([]byte{byte(i)}, size)
		outbox.Send(to.id, payload)
		want[to] = append(want[to], payload...)
	}
	outbox.Post()
	a.Flush()
	for to, sent := range want {
		eventually(t, "all payloads", func() bool { return len(to.received.get()) >= len(sent) })
		if !bytes.Equal(to.received.get(), sent) {
			t.Errorf("node %v did not receive what was sent, in order", to.id)
		}
	}
}
