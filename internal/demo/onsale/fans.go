package onsale

import "math/rand/v2"

// errand is the purpose of a request, and the claim that it concerns.
type errand struct {
	purpose purpose
	claim
}

type purpose uint8

const (
	browsing purpose = iota
	writing
	// A write of unknown outcome is settled by two reads: one at once, which must already be the
	// last word, and one a moment later, on which the fan acts.
	settling
	rechecking
	// From here on, requests are no part of the figures.
	auditing
	timing
	// The rest concern the pool (stock.go).
	stocking
	probing
	recounting
	asking
)

// claim is seats that a fan has, or may have.
type claim struct {
	id      holdID
	block   block
	version uint64
	// decided means that the fan has tried to confirm or release, and will now only release.
	decided bool
	ready   int64 // when the next request about it may be sent
	// order is nil for a plain hold.
	order *order
}

// claims is a queue, in order of readiness.
type claims struct {
	list  []claim
	seats int
}

func (q *claims) push(c claim, ready int64) {
	c.ready = ready
	q.list, q.seats = append(q.list, c), q.seats+int(c.block.count)
}

func (q *claims) pop(now int64) (c claim, ok bool) {
	if len(q.list) == 0 || q.list[0].ready > now {
		return c, false
	}
	c, q.list = q.list[0], q.list[1:]
	q.seats -= int(c.block.count)
	return c, true
}

// fans decides what one worker asks for next. It does no I/O and reads no clock.
type fans struct {
	config *Config
	venue  *venue
	random *rand.Rand
	worker int
	// quota is this worker's share of the seats that may be sold or abandoned at one time.
	quota int
	tried uint64
	// standing is set if they want standing room, and no seats.
	standing bool

	free                  []block // lately seen free
	held, sold, abandoned claims
	unsettled, unchecked  claims
}

// nextWrite continues a fan's visit if one is ready, and otherwise brings in a new fan.
func (f *fans) nextWrite(now int64) (Kind, claim) {
	// Abandoned holds that have run out no longer count against the quota.
	for ok := true; ok; {
		_, ok = f.abandoned.pop(now)
	}
	if f.sold.seats+f.abandoned.seats > f.quota {
		if c, ok := f.sold.pop(now); ok {
			return Release, c
		}
	}
	mayAbandon := int(float64(f.quota) * max(0.5, f.config.Abandon))
	for c, ok := f.held.pop(now); ok; c, ok = f.held.pop(now) {
		switch choice := f.random.Float64(); {
		case c.decided:
			return Release, c
		case choice < f.config.Abandon && (f.abandoned.seats < mayAbandon || f.standing):
			f.abandoned.push(c, now+int64(f.config.Hold))
		case choice < f.config.Abandon+f.config.Release:
			return Release, c
		default:
			return Confirm, c
		}
	}
	f.tried++
	c := claim{id: makeHoldID(f.tried, f.config.Copy, f.worker), block: f.choose()}
	if f.standing || f.config.Basket > 0 {
		f.newOrder(&c)
	}
	return Hold, c
}

// choose sends half of the fans to seats that a read has just shown free. The others, and all
// who want the hot row, rush at the seats that they like, and are often refused.
func (f *fans) choose() block {
	b := f.venue.pick(f.random)
	if last := len(f.free) - 1; last >= 0 && b.row != 0 && f.random.IntN(2) == 0 {
		b, f.free = f.free[last], f.free[:last]
	}
	return b
}

// nextSettlement returns a read that is owed to a write of unknown outcome, if there is one.
func (f *fans) nextSettlement(now int64) (errand, bool) {
	if c, ok := f.unsettled.pop(now); ok {
		return errand{settling, c}, true
	}
	c, ok := f.unchecked.pop(now)
	return errand{rechecking, c}, ok
}

func (f *fans) wrote(e *event, c claim) {
	c.decided = e.kind != Hold
	ready := e.ended + int64(think)
	switch {
	case e.outcome == Unknown:
		f.unsettled.push(c, e.ended)
	case e.outcome == NotApplied && e.kind != Hold:
		f.held.push(c, ready)
	case e.outcome == Done && e.kind == Hold:
		c.version = e.version
		f.held.push(c, ready)
	case e.outcome == Done && e.kind == Confirm:
		c.version = e.version
		f.sold.push(c, ready)
	}
}

func (f *fans) looked(e *event, why errand) {
	const remembered = 64
	c, ready := why.claim, e.ended+int64(think)
	switch {
	case why.purpose == auditing:
	case why.purpose == browsing:
		if e.outcome == Done && e.block.row != 0 && seatsOf(0, e) == e.block.set() {
			f.free = append(f.free[:min(len(f.free), remembered-1)], e.block)
		}
	case why.purpose == settling || e.outcome != Done:
		f.unchecked.push(c, ready)
	case e.seen[0].id == c.id && e.seen[0].sold:
		c.version = e.seen[0].version
		f.sold.push(c, ready)
	case e.seen[0].id == c.id:
		c.version = e.seen[0].version
		f.held.push(c, ready)
	}
}
