package fair

import (
	"cmp"
	"math"
	"time"
)

// A throttle finds the rate of parts, for each user of a Valve, at which a node's delay keeps to a target.
type throttle struct {
	// calm is the delay without a queue, or zero before the first reading.
	calm time.Duration
	// rate is that for a delay at the target. It is zero while there is no need of one.
	rate float64
	// It was last set from nothing at shutAt, and isBlip is set if it had not been for a while before.
	shutAt time.Duration
	isBlip bool
	// queuedAt is when the queue was last over half of what the target allows.
	queuedAt time.Duration
	excess
}

// An excess is the readings since the delay last kept to its target.
type excess struct {
	since, worst, quickest time.Duration
	busiest                float64
}

// A reading is what a node has done in the time that has passed since the last.
type reading struct {
	now, passed time.Duration
	// delay is zero if nothing has committed, and nothing stalls. Quickest is that of any one, and queued is set if many were under way.
	delay, quickest time.Duration
	queued          bool
	// served is the rate of the parts of the largest seller's holds, if all are paid for. Without any payment it is half of that rate.
	served, clients float64
	// steps is the rate of all that the node commits.
	steps float64
}

const (
	// firstCalm is only a guess, since a node's first steps may be those of a flood.
	firstCalm = 10 * time.Millisecond
	// leastServed is what any node is taken to serve.
	leastServed = 100
	// A lone excess that is over within longestBlip was a hiccup. Otherwise the rate is kept until there has been no queue for reopenAfter,
	// and clients leave most of it unused. Those who had a line would send all of that at once.
	longestBlip, reopenAfter = 200 * time.Millisecond, time.Second
	// Begun orders end within drainsWithin times the delay, and within shortestDrain where that is short. Their payments take longestDrain.
	drainsWithin, shortestDrain, longestDrain = 6, 350 * time.Millisecond, 1500 * time.Millisecond
)

// slack is how much of a queue there may be, on top of the calm delay once more.
const slack = 30 * time.Millisecond

func (t *throttle) target() time.Duration { return 2*cmp.Or(t.calm, firstCalm) + slack }

// steer returns the rate until the next reading, or zero for any.
func (t *throttle) steer(r reading) float64 {
	t.calm = cmp.Or(t.calm, firstCalm)
	r.delay, r.served = cmp.Or(r.delay, t.calm), max(r.served, leastServed)
	t.calm -= max(t.calm-r.delay, 0) / 4
	queue := ratio(max(r.delay-t.calm, 0), t.target()-t.calm) // That is 1 at the target.
	if queue > 0.5 {
		t.queuedAt = r.now
	}
	if queue <= 1 || t.rate == 0 {
		t.excess = excess{since: r.now}
	}
	t.worst, t.busiest, t.quickest = max(t.worst, r.delay), max(t.busiest, r.steps), min(cmp.Or(t.quickest, r.quickest), cmp.Or(r.quickest, t.quickest))
	step := min(r.passed, longestReading).Seconds()
	switch {
	case t.rate == 0 && queue > 1 && r.queued:
		t.rate, t.isBlip, t.shutAt = 2*r.served, t.shutAt == 0 || r.now-t.shutAt > 2*reopenAfter, r.now
	case t.rate == 0 && queue > 1:
		t.calm += times(step, min(r.delay, 2*t.target())-t.calm) / 2
	case t.rate == 0, r.passed > 2*reopenAfter:
		t.rate = 0
	case queue > 1 && r.now-t.since > max(drainsWithin*t.worst, shortestDrain) && t.hasEased(r):
		// The delay has outlasted the holds that were let in. So it is distance, a slow disk or somebody else's work.
		if t.raiseCalm(r); r.delay < t.target() {
			t.rate = 0
		}
	case queue > 1 && r.now-t.since > max(drainsWithin*t.worst, longestDrain):
		t.raiseCalm(r) // Or else it is payments, so the rate must stay.
	case queue > 1:
		t.rate = min(max(t.rate*math.Exp(-1.5*step), 0.6*r.served), 2.3*r.served)
	case r.now-t.queuedAt > reopenAfter && t.rate > 4*r.served, queue <= 0.5 && t.isBlip && r.now-t.shutAt < longestBlip:
		t.rate = 0
	default:
		t.grow(r, step, queue)
	}
	if t.rate == 0 {
		return 0
	}
	// The first factor answers a queue at once. The second ends any excess that holds are the cause of. Some must come, to be timed.
	return max(t.rate*1.4/(1+0.4*queue*queue)*fade(r.now-t.since, 200*time.Millisecond), leastServed/4)
}

// hasEased reports whether the node has had less to do in the course of an excess.
func (t *throttle) hasEased(r reading) bool {
	return r.steps < 0.7*t.busiest || r.served == leastServed
}

func (t *throttle) raiseCalm(r reading) {
	t.calm, t.excess = min(max(t.quickest, 2*t.calm), r.delay), excess{since: r.now}
}

// grow is the quicker the longer there has been no queue. It leaps only as far as clients have shown that they use the rate, and no
// sooner than they can have heard of it.
func (t *throttle) grow(r reading, step, queue float64) {
	quiet, gap := ratio(r.now-t.queuedAt, longestReading), max(r.clients/t.rate, 0.08)
	t.rate *= math.Exp(step * (1 - queue) * min(max(quiet, 2), 8) / 4)
	t.rate = max(t.rate, min(t.rate*math.Exp(step/gap), min(quiet, 2)*r.served))
}
