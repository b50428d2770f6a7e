package onsale

import (
	"context"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/prefetch"
)

// burst is how many requests are made under one hold of the lock.
const burst = 128

// worker is one generator, with its own connections.
type worker struct {
	sale  *sale
	store Store
	// room is signalled when a request ends, if the worker is waiting for that.
	room chan struct{}
	ops  []*Op // about to be started

	mu       sync.Mutex
	fans     fans
	spare    []*Op
	underWay int
	waiting  bool
	mix      int // writes are owed when this reaches Reads+Writes
	seen     []sighting
	tally    tally
	audit    auditor
	recorder *recorder
}

// openLoop sends each tick's requests when it falls due, or as soon after as it can. Their
// waits count from when they were due, so a slow store or generator cannot hide a delay.
func (w *worker) openLoop(ctx context.Context, first int64) error {
	c := &w.sale.config
	ticker, err := newTicker(time.Duration(first-w.sale.now()), c.Tick)
	if err != nil {
		return err
	}
	defer ticker.stop()
	perTick, owed := float64(c.Reads+c.Writes)*c.Tick.Seconds()/float64(c.Workers), 0.0
	for due := first; ; {
		if err := ticker.wait(); err != nil {
			return err
		}
		for now := w.sale.now(); due <= now; due += int64(c.Tick) {
			if w.finished(ctx, due) {
				return nil
			}
			for owed += perTick; owed >= 1; {
				n := min(int(owed), burst)
				w.compose(n, due)
				owed -= float64(n)
			}
			w.start() // only now, so that all the tick's requests for a node share a packet
		}
	}
}

// closedLoop keeps a number of requests under way.
func (w *worker) closedLoop(ctx context.Context, concurrency int) {
	for {
		n := min(w.await(ctx, concurrency), burst)
		now := w.sale.now()
		if w.finished(ctx, now) {
			return
		}
		w.compose(n, now)
		w.start()
	}
}

// await returns how many more requests fit under a limit, once some do or the context has ended.
func (w *worker) await(ctx context.Context, limit int) int {
	for ctx.Err() == nil {
		w.mu.Lock()
		room := limit - w.underWay
		w.waiting = room <= 0
		w.mu.Unlock()
		if room > 0 {
			return room
		}
		select {
		case <-w.room:
		case <-ctx.Done():
		}
	}
	return 0
}

func (w *worker) finished(ctx context.Context, now int64) bool {
	c := &w.sale.config
	select {
	case <-ctx.Done():
		return true
	case <-c.Stop:
		return true
	default:
	}
	if c.Duration > 0 {
		return now >= w.sale.began+int64(c.Duration)
	}
	return c.Fans > 0 && w.fans.tried*uint64(c.Workers*c.Copies) >= uint64(c.Fans)
}

// compose makes the sale's next n requests, for start to send.
func (w *worker) compose(n int, due int64) {
	c := &w.sale.config
	w.mu.Lock()
	now := w.sale.now()
	second := w.tally.at(due)
	second.Lag.add(now-due, n)
	w.settle(now)
	prefetchOps(w.spare[max(len(w.spare)-n, 0):])
	for range n {
		if c.Concurrency == 0 && w.underWay >= maxUnderWay/c.Workers {
			second.Dropped++
		} else if w.mix += c.Writes; w.mix >= c.Reads+c.Writes {
			w.mix -= c.Reads + c.Writes
			kind, claim := w.fans.nextWrite(now)
			w.prepare(kind, errand{writing, claim}, due, now)
		} else {
			w.prepare(Read, errand{browsing, claim{block: w.sale.venue.pick(w.fans.random)}}, due, now)
		}
	}
	w.mu.Unlock()
}

// prefetchOps overlaps the waits for operations that finished on another core.
func prefetchOps(ops []*Op) {
	for _, op := range ops {
		prefetch.Value(op)
	}
	for _, op := range ops {
		prefetch.Slice(op.Keys)
		prefetch.Slice(op.Found)
	}
}

func (w *worker) settle(now int64) {
	for why, ok := w.fans.nextSettlement(now); ok; why, ok = w.fans.nextSettlement(now) {
		w.prepare(Read, why, now, now)
	}
}

func (w *worker) prepare(kind Kind, why errand, due, now int64) {
	var op *Op
	if last := len(w.spare) - 1; last >= 0 {
		op, w.spare = w.spare[last], w.spare[:last]
	} else {
		op = &Op{worker: w}
	}
	op.Kind, op.errand, op.due, op.sent = kind, why, due, now
	op.Keys = w.sale.venue.appendKeys(op.Keys[:0], why.block)
	op.Value, op.Expect, op.TTL, op.Version = op.Value[:0], why.version, 0, 0
	if kind == Hold {
		op.TTL = w.sale.config.Hold
	}
	if kind == Hold || kind == Confirm {
		op.Value = w.sale.venue.appendValue(op.Value, why.id, kind == Confirm)
	}
	if kind != Read {
		w.note(&event{kind: kind, block: why.block, id: why.id, sent: now})
	}
	w.underWay++
	w.ops = append(w.ops, op)
}

func (w *worker) start() {
	if len(w.ops) > 0 {
		w.store.Start(w.ops)
		w.ops = w.ops[:0]
	}
}

func (w *worker) note(e *event) {
	w.sale.checker.observe(e)
	if w.recorder != nil {
		w.recorder.add(e)
	}
}

func (w *worker) finish(op *Op, outcome Outcome, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	why := op.errand
	e := event{kind: op.Kind, block: why.block, id: why.id, sent: op.sent, outcome: outcome, version: op.Version}
	e.ended = w.sale.now() // under the lock, so that a worker's record is in order
	if op.Kind != Read {
		w.note(&e)
		w.fans.wrote(&e, why.claim)
	} else {
		if outcome == Done && w.parse(op, &e) {
			w.note(&e)
		} else {
			e.outcome = NotApplied
		}
		w.fans.looked(&e, why)
	}
	if why.purpose == auditing {
		w.audit.count(&e, err)
	} else {
		w.tally.count(&e, op.due, err, w.sale.bystanders)
		if observe := w.sale.config.Observe; observe != nil {
			observe(time.Unix(0, e.ended), time.Duration(e.ended-op.due), e.outcome == Done || e.outcome == Refused)
		}
	}

	const keptSpare = 1 << 14
	if len(w.spare) < keptSpare {
		w.spare = append(w.spare, op)
	}
	if w.underWay--; w.waiting {
		w.waiting = false
		select {
		case w.room <- struct{}{}:
		default:
		}
	}
}

func (w *worker) parse(op *Op, e *event) bool {
	if len(op.Found) != len(op.Keys) {
		w.sale.checker.wrong(Phantom, e, "%d values for %d keys", len(op.Found), len(op.Keys))
		return false
	}
	w.seen = w.seen[:0]
	for i := range op.Found {
		item := &op.Found[i]
		s, ok := w.sale.venue.parse(item.Value, uint64(item.Version))
		if !ok {
			w.sale.checker.wrong(Phantom, e, "%s holds %.40q at version %d, which no fan wrote", op.Keys[i], item.Value, item.Version)
			return false
		}
		w.seen = append(w.seen, s)
	}
	e.seen = w.seen
	return true
}
