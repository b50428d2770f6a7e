package resp

import (
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/redis/wire"
)

// A watch belongs to its connection, but ioredis changes connections without telling its user, and then
// sends MULTI and EXEC as if nothing had happened. The server that gets those cannot tell that there was
// a WATCH. So this file has what the server that got the WATCH can do:
//
//   - It tells a plain ioredis client that maintenance is under way for as long as the watch lasts. In
//     that state, and no other, the library refuses the next transaction if the connection is lost.
//   - It does not redirect a cluster client's commands for the watched slot, until that starts again from WATCH.
//   - At a shutdown, it lets the transaction finish.

const (
	// watchGrace is how long a shutdown waits for the transactions that have begun with WATCH.
	watchGrace = time.Second
	// holdBackFor is how long redirects are held back. A client may have left its watch behind, and must then
	// find the new leader all the same.
	holdBackFor = 5 * time.Second
	// noticeEvery is half of the time after which ioredis takes maintenance to be over.
	noticeEvery = 5 * time.Minute
)

var errWatchLost = wire.Errorf(wire.TryAgain, "the watched keys may have a new leader; start again from WATCH")

func (s *session) watching() bool { return s.multi != nil && s.multi.followsWatch() }

// mayLoseWatch reports whether a redirect for the slot would part the client from its watch.
func (s *session) mayLoseWatch(slot int) bool {
	return s.ioredis && s.multi != nil && s.multi.guarded && s.multi.slot == slot
}

// holdsBack reports whether such a redirect is to be held back. It may be called on any goroutine.
func (c *conn) holdsBack() bool {
	c.watchLost.CompareAndSwap(nil, new(time.Now()))
	since := c.watchLost.Load()
	return since == nil || time.Since(*since) < holdBackFor
}

// noteWatch comes before a WATCH runs. One that follows a refusal starts again, and so may be redirected.
func (c *conn) noteWatch() {
	if c.watchLost.Load() != nil {
		c.watchLost.Store(new(time.Time))
	}
}

// graceEnd returns until when a server that is shutting down goes on serving the connection.
func (c *conn) graceEnd() time.Time {
	if !c.watching() {
		return time.Time{}
	}
	return c.server.closedAt.Load().Add(watchGrace)
}

// notice keeps a client told that maintenance is under way.
type notice struct {
	mu    sync.Mutex
	timer *time.Timer // nil unless the client has been told so
}

// heedsNotices reports whether the client has asked to hear of maintenance, and may be ioredis. Other
// libraries keep a transaction on its connection, and would only relax their timeouts.
func (s *session) heedsNotices() bool { return s.wantsNotices && s.resp3 && !s.otherLibrary }

// beginNotice comes before the reply to a WATCH.
func (c *conn) beginNotice() {
	if !c.heedsNotices() || c.noticed {
		return
	}
	n := &c.notice
	n.mu.Lock()
	defer n.mu.Unlock()
	writeMigrating(c.out)
	n.timer = time.AfterFunc(noticeEvery, func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.timer != nil {
			out := newOutput()
			out.RESP3 = true
			writeMigrating(out)
			c.replies.publish(out)
			n.timer.Reset(noticeEvery)
		}
	})
	c.noticed = true
}

// endNotice reports whether there was one.
func (c *conn) endNotice() bool {
	if !c.noticed {
		return false
	}
	c.noticed = false
	// The timer may be waiting for room, behind commands that have not been started yet.
	c.executor.submitUnsent()
	n := &c.notice
	n.mu.Lock()
	defer n.mu.Unlock()
	n.timer.Stop()
	n.timer = nil
	return true
}

func writeMigrating(out *wire.Output) {
	out.Push(3)
	out.Text("MIGRATING")
	out.Int(0) // the notice's number
	out.Int(0) // the seconds until it starts
}

func writeMigrated(out *wire.Output) {
	out.Push(2)
	out.Text("MIGRATED")
	out.Int(0)
}
