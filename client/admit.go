package client

import (
	"slices"
	"time"
)

// queueLimit refuses calls early when a node cannot keep up. Otherwise they would queue until they
// were too late, and the node would spend itself on answers that nobody waits for.
//
// A burst is let in, but the node is sent only a window of it, so that the rest can still be refused for certain. A call is
// refused if answers are growing late and it would spend half of its time in the queue. Once they have stayed slow, the queue
// is limited to as many calls as the node has lately served in the time that the new one may wait. While that turns calls
// away, a long queue gains nothing, so it is kept shorter still.
type queueLimit struct {
	// roundTrip is the time of the socket's quickest answer. Calls spend so long under way, in no queue.
	roundTrip time.Duration
	// The rate is taken over two periods. Each lasts for limitPeriod, or until the first answer after that.
	current, earlier period
	latest           instant // the last answer
	latestServed     instant // the last that was no refusal
	slowFor          float64 // how long answers have been slow without a break; at 1 it is long enough
	slow             bool
	refused          instant // the last call that was over the limit
	// idle is for how long, in all, no call has been pending since then.
	idle time.Duration
	// flooded is set if calls were being refused at the time of the last answer.
	flooded bool
	// behind is set if the last answer had queued for long enough that the rate is the most that the node can do.
	behind bool
	// overLimit counts the calls that were let in beyond the limit, while the conn was stalled.
	overLimit int
}

type period struct {
	began  instant
	served int
}

const (
	// leastQueueLimit keeps a hiccup from being taken for overload.
	leastQueueLimit = 256
	// Up to fewWrites on a connection are let in though reads are refused, so that a crowd which only looks does not stop a sale.
	fewWrites   = 16
	limitPeriod = 100 * time.Millisecond
)

// refuses reports whether a call must not join so many on the connection. Calls in other lanes are few, or have been let in once already.
func (cn *conn) refuses(call *Call, now instant, pending int) bool {
	l := &cn.limit
	if !call.lane().fresh() {
		return false
	}
	over := l.behind && l.tooLate(now, pending, call)
	if mayQueue := call.mayQueue(&cn.client.options); l.flooded && call.kind != kindRelay { // A gateway would only try again.
		far := l.underWay(mayQueue) // Calls also wait a share of that for a packet.
		over = over || l.exceeds(now, pending, far+min(mayQueue, far+call.shortQueue(now)))
	} else {
		over = over || l.refuses(now, pending, mayQueue)
	}
	refusedAt := &cn.path.readRefusedAt[cn.lane.group()]
	at := instant(refusedAt.Load())
	switch {
	case call.write:
		// Reads and writes use the same processors. If each had only its own limit, writes would take them all.
		if over = over || at != 0 && now-at < tick && pending >= fewWrites; over {
			l.refused, l.idle = now, 0
		}
	case over:
		refusedAt.Store(int64(now))
	case at != 0:
		refusedAt.Store(0)
	}
	return over
}

// shed refuses the calls that were let in for a stall, if the node turns out to be only overloaded. It also
// refuses those of a flood that were let in before the node's rate was known.
func (cn *conn) shed(now instant) {
	for last := len(cn.queue) - 1; last >= 0; last-- {
		call := cn.queue[last]
		// The rate wavers, and a call that has been let in should seldom be refused for that.
		late := cn.limit.flooded && (cn.limit.tooLate(now, cn.pending(), call) || cn.refuses(call, now, cn.pending()/3))
		if cn.limit.overLimit--; !late && (cn.limit.overLimit < 0 || !cn.refuses(call, now, cn.pending())) {
			break
		}
		cn.client.sweeper.finishAt(call, 0, errBusy)
		cn.queue = slices.Delete(cn.queue, last, last+1)
	}
	cn.limit.overLimit = 0
}

// mayQueue returns how long a queue the call may join.
func (c *Call) mayQueue(o *Options) time.Duration {
	return min(2*o.StartWithin, (c.deadline-c.queued)/4)
}

// shortQueue is mayQueue in a flood.
func (c *Call) shortQueue(now instant) time.Duration { return (c.deadline - now) / 16 }

// answered notes a reply. A refusal is no sign of what the node can do, since it is cheap.
func (l *queueLimit) answered(now instant, waited, mayQueue time.Duration, served bool) {
	l.flooded = l.refusing(now)
	// A pause in serving, as in a handover, says nothing of how fast the node will clear what piled up, so the rate is
	// taken afresh. Only the pauses of a node that is known to be overloaded are part of its rate.
	paused := now-l.latestServed >= l.underWay(limitPeriod)+limitPeriod/2 && !l.slow && !l.flooded
	if l.latest == 0 || paused {
		l.current, l.earlier = period{began: now}, period{began: now}
	} else if now-l.current.began >= limitPeriod {
		l.current, l.earlier = period{began: now}, l.current
	}
	if served {
		l.current.served++
		l.latestServed = now
	}
	l.roundTrip = min(l.roundTrip, waited)
	l.behind = waited-l.underWay(mayQueue) >= mayQueue/4 && now-l.earlier.began >= limitPeriod/2
	if long := mayQueue / 2; waited-l.underWay(mayQueue) >= long {
		// What piled up in a pause is answered late too, but all at once. So a gap counts for little.
		// It counts as a share, because the next call may have less patience.
		l.slowFor += min(float64(now-l.latest)/float64(max(long, 1)), 0.25)
		l.slow = l.slow || l.slowFor >= 1
	} else {
		// While the limit is turning calls away, it may be the only reason for a prompt answer.
		l.slowFor, l.slow = 0, l.slow && (!served || l.flooded)
	}
	l.latest = now
}

func (l *queueLimit) refusing(now instant) bool {
	return l.refused != 0 && now-l.refused < 2*limitPeriod
}

// emptied is told of a call that finds none before it. Then the node has kept up, unless the limit was the reason. Gaps
// that add up to more than the queue end the limit too, since otherwise bursts would keep it in force for ever.
func (l *queueLimit) emptied(now instant, call *Call) {
	if l.idle += now - l.latest; !l.refusing(now) || l.idle > call.shortQueue(now) {
		*l = queueLimit{roundTrip: l.roundTrip}
	}
}

// underWay returns how much of a call's wait is put down to distance. A socket that was opened during an overload may
// have had no prompt answer yet, so there is a bound, which keeps the whole wait within the call's timeout.
func (l *queueLimit) underWay(mayQueue time.Duration) time.Duration {
	return min(l.roundTrip, 2*mayQueue)
}

// refuses reports whether a call that may queue for so long must not join those that are pending.
func (l *queueLimit) refuses(now instant, pending int, mayQueue time.Duration) bool {
	return l.slow && l.exceeds(now, pending, l.underWay(mayQueue)+mayQueue)
}

// tooLate reports whether a call would spend half of the time that it has left behind those that are pending.
func (l *queueLimit) tooLate(now instant, pending int, call *Call) bool {
	left := call.deadline - now
	return l.exceeds(now, pending, left/2+l.underWay(left/4)/2)
}

// window returns how many calls may be sent and unanswered. It grows with each answer.
func (l *queueLimit) window() int {
	return 2*leastQueueLimit + l.servedIn(l.underWay(limitPeriod)+limitPeriod)
}

// servedIn returns how many calls the node has lately served in the given time.
func (l *queueLimit) servedIn(d time.Duration) int {
	served, over := l.earlier.served+l.current.served, max(l.latest-l.earlier.began, limitPeriod/2)
	d = min(d, time.Minute) // A deadline may be years away.
	return int(time.Duration(served) * d / over)
}

// exceeds reports whether the node would need longer than d for the pending calls. If so, it notes a refusal.
func (l *queueLimit) exceeds(now instant, pending int, d time.Duration) bool {
	if pending < leastQueueLimit || pending < l.servedIn(d) {
		return false
	}
	l.refused, l.idle = now, 0
	return true
}
