package basket

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/brightgate/tutti/internal/base/invariant"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// This file ends an attempt: it reads the positions, has the home decide, and has the parts applied.

func (c *Coordinator) ensembleOf(s int) int {
	invariant.Check(c.request.Ensembles > 0, "a coordinator knows which parts one apply reaches")
	return slot.Ensemble(s, c.request.Ensembles)
}

// readPositions follows once every part has its marks, and the request's key its lock. Any instant from now to the decision
// will do as the one at which the request happens, so each ensemble with a watched part is asked which write it has reached.
func (c *Coordinator) readPositions() {
	for from, to := range c.byEnsemble {
		watched := false
		for i := from; i < to; i++ {
			watched = watched || c.parts[i].vote.Watched
		}
		switch ensemble := c.ensembleOf(c.parts[from].Slot); {
		case !watched:
			c.setPosition(ensemble, 0)
		case ensemble == c.ensembleOf(c.attempt().Home):
			// The request and its saved reply are then one write.
			c.setPosition(ensemble, DecidingWrite)
		case c.late != nil:
			// It holds none of that part's keys, and so cannot be taken to have happened before its decision.
			c.pools.notePositions(mostPositions)
			c.pools.noteRestarts(+1)
			c.beginAgain()
			return
		default:
			c.awaited++
			c.sendPart(Step{Command: PositionCommand, part: from}, nil)
		}
	}
	if c.late != nil {
		c.pools.noteRestarts(-1)
	}
	if c.awaited > 0 {
		c.pools.notePositions(+1)
	} else {
		c.pools.notePositions(-1)
		c.decide(c.gather())
	}
}

func (c *Coordinator) setPosition(ensemble int, position uint64) {
	for i := range c.parts {
		if c.ensembleOf(c.parts[i].Slot) == ensemble {
			c.parts[i].Position = position
		}
	}
}

func (c *Coordinator) positioned(i int, fate Fate, position uint64) {
	switch c.setPosition(c.ensembleOf(c.parts[i].Slot), position); {
	case !c.endsRound(fate == Answered):
	case c.stopped:
		c.giveUp()
	default:
		c.decide(c.gather())
	}
}

// shortestPeriodBits stands for 65 ms, and longestPeriodBits for longer than any request takes.
const shortestPeriodBits, longestPeriodBits = 16, 40

func (c *Coordinator) decide(result Result) {
	if c.isPremature(result) {
		c.giveUp()
		return
	}
	if c.request.Keep > 0 && !c.closes {
		c.request.Plenty.noteOutcome(result.Applied())
	}
	d := &c.decision
	c.result, d.Result, d.Parts, d.Locked = result, result, c.usual.committed[:0], nil
	d.Result.Found, d.Closes, d.Within = nil, false, 0
	var effects table.Effects
	for i := 0; i < len(c.parts) && result.Applied(); i++ {
		if c.parts[i].late {
			continue
		}
		effects.Join(c.parts[i].vote.Effect)
		if d.Closes = d.Closes || c.parts[i].vote.Closes; c.parts[i].vote.Locked {
			d.Locked = append(d.Locked, c.parts[i].Number)
		} else {
			d.Parts = append(d.Parts, c.parts[i].CommittedPart)
		}
		if lasts := c.parts[i].vote.Lasts; lasts > 0 {
			// The ticket came before the vote. The margin is for the two clocks' rates.
			lasts -= lasts / 100
			d.Within = min(cmp.Or(d.Within, lasts), lasts)
		}
	}
	d.Effect = effects.Sum()
	// Few refusals are turned down if the period is several times as long as they take.
	d.PeriodBits = max(d.PeriodBits, shortestPeriodBits, bits.Len64(uint64(4*(c.now-c.openedAt).Microseconds())))
	switch {
	case d.Keep == 0 && !result.Applied():
		c.end(Answered, result)
	case c.now >= c.timeout:
		c.giveUp()
	default:
		c.sendDecision(Step{})
	}
}

func (c *Coordinator) sendDecision(s Step) {
	if s.Command, s.Writes, s.Decides = DecideCommand, true, true; c.late != nil && c.result.Applied() {
		c.sendLate(s)
	} else {
		c.sendHome(s, c.decision.Append(c.bytes))
	}
}

// mayBeForgotten reports whether a commit that went unseen may have left no trace. It may have been applied and forgotten since, and
// then only its saved reply tells.
func (c *Coordinator) mayBeForgotten() bool { return c.doubted && c.now >= c.decision.Keep/2 }

func (c *Coordinator) decided(fate Fate, ruling Ruling) {
	// The ticket that locks a reply which is away goes with its apply. The home knows nothing of that reply.
	away := c.away && c.result.Applied()
	c.doubted, c.mayHaveTicket = c.doubted || fate == Unknown, fate != Answered || away && ruling.Standing != Accepted
	switch pause := Pause(c.now, c.decision.Request()); {
	case fate == Unknown && c.now+pause < c.timeout:
		c.sendDecision(Step{After: pause})
	case fate != Answered && c.doubted, fate == Answered && ruling.Standing == Lost:
		c.end(Unknown, Result{})
	case fate != Answered && c.result.Applied():
		c.stop()
	case fate != Answered:
		c.giveUp()
	case ruling.Standing == Declined:
		c.declined(ruling.Result)
	case ruling.Standing == Accepted:
		c.decision.Resolve(ruling.DecidedAt)
		c.result.Versions = c.decision.Result.Versions
		c.end(Answered, c.result)
		c.parts = slices.DeleteFunc(c.parts, func(p part) bool { return p.vote.Locked || p.late })
		for from, to := range c.byEnsemble {
			if len(c.decision.Parts) > 0 {
				c.apply(from, to)
			}
		}
	case c.mayBeForgotten():
		c.releaseAll()
		c.end(Unknown, Result{})
	case ruling.Supersedes():
		c.releaseAll()
		c.endAs(ruling)
	case c.result.Applied():
		c.releaseAll()
		if c.doubted, c.putOff = c.doubted && away, c.putOff+1; c.putOff >= mostPutOff {
			c.prepareAfterAll()
		}
		c.open()
	default:
		c.doubted, c.refusing = false, true
		c.decision.PeriodBits = min(c.decision.PeriodBits+1, longestPeriodBits)
		c.newAttempt(0, partWith(c.result))
	}
}

// byEnsemble yields the bounds of each run of parts that share one.
func (c *Coordinator) byEnsemble(yield func(from, to int) bool) {
	for from, to := 0, 0; from < len(c.parts); from = to {
		for to < len(c.parts) && c.ensembleOf(c.parts[to].Slot) == c.ensembleOf(c.parts[from].Slot) {
			to++
		}
		if !yield(from, to) {
			return
		}
	}
}

// apply is for some parts in one ensemble.
func (c *Coordinator) apply(from, to int) {
	step := Step{Command: ApplyCommand, part: from, neighbours: to - from - 1, Writes: true, Tidies: true, Bytes: c.parts[from].bytes}
	s := Settlement{Part: c.nameOf(from), Position: c.decision.Parts[from].Position}
	for _, p := range c.parts[from+1 : to] {
		s.With, step.Bytes = append(s.With, p.Number), step.Bytes+p.bytes
	}
	if slices.ContainsFunc(c.parts[from:to], func(p part) bool { return c.holdsReply(&p) }) {
		s.Reply = c.result.Versions
	}
	c.awaited++
	c.sendPart(step, s.Append(c.bytes))
}

func (c *Coordinator) applied(s Step, done bool, left int) {
	if end := s.part + 1 + s.neighbours; done && left > 0 {
		c.apply(end-left, end)
	}
	if !c.endsRound(done) || c.stopped {
		return
	}
	c.tellDecider(Step{Command: ForgetCommand})
	for from, to := range c.byEnsemble {
		if to-from < len(c.parts)+len(c.decision.Locked) {
			c.tellPart(Step{Command: DischargeCommand, part: from})
		}
	}
}
