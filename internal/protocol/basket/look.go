package basket

import (
	"bytes"
	"slices"
	"time"
)

// A request that only reads looks at all its slots. If two looks in a row find the same stamps in each, the keys were like that at
// the instant before the last round. If they keep changing, it takes places in the queues, and later writes wait for it.

// OnlyReads reports whether the request can do without any step that writes.
func (c *Coordinator) OnlyReads() bool { return c.request.Clauses[0].Verb >= Read }

// look starts a round. While some slots are busy, it leaves the others out, and cannot be the last.
func (c *Coordinator) look(after time.Duration) {
	partial := c.looks > 0 && slices.ContainsFunc(c.parts, func(p part) bool { return p.vote.Busy })
	c.stopped, c.changed = false, c.looks == 0 || partial
	c.looks++
	c.hasWaited = partial && !c.isStalled()
	for i := range c.parts {
		p := &c.parts[i]
		if p.tried = !partial || c.mustAsk(p); p.tried {
			c.poll(Step{Command: LookCommand, part: i, After: after, Waits: c.hasWaited})
		}
	}
}

// patientLooks is how many rounds follow each other without a pause.
const patientLooks = 3

func (c *Coordinator) looked(i int, fate Fate, vote Vote) {
	p := &c.parts[i]
	c.changed = c.changed || vote.Busy || !bytes.Equal(vote.Stamps, p.vote.Stamps)
	switch c.hear(p, fate, vote); {
	case !c.endsRound(fate == Answered):
	case c.Needs() > c.request.Room:
		c.endCramped()
	case !c.stopped && !c.changed:
		c.end(Answered, c.gather())
	case c.stopped || c.now+c.pause() >= c.timeout:
		c.end(NotApplied, Result{})
	default:
		c.lookAgain()
	}
}

func (c *Coordinator) lookAgain() {
	busy := slices.ContainsFunc(c.parts, func(p part) bool { return p.vote.Busy })
	if busy || c.looks > 1 {
		c.setBack()
	}
	switch {
	case busy && c.isStalled(), !busy && c.looks > patientLooks && c.looks%patientLooks == 0:
		c.look(c.pause())
	case busy && c.hasWaited:
		c.look(c.pauseUnlessKept())
	default:
		c.look(0)
	}
}

func (c *Coordinator) endCramped() {
	if c.end(Cramped, Result{}); c.Needs() > MaxRoom {
		c.end(Answered, Result{Error: errLongValues.Error()})
	}
}
