package client

import (
	"cmp"
	"sync/atomic"
	"time"
)

// crowding counts the replies from nodes, and those among them that were mux.Reply.Crowded or mux.Late. A window cannot tell the queue
// that other clients make from distance, and a cluster gives up on baskets that take too long. The nodes can tell.
type crowding struct {
	replies, crowded atomic.Int64
	// The rest belongs to the caller of update. share is that of the replies that were crowded, in the period that ended at since.
	share float64
	since instant
}

// A share is taken over about as long as a basket takes in a cluster that is busy, and over enough replies.
const crowdingPeriod, crowdingReplies = 50 * time.Millisecond, 32

// After staleAfter the cluster may have given a basket up. Many such, beginning again and again, would keep each other from ever ending.
const crowdedFor, staleAfter = 500 * time.Millisecond, 400 * time.Millisecond

// leastCrowdedWindow is far less than usual, since a cluster may have hundreds of clients.
const leastCrowdedWindow = 2

func (c *crowding) note(replies, crowded int) {
	if c.replies.Add(int64(replies)); crowded > 0 {
		c.crowded.Add(int64(crowded))
	}
}

// update ends the period, if it is long enough.
func (c *crowding) update(now instant) {
	switch age := now - c.since; {
	case age >= crowdingPeriod && c.replies.Load() >= crowdingReplies:
		c.share, c.since = min(float64(c.crowded.Swap(0))/float64(c.replies.Swap(0)), 1), now
	case age > crowdedFor:
		c.share = 0
	}
}

// giveWay is for a basket that has needed renewing. A machine that merely stalls now and then makes none do that. The age is zero if it has waited for another.
// If the nodes are crowded too, the window's answers have been in a queue, and no larger one would help.
func (w *window) giveWay(now instant, c *crowding, age time.Duration) {
	if c.share <= 0.1 {
		return
	}
	w.crowdedUntil = now + crowdedFor
	isFull := c.share > 0.25 && w.inside >= w.size/2
	switch {
	case age == 0 || now < w.givesWayAt:
		return
	case age >= max(staleAfter/2, 2*w.distance):
		w.size = min(w.size, w.inside)
	case !isFull:
		return // A modest client does not pay for a flood, until the cluster is about to give its baskets up.
	}
	w.size, w.lent = max(int(float64(w.size)*(1-c.share/4)), leastCrowdedWindow), 0
	w.slowRounds, w.halvedFor = max(w.slowRounds, 2), 0
	w.halvesAt, w.measuredSize = w.slowRounds+roundsPerFloor, 0
	w.setFloor(min(w.floor, max(cmp.Or(w.mean, age)*2/3, w.distance)))
	// A distant client takes longer to see what a smaller window does.
	w.givesWayAt = now + max(crowdingPeriod, w.distance/2)
}

// regrow lets a window that has given way look for its size afresh, once the nodes are no longer crowded.
func (w *window) regrow(now instant) {
	if w.givesWayAt != 0 && now >= w.crowdedUntil+crowdedFor {
		w.givesWayAt, w.pressure, w.size = 0, pressure{}, max(w.size, leastWindow)
	}
}

// isCrowded reports whether the nodes have lately been. Calls that get no answer are then not stuck for a reason of their own.
func (w *window) isCrowded(now instant) bool { return now < w.crowdedUntil }

// least returns the size below which the window does not shrink.
func (w *window) least() int {
	if w.isCrowded(w.movedAt) {
		return leastCrowdedWindow
	}
	return leastWindow
}
