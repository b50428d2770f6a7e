package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/network/tcp"
)

// queueBytes bounds what waits on each lane of a link. An empty queue takes any payload.
var queueBytes = [...]int{Control: 8 << 20, Data: 32 << 20, flashes: headerBytes}

const (
	// directBytes is the largest frame that Flush writes itself.
	directBytes = 64 << 10
	// worthAFrame is a size at which a frame's bytes cost more than its packet.
	worthAFrame = 8 << 10
	// redialAfter is the pause between attempts to reach a peer.
	redialAfter = 100 * time.Millisecond
	// refusedPause replaces it after a refusal, which is not likely to change soon.
	refusedPause = time.Second
	// crossingTime covers two nodes' dialling each other at once: a connection this young may
	// have crossed with another, and one that is replaced is still read for this long.
	crossingTime = time.Second
)

// A link is one lane to one peer. It has a goroutine only while it has something to send.
type link struct {
	t *Transport
	route
	// next is under the Transport's lock.
	next *link
	// tendedAt is for Beacon.Aim.
	tendedAt time.Time
	// renewing is set while renew runs.
	renewing atomic.Bool

	mu    sync.Mutex
	queue *frame
	// busy is set from when the link is listed for a Flush until drain has emptied the queue.
	busy bool
	// conn is the connection to write to, whichever side dialled it.
	conn *conn
	// interrupt ends the current dial, or the pause after it.
	interrupt context.CancelFunc
	// trouble is the kind of failure that was last logged, so that each is logged once.
	trouble error
}

// enqueue reports whether the caller must list l for the next Flush.
func (l *link) enqueue(joined []byte, payloads int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(joined) > MaxPayload || l.queue != nil && len(l.queue.bytes)+len(joined) > queueBytes[l.lane] {
		l.t.dropped.Add(uint64(payloads))
		return false
	}
	if l.queue == nil {
		l.queue = newFrame()
	}
	l.queue.bytes = append(l.queue.bytes, joined...)
	l.queue.payloads += payloads
	wasBusy := l.busy
	l.busy = true
	return !wasBusy
}

// flush writes one frame on the caller's goroutine if the socket has room, which saves waking
// another. Anything that could take longer is left to drain.
func (l *link) flush() {
	l.mu.Lock()
	f, c := l.queue, l.conn
	// A heartbeat must not wait for a goroutine, even with TLS.
	prompt := l.lane == Control && c != nil && len(f.bytes) <= quietReadBytes && c.drained()
	if !prompt && (c == nil || c.raw == nil || len(f.bytes) > directBytes || c.checkIsDue()) {
		l.mu.Unlock()
		l.t.spawn(l.drain)
		return
	}
	l.queue = nil
	l.mu.Unlock()

	if f.seal(l.t.cfg.InUse()); prompt {
		c.write(f)
	} else if !c.tryWrite(f) {
		l.t.spawn(func() {
			c.write(f)
			l.drain()
		})
		return
	}
	l.mu.Lock()
	l.busy = l.queue != nil
	more := l.busy
	l.mu.Unlock()
	if more {
		l.t.spawn(l.drain)
	}
}

// drain writes until the queue is empty. What is queued during one write is the next frame.
func (l *link) drain() {
	for l.t.ctx.Err() == nil {
		l.mu.Lock()
		f, c := l.queue, l.conn
		switch {
		case f == nil:
			l.busy = false
			l.mu.Unlock()
			return
		case c == nil:
			ctx, cancel := context.WithCancel(l.t.ctx)
			l.interrupt = cancel
			l.mu.Unlock()
			l.connect(ctx)
			cancel()
		case c.checkIsDue():
			c.checked = time.Now()
			l.mu.Unlock()
			c.closeIfStalled()
		default:
			l.queue = nil
			l.mu.Unlock()
			f.seal(l.t.cfg.InUse())
			c.write(f)
		}
	}
}

// connect makes one attempt. If that fails, it drops the queue, which would only go stale,
// and pauses.
func (l *link) connect(ctx context.Context) {
	err := l.dial(ctx, nil)
	if err == nil || ctx.Err() != nil {
		return
	}
	pause, kind := redialAfter, tcp.ErrNoAnswer
	if v := welcome; errors.As(err, &v) {
		pause, kind = refusedPause, v
	}
	if kind == removed && l.t.cfg.Refused != nil && !l.t.cfg.Meta().MayBeOfEarlierEra(l.peer) {
		l.t.refused.Do(func() { l.t.cfg.Refused(fmt.Errorf("node %v says that %w", l.peer, err)) })
	}
	// A newcomer whose record has yet to get there is in that era already.
	if era, ok := errors.AsType[exclusion](err); ok && era > exclusion(l.t.cfg.Meta().Era()) && l.t.cfg.Refused != nil {
		l.t.refused.Do(func() { l.t.cfg.Refused(ErrExcluded) })
	}

	l.mu.Lock()
	if l.conn != nil {
		l.mu.Unlock()
		return
	}
	l.t.dropped.Add(uint64(l.queue.payloads))
	l.queue.release()
	l.queue = nil
	news := l.trouble != kind && l.lane != flashes
	if news {
		l.trouble = kind
	}
	l.mu.Unlock()

	if news {
		l.t.cfg.Log.Warn("cannot reach node", "node", l.name(), "lane", l.lane, "error", err)
	}
	select {
	case <-ctx.Done():
	case <-time.After(pause):
	}
}

// adopt offers a connection for writing, and reports whether it was taken.
//
// One that this node has dialled replaces only the outdated one, if there is any.
// A peer dials only when it needs a new connection, so that replaces ours. The exception
// is when both dialled at once. Then both sides settle on the lower node's.
func (l *link) adopt(c, outdated *conn) bool {
	l.mu.Lock()
	old := l.conn
	if old != nil && (c.dialled && old != outdated || !c.dialled && old.dialled && l.t.cfg.Self < l.peer && time.Since(old.opened) < crossingTime) {
		l.mu.Unlock()
		return false
	}
	l.conn = c
	if l.interrupt != nil {
		l.interrupt()
	}
	recovered := l.trouble != nil
	l.interrupt, l.trouble = nil, nil
	l.mu.Unlock()

	if old != nil {
		time.AfterFunc(crossingTime, old.close)
	}
	if recovered {
		l.t.cfg.Log.Info("reached node again", "node", l.name(), "lane", l.lane)
	}
	return true
}

// current returns the connection that is written to, or nil.
func (l *link) current() *conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.conn
}

func (l *link) forget(c *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn == c {
		l.conn = nil
	}
}

func (l *link) name() string {
	if n := l.t.cfg.Meta().Node(l.peer); n != nil && n.Name != "" {
		return n.Name
	}
	return l.peer.String()
}
