package onsale

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/prefetch"
)

// burst is how many requests are made, or answers checked, together. Their memory is fetched at once, and fits the nearest caches.
const burst = 32

// worker is one generator, with its own connections. All but inbox and the tally's figures belongs to its goroutine.
type worker struct {
	sale  *sale
	store Store
	ops   []*Op // about to be started
	// taken came from the inbox, and the first checked of them have been dealt with.
	taken   []answer
	checked int
	// runsBy is when the worker will next run, unless it is stalled. It is zero outside an open loop, where nothing tells.
	runsBy int64

	fans fans
	poolWork
	spare    []*Op
	underWay int // until their answers have been checked
	mix      int // writes are owed when this reaches Reads+Writes
	seen     []sighting
	audit    auditor
	recorder *recorder

	mu    sync.Mutex
	tally tally

	inbox *inbox
}

// poolWork is a worker's part in a sale with a pool.
type poolWork struct {
	standing fans
	// owedStanding gives the next write to them when it reaches one.
	owedStanding float64
	// lapsing has the orders whose claims are to be read when their time is up, and probes those being read.
	lapsing claims
	probes  map[*Op][]*order
	// uptime is that of the pool's slot.
	uptime uptime
	// lastErr is that of the last request for ask, or of the last that failed in stocking.
	lastErr error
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
	w.runsBy = first
	defer func() { w.runsBy = 0 }()
	for due := first; ; {
		if err := ticker.wait(); err != nil {
			return err
		}
		for now := w.sale.now(); due <= now; due += int64(c.Tick) {
			w.running(due + int64(c.Tick))
			if w.finished(ctx, due) {
				return nil
			}
			for owed += perTick; owed >= 1; {
				n := min(int(owed), burst)
				w.compose(n, due)
				owed -= float64(n)
			}
			w.start()       // only now, so that all the tick's requests for a node share a packet
			for w.check() { // afterwards, so that it adds nothing to their waits
			}
			w.settle(w.sale.now()) // A tick later, these reads would miss more of a write that applies too late.
			w.start()
		}
	}
}

// running notes that the worker is at work, and will be again by some time. Only a gap is a stall: a worker that
// is behind but busy still sees its answers as they come.
func (w *worker) running(next int64) {
	now := w.sale.now()
	w.tally.ran(w.runsBy, now)
	w.runsBy = max(now, next)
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
		if w.underWay < limit {
			return limit - w.underWay
		}
		if !w.check() {
			select {
			case <-w.inbox.arrived:
			case <-ctx.Done():
			}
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
	return c.Fans > 0 && (w.fans.tried+w.standing.tried)*uint64(c.Workers*c.Copies) >= uint64(c.Fans)
}

// compose makes the sale's next n requests, for start to send.
func (w *worker) compose(n int, due int64) {
	c := &w.sale.config
	now, first, dropped := w.sale.now(), len(w.ops), int64(0)
	w.settle(now)
	prefetchOps(w.spare[max(len(w.spare)-n, 0):])
	for range n {
		if c.Concurrency == 0 && w.underWay >= maxUnderWay/c.Workers {
			dropped++
		} else if w.mix += c.Writes; w.mix >= c.Reads+c.Writes {
			w.mix -= c.Reads + c.Writes
			w.composeWrite(due, now)
		} else {
			w.prepare(Read, errand{browsing, claim{block: w.sale.venue.pick(w.fans.random)}}, due, now)
		}
	}
	w.completeWrites(w.ops[first:])

	w.mu.Lock()
	defer w.mu.Unlock()
	second := w.tally.at(due)
	second.Lag.add(now-due, n)
	second.Dropped += dropped
}

func (w *worker) composeWrite(due, now int64) {
	from := &w.fans
	if w.owedStanding += w.sale.config.Standing; w.owedStanding >= 1 {
		w.owedStanding--
		from = &w.standing
	}
	if kind, claim := from.nextWrite(now); claim.order == nil {
		w.prepare(kind, errand{writing, claim}, due, now)
	} else {
		w.prepareOrder(kind, errand{writing, claim}, w.sale.config.Hold, due, now)
	}
}

// completeWrites does what needs the memory that prepare has asked for. It gives writes their values, and tells the
// checker of them before they can take effect.
func (w *worker) completeWrites(ops []*Op) {
	for _, op := range ops {
		if op.Kind != Read && op.isForSeats() {
			w.sale.checker.prefetchTenures(op.errand.block.row, op.Kind)
		}
	}
	for _, op := range ops {
		if !op.isForSeats() {
			continue
		}
		if op.Kind == Hold || op.Kind == Confirm {
			op.Value = w.sale.venue.appendValue(op.Value, op.errand.id, op.Kind == Confirm)
		}
		if op.Kind != Read {
			w.note(&event{kind: op.Kind, block: op.errand.block, id: op.errand.id, sent: op.sent})
		}
	}
}

// prefetchOps overlaps the waits for operations that were last used long ago, or on another core.
func prefetchOps(ops []*Op) {
	for _, op := range ops {
		prefetch.Value(op)
	}
}

func (w *worker) settle(now int64) {
	for why, ok := w.fans.nextSettlement(now); ok; why, ok = w.fans.nextSettlement(now) {
		w.prepare(Read, why, now, now)
	}
	for w.probeClaims(now, rowSeats, probing) {
	}
}

// newOp returns an operation that the next start sends.
func (w *worker) newOp(kind Kind, why errand, due, now int64) *Op {
	var op *Op
	if last := len(w.spare) - 1; last >= 0 {
		op, w.spare = w.spare[last], w.spare[:last]
	} else {
		op = &Op{inbox: w.inbox}
		op.Keys, op.Value = op.usualKeys[:0], op.usualValue[:0]
	}
	op.Kind, op.errand, op.due, op.sent = kind, why, due, now
	op.Keys, op.Found, op.Command = op.Keys[:0], op.Found[:0], op.Command[:0]
	op.Value, op.Expect, op.TTL, op.Version = op.Value[:0], why.version, 0, 0
	w.underWay++
	w.ops = append(w.ops, op)
	return op
}

func (w *worker) prepare(kind Kind, why errand, due, now int64) {
	op := w.newOp(kind, why, due, now)
	op.Keys = w.sale.venue.appendKeys(op.Keys, why.block)
	if kind == Hold {
		op.TTL = w.sale.config.Hold
	}
	if kind == Hold || kind == Confirm {
		prefetch.Slice(w.sale.venue.pad(why.id)[:min(w.sale.venue.padding, len(op.usualValue))])
	}
	if kind != Read {
		w.sale.checker.prefetchRow(why.block.row)
	}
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

// check deals with a burst of answers, and reports whether there were any. Each leads to its operation, that to its
// row, and that to the row's tenures. So each of those steps is taken for all the answers before the next.
func (w *worker) check() bool {
	if w.checked == len(w.taken) {
		w.taken, w.checked = w.inbox.take(w.taken), 0
	}
	if w.runsBy != 0 {
		w.running(w.runsBy)
	}
	answers := w.taken[w.checked:min(w.checked+burst, len(w.taken))]
	w.checked += len(answers)
	for i := range answers {
		prefetch.Value(answers[i].op)
	}
	for i := range answers {
		op := answers[i].op
		w.sale.checker.prefetchRow(max(op.errand.block.row, 0))
		prefetch.Slice(op.Found)
	}
	for i := range answers {
		op := answers[i].op
		w.sale.checker.prefetchTenures(max(op.errand.block.row, 0), op.Kind)
		for j := range op.Found {
			prefetch.Slice(op.Found[j].Value)
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := range answers {
		w.finish(&answers[i])
	}
	return len(answers) > 0
}

func (w *worker) finish(a *answer) {
	op, outcome, err := a.op, a.outcome, a.err
	why := op.errand
	e := event{kind: op.Kind, block: why.block, id: why.id, sent: op.sent, ended: a.ended, outcome: outcome, version: op.Version}
	switch {
	case why.order != nil:
		w.finishOrder(op, &e)
		w.lastErr = cmp.Or(err, w.lastErr)
	case why.purpose == timing:
		w.finishTiming(op, &e, err)
	case why.purpose == asking:
		w.lastErr = err
	case why.purpose == probing || why.purpose == recounting:
		w.finishProbe(op, &e)
	case op.Kind != Read:
		w.note(&e)
		w.fans.wrote(&e, why.claim)
	default:
		if outcome == Done && w.parse(op, &e) {
			w.note(&e)
		} else {
			e.outcome = NotApplied
		}
		w.fans.looked(&e, why)
	}
	if why.purpose == auditing {
		w.audit.count(&e, err)
	} else if why.purpose < auditing {
		w.tally.count(&e, op.due, err, w.sale.bystanders)
		if observe := w.sale.config.Observe; observe != nil {
			observe(time.Unix(0, e.ended), time.Duration(e.ended-op.due), e.outcome == Done || e.outcome == Refused)
		}
	}

	const keptSpare = 1 << 14
	if len(w.spare) < keptSpare {
		w.spare = append(w.spare, op)
	}
	w.underWay--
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
