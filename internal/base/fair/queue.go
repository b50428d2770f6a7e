package fair

import (
	"container/heap"
	"context"
	"time"
)

// Queue lets work begin, as far as its Capacity allows. When work has to wait, that of the client which
// has lately used the least time goes first. All of a ledger's queues go by the same usage.
//
// Time counts as used only if somebody had to wait. Otherwise a steady user of an idle process would
// wait, when a crowd came, until each of the crowd had used as much.
type Queue struct {
	ledger   *Ledger
	capacity Capacity

	// paidAt is when the Rate will have made up for all the work so far.
	paidAt time.Duration
	// underWay is the cost of the work that has entered and not left.
	underWay time.Duration
	waiting  map[*client]*waiters
	timer    *time.Timer
}

// Capacity is what a Queue has to share. A field that is zero sets no limit.
type Capacity struct {
	// Rate is how many seconds of work may begin each second.
	Rate float64
	// Window is how much work may be under way at once. Each piece must leave room for another like it,
	// which keeps some free for cheaper ones. But one piece always may begin, whatever its cost.
	Window time.Duration
	// Behind, unless nil, reports whether the work that has begun is piling up. While it is, each piece must
	// follow a pause in proportion to its cost, which cheap ones hardly notice. It must take no lock.
	Behind func() bool
}

// behindPause is that pause as a multiple of the cost, and behindPoll is how soon a waiter learns that it is over.
const behindPause, behindPoll = 16, 2 * time.Millisecond

// savedTime is how much unused time a Rate saves up. Go's timers are not much finer.
const savedTime = 2 * time.Millisecond

// pastDiscount makes what an account has used count for less than what it asks for, among the accounts
// of one client. A greedy program can spread its past over many connections, but not one large request.
const pastDiscount = 8

// newcomerSurcharge puts an account that is known to be modest ahead of a crowd of new ones, whose work may
// cost far more than expected.
const newcomerSurcharge = 3

// rank counts the account's past, and all that it is waiting to do.
func (a *Account) rank(now time.Duration) float64 {
	asked := a.queued
	if !a.known {
		asked *= newcomerSurcharge
	}
	return usage{a.recent(now)/pastDiscount + asked, now}.rank()
}

type waiter struct {
	account *Account
	cost    time.Duration
	rank    float64
	// index is its place in its heap, or -1 once it has been admitted.
	index    int
	admitted chan struct{}
}

// NewQueue returns an idle queue.
func (l *Ledger) NewQueue(c Capacity) *Queue {
	return &Queue{ledger: l, capacity: c, waiting: make(map[*client]*waiters)}
}

// OwnQueue returns the one queue that the account's client has to itself. The first call gives its capacity.
func (a *Account) OwnQueue(c Capacity) *Queue {
	a.ledger.mu.Lock()
	defer a.ledger.mu.Unlock()
	if a.client.own == nil {
		a.client.own = a.ledger.NewQueue(c)
	}
	return a.client.own
}

// TryEnter is Enter for work that can begin at once.
func (q *Queue) TryEnter(a *Account, cost time.Duration) bool {
	q.ledger.mu.Lock()
	defer q.ledger.mu.Unlock()
	now := q.ledger.Now()
	if len(q.waiting) > 0 || !q.hasRoom(now, cost) {
		return false
	}
	q.admit(a, now, cost)
	return true
}

// Enter waits until work may begin, and charges the account what it is expected to cost. It reports
// false, having charged nothing, if ctx ends first. If the queue has a Window, Leave must follow.
func (q *Queue) Enter(ctx context.Context, a *Account, cost time.Duration) bool {
	if q.TryEnter(a, cost) {
		return true
	}
	mu := &q.ledger.mu
	mu.Lock()
	now, c := q.ledger.Now(), a.client
	a.queued += cost
	w := &waiter{account: a, cost: cost, rank: a.rank(now), admitted: make(chan struct{})}
	if q.waiting[c] == nil {
		q.waiting[c] = new(waiters)
	}
	heap.Push(q.waiting[c], w)
	q.dispatch(now)
	mu.Unlock()

	select {
	case <-w.admitted:
		return true
	case <-ctx.Done():
	}
	mu.Lock()
	defer mu.Unlock()
	if w.index < 0 {
		return true
	}
	q.remove(c, w)
	q.dispatch(q.ledger.Now())
	return false
}

// Adjust corrects a charge, by the time that the work took beyond what was expected. That may be negative.
func (q *Queue) Adjust(a *Account, more time.Duration) { q.Leave(a, 0, more) }

// Leave ends work that entered at one cost, and turned out to have another.
func (q *Queue) Leave(a *Account, expected, actual time.Duration) {
	q.ledger.mu.Lock()
	defer q.ledger.mu.Unlock()
	now := q.ledger.Now()
	q.underWay -= expected
	q.spend(now, actual-expected)
	if len(q.waiting) > 0 || actual < expected {
		a.charge(now, actual-expected)
	}
	q.dispatch(now)
}

func (q *Queue) hasRoom(now, cost time.Duration) bool {
	fits := q.underWay == 0 || q.underWay+2*cost <= q.capacity.Window
	return fits && q.paidAt <= now && !q.holdsBack(now, cost)
}

func (q *Queue) holdsBack(now, cost time.Duration) bool {
	return q.capacity.Behind != nil && now < q.paidAt+behindPause*cost && q.capacity.Behind()
}

func (q *Queue) admit(a *Account, now, cost time.Duration) {
	a.known = true
	if q.capacity.Window > 0 {
		q.underWay += cost
	}
	q.spend(now, cost)
}

func (q *Queue) spend(now, cost time.Duration) {
	if q.capacity.Rate > 0 {
		q.paidAt = max(q.paidAt, now-savedTime) + time.Duration(float64(cost)/q.capacity.Rate)
	}
}

// dispatch admits waiters for as long as there is room for the next.
func (q *Queue) dispatch(now time.Duration) {
	for len(q.waiting) > 0 {
		if q.paidAt > now {
			q.dispatchAfter(q.paidAt - now)
			return
		}
		c, w := q.next(now)
		if !q.hasRoom(now, w.cost) {
			if q.capacity.Behind != nil {
				q.dispatchAfter(behindPoll)
			}
			return
		}
		q.remove(c, w)
		c.level = usage{w.account.recent(now), now}
		w.account.charge(now, w.cost)
		q.admit(w.account, now, w.cost)
		close(w.admitted)
	}
}

func (q *Queue) dispatchAfter(d time.Duration) {
	if q.timer != nil {
		q.timer.Reset(d)
		return
	}
	q.timer = time.AfterFunc(d, func() {
		q.ledger.mu.Lock()
		defer q.ledger.mu.Unlock()
		q.dispatch(q.ledger.Now())
	})
}

// next returns the first waiter of the client that would have used the least after it.
func (q *Queue) next(now time.Duration) (lightest *client, first *waiter) {
	var least time.Duration
	for c, line := range q.waiting {
		w := (*line)[0]
		if used := c.used.at(now) + w.cost; first == nil || used < least {
			lightest, first, least = c, w, used
		}
	}
	return lightest, first
}

func (q *Queue) remove(c *client, w *waiter) {
	line := q.waiting[c]
	heap.Remove(line, w.index)
	if len(*line) == 0 {
		delete(q.waiting, c)
	}
	w.account.queued -= w.cost
}

// waiters is a heap of one client's waiters, with the lowest rank first.
type waiters = line[*waiter]

func (w *waiter) Before(other *waiter) bool { return w.rank < other.rank }
func (w *waiter) Place(index int)           { w.index = index }
