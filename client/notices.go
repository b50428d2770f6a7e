package client

import (
	"context"
	"sync"

	"github.com/brightgate/tutti/internal/protocol/basket"
)

// notices has the steps whose replies nobody needs. They wait for the sweeper's tick, and then go to each node as one command.
// Any may be lost, since the cluster does the same work later.
type notices struct {
	// mu is taken last.
	mu     sync.Mutex
	unsent map[*node]*Call
}

var spareNotices = sync.Pool{New: func() any { return new(Call) }}

// add takes some steps. It returns the calls that are full, and must be sent now.
func (n *notices) add(table *routes, steps []basket.Step) (full []*Call) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for i := range steps {
		leader := table.of(steps[i].Slot).node
		call := n.callTo(leader)
		for _, arg := range steps[i].Args {
			addArg(call, arg)
		}
		if call.argc > basket.NoticeWords*basket.MostNotices || len(call.request) > 2*ordinaryBytes {
			full = append(full, call)
			delete(n.unsent, leader)
		}
	}
	return full
}

func (n *notices) callTo(leader *node) *Call {
	call := n.unsent[leader]
	if call == nil {
		if n.unsent == nil {
			n.unsent = map[*node]*Call{}
		}
		call = spareNotices.Get().(*Call)
		call.describe(kindStep, false, basket.TellCommand)
		call.slot, call.pinned, n.unsent[leader] = 0, leader, call
	}
	return call
}

func recycleNotices(call *Call) {
	call.pinned = nil
	spareNotices.Put(call)
}

func (n *notices) take() (calls []*Call) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, call := range n.unsent {
		calls = append(calls, call)
	}
	clear(n.unsent)
	return calls
}

func (b *batch) tell(calls []*Call, done func(*Call)) {
	for _, call := range calls {
		call.Done = done
		call.begin(b.now + tidyFor)
		b.dispatch(call)
	}
}

// tellAll sends the notices at once, and waits until they have arrived or ctx has ended.
func (c *Client) tellAll(ctx context.Context) {
	b, calls := batch{client: c, now: c.now()}, c.conductors.notices.take()
	ended := make(chan struct{}, len(calls))
	b.tell(calls, func(*Call) { ended <- struct{}{} })
	b.flush()
	for range calls {
		select {
		case <-ended:
		case <-ctx.Done():
		}
	}
}
