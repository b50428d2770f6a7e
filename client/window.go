package client

import "time"

// A window says how many calls may be under way. The others wait in a line, unsent, where they can still be refused for certain.
// Each connection has one, and so have all of a client's requests across slots together.
//
// A slow answer may have been in a queue, or have come a long way, and its time does not say which. But a queue grows and shrinks with
// what is sent, and distance does not. So there is one rule: the window grows until answers take half as long again as they do when it is
// half as large. No time is slow in itself, and none is remembered for good. See journal/overload-and-distance.md.
type window struct {
	// slack is how much longer an answer may take besides, so that noise is not taken for a queue. No call waits in line for over longestWait.
	slack, longestWait time.Duration
	// lent is added to the size for calls that are stuck. Each round halves it.
	size, lent int
	// floor is what an answer takes without a queue. The size aims at answers that take target.
	floor, target time.Duration
	// slowest is about the most that the last few have taken.
	slowest time.Duration
	round
	// inside counts the calls under way, and movedAt is when the last of them got in or was answered.
	inside  int
	movedAt instant
	// mean is that of the last round's answers, and timeout the longest of its calls.
	mean, timeout time.Duration
	// heldAt is when a call was last held back.
	heldAt instant
	pressure
}

// A round has a window's worth of answers. It lasts as long as the slowest, so that it has its share of those, unless that is a straggler.
type round struct {
	began        instant
	answers, met int
	took         time.Duration
	// longest is that of the answers, and longestTimeout that of their calls.
	longest, longestTimeout time.Duration
}

// pressure is what has been learnt since the line formed. It is zero again after a pause, or once there has been no line for a while.
type pressure struct {
	// slowRounds counts those in which the window was full, and its answers took the target.
	slowRounds int
	raised     raise
	// halvedFor is how many more rounds go by at half the size, to measure the floor. It is next set when slowRounds passes
	// halvesAt, or the size has fallen to half of what it was at the last measurement.
	halvedFor, halvesAt, measuredSize int
	// unhalved is what answers took before.
	unhalved time.Duration
	// flooded is set once the line has been too long. It is then kept short, since a long one gains nothing.
	flooded bool
}

// A raise is how things stood before a larger window was last tried.
type raise struct {
	rate  float64
	floor time.Duration
	size  int
}

// A pass is a call's place in a window. The zero pass is none.
type pass struct {
	at      instant
	timeout time.Duration
	// met is how many calls were under way with it.
	met int
}

const (
	leastWindow, silentGrowth = 16, 128
	// firstRate is how many answers a second a new window expects.
	firstRate = 6400
	// The floor is measured after every so many slow rounds.
	roundsPerFloor = 16
)

func newWindow(o *Options) window {
	slack := max(o.Quiet/2, 1)
	// A failover leaves a line about as long as itself. A longer one would only put refusals off.
	return window{slack: slack, longestWait: 4 * o.StartWithin, size: firstSize(slack), floor: never, target: slack, timeout: o.Timeout, heldAt: -1}
}

func firstSize(slack time.Duration) int { return max(int(firstRate*slack.Seconds()), leastWindow) }

// patience returns how long calls may be made to wait for their answers.
func (w *window) patience() time.Duration { return min(w.timeout/2, w.longestWait) }

// mayWait returns how long a call may wait in line.
func (w *window) mayWait(timeout time.Duration) time.Duration {
	return min(timeout/2, w.longestWait, timeout-w.needs())
}

// needs returns how much time a call must have left when it is sent. Answers far beyond the target only tell of a stall that is over.
func (w *window) needs() time.Duration { return min(w.slowest, 4*w.target)*9/8 + w.slack }

// refuses reports whether a new call must not join so many that wait. Nobody is refused while a larger window may yet help.
// One that confirms or releases may join a longer line than the others, and so gets their places.
func (w *window) refuses(now instant, line int, timeout time.Duration, keepsPlace bool) bool {
	if line == 0 && (now-w.heldAt > w.longestWait || w.inside == 0 && now-w.movedAt > w.slack) {
		w.pressure, w.size = pressure{}, max(w.size, firstSize(w.slack))
	}
	if line == 0 || !w.flooded && w.slowRounds == 0 {
		return false
	}
	wait, mayWait := time.Duration(line)*w.target/time.Duration(w.size), w.mayWait(timeout)
	if w.slowRounds == 1 && !w.flooded {
		return wait > mayWait*3/2 && w.slowest > w.floor*9/8 // The window is growing, and the rate may grow with it.
	}
	w.noteWait(wait)
	return wait > mayWait || w.flooded && !keepsPlace && wait > max(min(w.target, mayWait)/2, mayWait/8)
}

// noteWait goes by the most patient calls, since one that has next to no time says nothing of the line.
func (w *window) noteWait(wait time.Duration) {
	w.flooded = w.flooded || wait > max(w.mayWait(w.timeout), w.slack)
}

// isTooLate reports whether a call that has been held back should be refused, since its answer may not come in time.
func (w *window) isTooLate(now, joined, deadline instant, keepsPlace bool) bool {
	late := joined <= w.heldAt && (deadline-now < w.needs() || w.flooded && !keepsPlace && now-joined > w.longestWait)
	if late {
		w.noteWait(now - joined)
	}
	return late
}

// limit returns how many calls may be under way for now.
func (w *window) limit() int {
	if w.halvedFor > 0 {
		return w.size/2 + w.lent
	}
	return w.size + w.lent
}

func (w *window) isFull() bool { return w.inside >= w.limit() }

// enter returns false if the call must wait.
func (w *window) enter(now, joined, deadline instant) (pass, bool) {
	if w.isFull() && now-w.movedAt >= 4*max(w.target, w.slowest) {
		// They all wait for something else, such as an ensemble that is down, and must not hold up the others.
		w.lent += max(w.inside-w.limit(), 0) + max(silentGrowth, w.size/4)
	}
	if w.isFull() {
		w.heldAt = now
		return pass{}, false
	}
	w.inside, w.movedAt = w.inside+1, now
	return pass{now, deadline - joined, w.inside}, true
}

// A passage is how a call has got on. Only the time of a smooth one counts.
type passage uint8

const (
	smooth passage = iota
	// troubled is for one that has failed, or has waited for another call.
	troubled
	// rerouted is for one that has had to find a new leader.
	rerouted
)

// leave ends a pass.
func (w *window) leave(now instant, p pass, how passage) {
	if p.met == 0 {
		return
	}
	switch w.inside--; how {
	case troubled:
		w.lent = max(w.lent-1, 0)
		return
	case rerouted:
		w.lent = min(w.lent+1, max(w.lent, w.size)) // Those that a failover has held up must catch up.
		return
	}
	took := max(now-p.at, 1)
	w.movedAt = now
	w.slowest = max(took, w.slowest+(took-w.slowest)/8)
	if w.answers == 0 {
		w.began = max(w.began, p.at)
	}
	w.answers, w.met, w.took = w.answers+1, w.met+p.met, w.took+took
	w.longest, w.longestTimeout = max(w.longest, took), max(w.longestTimeout, p.timeout)
	if w.answers >= max(w.inside, leastWindow) && now-w.began >= min(w.longest, 4*w.took/time.Duration(w.answers)) {
		w.resize()
		w.round = round{began: now}
	}
}

// resize ends a round.
func (w *window) resize() {
	w.timeout = w.longestTimeout
	// By Little's law, that is the rate of answers.
	mean, rate := w.took/time.Duration(w.answers), float64(w.met)/float64(w.took)
	wasFull, earlier := w.heldAt >= w.began, w.mean
	w.mean, w.lent = mean, w.lent/2
	switch {
	case w.halvedFor > 0:
		if w.goesOnHalving(mean) {
			return
		}
	case !wasFull || mean < w.target*7/8:
		if w.setFloor(min(w.floor, mean)); wasFull && mean < min(earlier*9/8, w.floor*4/3) && 2*w.met >= w.size*w.answers {
			w.size *= 2 // There is no sign of a queue, and the rate lags behind the size.
		}
	case w.slowRounds <= 1 && rate > w.raised.rate*5/4 && mean < w.patience()*7/8:
		// Halving would cost dearly if this is distance. So it tries a larger window first, and again for as long as the rate rises.
		w.slowRounds, w.raised, w.slowest = 1, raise{rate, w.floor, w.size}, mean
		before := w.target
		w.setFloor(mean)
		w.size = max(w.size, min(int(time.Duration(w.size)*w.target/before), int(rate*float64(min(2*w.target, w.patience())))))
	default:
		if w.slowRounds == 1 {
			w.size = w.raised.size
			w.setFloor(min(w.raised.floor, mean))
		}
		if w.slowRounds = max(w.slowRounds+1, 2); w.slowRounds > w.halvesAt || w.size < w.measuredSize/2 || mean > w.patience() {
			w.halvedFor, w.unhalved = 2, mean
		}
	}
	if fits := int(rate * float64(w.target)); mean <= w.target {
		w.size = max(w.size, fits, leastWindow)
	} else if wasFull {
		w.size = max(min(w.size, fits), w.size/2, leastWindow)
	}
}

// goesOnHalving takes in a round at half the size. It reports false once that has shown the floor.
func (w *window) goesOnHalving(mean time.Duration) bool {
	if w.halvedFor--; w.halvedFor > 0 {
		return true // Some of its answers were to calls from before.
	}
	isAsBefore := (mean - w.floor).Abs() < w.floor/8
	if mean < w.unhalved*7/8 && mean > 2*w.slack && !isAsBefore {
		w.halvedFor, w.unhalved, w.size = 2, mean, max(w.size/2, leastWindow)
		w.setFloor(min(w.floor, mean))
		return true
	}
	w.halvesAt, w.measuredSize = w.slowRounds+roundsPerFloor, w.size
	w.setFloor(mean)
	return false
}

func (w *window) setFloor(floor time.Duration) {
	// Senders that share a queue may each take the others' for distance. But they reach their callers' patience together, and halve together.
	w.floor, w.target = floor, max(min(floor*3/2+w.slack, w.patience()), floor*5/4)
}
