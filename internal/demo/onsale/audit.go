package onsale

import (
	"context"
	"time"
)

// Audit is the state of every seat after the sale. The checker judges these reads like any
// others, so an acknowledged write that they miss is a wrong answer.
type Audit struct {
	Sold int `json:"sold"`
	Held int `json:"held"`
	Free int `json:"free"`
	// Unread counts seats whose values or timers could not be read in time. A sale with any has not passed.
	Unread int `json:"unread"`
	// Obstacle is the last reason why.
	Obstacle string `json:"obstacle,omitempty"`
	// Pool is nil if the sale had none, or if its sums could not be read.
	Pool *PoolAudit `json:"pool,omitempty"`
}

func (a *Audit) add(part Audit) {
	a.Sold += part.Sold
	a.Held += part.Held
	a.Free += part.Free
	a.Unread += part.Unread
	if part.Unread > 0 {
		a.Obstacle = part.Obstacle
	}
}

// auditor is one worker's part of the audit.
type auditor struct {
	Audit
	rows claims
	// untimed has the seats whose timers are to be read, and timing those being read. Timed counts those that are judged.
	untimed []occupied
	timing  map[*Op]occupied
	timed   int
	// These bound the sum of its live claims that have no timer.
	surelySold, maybeSold int64
}

func (a *auditor) count(e *event, err error) {
	if e.outcome != Done {
		if a.rows.push(claim{block: e.block}, e.ended+int64(think)); err != nil {
			a.Obstacle = err.Error()
		}
		return
	}
	for i, s := range e.seen {
		if a.Unread--; s.id != 0 {
			a.untimed = append(a.untimed, occupied{block: block{row: e.block.row, first: uint8(i), count: 1}, sighting: s})
		}
		switch {
		case s.id == 0:
			a.Free++
		case s.sold:
			a.Sold++
		default:
			a.Held++
		}
	}
}

// planAudit gives a worker its share of the rows.
func (w *worker) planAudit() {
	for row := w.fans.worker; row < w.sale.venue.rows; row += w.sale.config.Workers {
		w.audit.rows.push(claim{block: block{row: int32(row), count: rowSeats}}, 0)
		w.audit.Unread += rowSeats
	}
}

// runAudit reads the worker's rows, again if need be, until all are read or the context ends.
func (w *worker) runAudit(ctx context.Context) {
	const concurrency = 32
	for ctx.Err() == nil {
		for w.check() {
		}
		room := w.await(ctx, concurrency)
		now, unread := w.sale.now(), w.audit.Unread
		for ; room > 0; room-- {
			if row, ok := w.audit.rows.pop(now); ok {
				w.prepare(Read, errand{auditing, row}, now, now)
			}
		}
		if unread == 0 {
			return
		}
		if len(w.ops) == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		w.start()
	}
}
