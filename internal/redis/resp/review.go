package resp

import (
	"time"

	"github.com/brightgate/tutti/internal/redis/budget"
	"github.com/brightgate/tutti/internal/redis/wire"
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
func (in *inbox) holdsMemory() bool {
	c := in.conn
	borrowingTransaction := c.multi != nil && c.multi.loan > 0
	return cap(in.input) > idleInput || borrowingTransaction
}

// setDeadline arranges for read to return at the end of a stranger's time, or for the next review.
func (in *inbox) setDeadline() {
	c := in.conn
	var deadline time.Time
	in.activity.scheduled = c.visit == nil && in.holdsMemory()
	if c.visit != nil {
		deadline, _ = c.visit.Context.Deadline()
	} else if in.activity.scheduled {
		deadline = time.Now().Add(c.server.reviewInterval())
	}
	c.socket.SetReadDeadline(deadline)
}

// review takes back what the connection's input and transaction have held for too long. It returns
// an error if the client is to be dropped.
func (in *inbox) review() *wire.Error {
	c := in.conn
	past := in.activity
	in.activity = activity{}
	if !past.completed && len(in.input) >= idleInput {
		in.activity.unfinishedReviews = past.unfinishedReviews + 1
	}
	if t := c.multi; t != nil && t.loan > 0 {
		t.reviews++
		if t.reviews >= reviewsInPatience {
			t.expire()
		}
	}
	if max(past.longestInput, len(in.input)) <= cap(in.input)/4 {
		in.shrink()
	}
	if in.activity.unfinishedReviews >= reviewsInPatience {
		return errSlow
	}
	in.setDeadline()
	return nil
}

// repayWithin is longer than any one request waits, so a connection that is given that long can repay by itself.
const repayWithin = 1500 * time.Millisecond

// recall makes the connection pay for a shortage, and runs on a goroutine of its own. A pipeline pays by
// slowing down, and a transaction, a wait or a half-read request by failing. Closing the connection makes stock
// clients send writes again, so that is for one that does not take its replies, or cannot repay in any other way.
func (c *conn) recall(repaid <-chan struct{}) {
	c.socket.SetReadDeadline(time.Now())
	c.replies.pacedByCluster()
	for overdue := time.Duration(0); ; {
		if endWait := c.endWait.Load(); endWait != nil {
			(*endWait)()
		}
		select {
		case <-repaid:
			return
		case <-time.After(linger):
		}
		paced, borrowing := c.replies.pacedByCluster()
		// A pipeline's input cannot be given back before all of it has been run.
		repaying := borrowing || c.budget.Account.Owes() <= busyInput
		if paced && repaying {
			continue
		}
		if overdue += linger; overdue >= repayWithin || c.replies.stuck() {
			c.evict()
			return
		}
	}
}

// giveBack is the part of recall that falls to the connection's own goroutine. It reports whether it has
// refused the request in the input, which the parser must then be given, to skip.
func (in *inbox) giveBack() (refused bool) {
	c := in.conn
	if c.multi != nil && c.multi.loan > 0 {
		c.multi.expire()
	}
	if in.inputLoan > 0 && len(in.input) >= budget.Allowance {
		in.refuseUnread(budget.ErrNoBuffer)
		return true
	}
	if in.inputLoan > 0 {
		in.shrink()
	}
	return false
}
