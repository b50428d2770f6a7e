package resp

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
)

// A node takes a pipeline to have ended when its client has been silent for a while. The clock cannot tell that, since the rest
// may lie in the socket while the connection is kept waiting, or the process is paused. So only the time counts in which a
// connection was waiting for input, and the process was running.

// pulseEvery is also the most that a pause adds to a runningTime.
const pulseEvery = quietAfterRedirect / 4

// runningTime is a clock that stands still with the process.
type runningTime struct{ last atomic.Pointer[pulse] }

type pulse struct {
	at  time.Time
	ran time.Duration
}

func (r *runningTime) at(now time.Time) time.Duration {
	last := r.last.Load()
	if last == nil {
		return 0
	}
	return last.ran + min(now.Sub(last.at), pulseEvery)
}

func (r *runningTime) beat(now time.Time) { r.last.Store(&pulse{now, r.at(now)}) }

// follow keeps the running time and the tenures until ctx ends.
func (h *helm) follow(ctx context.Context, node Backend) {
	for wait.For(ctx, pulseEvery) {
		h.runningTime.beat(time.Now())
		h.tenures.observe(node.Routes(), node.Self(), time.Now())
	}
}

// listen reads a connection's socket, and notes how long that took if the connection has been redirected.
func listen(c *conn, into []byte) (int, error) {
	if l := c.local; l != nil && (len(l.lessons.bySlot) > 0 || l.dismissal.routes != nil) {
		began := c.server.runningTime.at(time.Now())
		defer func() { l.lessons.listened += c.server.runningTime.at(time.Now()) - began }()
	}
	return c.socket.Read(into)
}

// lastRedirect is what lessons.listened was then.
type lastRedirect time.Duration

func redirectedNow(c *conn) lastRedirect { return lastRedirect(c.local.lessons.listened) }

// isPast reports whether the pipeline that got the redirect is taken to have ended.
func (r lastRedirect) isPast(c *conn) bool {
	return c.local.lessons.listened-time.Duration(r) > quietAfterRedirect
}
