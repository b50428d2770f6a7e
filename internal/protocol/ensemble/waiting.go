package ensemble

import (
	"bytes"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/invariant"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// waitingRoom holds the requests that marks are in the way of. They are not parked, since that would hold up
// all the ensemble's keys, and the very request that settles the marks. Only their own connections wait behind them.
type waitingRoom struct {
	// lines is in the order in which they began.
	lines        []*line
	byConnection map[uint32]*line
	// woken is set if any line is.
	woken bool
	steps keptSteps
	// departures is the queue's, when the steps were last woken for those.
	departures uint64
	// bursts counts those in which releases have been let through (kv/soldout.go). round is zero unless some wait for the next.
	bursts uint64
	round  round
}

// A round is the time for which releases are put off.
type round struct {
	// began is when the first was, and horizon is the one that it found.
	began   mono.Time
	horizon *table.Horizon
	// commitTime is the longest that a write has been seen to take since. The one that is being timed is timed, unless that is zero.
	commitTime time.Duration
	timed      table.Seq
	timedAt    mono.Time
}

// A round takes about six commits, and usually ends by the takers' progress. The limit is for a release whose own marks, in
// another slot, are in their way. It leaves a gateway's callers half of their time.
const roundCommits, shortestLimit, longestLimit = 16, 150 * time.Millisecond, 700 * time.Millisecond

// isOverdue must be called often, since it times the commits.
func (r *round) isOverdue(l *leadership) bool {
	now := l.peer.env.Now
	if r.timed != 0 {
		r.commitTime = max(r.commitTime, now.Sub(r.timedAt))
	}
	if r.timed <= l.committed {
		if r.timed, r.timedAt = l.peer.Mark.Seq, now; r.timed == l.committed {
			r.timed = 0
		}
	}
	return now.Sub(r.began) >= min(max(roundCommits*r.commitTime, shortestLimit), longestLimit)
}

// A line is one connection's requests, of which the first has met a mark.
type line struct {
	waiters []waiter
	// obstacle is the key that has the mark, or nil if the request waits for all that were there when it came.
	obstacle []byte
	woken    bool
}

func (r *waitingRoom) isEmpty() bool { return len(r.lines) == 0 && len(r.steps.crowds) == 0 }

// due returns when the room needs a tick. Steps are woken by what they wait for, and others also by time.
func (r *waitingRoom) due(now mono.Time) mono.Time {
	if len(r.lines) > 0 {
		return now
	}
	return r.steps.due()
}

// holdsBack reports whether a connection has a line.
func (m *markedKeys) holdsBack(pass *kv.Pass) bool {
	return m != nil && pass.Waits && m.byConnection[pass.Connection] != nil
}

// joinLine puts a request behind those of its connection, and reports whether there are any.
func (m *markedKeys) joinLine(w *waiter) bool {
	if !m.holdsBack(&w.Pass) || w.inLine {
		return false
	}
	ln := m.byConnection[w.Pass.Connection]
	w.cameAt, w.inLine = m.lead.peer.Mark.Seq, true
	ln.waiters = append(ln.waiters, *w)
	return true
}

// marksBlock reports whether the run of a request must be thrown away because of marks. The request takes, keeps or leaves its place in the queue.
func (l *leadership) marksBlock(w *waiter, tx *kv.Txn) bool {
	if l.marks == nil && !tx.Queues() {
		return false
	}
	m := l.needMarks()
	if tx.Refills() && m.putsOff(w) {
		return true
	}
	if m.queue.Note(tx) {
		m.wakeAll()
	}
	if !w.inLine {
		w.cameAt, w.keptUntil = m.lead.peer.Mark.Seq, l.peer.env.Now.Add(tx.Awaits())
	}
	if tx.Awaits() > 0 {
		return w.Pass.Waits && l.peer.env.Now < w.keptUntil
	}
	return tx.Blocked() || tx.PassedMark() != 0 && tx.PassedMark() <= w.cameAt && m.hidesBy(w.cameAt) || tx.ReadsEverything() && m.hidesBy(w.cameAt)
}

// hold keeps a request that is blocked, or refuses it. It reports false if that is first in a line already.
func (m *markedKeys) hold(w waiter, tx *kv.Txn) bool {
	wasWaiting, ln := w.inLine, m.byConnection[w.Pass.Connection]
	switch w.inLine = true; {
	case !wasWaiting && (!w.Pass.Waits || m.lead.peer.env.Waiting >= maxWaiting/2): // The rest is for requests that can end, and may free the keys.
		m.lead.peer.finish(w, kv.Undecided, 0)
	case tx.Awaits() > 0:
		wait, place := tx.Wait()
		m.steps.keep(&keptStep{w, place}, wait)
	case wasWaiting:
		invariant.Check(ln != nil, "a step that has been kept is never blocked")
		ln.obstacle = tx.Obstacle()
		return false
	default:
		if m.byConnection == nil {
			m.byConnection = map[uint32]*line{}
		}
		ln = &line{waiters: []waiter{w}, obstacle: tx.Obstacle()}
		m.lines, m.byConnection[w.Pass.Connection] = append(m.lines, ln), ln
	}
	return true
}

// mostCompared bounds the work of finding the lines that a write may have freed. Beyond it, they wait for a tick.
const mostCompared = 16 << 10

func (r *waitingRoom) noteChanges(changes []table.Entry) {
	if (len(r.lines)+len(r.steps.crowds))*len(changes) > mostCompared {
		return
	}
	r.steps.noteChanges(changes)
	for _, ln := range r.lines {
		if mayFree(changes, ln.obstacle) {
			ln.woken, r.woken = true, true
		}
	}
}

func mayFree(changes []table.Entry, obstacle []byte) bool {
	return len(obstacle) == 0 || slices.ContainsFunc(changes, func(e table.Entry) bool { return bytes.Equal(e.Key, obstacle) })
}

func (r *waitingRoom) wakeAll() {
	r.steps.wakeAll()
	for _, ln := range r.lines {
		ln.woken, r.woken = true, true
	}
}

// putsOff reports whether a request whose run Refills must wait for a burst. One whose time to start is up comes again for the same.
func (m *markedKeys) putsOff(w *waiter) bool {
	switch {
	case w.inLine:
		return w.burst > m.bursts
	case w.Pass.Waits:
		w.cameAt, w.burst = m.lead.peer.Mark.Seq, m.bursts+1
		if m.round.began == 0 {
			m.round = round{began: m.lead.peer.env.Now, horizon: m.lead.expiry.horizon}
		}
		return true
	}
	return w.Pass.Place == 0
}

// resume starts the requests that may no longer have to wait.
func (m *markedKeys) resume() {
	m.resumeLines()
	// A step that is answered may leave its place, and so give another its turn.
	for again := true; again; again = m.departures != m.queue.Departures {
		if m.departures != m.queue.Departures {
			m.departures = m.queue.Departures
			m.steps.wakeAll()
		}
		m.steps.resume(m.lead.peer)
	}
	if m.round.began != 0 && (!m.queue.HasTakers() || m.lead.expiry.horizon != m.round.horizon || m.round.isOverdue(m.lead)) {
		m.bursts, m.round = m.bursts+1, round{}
		m.wakeAll()
		m.resumeLines()
	}
}

func (m *markedKeys) resumeLines() {
	p := m.lead.peer
	if !m.woken {
		return
	}
	m.woken = false
	until := p.env.Clock().Add(unparkTime)
	for _, ln := range m.lines {
		ln.woken = ln.woken && (ln.waiters[0].burst <= m.bursts || p.env.Now >= ln.waiters[0].deadline())
		for ; ln.woken && len(ln.waiters) > 0; ln.waiters = ln.waiters[1:] {
			w := ln.waiters[0]
			connection := w.Pass.Connection
			if p.env.Now >= w.deadline() {
				if w.Pass.Place == 0 { // Any other comes again.
					m.queue.Leave(&w.Pass)
				}
				p.finish(w, kv.Undecided, 0)
			} else if !p.start(w) {
				break
			}
			if ln.waiters[0] = (waiter{}); len(ln.waiters) == 1 {
				delete(m.byConnection, connection)
			}
			ln.woken = p.env.Clock() < until
		}
		ln.woken = false
	}
	m.lines = slices.DeleteFunc(m.lines, func(ln *line) bool { return len(ln.waiters) == 0 })
}

// dismiss answers all that waits and gives back all memory, when the leadership has ended.
func (m *markedKeys) dismiss() {
	if m == nil {
		return
	}
	m.queue.Dismiss()
	m.lead.tickets.Dismiss()
	for s := range m.steps.all {
		m.lead.peer.abandon(s.waiter)
	}
	for _, ln := range m.lines {
		for _, w := range ln.waiters {
			m.lead.peer.abandon(w)
		}
	}
}
