package client

import "time"

// queueLimit refuses calls early when a node cannot keep up. Otherwise they would queue until they
// were too late, and the node would spend itself on answers that nobody waits for.
//
// A burst is let through. Only once the node's answers have stayed slow is the queue limited, to
// as many calls as the node has lately served in the time that the new one may wait.
type queueLimit struct {
	// roundTrip is the time of the socket's quickest answer. Calls spend so long under way, in no queue.
	roundTrip time.Duration
	// The rate is taken over two periods. Each lasts for limitPeriod, or until the first answer after that.
	current, earlier period
	latest           instant       // the last answer
	slowFor          time.Duration // how long answers have been slow without a break
	slow             bool
	refused          instant // the last call that was over the limit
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

// refuses reports whether a call must not join the connection's queue. Calls in other lanes are few, or have been let in once already.
func (cn *conn) refuses(call *Call, now instant) bool {
	over := cn.limit.slow && cn.limit.refuses(now, cn.pending(), call.mayQueue(&cn.client.options))
	switch refusedAt := &cn.path.readRefusedAt; call.lane() {
	case laneRead:
		if over {
			refusedAt.Store(int64(now))
		} else if refusedAt.Load() != 0 {
			refusedAt.Store(0)
		}
		return over
	case laneWrite:
		// Reads and writes use the same processors. If each had only its own limit, writes would take them all.
		at := instant(refusedAt.Load())
		return over || at != 0 && now-at < tick && cn.pending() >= fewWrites
	}
	return false
}

// mayQueue returns how long a queue the call may join. A write must leave it well before its time to start is up.
func (c *Call) mayQueue(o *Options) time.Duration {
	longest := 2 * o.StartWithin
	if c.write {
		longest = o.StartWithin / 2
	}
	return min(longest, (c.deadline-c.queued)/4)
}

// answered notes a reply. A refusal is no sign of what the node can do, since it is cheap.
func (l *queueLimit) answered(now instant, waited, mayQueue time.Duration, served bool) {
	if l.latest == 0 {
		l.current.began, l.earlier.began = now, now
	} else if now-l.current.began >= limitPeriod {
		l.current, l.earlier = period{began: now}, l.current
	}
	if served {
		l.current.served++
	}
	l.roundTrip = min(l.roundTrip, waited)
	if long := mayQueue / 2; waited-l.underWay(mayQueue) >= long {
		// What piled up in a pause is answered late too, but all at once. So a gap counts for little.
		l.slowFor += min(now-l.latest, long/4)
		l.slow = l.slow || l.slowFor >= long
	} else {
		// While the limit is turning calls away, it may be the only reason for a prompt answer.
		l.slowFor, l.slow = 0, l.slow && (!served || now-l.refused < 2*limitPeriod)
	}
	l.latest = now
}

// underWay returns how much of a call's wait is put down to distance. A socket that was opened during an overload may
// have had no prompt answer yet, so there is a bound, which keeps the whole wait within the call's timeout.
func (l *queueLimit) underWay(mayQueue time.Duration) time.Duration {
	return min(l.roundTrip, 2*mayQueue)
}

// refuses reports whether a call that may queue for so long must not join those that are pending.
func (l *queueLimit) refuses(now instant, pending int, mayQueue time.Duration) bool {
	served, over := l.earlier.served+l.current.served, max(l.latest-l.earlier.began, limitPeriod)
	if !l.slow || pending < leastQueueLimit || time.Duration(pending)*over < time.Duration(served)*(l.underWay(mayQueue)+mayQueue) {
		return false
	}
	l.refused = now
	return true
}
