package client

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

// outageLapses is how long after its last sign an outage is forgotten, if nobody asks that ensemble any more.
const outageLapses = 2 * time.Second

// outages has the ensembles whose calls have met trouble since they last answered one. Its lock is taken last.
type outages struct {
	// some spares every answer the lock while all is well.
	some atomic.Bool

	mu         sync.Mutex
	byEnsemble map[int]outage
	pruneAt    instant
}

// outage is the times of its first and latest signs.
type outage struct{ first, latest instant }

// note is for a call that its leader has turned down, or does not answer.
func (o *outages) note(c *Client, call *Call, now instant) {
	table := c.routes.Load()
	if call.pinned != nil || table == nil {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.byEnsemble == nil {
		o.byEnsemble = map[int]outage{}
	}
	ensemble := table.ensemble(call.slot)
	known, goesOn := o.byEnsemble[ensemble]
	if !goesOn || now-known.latest > outageLapses {
		known.first = now
	}
	o.byEnsemble[ensemble] = outage{known.first, now}
	o.some.Store(true)
}

// end is for a call that has been answered.
func (o *outages) end(c *Client, call *Call, now instant) {
	if !o.some.Load() || call.pinned != nil {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.byEnsemble, c.routes.Load().ensemble(call.slot))
	if now >= o.pruneAt {
		o.pruneAt = now + outageLapses
		maps.DeleteFunc(o.byEnsemble, func(_ int, known outage) bool { return now-known.latest > outageLapses })
	}
	o.some.Store(len(o.byEnsemble) > 0)
}

// Outage returns a function that reports whether a slot's ensemble has been asked in vain for at least the given time.
// It returns nil if no ensemble is in trouble. It is what `tutti gateway` uses.
func (c *Client) Outage(atLeast time.Duration) func(slot int) bool {
	o := &c.sweeper.outages
	if !o.some.Load() {
		return nil
	}
	table, now := c.routes.Load(), c.now()
	return func(slot int) bool {
		o.mu.Lock()
		defer o.mu.Unlock()
		known, goesOn := o.byEnsemble[table.ensemble(slot)]
		return goesOn && now-known.first >= atLeast && now-known.latest <= outageLapses
	}
}
