package resp

import (
	"time"

	"github.com/brightgate/tutti/internal/resp/wire"
)

// What a connection has borrowed is reviewed at intervals, so that one which does nothing cannot
// keep it. Time is counted in reviews, so a pause of this node is not held against its clients.
//
// reviewsInPatience is how many reviews make up Config.Patience.
const reviewsInPatience = 30

var errSlow = wire.Errorf(wire.Err, "the request took too long to arrive")

func (s *Server) reviewInterval() time.Duration { return s.Patience / reviewsInPatience }

// activity is what a connection's input has done, as its reviews see it.
type activity struct {
	// scheduled is set while the read deadline is that of the next review.
	scheduled bool
	// These describe the time since the last review.
	completed    bool
	longestInput int
	// unfinishedReviews counts the reviews since a request was last complete.
	unfinishedReviews int
}

// holdsMemory reports whether the connection needs reviews. Others may idle for ever.
func (c *conn) holdsMemory() bool {
	borrowingTransaction := c.multi != nil && c.multi.loan > 0
	return cap(c.input) > idleInput || borrowingTransaction
}

// setDeadline arranges for read to return at the end of a stranger's time, or for the next review.
func (c *conn) setDeadline() {
	var deadline time.Time
	c.activity.scheduled = c.visit == nil && c.holdsMemory()
	if c.visit != nil {
		deadline, _ = c.visit.time.Deadline()
	} else if c.activity.scheduled {
		deadline = time.Now().Add(c.server.reviewInterval())
	}
	c.socket.SetReadDeadline(deadline)
	if c.server.closing.Load() && c.watching() {
		c.socket.SetReadDeadline(c.graceEnd())
	}
}

// review takes back what the connection's input and transaction have held for too long. It returns
// an error if the client is to be dropped.
func (c *conn) review() *wire.Error {
	past := c.activity
	c.activity = activity{}
	if !past.completed && len(c.input) >= idleInput {
		c.activity.unfinishedReviews = past.unfinishedReviews + 1
	}
	if t := c.multi; t != nil && t.loan > 0 {
		t.reviews++
		if t.reviews >= reviewsInPatience {
			t.expire()
		}
	}
	if max(past.longestInput, len(c.input)) <= cap(c.input)/4 {
		c.shrinkInput()
	}
	if c.activity.unfinishedReviews >= reviewsInPatience {
		return errSlow
	}
	c.setDeadline()
	return nil
}

func (c *conn) shrinkInput() {
	c.resize(min(len(c.input)+idleInput-len(c.input)%idleInput, cap(c.input)))
}

// recall makes the connection pay for a shortage, and runs on a goroutine of its own. A pipeline pays
// by slowing down, and a transaction by failing. Whatever is not given back promptly costs the connection.
func (c *conn) recall(repaid <-chan struct{}) {
	c.socket.SetReadDeadline(time.Now())
	c.replies.pacedByCluster()
	for {
		select {
		case <-repaid:
			return
		case <-time.After(linger):
		}
		paced, borrowing := c.replies.pacedByCluster()
		// A pipeline's input cannot be given back before all of it has been run.
		repaying := borrowing || c.budget.account.Owes() <= busyInput
		if !paced || !repaying {
			c.evict()
			return
		}
	}
}

// giveBack is the part of recall that falls to the connection's own goroutine.
func (c *conn) giveBack() {
	if c.multi != nil && c.multi.loan > 0 {
		c.multi.expire()
	}
	if c.inputLoan > 0 {
		c.shrinkInput()
	}
	if c.inputLoan > 0 {
		c.evict()
	}
}
