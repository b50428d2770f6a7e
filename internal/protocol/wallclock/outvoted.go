package wallclock

import "time"

// Wrong clocks that are a minority can become a majority when other nodes leave the fleet. So a node whose own clock is
// certainly wrong at that moment gives no sample until the clock has been put right. If too few samples are left,
// the time is carried for as long as it can be, and is then unknown.
type outvoted struct {
	// fleetShrank is set from a loss or a removal until the next reading.
	fleetShrank bool
	// by is what was known then, if abstains is set. It is kept however wide it grows.
	by       knowledge
	abstains bool
}

// judgeOwnClock decides whether the system clock, which is so far ahead of the steady one, has a say.
func (c *Clock) judgeOwnClock(offset, steady time.Duration) {
	o := &c.outvoted
	if o.fleetShrank && c.knows && !o.abstains {
		o.by, o.abstains = c.known, true
	}
	if o.fleetShrank = false; !o.abstains {
		return
	}
	o.by.advance(steady)
	allows := func(k knowledge) bool { return k.widened(Tolerance).holds(offset) }
	o.abstains = !allows(o.by) && (!c.knows || !allows(c.known))
}
