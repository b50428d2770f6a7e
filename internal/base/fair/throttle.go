package fair

import (
	"cmp"
	"math"
	"time"
)

// A throttle finds the rate of parts, for each user of a Valve, at which a node's delay keeps to a target.
//
// No delay is a queue in itself. One that stays while nothing is held back, or while the load falls, becomes the calm delay. And
// a rate never stays in force for long without the queue having emptied, or the load having fallen.
type throttle struct {
	// calm is the mean delay without a queue, or zero before the first reading.
	calm time.Duration
	// rate is that for a delay at the target. It is zero while there is no need of one.
	rate float64
	// It was last set from nothing at shutAt, and isBlip is set if it had not been for a while before.
	shutAt time.Duration
	isBlip bool
	// These are when the queue was last over half of what the target allows, and within the whole.
	queuedAt, withinAt time.Duration
	// usual is the rate at which steps have been coming while it was open.
	usual float64
	rise  rise
	term  term
}

// A stretch is the readings since some time.
type stretch struct {
	since, worst, sum time.Duration
	readings          int
}

func (s *stretch) add(delay time.Duration) {
	s.worst, s.sum, s.readings = max(s.worst, delay), s.sum+delay, s.readings+1
}

func (s *stretch) mean() time.Duration { return s.sum / time.Duration(s.readings) }

// A rise is the stretch since the queue was last short. So many steps have begun in it, and plateau is the worst of its first readings.
type rise struct {
	stretch
	begun   int
	plateau time.Duration
	// lull is the part of it since the load was last near its busiest.
	busiest float64
	lull    stretch
}

// A term sums up the loads of its readings. Before is about the highest mean of steps in those before it.
type term struct {
	stretch
	steps, served, before float64
}

// A reading is what a node has done in the time that has passed since the last.
type reading struct {
	now, passed time.Duration
	// delay is zero if nothing has committed, and nothing stalls. Least is what distance and the disks take at best.
	delay, least time.Duration
	// hitch is how much of a delay an erratic disk can explain. That is no queue.
	hitch time.Duration
	// So many steps have begun, and queued is set if many were under way at once.
	begun  int
	queued bool
	// starved is set if steps wait for the processors. Late ones then make so much other work that few commit, which is no lull.
	starved bool
	// served is the rate of the parts of the largest seller's holds, if all are paid for. Without any payment it is half of that rate.
	served, clients float64
	// steps is the rate of all that the node commits.
	steps float64
}

const (
	// slack is how much of a queue there may be, on top of the calm delay once more.
	slack = 30 * time.Millisecond
	// firstCalm is only a guess, since a node's first steps may be those of a flood.
	firstCalm = 10 * time.Millisecond
	// A wait for the processors is a queue, whoever has made it. No more than starvedCalm of it comes to count as calm.
	starvedCalm = 20 * time.Millisecond
	// leastServed is what any node is taken to serve.
	leastServed = 100
	// A lone queue that is over within longestBlip was a hiccup. Otherwise the rate is kept until there has been none for reopenAfter,
	// and clients leave most of it unused. Those who had a line would send all of that at once.
	longestBlip, reopenAfter = 200 * time.Millisecond, time.Second
	// A delay that leaps is given settlesWithin to do so, or up to twice that if it is long, and is calm if it then stays until settledAfter.
	settlesWithin, settledAfter = 300 * time.Millisecond, time.Second
	// Once the load has fallen, a queue is gone within drainsWithin times the delay, and within shortestDrain where that is short.
	drainsWithin, shortestDrain = 4, 200 * time.Millisecond
	shortestTerm                = 2 * time.Second
)

func (t *throttle) target() time.Duration { return 2*cmp.Or(t.calm, firstCalm) + slack }

// queue is 0 for a calm delay, and 1 at the target.
func (t *throttle) queue(delay time.Duration) float64 {
	return ratio(max(delay-t.calm, 0), t.target()-t.calm)
}

// steer returns the rate until the next reading, or zero for any.
func (t *throttle) steer(r reading) float64 {
	if t.calm = cmp.Or(t.calm, firstCalm); r.least > t.calm*3/2 || r.passed > 2*reopenAfter {
		t.rate = 0 // A zone has been lost, or the sale has paused.
	}
	t.calm = max(t.calm, r.least)
	r.delay, r.served = cmp.Or(r.delay, t.calm), max(r.served, leastServed)
	queue := t.queue(r.delay - r.hitch)
	mostCalm := max(t.calm, r.least+starvedCalm)
	switch t.note(r, queue); {
	case t.rate == 0:
		t.watch(r)
	case t.isInVain(r), t.ratchets(r):
		t.rate = 0
	default:
		t.adjust(r, queue)
	}
	if r.starved {
		t.calm = min(t.calm, mostCalm)
	}
	if t.rate == 0 {
		return 0
	}
	// The first factor answers a queue at once. The second ends any that holds are the cause of. Some must come, to be timed.
	overdue := max(r.now-t.withinAt, r.now-max(t.rise.since, t.shutAt)-settledAfter)
	return max(t.rate*1.4/(1+0.4*queue*queue)*fade(overdue, 200*time.Millisecond), leastServed/4)
}

func (t *throttle) note(r reading, queue float64) {
	if queue <= 1 {
		t.withinAt = r.now
	}
	if queue > 0.5 {
		t.queuedAt = r.now
	}
	// A rise goes by the whole delay, so that disks which are always slow come to count as calm.
	if t.queue(r.delay) <= 0.5 {
		t.rise = rise{stretch: stretch{since: r.now}, lull: stretch{since: r.now}}
		return
	}
	t.rise.begun += r.begun
	if t.rise.add(r.delay); r.now-t.rise.since <= min(max(2*t.rise.plateau, settlesWithin), 2*settlesWithin) || t.rise.readings == 1 {
		t.rise.plateau = t.rise.worst
	}
}

// follow moves the calm delay towards a reading's. It rises slowly, or it would follow an overload.
func (t *throttle) follow(r reading) {
	memory := 4 * time.Second
	if r.delay < t.calm {
		memory /= 4
	}
	t.calm += times(1-fade(min(r.passed, longestReading), memory), min(r.delay, 2*t.target())-t.calm)
}

// watch is for an open valve. It shuts only for a long queue that more steps have brought, or that goes on growing.
// A commit can wait for two syncs.
func (t *throttle) watch(r reading) {
	lasted := r.now - t.rise.since
	isSurge := float64(t.rise.begun) > 1.5*t.usual*lasted.Seconds()+manySteps
	switch {
	case r.delay-2*r.hitch > t.target()+slack && r.queued && (isSurge || r.delay > t.rise.plateau*3/2):
		t.rate, t.isBlip, t.shutAt = 2*r.served, t.shutAt == 0 || r.now-t.shutAt > 2*reopenAfter, r.now
		t.withinAt, t.rise.busiest, t.rise.lull = r.now, max(t.usual, r.steps), stretch{since: r.now}
		t.term = term{stretch: stretch{since: r.now}}
	case lasted > settledAfter && r.delay <= t.rise.plateau*5/4:
		t.calm = t.rise.mean()
	case t.rise.readings == 0:
		t.follow(r)
		t.usual += (float64(r.begun)/r.passed.Seconds() - t.usual) * (1 - fade(r.passed, time.Second))
	}
}

// isInVain reports whether the delay has not fallen with the load. It is then distance, a slow disk or somebody else's work, and becomes the calm one.
func (t *throttle) isInVain(r reading) bool {
	s := &t.rise
	if s.busiest = max(s.busiest, r.steps); r.starved || r.steps > 0.7*s.busiest && r.served > leastServed {
		s.lull = stretch{since: r.now}
	} else {
		s.lull.add(r.delay)
	}
	if r.now-s.lull.since <= max(drainsWithin*s.lull.worst, shortestDrain) {
		return false
	}
	t.calm, t.usual = s.lull.mean(), s.busiest
	return true
}

// ratchets is isInVain for a delay that wavers, and so keeps cutting the rate without ever staying high. It goes by the means of whole terms.
func (t *throttle) ratchets(r reading) (does bool) {
	s := &t.term
	s.steps, s.served = s.steps+r.steps, s.served+r.served
	if s.add(r.delay); r.now-s.since < max(2*drainsWithin*s.mean(), shortestTerm) {
		return false
	}
	steps, served := s.steps/float64(s.readings), s.served/float64(s.readings)
	switch {
	case t.queue(s.mean()) <= 0.5:
	case !r.starved && (steps < 0.75*s.before || served < 1.1*leastServed):
		t.calm, does = s.mean(), true
	case t.rise.since <= s.since:
		t.calm = min(t.target(), s.mean()) // It may be payments that have kept the queue up, so the rate must stay.
	}
	t.term = term{stretch: stretch{since: r.now}, before: max(steps, s.before*0.9)}
	return does
}

// adjust is for a shut valve.
func (t *throttle) adjust(r reading, queue float64) {
	if r.delay < t.calm {
		t.follow(r)
	}
	step, quiet := min(r.passed, longestReading).Seconds(), r.now-t.queuedAt
	switch {
	case queue > 1:
		t.rate = min(max(t.rate*math.Exp(-1.5*step), 0.6*r.served), 2.3*r.served)
	case quiet > reopenAfter && t.rate > 4*r.served, queue <= 0.5 && t.isBlip && r.now-t.shutAt < longestBlip:
		t.rate = 0
	default:
		// It grows the faster the longer there has been no queue. It leaps only as far as clients have shown that they use
		// it, and no sooner than they can have heard of it.
		spells, gap := ratio(quiet, longestReading), min(max(r.clients/t.rate, 0.08), 0.25)
		t.rate *= math.Exp(step * max(1-queue, 0.3) * min(max(spells, 2), 8) / 4)
		t.rate = max(t.rate, min(t.rate*math.Exp(step/gap), min(ratio(quiet, longestReading+4*t.calm), 2)*r.served))
	}
}
