package node

import (
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/protocol/watch"
	"github.com/brightgate/tutti/internal/protocol/watch/frame"
)

// deliveryGap is the least time between two deliveries, so that a busy node's commits seldom have to
// wake anything.
const deliveryGap = 2 * time.Millisecond

// Hub returns where subscribers come from.
func (n *Node) Hub() *watch.Hub { return n.hub }

// Watch starts or refuses a query.
func (n *Node) Watch(q *watch.Query) {
	if n.core.Join(q) {
		return
	}
	// When all subscribers come at once, a write has only one of them ahead of it at its lane's lock.
	n.opening.Lock()
	defer n.opening.Unlock()
	if n.core.Join(q) {
		return
	}
	n.lock()
	n.core.Watch(q)
	n.unlock()
}

func (n *Node) announce() { wait.Wake(n.news) }

// deliverNews drives the hub. It sleeps for good while there are no subscribers.
func (n *Node) deliverNews() {
	var markDue <-chan time.Time
	for {
		select {
		case <-n.news:
			n.hub.Deliver()
		case <-markDue:
			markDue = nil
			n.hub.Mark(n.clock.Now(), n.core.Current)
		case <-n.closing.Done():
			return
		}
		if markDue == nil && n.hub.Active() {
			markDue = time.After(frame.MarkEvery)
		}
		wait.For(n.closing, deliveryGap)
	}
}
