package client

import (
	"slices"
	"sync"
	"time"
)

// spanQueue has requests across slots wait for room in their window, before they mark anything. Waiting at the nodes instead
// would keep keys marked, so that requests met each other, and at last the cluster would take their coordinators for dead.
// An overload would then get less done the larger it was.
//
// No request passes another.
type spanQueue struct {
	mu      sync.Mutex
	window  window
	waiting []*conductor
	// mayHaveHolds is false if all that wait are payments or releases.
	mayHaveHolds bool
	alarm        *time.Timer // nil unless it is set
}

const mostWaitingSpans = 32 << 10

// enter reports whether a request may start now. If not, leave or an alarm starts it later.
func (q *spanQueue) enter(d *conductor, now instant) (starts bool, err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if d.client.closed() {
		return false, errClosed
	}
	for d.call.keepsPlace && q.mayHaveHolds && q.refuses(d, now) {
		q.mayHaveHolds = q.refuseLastHold(&d.client.sweeper)
	}
	if q.isFull(d.client) || !d.call.keepsPlace && q.refuses(d, now) {
		return false, errBusy
	}
	if len(q.waiting) == 0 && q.admit(d, now) {
		return true, nil
	}
	q.waiting, q.window.heldAt = append(q.waiting, d), now
	q.mayHaveHolds = q.mayHaveHolds || !d.call.keepsPlace
	q.setAlarm(d.client)
	return false, nil
}

func (q *spanQueue) isFull(c *Client) bool {
	return len(q.waiting) >= min(c.options.MaxPending, mostWaitingSpans)
}

// refuses reports whether the line is too long. A payment joins it all the same, since its hold has been let in.
func (q *spanQueue) refuses(d *conductor, now instant) bool {
	return q.isFull(d.client) || q.window.refuses(now, len(q.waiting), d.deadline-now, d.call.keepsPlace)
}

// refuseLastHold makes room for a payment, and reports whether it could.
func (q *spanQueue) refuseLastHold(s *sweeper) bool {
	for i, d := range slices.Backward(q.waiting) {
		if !d.call.keepsPlace {
			s.finishAt(d.call, 0, errBusy)
			q.waiting = slices.Delete(q.waiting, i, i+1)
			return true
		}
	}
	return false
}

func (q *spanQueue) admit(d *conductor, now instant) (admitted bool) {
	d.pass, admitted = q.window.enter(now, d.began, d.deadline)
	return admitted
}

func (q *spanQueue) setAlarm(c *Client) {
	if q.alarm != nil || len(q.waiting) == 0 {
		return
	}
	q.alarm = time.AfterFunc(tick, func() {
		b := batch{client: c, now: c.now()}
		q.mu.Lock()
		q.alarm = nil
		ended := q.takeEnded(b.now)
		q.startNext(&b)
		b.flush()
		for _, call := range ended {
			call.finish(timeout(ErrNotApplied, ErrBusy))
		}
	})
}

// takeEnded takes out the waiting calls that are cancelled, or too late.
func (q *spanQueue) takeEnded(now instant) (ended []*Call) {
	q.waiting = slices.DeleteFunc(q.waiting, func(d *conductor) bool {
		over := d.call.isCancelled() || q.window.isTooLate(now, d.began, d.deadline, d.call.keepsPlace)
		if over {
			ended = append(ended, d.call)
		}
		return over
	})
	return ended
}

// leave gives up a request's pass, if it still has one.
func (q *spanQueue) leave(b *batch, d *conductor, how passage) {
	q.mu.Lock()
	q.window.leave(b.now, d.pass, how)
	d.pass = pass{}
	q.startNext(b)
}

// startNext starts those that there is room for, or all if the client is closed. It unlocks mu.
func (q *spanQueue) startNext(b *batch) {
	n := 0
	for n < len(q.waiting) && (q.admit(q.waiting[n], b.now) || b.client.closed()) {
		n++
	}
	next := slices.Clone(q.waiting[:n])
	q.waiting = dropFront(q.waiting, n)
	q.setAlarm(b.client)
	q.mu.Unlock()
	for _, d := range next {
		d.start(b)
	}
}
