package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
)

// A node at which thousands of clients log in at once can take seconds over each handshake. A client needs only one
// connection to it. So while logins are slow, a lane that has none does without, and uses that of another lane.

const (
	// A dial that is refused or lost costs the node nothing, so it is soon repeated. A login that fails has cost a handshake.
	firstRedial, lastRedial   = 10 * time.Millisecond, 200 * time.Millisecond
	firstRelogin, lastRelogin = 100 * time.Millisecond, time.Second
	// A login needs loginTrips round trips, and costs loginPrice times what it takes beyond those.
	loginTrips       = 3
	loginPrice       = 100
	longestLoginRest = 10 * time.Second
	// So many waiting handshakes are a crowd, which a busy node gets through at about this pace.
	leastCrowd, perHandshake, longestCrowd = 32, 20 * time.Millisecond, 5 * time.Second
	// Those of a crowd log in again at any time within crowdsReturn, or once busyStandIn calls share a connection.
	crowdsReturn, busyStandIn = time.Minute, 32
)

// dialError is a failure to open a socket at all.
type dialError struct{ error }

func (e dialError) Unwrap() error { return e.error }

// logins paces those along one path. All its connections share this, so a client with many tries no more often than
// a client with one.
type logins struct {
	// spare is for the lanes that could do without.
	spare budget
	// turnTaken is set while one of the lanes that may stand in for each other is logging in.
	turnTaken atomic.Bool

	mu      sync.Mutex
	backoff backoff
}

// await returns when the caller may dial, or else the context's error.
func (l *logins) await(ctx context.Context, c *Client) error {
	for {
		l.mu.Lock()
		now := c.now()
		left := l.backoff.next - now
		if left <= 0 {
			l.backoff.next = now + jittered(l.backoff.pause)
		}
		l.mu.Unlock()
		// Another login may succeed meanwhile, and end the pause.
		if left <= 0 || !wait.For(ctx, min(left, 4*tick)) {
			return ctx.Err()
		}
	}
}

// note takes the result of a login, and how much longer it took than distance can explain.
func (l *logins) note(now instant, delay time.Duration, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil {
		l.backoff = backoff{}
		l.spare.spend(now, loginPrice*max(delay, 0), jittered(longestLoginRest))
	} else if _, free := errors.AsType[dialError](err); free {
		l.backoff.failed(now, firstRedial, lastRedial)
	} else {
		l.backoff.failed(now, firstRelogin, lastRelogin)
	}
}

// noteCrowd takes a node's word on how many handshakes are waiting there.
func (c *Client) noteCrowd(p *path, waiting int64) {
	if until := c.now() + min(time.Duration(waiting)*perHandshake, longestCrowd); waiting >= leastCrowd {
		c.crowdedUntil.Store(max(c.crowdedUntil.Load(), int64(until)))
		// Otherwise the crowd would return as one for its other lanes.
		p.logins.spare.spend(c.now(), savings+crowdsReturn, rand.N(crowdsReturn))
	}
}

// crowded reports whether a crowd is logging in. Then silence is no sign of a failure, so the client
// dials no tunnel, and seldom asks about leaders.
func (c *Client) crowded(now instant) bool { return now < instant(c.crowdedUntil.Load()) }

// mayStandIn reports whether the connection may take the calls of another lane, and give that its own. That for costly
// calls may not, nor any where the user has asked for calls to be kept apart.
func (cn *conn) mayStandIn() bool {
	return cn.lane != laneCostly && cn.path.lanes[cn.lane].only.Load() == cn
}

// noteAnswer records that the node has just spoken on this connection.
func (cn *conn) noteAnswer(now instant) {
	cn.path.heard.Store(int64(now))
	if cn.path.standIn.Load() != cn && cn.mayStandIn() {
		cn.path.standIn.Store(cn)
	}
}

// standIn returns another connection that is being answered, if this one is not open, or else nil. It takes that one's lock.
func (cn *conn) standIn() *conn {
	if cn.isOpen.Load() {
		return nil
	}
	other := cn.path.standIn.Load()
	if other == nil || other == cn || !cn.mayStandIn() {
		return nil
	}
	other.mu.Lock()
	defer other.mu.Unlock()
	if other.socket == nil || other.stalled != 0 {
		return nil
	}
	return other
}

// insteadOfLogin is standIn, but returns nil if a login can be spared.
func (cn *conn) insteadOfLogin(now instant) *conn {
	other := cn.standIn()
	if other == nil || !cn.client.crowded(now) && cn.path.logins.spare.left(now) >= 0 {
		return nil
	}
	other.mu.Lock()
	defer other.mu.Unlock()
	if other.pending() >= busyStandIn {
		return nil
	}
	return other
}

// useStandIn moves the queue of a connection that has no socket. Only the sweeper may call it, since it holds the locks
// of two connections at once.
func (cn *conn) useStandIn(now instant) {
	other := cn.standIn()
	if other == nil {
		return
	}
	// A write that is sent to a frozen node has an unknown outcome, where it could have waited for the next leader.
	awake := cn.path.heardSince(now - cn.client.options.Quiet)
	cn.queue = slices.DeleteFunc(cn.queue, func(call *Call) bool {
		if call.write && !awake {
			return false
		}
		wake, err := other.enqueue(call, now)
		if wake {
			other.wakeOwed.Store(false)
			other.wake()
		}
		return err == nil
	})
}
