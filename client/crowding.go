package client

import (
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
)

// crowding counts the replies from nodes, and those among them that were mux.Reply.Crowded. A window cannot tell the queue
// that other clients make from distance, and a cluster gives up on baskets that take too long. The nodes can tell.
type crowding struct {
	replies, crowded atomic.Int64
	// since belongs to the caller of take.
	since instant
}

// A share is taken over about as long as a basket takes in a cluster that is busy, and over enough replies.
const crowdingPeriod, crowdingReplies = 50 * time.Millisecond, 32

// After staleAfter the cluster may have given a basket up. Many such, beginning again and again, would keep each other from ever ending.
const crowdedFor, staleAfter = 500 * time.Millisecond, 400 * time.Millisecond

func (c *crowding) note(replies, crowded int) {
	if c.replies.Add(int64(replies)); crowded > 0 {
		c.crowded.Add(int64(crowded))
	}
}

// take returns the share of the replies that were crowded, once in each period, and otherwise zero.
func (c *crowding) take(now instant) float64 {
	if now-c.since < crowdingPeriod || c.replies.Load() < crowdingReplies {
		return 0
	}
	c.since = now
	return min(float64(c.crowded.Swap(0))/float64(c.replies.Swap(0)), 1)
}

// giveWay shrinks a window that is in use, if over a quarter of the latest replies were crowded. Its answers have then been in a queue, and no larger one would help.
func (w *window) giveWay(now instant, crowded float64) {
	// A machine that merely stalls now and then is no reason, while baskets end before they need renewing.
	if crowded <= 0.25 || w.inside < w.size/2 || max(w.mean, now-w.began) < basket.RenewEvery {
		return
	}
	w.crowdedUntil = now + crowdedFor
	if w.size, w.lent = max(int(float64(w.size)*(1-crowded/4)), leastWindow), 0; w.mean > 0 {
		w.slowRounds, w.halvedFor = max(w.slowRounds, 2), 0
		w.halvesAt, w.measuredSize = w.slowRounds+roundsPerFloor, 0
		w.setFloor(min(w.floor, w.mean*2/3))
	}
}

// isCrowded reports whether the window has lately given way. Calls that get no answer are then not stuck for a reason of their own.
func (w *window) isCrowded(now instant) bool { return now < w.crowdedUntil }
