package client

import (
	"net"
	"slices"
	"sync/atomic"
	"time"
)

// A node at which thousands of clients log in at once can take seconds over each handshake. Calls that waited for those
// would have the poller search for another leader meanwhile, and all the searches would leave the node no time for
// handshakes. So when a login is slow, its calls go on a connection of another lane that is open already.

// mayStandIn reports whether the connection may take the calls of another lane, and give that its own. Those for costly
// calls may not, nor any where the user has asked for calls to be kept apart.
func (cn *conn) mayStandIn() bool {
	for l := range lanePoll + 1 {
		if cn.path.lanes[l].only.Load() == cn {
			return true
		}
	}
	return false
}

// noteAnswer records that the node has just spoken on this connection.
func (cn *conn) noteAnswer(now instant) {
	cn.path.heard.Store(int64(now))
	if cn.path.standIn.Load() != cn && cn.mayStandIn() {
		cn.path.standIn.Store(cn)
	}
}

// standIn returns another connection that is being answered, or nil. It takes that one's lock.
func (cn *conn) standIn() *conn {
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

// logins lets the lanes of a path log in one at a time, and seldom while that is slow and they can do without.
type logins struct {
	underWay  atomic.Bool
	restUntil atomic.Int64 // an instant
}

// openInTurn is open, or returns errNotItsTurn.
func (cn *conn) openInTurn() (net.Conn, *replyReader, error) {
	const restPerLogin, longestRest = 10, 10 * time.Second
	c, l := cn.client, &cn.path.logins
	if !cn.mayStandIn() {
		return cn.open()
	}
	began := c.now()
	if began < instant(l.restUntil.Load()) && cn.standIn() != nil || l.underWay.Swap(true) {
		return nil, nil, errNotItsTurn
	}
	defer func() {
		if took := c.now() - began; took > c.options.Quiet {
			l.restUntil.Store(int64(c.now() + jittered(min(restPerLogin*took, longestRest))))
		}
		l.underWay.Store(false)
	}()
	return cn.open()
}
