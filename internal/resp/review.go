package resp

import (
	"time"

	"github.com/brightgate/tutti/internal/resp/wire"
)

// What a connection has borrowed is reviewed at intervals, so that one which does nothing cannot
// keep it. Time is counted in reviews, so a pause of this node is not held against its clients.
const (
	// reviewsInPatience is how many reviews make up Config.Patience.
	reviewsInPatience = 30
	// reviewsWhenScarce is all the patience there is for a client that makes no progress at all
	// while the budget is scarce.
	reviewsWhenScarce = 2
)

var errSlow = wire.Errorf(wire.Err, "the request took too long to arrive")

func (s *Server) reviewInterval() time.Duration { return s.Patience / reviewsInPatience }

// activity is what a connection's input has done, as its reviews see it.
type activity struct {
	// scheduled is set while the read deadline is that of the next review.
	scheduled bool
	// These describe the time since the last review.
	received, completed bool
	longestInput        int
	// These count the reviews since a byte last arrived, and since a request was last complete.
	silentReviews, unfinishedReviews int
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
}

// review takes back what the connection's input and transaction have held for too long. It returns
// an error if the client is to be dropped.
func (c *conn) review() *wire.Error {
	past := c.activity
	c.activity = activity{}
	if !past.received {
		c.activity.silentReviews = past.silentReviews + 1
	}
	if !past.completed && len(c.input) >= idleInput {
		c.activity.unfinishedReviews = past.unfinishedReviews + 1
	}
	inTheWay := c.activity.silentReviews >= reviewsWhenScarce && c.server.budget.scarce()

	if t := c.multi; t != nil && t.loan > 0 {
		t.reviews++
		if t.reviews >= reviewsInPatience || inTheWay {
			t.expired = true
			c.failTransaction()
		}
	}
	if max(past.longestInput, len(c.input)) <= cap(c.input)/4 {
		c.resize(len(c.input) + idleInput - len(c.input)%idleInput)
	}
	hoarding := inTheWay && c.inputLoan > 0
	if hoarding || c.activity.unfinishedReviews >= reviewsInPatience {
		return errSlow
	}
	c.setDeadline()
	return nil
}

// reviewReaders drops the clients that have stopped reading their replies, whenever the budget is
// scarce, until stop is closed. They cannot review themselves, since they are stuck in a write.
func (s *Server) reviewReaders(stop <-chan struct{}) {
	type stall struct {
		write   uint64
		reviews int
	}
	var stalls map[*conn]stall
	for {
		select {
		case <-stop:
			return
		case <-time.After(s.reviewInterval()):
		}
		earlier := stalls
		stalls = nil
		if !s.budget.scarce() {
			continue
		}
		stalls = make(map[*conn]stall)
		s.mu.Lock()
		for c := range s.conns {
			if write := c.replies.writeUnderWay(); write != 0 {
				stalls[c] = stall{write: write}
			}
		}
		s.mu.Unlock()
		for c, current := range stalls {
			if earlier[c].write == current.write {
				current.reviews = earlier[c].reviews + 1
				stalls[c] = current
			}
			if current.reviews >= reviewsWhenScarce {
				c.cutOff()
			}
		}
	}
}
