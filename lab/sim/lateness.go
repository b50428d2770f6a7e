package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/lab/history"
)

// This file checks that holds end no later than docs/guarantees.md says.

// A loss is time by which an ensemble's elapsed clock was found to have fallen behind.
type loss struct{ at, amount time.Duration }

// lostBetween returns how much the clock was found to have lost in a stretch of time.
func (t *timekeeping) lostBetween(from, to time.Duration) (sum time.Duration) {
	for _, l := range t.losses {
		if from <= l.at && l.at <= to {
			sum += l.amount
		}
	}
	return sum
}

// A blank is running time that a node's disk does not show, and that it could not work out when it started with a mark.
type blank struct {
	node   *node
	mark   ensemble.Mark
	length time.Duration
	// holders has the other processes that had that mark too, and so need not go by its clock.
	holders []quorum.Boot
}

// saving is how well a node's disk has kept up with it.
type saving struct {
	// As of its last step, at ranAt, the disk had all that it had wanted saved by caughtUpAt.
	ranAt, caughtUpAt, syncBeganAt time.Duration
	oscillator                     elapsed.Oscillator
	// diskSwapped is set if the disk may be one that the logbook has never had, or no longer has.
	diskSwapped bool
	// slept is set from a step that ends a pause until the next sync. The odometer on the disk is from before that pause.
	slept bool
}

func (s *saving) noteStep(n *node) {
	s.slept = s.slept || n.w.now-s.ranAt > time.Second
	switch s.ranAt = n.w.now; {
	case n.inSync || n.jammed:
	case n.needsSync():
		s.syncBeganAt = s.ranAt
	case !s.slept:
		s.caughtUpAt = s.ranAt
	}
}

func (s *saving) noteSync() { s.caughtUpAt, s.slept, s.diskSwapped = s.syncBeganAt, false, false }

// noteBoot excuses nothing if only the process has restarted, on the disk that it had.
func (s *saving) noteBoot(n *node) {
	w := n.w
	for _, l := range w.ledgers {
		if p := n.peer(l.id); p != nil && (s.oscillator != n.clock.name() || s.diskSwapped) {
			// An idle node saves its odometer only once a second.
			b := blank{node: n, mark: p.Mark, length: time.Second + s.ranAt - s.caughtUpAt}
			for _, o := range w.nodes {
				if other := o.peer(l.id); other != nil && !other.Mark.Less(p.Mark) {
					b.holders = append(b.holders, o.bootID)
				}
			}
			l.blanks = append(l.blanks, b)
		}
	}
	*s = saving{ranAt: w.now, caughtUpAt: w.now, syncBeganAt: w.now, oscillator: n.clock.name(), diskSwapped: s.diskSwapped}
}

// checkLoss checks what a change of leader has cost the clock. Every other check excuses that much, however much it is.
func (w *world) checkLoss(leader *node, l *ledger, lost time.Duration) {
	if !l.timed || !leader.peer(l.id).Keys.HasDurations() || leader.peer(l.id).View.Generation != l.generation {
		return
	}
	var unknowable time.Duration
	for _, b := range l.blanks {
		if b.node == leader || !b.mark.Less(l.servedMark) && !slices.Contains(b.holders, leader.bootID) {
			unknowable = max(unknowable, b.length)
		}
	}
	allowed := w.now - l.servedAt + w.lease + unknowable
	w.require(lost <= allowed, "late expiry: the election of %v costs the timers of ensemble %d %v, and may cost %v", leader, l.id, lost, allowed)
}

// noteMarks follows a leader that serves. A mark counts until its removal has been committed.
func (t *timekeeping) noteMarks(now time.Duration, leader *ensemble.Peer) {
	last := len(t.marked) - 1
	switch open := last >= 0 && t.marked[last].To == history.Never; {
	case !open && leader.Keys.HasParts():
		t.marked = append(t.marked, history.Outage{From: now, To: history.Never})
	case open && !leader.Keys.HasParts() && leader.Committed() == leader.Mark:
		t.marked[last].To = now
	}
}

// rules says how long a pool may count a claim whose time is up: for as long as a clock has lost, or keys were marked.
func (m *market) rules() history.Options {
	o := history.Options{Wide: m.Has, AllGuardedFrom: m.guardedFrom}
	for _, l := range m.w.ledgers[1:] {
		o.Late = max(o.Late, longest(0)+l.lost)
		for _, marked := range l.marked {
			o.Outages = append(o.Outages, history.Outage{From: marked.From, To: min(marked.To, m.w.now)})
		}
	}
	return o
}

// checkLateness checks that no request has found a hold or a claim whose time was up.
func (m *market) checkLateness() {
	if m == nil {
		return
	}
	type use struct {
		*history.Op
		*history.Access
	}
	var all []use
	byKey := map[string][]use{}
	for _, op := range m.ops {
		for i := range op.Keys {
			u := use{op, &op.Keys[i]}
			all, byKey[u.Key] = append(all, u), append(byKey[u.Key], u)
		}
	}
	for _, hold := range all {
		if hold.TTL == 0 || hold.Outcome != history.Done || hold.Then != history.Set && hold.Then != history.Claim {
			continue
		}
		l := m.w.ledger(m.w.ensembleOf([]byte(hold.Key)))
		for _, read := range byKey[hold.Key] {
			due := hold.End + longest(hold.TTL) + l.lostBetween(hold.Start, read.End)
			// A request may change the timer, or mark the key, which then lasts until the decision.
			prolongs := func(u use) bool {
				return u.Op != hold.Op && (u.Start <= due && (u.Spans || u.Then != history.Nothing) || u.Then != history.Nothing && u.Value == hold.Value)
			}
			// A backup reads timers as its windows open, since no node can tell when its instant comes.
			start := cmp.Or(m.windows[read.Op], read.Start)
			// A request that names itself may have been given its saved reply.
			if start <= due || !read.Answered() || read.Saw.Shows == 0 || read.Request != "" || slices.ContainsFunc(byKey[hold.Key], prolongs) {
				continue
			}
			m.w.reach("hold of the market read after its time")
			m.w.require(!read.Saw.Present || read.Saw.Value != hold.Value, "late expiry: %v, and %v after its time %v", hold.Op, start-due, read.Op)
		}
	}
}
