package sim

import "time"

// maxEvents ends a run in which some node spins or floods the network.
const maxEvents = 3_000_000

type event struct {
	at    time.Duration
	order uint64 // breaks ties, first come first served
	// Packets are most events, and have a field of their own so as to need no closure.
	packet *packet
	do     func()
}

func (e *event) before(o *event) bool { return e.at < o.at || e.at == o.at && e.order < o.order }

// agenda is a heap of events. It is written out because container/heap allocates for each.
type agenda struct {
	events []event
	added  uint64
}

func (a *agenda) add(e event) {
	a.added++
	e.order = a.added
	i := len(a.events)
	a.events = append(a.events, e)
	for ; i > 0 && e.before(&a.events[(i-1)/2]); i = (i - 1) / 2 {
		a.events[i] = a.events[(i-1)/2]
	}
	a.events[i] = e
}

func (a *agenda) next() event {
	first, last := a.events[0], a.events[len(a.events)-1]
	i, n := 0, len(a.events)-1
	for child := 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && a.events[child+1].before(&a.events[child]) {
			child++
		}
		if !a.events[child].before(&last) {
			break
		}
		a.events[i] = a.events[child]
	}
	a.events[i] = last
	a.events = a.events[:n]
	return first
}

func (w *world) after(d time.Duration, do func()) { w.agenda.add(event{at: w.now + d, do: do}) }

// every calls do at random intervals with the given mean, for as long as faults are being made.
func (w *world) every(mean time.Duration, do func()) {
	if mean == 0 {
		return
	}
	w.after(time.Duration(w.rand.ExpFloat64()*float64(mean)), func() {
		if w.stormy {
			do()
			w.every(mean, do)
		}
	})
}

// pass lets time go by.
func (w *world) pass(d time.Duration) { w.within(d, func() bool { return false }) }

// within lets time go by until done holds, which is tested after every event, and reports
// whether that took at most d.
func (w *world) within(d time.Duration, done func() bool) bool {
	for end := w.now + d; !done(); {
		if len(w.agenda.events) == 0 || w.agenda.events[0].at > end {
			w.now = end
			return false
		}
		if w.result.Events++; w.result.Events > maxEvents {
			w.fail("the cluster never rests: over %d events", maxEvents)
		}
		e := w.agenda.next()
		if w.now = e.at; e.packet != nil {
			w.deliver(e.packet)
		} else {
			e.do()
		}
	}
	return true
}
