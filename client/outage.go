package client

import (
	"sync/atomic"
	"time"
)

// outageLapses is how long after its last sign an outage is forgotten, if nobody asks that ensemble any more.
const outageLapses = 2 * time.Second

// outages has the ensembles whose calls have met trouble since they last answered one. A failover notes and ends one for each
// of many thousands of calls, just as those are in a hurry, so it has no lock. A sign that races with an answer may be lost, and comes again.
type outages struct {
	// byEnsemble is nil until the first sign.
	byEnsemble atomic.Pointer[[]outage]
	// lapsesAt is the instant at which all are forgotten.
	lapsesAt atomic.Int64
}

// outage is the instants of its first sign, and of when it is forgotten. The second is zero once it has ended.
type outage struct{ first, lapsesAt atomic.Int64 }

func (o *outages) of(table routes, slot int) *outage {
	all := o.byEnsemble.Load()
	if all == nil || len(*all) != len(table) {
		all = new(make([]outage, len(table)))
		o.byEnsemble.Store(all)
	}
	return &(*all)[table.ensemble(slot)]
}

// note is for a call that its leader has turned down, or does not answer.
func (o *outages) note(c *Client, call *Call, now instant) {
	table := c.routes.Load()
	if call.pinned != nil || table == nil {
		return
	}
	known, lapsesAt := o.of(*table, call.slot), int64(now+outageLapses)
	switch before := known.lapsesAt.Load(); {
	case before == lapsesAt:
		return
	case before <= int64(now):
		known.first.Store(int64(now))
	}
	known.lapsesAt.Store(lapsesAt)
	o.lapsesAt.Store(lapsesAt)
}

// end is for a call that has been answered.
func (o *outages) end(c *Client, call *Call, now instant) {
	if int64(now) >= o.lapsesAt.Load() || call.pinned != nil {
		return
	}
	if known := o.of(*c.routes.Load(), call.slot); known.lapsesAt.Load() != 0 {
		known.lapsesAt.Store(0)
	}
}

// Outage returns a function that reports whether a slot's ensemble has been asked in vain for at least the given time.
// It returns nil if no ensemble has lately been in trouble. It is what `tutti gateway` uses.
func (c *Client) Outage(atLeast time.Duration) func(slot int) bool {
	o := &c.sweeper.outages
	lapsesAt := o.lapsesAt.Load()
	if lapsesAt == 0 {
		return nil
	}
	table, now := c.routes.Load(), c.now()
	if int64(now) >= lapsesAt {
		return nil
	}
	return func(slot int) bool {
		known := o.of(*table, slot)
		return int64(now) < known.lapsesAt.Load() && now-instant(known.first.Load()) >= atLeast
	}
}
