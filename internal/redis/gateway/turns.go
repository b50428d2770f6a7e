package gateway

import (
	"context"
	"time"

	"github.com/brightgate/tutti/internal/base/fair"
)

// placeCost is nominal. A queue with a window of n+1 times as much lets n in at once.
const placeCost = time.Millisecond

// inTurn runs ask once one of the gateway's queues has room, unless ctx ends first.
// The caller is charged for as long as ask takes.
func (c *caller) inTurn(ctx context.Context, q *fair.Queue, ask func()) {
	if !q.Enter(ctx, c.charged, placeCost) {
		return
	}
	began := time.Now()
	ask()
	q.Leave(c.charged, placeCost, time.Since(began))
}
