package client

import (
	"slices"
	"sync"
	"time"
)

// spanQueue limits how many requests across slots are under way, and has the others wait before they mark anything.
// Waiting at the nodes instead would keep keys marked, so that requests met each other, and at last the cluster would
// take their coordinators for dead. An overload would then get less done the larger it was.
//
// The limit follows the time that requests take. It falls if even the quickest of a period is slow, which trouble in
// a few ensembles does not bring about.
type spanQueue struct {
	mu sync.Mutex
	// running is in the order of their starts, and may have some that have left. Inside counts the others.
	running, waiting []*conductor
	inside, limit    int
	// quickest is the least that a request has taken since periodBegan, and floor is about the least ever.
	quickest, floor time.Duration
	periodBegan     instant
	alarm           *time.Timer // nil unless it is set
}

const (
	leastSpans, firstSpans = 16, 128
	mostWaitingSpans       = 32 << 10
	// A request is slow if it takes slowMargin more than twice the floor.
	slowMargin = 15 * time.Millisecond
	// A request stops counting after longestStay, so that those for an ensemble that is down hold up no others.
	longestStay = 250 * time.Millisecond
)

// enter reports whether a request may start now. If not, leave or an alarm starts it later.
func (q *spanQueue) enter(d *conductor, now instant) (starts bool, err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.limit == 0 {
		q.limit, q.quickest, q.floor = firstSpans, never, never/4
	}
	switch {
	case q.inside < q.limit && len(q.waiting) == 0:
		q.admit(d, now)
		return true, nil
	case len(q.waiting) >= min(d.client.options.MaxPending, mostWaitingSpans),
		len(q.waiting) > 0 && now-q.waiting[0].began > (d.deadline-now)/4:
		return false, errBusy
	}
	q.waiting = append(q.waiting, d)
	q.setAlarm(d.client)
	return false, nil
}

func (q *spanQueue) admit(d *conductor, now instant) {
	d.inside, d.entered = true, now
	q.running, q.inside = append(q.running, d), q.inside+1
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

// takeEnded takes out the waiting calls that are cancelled, or whose time is up.
func (q *spanQueue) takeEnded(now instant) (ended []*Call) {
	q.waiting = slices.DeleteFunc(q.waiting, func(d *conductor) bool {
		over := d.deadline <= now || d.call.isCancelled()
		if over {
			ended = append(ended, d.call)
		}
		return over
	})
	return ended
}

// leave gives up a request's place, if it has one. If it is timed, it has gone all the way without a pause.
func (q *spanQueue) leave(b *batch, d *conductor, timed bool) {
	q.mu.Lock()
	if timed {
		q.noteTime(b.now, b.now-d.entered)
	}
	q.remove(d)
	q.startNext(b)
}

func (q *spanQueue) remove(d *conductor) {
	if d.inside {
		d.inside, q.inside = false, q.inside-1
	}
}

func (q *spanQueue) noteTime(now instant, took time.Duration) {
	q.quickest, q.floor = min(q.quickest, took), min(q.floor, took)
	if now-q.periodBegan < max(2*q.quickest, slowMargin) {
		return
	}
	switch slow := q.quickest > 2*q.floor+slowMargin; {
	case slow && q.limit == leastSpans:
		q.floor += q.floor / 16 // The cluster may have become slower for good.
	case slow:
		q.limit = max(q.limit*3/4, leastSpans)
	case len(q.waiting) > 0:
		q.limit += q.limit / 8
	}
	q.quickest, q.periodBegan = never, now
}

// startNext starts those that have a place, or all if the client is closed. It unlocks mu.
func (q *spanQueue) startNext(b *batch) {
	for len(q.running) > 0 && (!q.running[0].inside || b.now-q.running[0].entered > longestStay) {
		q.remove(q.running[0])
		q.running = dropFront(q.running, 1)
	}
	n := 0
	for ; n < len(q.waiting) && (q.inside < q.limit || b.client.closed()); n++ {
		q.admit(q.waiting[n], b.now)
	}
	next := slices.Clone(q.waiting[:n])
	q.waiting = dropFront(q.waiting, n)
	q.setAlarm(b.client)
	q.mu.Unlock()
	for _, d := range next {
		d.start(b)
	}
}
