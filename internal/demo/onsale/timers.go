package onsale

import (
	"context"
	"fmt"
	"time"
)

// This file is the audit's reading of timers. A wrong one may end only after the run, when no read would show it.

// occupied is a seat as the audit found it.
type occupied struct {
	block
	sighting
	// complaint is set once its timer has seemed wrong. That counts only if the seat then still has
	// its version, since another copy's write or a late one may have come in between.
	complaint string
}

// readTimers reads those of the seats that the audit has found taken, until all are judged or the context ends.
func (w *worker) readTimers(ctx context.Context) {
	const concurrency = 512
	a := &w.audit
	a.timing = make(map[*Op]occupied)
	for len(a.untimed) > 0 && ctx.Err() == nil {
		seats := a.untimed
		for a.untimed = nil; len(seats) > 0 && ctx.Err() == nil; w.start() {
			room := min(w.await(ctx, concurrency), len(seats))
			for _, seat := range seats[:room] {
				w.prepareTiming(seat)
			}
			seats = seats[room:]
		}
		if w.await(ctx, 1); len(a.untimed) > 0 {
			time.Sleep(10 * time.Millisecond)
		}
	}
	a.Unread += a.Sold + a.Held - a.timed
}

func (w *worker) prepareTiming(seat occupied) {
	now := w.sale.now()
	op := w.newOp(Read, errand{timing, claim{block: seat.block}}, now, now)
	if op.Keys = w.sale.venue.appendKeys(op.Keys, seat.block); seat.complaint == "" {
		op.Command = append(op.Command, "PTTL", op.Keys[0])
	}
	w.audit.timing[op] = seat
}

func (w *worker) finishTiming(op *Op, e *event, err error) {
	a := &w.audit
	seat := a.timing[op]
	delete(a.timing, op)
	switch {
	case e.outcome != Done:
		a.Obstacle = fmt.Sprint("reading a timer: ", err)
	case seat.complaint == "":
		seat.complaint = w.sale.checker.judgeTimer(seat, op.Reply, e)
	default:
		if len(op.Found) != 1 || uint64(op.Found[0].Version) == seat.version {
			w.sale.checker.wrong(WrongTimer, e, "%s", seat.complaint)
		} else if w.parse(op, e) {
			w.note(e)
		}
		seat.complaint = ""
	}
	if e.outcome == Done && seat.complaint == "" {
		a.timed++
	} else {
		a.untimed = append(a.untimed, seat)
	}
}

// judgeTimer says what is wrong with a reply to PTTL, if the seat is still as it was found.
func (c *checker) judgeTimer(seat occupied, reply any, e *event) string {
	const noTimer = -1
	left, isNumber := reply.(int64)
	least := max(time.Duration(c.earliestEnd(seat)-e.ended).Milliseconds(), 0)
	most := (c.hold + c.hold/1000 + lateness).Milliseconds()
	switch {
	case seat.sold && left != noTimer:
		return fmt.Sprintf("hold %x is confirmed, but PTTL gives %v", seat.id, reply)
	case !seat.sold && (!isNumber || left < least || left > most):
		return fmt.Sprintf("hold %x has from %d to %d ms left, but PTTL gives %v", seat.id, least, most, reply)
	}
	return ""
}

// earliestEnd returns zero for another copy's hold.
func (c *checker) earliestEnd(seat occupied) int64 {
	row := &c.rows[seat.row]
	row.Lock()
	defer row.Unlock()
	if t := row.find(seat.id); t != nil {
		return t.expiry
	}
	return 0
}
