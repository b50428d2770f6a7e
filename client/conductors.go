package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
)

// closingGrace is how long Close waits for the steps that tidy, so that a program that ends leaves no keys marked.
const closingGrace = 100 * time.Millisecond

// conductors is those of a client that have steps under way.
type conductors struct {
	holds   heldHolds
	queue   spanQueue
	plenty  basket.Plenty
	notices notices
	// mayBeLate is that of their requests.
	mayBeLate atomic.Bool

	// mu is taken after a conductor's.
	mu sync.Mutex
	// all has each at its index.
	all []scheduled
}

// scheduled spares the sweeper a look at each conductor, most of which end before their first review.
type scheduled struct {
	*conductor
	reviewAt instant
}

func (cs *conductors) add(d *conductor, now instant) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	d.index, cs.all = len(cs.all), append(cs.all, scheduled{d, now + basket.RenewEvery})
	d.client.sweeper.wake()
}

func (cs *conductors) remove(d *conductor) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	last := len(cs.all) - 1
	cs.all[last].index = d.index
	cs.all[d.index] = cs.all[last]
	cs.all = slices.Delete(cs.all, last, last+1)
}

// sweep reviews those that are due, and sends the notices. It reports whether there are any conductors.
func (cs *conductors) sweep(b *batch) (busy bool) {
	var due []*conductor
	cs.mu.Lock()
	for i := range cs.all {
		if s := &cs.all[i]; s.reviewAt <= b.now {
			s.reviewAt, due = max(s.reviewAt+basket.RenewEvery, b.now+basket.RenewEvery/2), append(due, s.conductor)
		}
	}
	busy = len(cs.all) > 0
	cs.mu.Unlock()
	for _, d := range due {
		d.review(b)
	}
	b.tell(cs.notices.take(), recycleNotices) // After the look at all, since a conductor leaves its notices before it goes.
	return busy
}

// AwaitSpans returns once the slots have been told of every request across slots that is done by now, or ctx has ended.
// Only SCAN, DBSIZE and watches can tell the difference.
func (c *Client) AwaitSpans(ctx context.Context) {
	c.conductors.mu.Lock()
	all := slices.Clone(c.conductors.all)
	c.conductors.mu.Unlock()
	for _, d := range all {
		d.mu.Lock()
		if d.call == nil && d.underWay > 0 && d.over == nil {
			d.over = make(chan struct{})
		}
		over := d.over
		d.mu.Unlock()
		if over != nil {
			select {
			case <-over:
			case <-ctx.Done():
			}
		}
	}
}
