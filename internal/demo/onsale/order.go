package onsale

import (
	"slices"
	"strconv"
	"time"
)

// order is a claim on the pool. If it is a basket it has seats in several rows too, and is sent as CAS.DO.
type order struct {
	id     holdID
	key    string // of the claim
	amount int64
	parts  []part
	// version is that of a claim without parts, or zero if the reply to its take or its confirm has not come.
	version int64
	// mayEnd is the earliest that the claim can rightly be gone. It is zero until the claim is granted, and once it is
	// being released, and never while it is sold.
	mayEnd int64
	// endsBy is the latest, on its worker's uptime. It is zero until the claim is granted, and once it is being confirmed.
	endsBy int64
	// confirming is set once a confirmation may have applied, and freed once the claim is certainly gone.
	confirming, freed bool
	// requests counts those that have been made for it. before is the pool's totals as the last was sent.
	requests int
	before   poolTotals
}

type part struct {
	block   block
	version uint64
}

// noRow stands for the pool in figures that go by rows.
const noRow = -1

// newOrder makes a hold of one block into a basket, or else into standing room for as many.
func (f *fans) newOrder(c *claim) {
	o := &order{id: c.id, amount: int64(c.block.count)}
	if c.order = o; f.standing {
		o.key, c.block.row = f.venue.claimKey('s', c.id), noRow
		return
	}
	o.key, o.parts = f.venue.claimKey('b', c.id), append(make([]part, 0, f.config.Basket), part{block: c.block})
	for b := f.choose(); len(o.parts) < cap(o.parts); b = f.choose() {
		for slices.ContainsFunc(o.parts, func(p part) bool { return p.block.row == b.row }) {
			b.row = (b.row + 1) % int32(f.venue.rows)
		}
		o.parts = append(o.parts, part{block: b})
	}
}

// prepareOrder makes the request for an order, and tells the checks of it before it can take effect.
func (w *worker) prepareOrder(kind Kind, why errand, ttl time.Duration, due, now int64) {
	s, o := w.sale, why.order
	op := w.newOp(kind, why, due, now)
	var more poolTotals
	switch op.TTL = ttl; kind {
	case Hold:
		more.asked = o.amount
	case Confirm:
		o.confirming, o.endsBy = true, 0
	case Release:
		s.retime(o, 0)
	}
	o.before = s.pool.post(now, more)
	if len(o.parts) > 0 {
		w.describeBasket(op, o)
		return
	}
	switch version := strconv.FormatInt(o.version, 10); {
	case kind == Hold:
		op.Command = s.venue.appendClaimClause(op.Command, op, o)
		op.Command[0] = "POOL.TAKE"
	case kind == Confirm:
		// Unlike PERSIST, this returns the version that a refund needs.
		op.Command = append(op.Command, "CAS.SET", o.key, version, strconv.FormatInt(o.amount, 10))
		o.version = 0
	case o.version != 0:
		op.Command = append(op.Command, "CAS.DEL", o.key, version)
	default:
		op.Command = append(op.Command, "EVAL", releaseScript, "1", o.key)
	}
}

// releaseScript deletes a claim whose version is not known. No two orders share a claim's key, so this can undo no other's.
const releaseScript = "local version = redis.call('CAS.GET', KEYS[1])[1][2] return version > 0 and redis.call('CAS.DEL', KEYS[1], version) or 0"

func (v *venue) appendClaimClause(words []string, op *Op, o *order) []string {
	switch op.Kind {
	case Hold:
		return append(words, "TAKE", v.pool, o.key, strconv.FormatInt(o.amount, 10), "PX", milliseconds(op.TTL))
	case Confirm:
		return append(words, "PERSIST", o.key)
	}
	return append(words, "DEL", o.key)
}

func milliseconds(d time.Duration) string { return strconv.FormatInt(d.Milliseconds(), 10) }

// describeBasket gives each seat a check and a write, and puts the claim's clause last.
func (w *worker) describeBasket(op *Op, o *order) {
	v := w.sale.venue
	op.Value = v.appendValue(op.Value, o.id, op.Kind == Confirm)
	value, ttl := string(op.Value), milliseconds(op.TTL)
	words := append(op.Command, "CAS.DO", "")
	for _, p := range o.parts {
		w.note(&event{kind: op.Kind, block: p.block, id: o.id, sent: op.sent})
		op.Keys = v.appendKeys(op.Keys[:0], p.block)
		version := strconv.FormatUint(p.version, 10)
		for _, key := range op.Keys {
			switch words = append(words, "IFVER", key, version); op.Kind {
			case Hold:
				words = append(words, "SET", key, value, "PX", ttl)
			case Confirm:
				words = append(words, "SET", key, value)
			default:
				words = append(words, "DEL", key)
			}
		}
	}
	o.requests++
	words[1] = op.Keys[0] + ":" + value[2:labelBytes] + "." + strconv.Itoa(o.requests)
	op.Command = v.appendClaimClause(words, op, o)
}

func (s *sale) retime(o *order, mayEnd int64) {
	if o.mayEnd != mayEnd {
		s.pool.move(o.amount, o.mayEnd, mayEnd)
		o.mayEnd = mayEnd
	}
}

// free notes that an order's claim is certainly gone.
func (s *sale) free(o *order) {
	if s.retime(o, 0); !o.freed {
		o.freed = true
		s.pool.post(0, poolTotals{freed: o.amount})
	}
}

// orderReply is what the reply to an order's request says.
type orderReply struct {
	outcome Outcome
	// failed is the index of the part that a refusal blames. The claim comes after the last.
	failed int
	// left is negative unless the reply says it.
	left int64
}

// readReply reports whether a reply is well formed. It gives the parts their new versions.
func (o *order) readReply(op *Op) (r orderReply, ok bool) {
	r.left = -1
	list, _ := op.Reply.([]any)
	number := func(i int) int64 {
		if n, ok := list[i].(int64); ok {
			return n
		}
		return -1
	}
	switch {
	case len(o.parts) == 0 && (op.Kind != Release && op.Reply == nil || op.Kind == Release && op.Reply == int64(0)):
		r.outcome = Refused
		return r, true
	case len(o.parts) == 0 && op.Kind == Confirm:
		o.version, _ = op.Reply.(int64)
		return r, o.version > 0
	case len(o.parts) == 0 && op.Kind == Release:
		return r, op.Reply == int64(1)
	case len(list) < 2:
		return r, false
	case len(o.parts) == 0:
		o.version, r.left = number(0), number(1)
		return r, number(0) > 0 && r.left >= 0
	}
	seats := 0
	for i := range o.parts {
		p := &o.parts[i]
		if number(0) == 1 && 1+seats < len(list) {
			p.version = uint64(number(1 + seats))
		}
		if seats += int(p.block.count); number(1) > 2*int64(seats) {
			r.failed = i + 1
		}
	}
	if number(0) == 0 {
		r.outcome = Refused
		return r, number(1) >= 1 && number(1) <= 2*int64(seats)+1
	}
	return r, number(0) == 1 && len(list) == seats+2
}

// finishOrder checks the answer to an order's request, and sets the event's outcome.
func (w *worker) finishOrder(op *Op, e *event) {
	s, o := w.sale, op.errand.order
	r := orderReply{outcome: e.outcome}
	if ok := true; e.outcome == Done {
		if r, ok = o.readReply(op); !ok {
			s.checker.wrong(Phantom, e, "%s was answered %v", op.Command[0], op.Reply)
			r.outcome = Unsettled
		}
	}
	if e.outcome = r.outcome; e.outcome != Refused { // Another slot may have refused.
		w.uptime.note(e)
	}
	for i, p := range o.parts {
		seats := *e
		if seats.block, seats.version = p.block, p.version; r.outcome == Refused && r.failed != i {
			seats.outcome = NotApplied
		}
		w.note(&seats)
	}
	claimFailed := r.outcome == Refused && r.failed == len(o.parts)
	if op.Kind == Hold && (r.outcome == Done || claimFailed) {
		s.checkTake(o, e, r.left)
	}
	switch {
	case claimFailed && op.Kind != Hold:
		s.missClaim(o, e)
	case r.outcome == Done && op.Kind == Hold:
		s.retime(o, op.sent+earliest(op.TTL))
	case r.outcome == Done && op.Kind == Confirm && o.freed:
		s.checker.wrong(DoubleSale, e, "the claim %s was confirmed after it had ended", o.key)
	case r.outcome == Done && op.Kind == Confirm:
		s.retime(o, never)
	case r.outcome == Done, op.Kind == Hold && r.outcome <= NotApplied:
		s.free(o)
	}
	if op.errand.purpose == stocking {
		return
	}
	if r.outcome == Done && op.Kind == Hold {
		o.endsBy = w.uptime.after(s.config.Hold)
	}
	if !o.freed && op.Kind != Confirm {
		w.followUp(o, e)
	}
	w.fansOf(o).ordered(e, op.errand.claim)
}

func (w *worker) fansOf(o *order) *fans {
	if len(o.parts) == 0 {
		return &w.standing
	}
	return &w.fans
}

// ordered is wrote for an order, which needs no reads after a doubt: whatever it may have is released, or runs out.
func (f *fans) ordered(e *event, c claim) {
	settled := *e
	if e.outcome >= Unknown {
		if settled.outcome = NotApplied; !f.standing {
			return
		}
	}
	f.wrote(&settled, c)
}

func (s *sale) checkTake(o *order, e *event, left int64) {
	capacity := int64(s.config.Pool)
	least, most := claimedBetween(o.before, s.pool.post(e.ended, poolTotals{}))
	switch least += o.amount; {
	case e.outcome == Refused && most <= capacity:
		s.checker.wrong(FalseRefusal, e, "too few were left for %s, though with it at most %d of %d were claimed", o.key, most, capacity)
	case e.outcome == Refused:
	case least > capacity:
		s.checker.wrong(Oversale, e, "with %s, at least %d of %d were claimed", o.key, least, capacity)
	case left > capacity-least, left >= 0 && left < capacity-most && s.config.Basket == 0:
		s.checker.wrong(WrongSum, e, "%d were left after %s, though from %d to %d of %d were claimed", left, o.key, least, most, capacity)
	}
}

// missClaim judges an answer that shows a claim to be gone.
func (s *sale) missClaim(o *order, e *event) {
	if e.ended < o.mayEnd {
		s.checker.wrong(LostHold, e, "the claim %s is gone, before it could have ended", o.key)
	}
	s.free(o)
}
