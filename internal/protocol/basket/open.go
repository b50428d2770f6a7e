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
	// attempts counts how often it has asked, and openedAt is when it last did.
	attempts int
	openedAt time.Duration
	// refusing is set once a clause has been found to fail, until a check passes.
	refusing bool
	// checksLater is set while the attempt asks only for its ticket, since most requests lose.
	checksLater bool
	// hasWaited is set once the attempt has done that at the leaders.
	hasWaited bool
}

// open begins the first attempt, or one after a commit was turned down.
//
// In a sale most requests lose. They find that out here, before their marks can hold anybody up. A check that is sent along with the
// open saves a winner a round trip, but a loser must repeat it. So while most lose, only the home's own goes before the ticket has come.
func (c *Coordinator) open() {
	c.checksLater = c.setbacks == 0 && !c.closes && c.request.Plenty.mostLose()
	c.newAttempt(0, func(p *part) bool {
		if p.late {
			p.sent = nil
		}
		mayLose := c.checksLater || p.late && !c.closes && !c.hasPlenty(p)
		return c.needsCheck(p) && (!mayLose || c.goesWithOpen(p))
	})
}

func (c *Coordinator) needsCheck(p *part) bool {
	return p.late || c.request.Keep > 0 && !c.closes && len(p.clauses) > 0 && !c.hasPlenty(p)
}

// mostWithOpen bounds the bytes of the clauses that an open checks.
const mostWithOpen = 2 << 10

func (c *Coordinator) goesWithOpen(p *part) bool {
	return p.Slot == c.decision.Home && c.setbacks == 0 && p.bytes <= mostWithOpen
}

// newAttempt asks for a ticket in place of any earlier one, and meanwhile checks some of the parts.
func (c *Coordinator) newAttempt(after time.Duration, checks func(*part) bool) {
	binary.LittleEndian.PutUint64(c.decision.ID[:], c.decision.Try()+1)
	c.mayHaveTicket, c.hasWaited, c.awaited, c.unkept = true, false, 1, 0
	c.attempts, c.openedAt = c.attempts+1, c.now+after
	c.host.ID, c.askedHost, c.hosted = c.decision.ID, false, false
	o := Opening{c.decision.Attempt, c.decision.Saving, c.request.Terms, c.late != nil}
	c.sendHome(Step{Command: OpenCommand, After: after, part: -1}, o.Append(c.bytes))
	open := len(c.steps) - 1
	for i := range c.parts {
		p := &c.parts[i]
		switch p.tried, p.ready, p.underTicket = checks(p), true, c.goesWithOpen(p); {
		case !p.tried:
		case p.underTicket:
			p.sent = c.clausesToCheck(p)
			c.steps[open].part, c.steps[open].Args = i, c.appendClauses(c.steps[open].Args, p.sent)
		default:
			c.checkPart(Step{part: i, After: after})
		}
	}
}

// check starts a round with some of the parts, for an attempt that has its ticket.
func (c *Coordinator) check(waits bool, checks func(*part) bool) {
	for i := range c.parts {
		p := &c.parts[i]
		if p.tried, p.ready, p.underTicket = checks(p), true, true; p.tried {
			c.checkPart(Step{part: i, Waits: waits})
		}
	}
}

func (c *Coordinator) checkPart(s Step) {
	if s.Command = CheckCommand; c.away && c.parts[s.part].late && !c.askedHost && !c.refusing && c.setbacks == 0 {
		c.openHost(s.part, s.After)
	} else {
		c.poll(s)
	}
}

// clausesToCheck leaves out the SETs of a hold. One of those fails only by a caller's mistake, which the prepare will find.
func (c *Coordinator) clausesToCheck(p *part) []int {
	if c.queuing != Unhindered || c.refusing || p.verbs != 1<<IfVersion|1<<Set {
		return p.clauses
	}
	isSet := func(i int) bool { return c.request.Clauses[i].Verb == Set }
	if len(p.clauses) == 2 && isSet(p.clauses[1]) {
		return p.clauses[:1]
	}
	return slices.DeleteFunc(slices.Clone(p.clauses), isSet)
}

// opened is given the vote of the part that went with the open, if there was one.
func (c *Coordinator) opened(s Step, fate Fate, ruling Ruling, vote Vote) {
	begun := fate == Answered && (ruling.Standing == Begun || ruling.Standing == Unwilling)
	c.unwilling = c.unwilling || ruling.Standing == Unwilling
	if s.Slot != c.decision.Home {
		c.host.Generation, c.host.LastLoss, c.hostTicket, c.hosted = ruling.Generation, ruling.LastLoss, ruling.Ticket, begun
		c.unwilling = c.unwilling || !begun && vote.Applied()
	} else {
		c.mayHaveTicket, c.deferred = fate != Answered || begun, ruling.Standing == Deferred
		c.decision.Generation, c.decision.LastLoss, c.decision.Ticket = ruling.Generation, ruling.LastLoss, ruling.Ticket
		switch {
		case c.mayBeForgotten():
			c.end(Unknown, Result{})
		case fate == Answered && ruling.Supersedes():
			c.endAs(ruling)
		case begun:
			c.doubted = false
		}
	}
	if s.part >= 0 {
		c.checked(s.part, fate, vote)
	} else {
		c.afterReading(fate)
	}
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
	if c.unwilling {
		c.prepareAfterAll()
	}
	refusal, checksLater := c.refusal(), c.checksLater
	// A part that has gone unchecked may have the first clause to fail.
	isInDoubt := func(p *part) bool {
		return partWith(refusal)(p) && !p.underTicket || p.sent == nil && len(p.clauses) > 0 && p.clauses[0] < refusal.Failed
	}
	isLeft := func(p *part) bool { return p.sent == nil && (checksLater || p.late) && c.needsCheck(p) }
	switch c.checksLater = false; {
	case c.known:
		c.leavePlaces()
	case c.stopped:
		c.giveUp()
	case !refusal.Applied() && (c.request.Keep == 0 || !c.deferred && !c.anyPart(isInDoubt)):
		c.leavePlaces()
		c.decide(refusal)
	case c.deferred:
		c.waitToPrepare()
	case !refusal.Applied():
		c.leavePlaces()
		c.refusing = true
		c.checkAgain(func(p *part) bool { return isInDoubt(p) || partWith(refusal)(p) })
	case c.anyPart(isLeft):
		c.checkAgain(func(p *part) bool { return isLeft(p) || p.isHeldUp() })
	case c.isHeldUp():
		c.refusing = false
		c.waitToPrepare()
	case c.away && !c.hosted:
		c.openHost(-1, 0)
	default:
		c.refusing = false
		c.prepare(0, len(c.parts), 0)
	}
}

func (c *Coordinator) anyPart(is func(*part) bool) bool {
	for i := range c.parts {
		if is(&c.parts[i]) {
			return true
		}
	}
	return false
}

// partWith picks the one whose clause has failed.
func partWith(refusal Result) func(*part) bool {
	return func(p *part) bool { return slices.Contains(p.clauses, refusal.Failed-1) }
}

// checkAgain is for an attempt that has its ticket.
func (c *Coordinator) checkAgain(checks func(*part) bool) {
	if c.now >= c.timeout {
		c.giveUp()
	} else {
		c.check(false, checks)
	}
}

// closeTicket frees the request's key at once. A ticket that locks none is left to lapse.
func (c *Coordinator) closeTicket() {
	if c.mayHaveTicket && c.request.Keep > 0 {
		c.tellHome(Step{Command: CloseCommand})
	}
	c.mayHaveTicket = false
}
