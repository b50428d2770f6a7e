package onsale

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
)

// This file fills the pool before a sale, finds the claims that have run out, and audits the sums.

// PoolAudit is the pool's sums after the sale.
type PoolAudit struct {
	Capacity int64 `json:"capacity"`
	Held     int64 `json:"held"`
	Sold     int64 `json:"sold"`
}

// ask repeats a command until it is answered. No other may be under way.
func (w *worker) ask(ctx context.Context, words ...string) (reply any, err error) {
	for {
		op := w.newOp(Read, errand{purpose: asking}, 0, w.sale.now())
		op.Command = append(op.Command, words...)
		w.start()
		if w.await(ctx, 1) > 0 && w.lastErr == nil {
			return op.Reply, nil
		}
		if !wait.For(ctx, think) {
			return nil, fmt.Errorf("%s: %w", words[0], errors.Join(w.lastErr, ctx.Err()))
		}
	}
}

// stockPool makes the pool, and the claims that are there all along.
func (s *sale) stockPool(ctx context.Context) error {
	c, w := &s.config, s.workers[0]
	making, cancel := context.WithTimeout(ctx, c.AuditWithin)
	defer cancel()
	if _, err := w.ask(making, "POOL.SET", s.venue.pool, strconv.Itoa(c.Pool)); err != nil {
		return err
	}
	const concurrency, spare = 2048, 5 * time.Minute
	for made := 0; made < c.Claims && ctx.Err() == nil; w.start() {
		for range min(w.await(ctx, concurrency), c.Claims-made) {
			made++
			o := &order{key: s.venue.claimKey('o', holdID(made)), amount: 1}
			w.prepareOrder(Hold, errand{stocking, claim{order: o, block: block{row: noRow}}}, c.Duration+spare, 0, s.now())
		}
	}
	w.await(ctx, 1)
	if made := s.pool.post(0, poolTotals{}).taken; made < int64(c.Claims) {
		return errors.Join(fmt.Errorf("only %d of the %d claims could be made before the sale", made, c.Claims), w.lastErr, ctx.Err())
	}
	return nil
}

// followUp has a claim read when a hold from the time of an answer would have ended. Answers come in order, as the queue needs.
func (w *worker) followUp(o *order, e *event) {
	w.lapsing.push(claim{order: o}, e.ended+int64(w.sale.config.Hold+think))
}

// probeClaims reads some claims whose time is up, if there are at least so many, and reports whether it did.
func (w *worker) probeClaims(upTo int64, atLeast int, purpose purpose) bool {
	if due := w.lapsing.list; len(due) < atLeast || due[atLeast-1].ready > upTo {
		return false
	}
	var orders []*order
	for len(orders) < rowSeats {
		c, ok := w.lapsing.pop(upTo)
		if !ok {
			break
		}
		if o := c.order; !o.freed && (o.mayEnd != never || purpose == recounting) {
			orders = append(orders, o)
		}
	}
	if len(orders) > 0 {
		now := w.sale.now()
		op := w.newOp(Read, errand{purpose, claim{block: block{row: noRow}}}, now, now)
		w.probes[op] = orders
		for _, o := range orders {
			op.Keys = append(op.Keys, o.key)
		}
	}
	return true
}

func (w *worker) finishProbe(op *Op, e *event) {
	w.uptime.note(e)
	for i, o := range w.probes[op] {
		switch answered := e.outcome == Done && len(op.Found) == len(op.Keys); {
		case answered && op.Found[i].Version == 0:
			w.sale.missClaim(o, e)
		case answered && string(op.Found[i].Value) != strconv.FormatInt(o.amount, 10):
			w.sale.checker.wrong(Phantom, e, "the claim %s for %d holds %.40q", o.key, o.amount, op.Found[i].Value)
		case answered && w.uptime.passed(o.endsBy, e.sent):
			w.sale.checker.wrong(LateEnd, e, "the claim %s is there, more than %v after its time", o.key, lateness)
		case !answered || op.errand.purpose == probing:
			w.followUp(o, e)
		case o.confirming:
			// An order may be in the queue twice, and must count once.
			o.confirming = false
			if w.audit.maybeSold += o.amount; o.mayEnd == never {
				w.audit.surelySold += o.amount
			}
		}
	}
	delete(w.probes, op)
}

// recountClaims reads every claim of the worker's that may be live.
func (w *worker) recountClaims(ctx context.Context) {
	const concurrency = 32
	for _, f := range []*fans{&w.fans, &w.standing} {
		for _, c := range f.sold.list {
			if c.order != nil {
				w.lapsing.push(c, 0)
			}
		}
	}
	for len(w.lapsing.list) > 0 && ctx.Err() == nil {
		for w.await(ctx, concurrency) > 0 && w.probeClaims(never, 1, recounting) {
			w.start()
		}
		w.await(ctx, 1)
	}
}

// auditPool compares the sums with the claims, once all workers have recounted theirs.
func (s *sale) auditPool(ctx context.Context) {
	e := event{block: block{row: noRow}, sent: s.now()}
	reply, err := s.workers[0].ask(ctx, "POOL.GET", s.venue.pool)
	if err != nil {
		s.report.Audit.Obstacle = err.Error()
		return
	}
	e.ended = s.now()
	sums := new(PoolAudit)
	_, err = fmt.Sscanf(fmt.Sprint(reply), "[%d %d %d]", &sums.Capacity, &sums.Held, &sums.Sold)
	s.report.Audit.Pool = sums

	var surelySold, maybeSold int64
	for _, w := range s.workers {
		surelySold, maybeSold = surelySold+w.audit.surelySold, maybeSold+w.audit.maybeSold
	}
	totals := s.pool.post(e.ended, poolTotals{})
	least, most := claimedBetween(totals, totals)
	claimed := sums.Held + sums.Sold
	if err != nil || sums.Capacity != int64(s.config.Pool) || claimed < least || claimed > most || sums.Sold < surelySold || sums.Sold > maybeSold {
		s.checker.wrong(WrongSum, &e, "POOL.GET gives %v, though from %d to %d are claimed, and from %d to %d sold", reply, least, most, surelySold, maybeSold)
	}
}
