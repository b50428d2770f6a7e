package wallclock

import (
	"slices"
	"time"
)

// Wrong clocks that are a minority can become a majority when other nodes leave the fleet. So the smaller fleet
// cannot overturn what the larger one had found, while any of its own clocks may still bear that out. If the two
// disagree, the time is carried for as long as it can be, and is then unknown.
type precedent struct {
	// knowledge is what this node had when the fleet shrank. It is kept however wide it grows.
	knowledge
	binds bool
}

func (p *precedent) allows(i interval) bool {
	return !p.binds || i.earliest <= p.latest && i.latest >= p.earliest
}

// review ends the precedent once a census of the present fleet agrees with it, or every single clock is seen not to.
func (p *precedent) review(truth interval, samples []sample, steady, age time.Duration) {
	p.binds = !p.allows(truth) && slices.ContainsFunc(samples, func(s sample) bool {
		return !s.covers(steady, age) || p.allows(s.widened(Tolerance))
	})
}
