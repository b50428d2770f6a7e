package basket

import (
	"slices"
	"time"
)

// A refusal is found in one slot and saved in another, and must seem to be both at one instant. So the coordinator marks
// the request's own key, which then cannot be read, checks the failed slot once more, and decides. Nobody else wants
// that key, so a crowd of losers holds no winner up. An attempt that has such a reservation has no other part.

// Reservation is the Number of the part that marks the request's key.
const Reservation = 0

// TakesReservations is the Result.Failed of a Ruling that has Begun, unless the home is of release 0.3.
const TakesReservations = 1

// refusing is a Coordinator's progress with a refusal.
type refusing struct {
	// pending is set from when a refusal is found until it is saved or dropped. Part is the one that has failed.
	pending bool
	part    int
	// reserved is set if the attempt may have a reservation.
	reserved bool
}

// refuse follows a round in which a clause has failed. Prepared says whether the attempt has tried to mark its keys.
func (c *Coordinator) refuse(refusal Result, prepared bool) {
	if c.decision.Keep == 0 || !c.homeReserves || c.refusing.reserved {
		c.decide(refusal)
		return
	}
	failed := slices.IndexFunc(c.parts, func(p part) bool { return slices.Contains(p.clauses, refusal.Failed-1) })
	if c.refusing = (refusing{pending: true, part: failed}); prepared {
		c.open()
	} else {
		c.reserve(0)
	}
}

func (c *Coordinator) sendReservation(s Step, clause ...[]byte) {
	about := Part{Attempt: c.decision.Attempt, PartID: PartID{c.decision.Home, Reservation}, Age: c.now + s.After}
	s.Slot, s.Writes, s.Args = about.Slot, true, append([][]byte{[]byte(s.command), c.request.Key, about.Append(nil)}, clause...)
	c.steps = append(c.steps, s)
}

func (c *Coordinator) reserve(after time.Duration) {
	if c.now+after >= c.timeout {
		c.giveUp()
		return
	}
	c.sendReservation(Step{command: PrepareCommand, After: after}, []byte("DEL"), c.request.Key)
}

func (c *Coordinator) afterReserving(fate Fate, vote Vote) {
	c.refusing.reserved = fate == Unknown || fate == Answered && !vote.Busy && vote.Applied()
	switch {
	case fate == NotApplied:
		c.giveUp()
	case fate == Answered && vote.Busy:
		c.reserve(c.pause())
	case fate == Answered && vote.Applied():
		c.checkAgain(0)
	default:
		c.startOver() // If the key has a reply by now, the new attempt finds that.
	}
}

func (c *Coordinator) checkAgain(after time.Duration) {
	if c.now+after >= c.timeout {
		c.giveUp()
		return
	}
	for i := range c.parts {
		c.parts[i].tried = i == c.refusing.part
	}
	c.awaited = 1
	c.sendPart(Step{command: CheckCommand, part: c.refusing.part, After: after, queues: after > 0})
}

// dropRefusal releases the reservation, if there is one.
func (c *Coordinator) dropRefusal() {
	if c.refusing.reserved {
		c.sendReservation(Step{command: ReleaseCommand, Tidies: true})
	}
	c.refusing = refusing{}
}

// startOver gives up an attempt that will never commit, and begins another if there is time.
func (c *Coordinator) startOver() {
	if c.now >= c.timeout {
		c.giveUp()
		return
	}
	c.releaseAll()
	c.open()
}
