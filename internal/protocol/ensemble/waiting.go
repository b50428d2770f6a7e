package ensemble

import (
	"bytes"
	"slices"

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
}

// A line is one connection's requests, of which the first has met a mark.
type line struct {
	waiters []waiter
	// obstacle is the key that has the mark, or nil if the request waits for all that were there when it came.
	obstacle []byte
	woken    bool
}

func (r *waitingRoom) isEmpty() bool { return len(r.lines) == 0 }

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
	if m.queue.Note(tx) {
		m.wakeAll()
	}
	if !w.inLine {
		w.cameAt = m.lead.peer.Mark.Seq
	}
	return tx.Blocked() || tx.PassedMark() != 0 && tx.PassedMark() <= w.cameAt && m.hidesBy(w.cameAt) || tx.ReadsEverything() && m.hidesBy(w.cameAt)
}

// hold refuses a request that is blocked, or starts a line with it. It reports false if that is first in a line already.
func (m *markedKeys) hold(w waiter, obstacle []byte) bool {
	switch {
	case w.inLine:
		m.byConnection[w.Pass.Connection].obstacle = obstacle
	case w.Pass.Waits && m.lead.peer.env.Waiting < maxWaiting/2: // The rest is for requests that can end, and may free the keys.
		if m.byConnection == nil {
			m.byConnection = map[uint32]*line{}
		}
		ln := &line{waiters: []waiter{w}, obstacle: obstacle}
		ln.waiters[0].inLine = true
		m.lines, m.byConnection[w.Pass.Connection] = append(m.lines, ln), ln
	default:
		m.lead.peer.finish(w, kv.Undecided, 0)
	}
	return !w.inLine
}

// mostCompared bounds the work of finding the lines that a write may have freed. Beyond it, they wait for a tick.
const mostCompared = 16 << 10

func (r *waitingRoom) noteChanges(changes []table.Entry) {
	if len(r.lines)*len(changes) > mostCompared {
		return
	}
	for _, ln := range r.lines {
		if ln.obstacle == nil || slices.ContainsFunc(changes, func(e table.Entry) bool { return bytes.Equal(e.Key, ln.obstacle) }) {
			ln.woken, r.woken = true, true
		}
	}
}

func (r *waitingRoom) wakeAll() {
	for _, ln := range r.lines {
		ln.woken, r.woken = true, true
	}
}

// resume starts the requests that may no longer have to wait.
func (m *markedKeys) resume() {
	p := m.lead.peer
	if !m.woken {
		return
	}
	m.woken = false
	until := p.env.Clock().Add(unparkTime)
	for _, ln := range m.lines {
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
	for _, ln := range m.lines {
		for _, w := range ln.waiters {
			m.lead.peer.abandon(w)
		}
	}
}
