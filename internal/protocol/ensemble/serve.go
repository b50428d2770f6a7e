package ensemble

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/room"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Beyond these, a node refuses requests rather than let them wait.
const (
	maxWaiting      = 16 << 10
	maxWaitingBytes = 32 << 20
	// maxUncommitted also covers writes whose requests have timed out.
	maxUncommitted = 8 << 10
)

// queue starts and answers the requests that a peer holds.
type queue struct {
	peer *Peer
	// backlogged is set while requests are parked only because there was no time to run them.
	backlogged bool
	parked     []waiter // requests that have not run yet, in order of arrival
}

// waiter is a request that is parked, or has run and waits for seq to commit.
type waiter struct {
	*kv.Request
	expires mono.Time
	// stale is set if the request may have sat in a socket while this node was paused.
	stale bool
	// traced is set if it has written, and has a Trace.
	traced bool
	// prefetches is set if it has a Prefetch.
	prefetches bool
	// inLine is set once it has waited for marks, which it began to do after the write cameAt.
	inLine bool
	// burst, unless zero, is the one that it has been put off until.
	burst  uint64
	cameAt table.Seq
	// keptUntil is when a step that waits for marks is answered as things stand.
	keptUntil mono.Time
	seq       table.Seq
	// wrote is the size of its write, and zero if it only read.
	wrote int
	// grew is the mostGrowth of that write.
	grew int64
}

// deadline returns the earliest time at which the client can learn that the request timed out.
func (w waiter) deadline() mono.Time {
	if w.StartBy != 0 {
		return min(w.StartBy, w.expires)
	}
	return w.expires
}

// Read runs an op and reports whether that settled it: this peer has a lease, and the op
// changed nothing and saw only committed writes. The times must have been read after the
// caller excluded other calls, so that reading the keys and checking the lease are one instant.
func (p *Peer) Read(at Instant, tx *kv.Txn, op kv.Op) bool {
	now := at.Now
	if !p.serving(now) || !tx.MayPass && (len(p.parked) > 0 || p.lead.marks.holdsBack(&tx.Pass)) {
		return false
	}
	basis := p.lead.basis(at)
	if tx.MayPass && !basis.Settled {
		basis.Replaced = p.lead.undo.passable(now, p.lead.committed)
	}
	tx.Begin(basis)
	op.Run(tx)
	p.lead.expiry.noteTakes(tx, now)
	if !tx.Valid() || tx.Queues() || tx.HandlesTicket() || len(tx.Changes()) > 0 || tx.Depends() > p.lead.committed {
		return false
	}
	if tx.PassedMark() != 0 || tx.ReadsEverything() && p.lead.marks.hidesBy(p.Mark.Seq) {
		return false
	}
	if m := p.lead.marks; m != nil && !m.holdsBack(&tx.Pass) {
		m.queue.Note(tx)
		m.noteLeftover(tx)
	}
	p.reads++
	return true
}

// Inspect returns the leader's state, if this peer is serving. The same rule for times holds
// as for Read.
func (p *Peer) Inspect(at Instant) (kv.Basis, bool) {
	if !p.serving(at.Now) {
		return kv.Basis{}, false
	}
	return p.lead.basis(at), true
}

// Submit takes on a request, and returns by when Tick must be called. Requests run in the order
// of submission.
func (p *Peer) Submit(req *kv.Request) mono.Time {
	env := p.env
	if env.Waiting >= maxWaiting && p.id != quorum.Root {
		req.Finish(kv.Overloaded, 0)
		return mono.Never
	}
	env.Waiting++
	w := waiter{Request: req, expires: env.Now.Add(env.patience() - req.Waited), stale: env.Now < env.WokeUntil && req.StartBy == 0}
	w.prefetches = req.Prefetch != nil
	if len(p.parked) > 0 || !p.start(w) {
		p.parked = append(p.parked, w)
		if p.backlogged {
			// Each newcomer starts two, so the backlog shrinks however fast requests arrive.
			p.unparkUpTo(2)
		}
		return env.Now
	}
	due := min(env.Now.Add(env.retry()), p.nextWatchedSweep())
	if l := p.lead; l != nil && l.marks != nil && !l.marks.isEmpty() {
		l.marks.resume()
		return min(due, l.marks.due(env.Now))
	}
	return due
}

// serving reports whether this peer may answer clients. Only the root works under its
// founding view, since it is the root that ends it.
func (p *Peer) serving(now mono.Time) bool {
	return p.lead != nil && p.lead.leased(now) && (!p.View.Founding() || p.id == quorum.Root)
}

func (l *leadership) basis(at Instant) kv.Basis {
	p := l.peer
	var led time.Duration
	if p.View.Generation != 0 {
		led = at.Now.Sub(l.viewSince)
	}
	return kv.Basis{Keys: &p.Keys, Erasures: l.erasures, Uncommitted: &l.undo, Deletes: &l.expiry.deletes, Epoch: l.epoch.Number, Settled: l.committed == p.Mark.Seq,
		Committed: l.committed, Next: p.Mark.Seq + 1, Now: p.times(at), Horizon: l.expiry.horizon, CommittedHorizon: l.expiry.committedHorizon,
		Generation: p.View.Generation, Led: led, Queue: l.marks.queueOrNil(), ErasuresSettled: l.lastErasure <= l.committed, LastResize: l.lastResize,
		Standstill: &l.expiry.standstill, Tickets: &l.tickets, Cramped: p.env.AnyFull.Load(), Audience: l.audience(), LastLoss: p.env.LastLoss.Load(), Closed: l.closed,
		SoldOut: at.Now < l.expiry.soldOutUntil, InUse: p.env.Gate.InUse()}
}

// start runs or refuses a request, or reports that it must stay parked.
func (q *queue) start(w waiter) bool {
	p := q.peer
	l, env := p.lead, p.env
	if env.Now >= w.expires {
		q.abandon(w)
		return true
	}
	if l == nil {
		if p.findRoute().Node == env.Self {
			return false
		}
		q.abandon(w)
		return true
	}
	if !p.serving(env.Now) {
		return false
	}
	if l.marks.joinLine(&w) {
		return true
	}
	tx := &env.txn
	tx.Pass, tx.Hints = w.Pass, w.Hints
	tx.Begin(l.basis(env.Instant))
	tx.Pass.Standing = budgeting{l, &w.Pass}.standing()
	limits := l.limitsOf(&w.Pass)
	tx.Pass.Cramped = limits.isCramped()
	w.Op.Run(tx)
	tx.Hints = nil
	if job := tx.ClosedBy(); job != nil {
		w.Reason = job.Refusal()
		q.finish(w, kv.PrefixClosed, 0)
		return true
	}
	l.expiry.noteTakes(tx, env.Now)
	if l.marksBlock(&w, tx) {
		return l.marks.hold(w, tx)
	}
	changes := tx.Changes()
	if !tx.Valid() && !env.KnowsTime {
		// That can last, and every later request would be parked behind this one.
		q.finish(w, kv.Electing, 0)
		return true
	}
	if !tx.Valid() || len(changes) > 0 && (l.handover.heir != 0 || l.holdsStill()) {
		return false
	}
	if w.seq = tx.Depends(); len(changes) == 0 {
		p.reads++
	} else if refusal := limits.admit(w.Request, tx); refusal != kv.Done {
		q.finish(w, refusal, 0)
		return true
	} else if refusal := l.admit(w, tx); refusal != kv.Done {
		q.finish(w, refusal, 0)
		return true
	} else {
		limits.count(tx)
		if tx.Advances() {
			l.expiry.promptUntil = env.Now.Add(promptFor)
		}
		env.tracing, changes = w.Trace != nil, l.marks.withLeftovers(tx)
		table.TakeHashes(changes, w.Hints)
		l.write(changes, tx.PassableUntil(w.deadline()))
		if tx.SetsClosures() {
			l.noteClosures()
		}
		if l.marks != nil || tx.MadeRecords() && p.Keys.Records().Marked > 0 {
			l.noteMarks(changes)
		}
		w.seq, w.wrote = p.Mark.Seq, sizeOf(changes)
		if w.traced = w.Trace != nil; w.traced {
			w.Trace.Started = env.Clock()
		}
		env.WaitingBytes += w.wrote
		w.grew = mostGrowth(changes)
		env.growing += w.grew
		if env.Health.Stalled {
			env.StalledBytes += w.wrote
		}
		l.expiry.payDebt()
	}
	if l.marks != nil {
		l.marks.noteLeftover(tx)
	}
	if tx.HandlesTicket() {
		l.noteTicket(tx)
	}
	if w.seq <= l.committed {
		q.finish(w, kv.Done, 0)
	} else {
		l.waiters = append(l.waiters, w)
	}
	return true
}

// admit returns why a write must not start, or Done.
func (l *leadership) admit(w waiter, tx *kv.Txn) kv.Outcome {
	p, env, changes := l.peer, l.peer.env, tx.Changes()
	switch {
	case p.id == quorum.Root:
		return kv.Done
	case w.stale, w.StartBy != 0 && env.Clock() >= w.StartBy:
		// The clock is read afresh, with readers excluded. So a read that follows the
		// client's timeout either waits for this write or comes after its refusal.
		return kv.Late
	case w.StartBy != 0 && w.Incarnation != env.Boot:
		return kv.Late
	case sizeOf(changes) > table.MaxWriteBytes && tx.Urgency() != kv.Settling:
		return kv.TooLarge
	case env.WaitingBytes >= maxWaitingBytes || p.Mark.Seq-l.committed >= maxUncommitted:
		return kv.Overloaded
	case env.StalledBytes >= maxWaitingBytes:
		// A lone peer keeps its lease through a stall, and would fill its memory with timed-out writes.
		return kv.Overloaded
	case tx.Pass.Standing == room.InDebt && tx.Urgency() < kv.Restoring && p.Keys.EffectOf(changes)&table.AddsHolds != 0:
		return kv.OverBudget
	}
	if refusal := p.admitGrowth(tx); refusal != kv.Done || !tx.MadeRecords() {
		return refusal
	}
	return budgeting{l, &w.Pass}.admit(tx)
}

const entryOverhead = 16

// size is roughly what an entry takes in a message. It is never zero.
func size(e table.Entry) int { return len(e.Key) + len(e.Value) + entryOverhead }

func sizeOf(entries []table.Entry) (n int) {
	for i := range entries {
		n += size(entries[i])
	}
	return n
}

// unparkTime is about how long one call may spend on parked requests. An election or a handover can
// leave thousands, and running them all at once would hold up the rest of their lane.
const unparkTime = time.Millisecond

func (q *queue) unpark() { q.unparkUpTo(len(q.parked)) }

// unparkUpTo starts parked requests in order, until one must wait, or the time or the count is used up.
func (q *queue) unparkUpTo(count int) {
	q.backlogged = false
	if len(q.parked) == 0 {
		return
	}
	until := q.peer.env.Clock().Add(unparkTime)
	for started := 0; len(q.parked) > 0; started++ {
		outOfTime := started > 0 && q.peer.env.Clock() >= until
		if started == count || outOfTime {
			q.backlogged = true
			return
		}
		if !q.start(q.parked[0]) {
			return
		}
		q.parked[0] = waiter{}
		q.parked = q.parked[1:]
	}
	q.parked = nil
}

func (l *leadership) finishCommitted() {
	if len(l.waiters) == 0 || l.answered == l.committed {
		return
	}
	l.answered = l.committed
	l.waiters = slices.DeleteFunc(l.waiters, func(w waiter) bool {
		if w.seq <= l.committed {
			l.peer.finish(w, kv.Done, 0)
		}
		return w.seq <= l.committed
	})
}

// expireRequests answers those that have waited too long. The leader keeps trying to commit
// their writes, and reads of those keys keep waiting, which is what makes a timeout final.
func (q *queue) expireRequests() mono.Time {
	p := q.peer
	due := mono.Never
	expired := func(w waiter) bool {
		end := w.expires
		if w.seq == 0 { // it has not started
			end = w.deadline()
		}
		if p.env.Now < end {
			due = min(due, end)
			return false
		}
		q.abandon(w)
		return true
	}
	q.parked = slices.DeleteFunc(q.parked, expired)
	if p.lead != nil {
		p.lead.waiters = slices.DeleteFunc(p.lead.waiters, expired)
	}
	return due
}

// abandon answers a request that this peer cannot complete.
func (q *queue) abandon(w waiter) {
	p := q.peer
	switch to := p.findRoute().Node; {
	case w.wrote > 0:
		q.finish(w, kv.Unknown, 0)
	case to == 0 && !p.retired():
		q.finish(w, kv.NoQuorum, 0)
	case to == 0 || to == p.env.Self:
		q.finish(w, kv.Electing, 0)
	default:
		q.finish(w, kv.Moved, to)
	}
}

func (q *queue) finish(w waiter, outcome kv.Outcome, leader quorum.NodeID) {
	env := q.peer.env
	if w.traced && outcome == kv.Done {
		w.Trace.Committed = env.Clock()
	}
	if env.finished(&w); w.prefetches && outcome == kv.Done {
		env.Done(w.Request)
	} else {
		w.Finish(outcome, leader)
	}
}
