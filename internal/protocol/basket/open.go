package basket

import (
	"encoding/binary"
	"slices"
	"time"
)

// This file begins an attempt: it gets the ticket, and checks the parts before any is marked.

// opening is a Coordinator's progress with that.
type opening struct {
	// mayHaveTicket is set from when it asks for one until it knows that to have gone. Deferred is set if the last got none.
	mayHaveTicket, deferred bool
	// openedAt is when it last asked.
	openedAt time.Duration
	// refusing is set once a clause has been found to fail, until a check passes.
	refusing bool
	// underTicket is set if the checks under way were sent after the ticket had come. Only then has the request's key been locked
	// since before they ran, so that a refusal can be saved as if at the instant of its check.
	underTicket bool
	// hasWaited is set once the attempt has done that at the leaders.
	hasWaited bool
}

// open begins the first attempt, or one after a commit was turned down.
func (c *Coordinator) open() {
	// In a sale most requests lose. They find that out here, before their marks can hold anybody up.
	c.newAttempt(0, func(p *part) bool { return c.request.Keep > 0 && !c.closes && !c.hasPlenty(p) })
}

// newAttempt asks for a ticket in place of any earlier one, and meanwhile checks some of the parts.
func (c *Coordinator) newAttempt(after time.Duration, checks func(*part) bool) {
	binary.LittleEndian.PutUint64(c.decision.ID[:], c.decision.Try()+1)
	c.mayHaveTicket, c.underTicket, c.hasWaited, c.awaited, c.unkept = true, false, false, 1, 0
	c.openedAt = c.now + after
	o := Opening{c.decision.Attempt, c.decision.Saving}
	c.sendHome(Step{command: OpenCommand, After: after}, o.Append(make([]byte, 0, usualMessage)))
	c.check(Step{After: after}, checks)
}

// check starts a round with some of the parts, whose steps are like the given one.
func (c *Coordinator) check(s Step, checks func(*part) bool) {
	for i := range c.parts {
		p := &c.parts[i]
		if p.tried, p.ready = checks(p), true; p.tried {
			s.command, s.part = CheckCommand, i
			c.poll(s)
		}
	}
}

func (c *Coordinator) opened(fate Fate, ruling Ruling) {
	c.mayHaveTicket, c.deferred = fate != Answered || ruling.Standing == Begun, ruling.Standing == Deferred
	if fate == Answered && ruling.supersedes() {
		c.endAs(ruling)
	}
	c.decision.Generation, c.decision.LastLoss, c.decision.Ticket = ruling.Generation, ruling.LastLoss, ruling.Ticket
	c.afterReading(fate)
}

func (c *Coordinator) checked(i int, fate Fate, vote Vote) {
	if fate != Answered {
		vote = Vote{}
	}
	c.hear(&c.parts[i], fate, vote)
	c.afterReading(fate)
}

func (c *Coordinator) afterReading(fate Fate) {
	if !c.endsRound(fate == Answered) {
		return
	}
	switch refusal := c.refusal(); {
	case c.known:
		c.leavePlaces()
	case c.stopped:
		c.giveUp()
	case !refusal.Applied() && (c.underTicket || c.request.Keep == 0):
		c.leavePlaces()
		c.decide(refusal)
	case c.deferred:
		c.waitToPrepare()
	case !refusal.Applied():
		c.leavePlaces()
		c.checkAgain(refusal)
	case c.isHeldUp():
		c.refusing = false
		c.waitToPrepare()
	default:
		c.refusing = false
		c.prepare(0, len(c.parts), 0)
	}
}

// partWith picks the one whose clause has failed.
func partWith(refusal Result) func(*part) bool {
	return func(p *part) bool { return slices.Contains(p.clauses, refusal.Failed-1) }
}

// checkAgain is for an attempt that has its ticket.
func (c *Coordinator) checkAgain(refusal Result) {
	if c.now >= c.timeout {
		c.giveUp()
		return
	}
	c.refusing, c.underTicket = true, true
	// A take that has gone unchecked may be the first clause to fail.
	c.check(Step{}, func(p *part) bool { return partWith(refusal)(p) || p.sent == nil && p.clauses[0] < refusal.Failed })
}

// closeTicket frees the request's key at once. A ticket that locks none is left to lapse.
func (c *Coordinator) closeTicket() {
	if c.mayHaveTicket && c.request.Keep > 0 {
		c.tellHome(Step{command: CloseCommand})
	}
	c.mayHaveTicket = false
}
