package sim

import (
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/ensemble"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/protocol/wallclock"
	"github.com/brightgate/tutti/lab/history"
)

// This file has the timers that clients set, and holds the elapsed clocks against true time.

// timerKind is how a hold says when it ends.
type timerKind uint8

const (
	duration timerKind = iota
	date
	// oldTimer is what the disks of earlier releases hold.
	oldTimer
)

// timekeeping is what the checkers know of one ensemble's elapsed clock.
type timekeeping struct {
	// ends has the true time at which each duration that has been stamped is up.
	ends map[table.Timer]time.Duration
	// lag is true time less the reading of the last leader to serve, in epoch.
	// Its oscillator had then stood still for stood.
	epoch      quorum.Epoch
	lag, stood time.Duration
	// lost is all the time that changes of leader, and their suspends, have cost the clock.
	lost   time.Duration
	losses []loss
	// blanks has those of the nodes that have started since epoch did.
	blanks []blank
	// marked has the times in which some key had a mark, and so could not end. The last may be open.
	marked []history.Outage
	// servedAt is when that leader last served, in generation, with servedMark committed. Timed is set if it then had durations.
	servedAt   time.Duration
	servedMark ensemble.Mark
	generation uint32
	timed      bool
}

// clockCopy is what a peer's clock was last checked with.
type clockCopy struct {
	mark  ensemble.Mark
	clock elapsed.Clock
	boot  quorum.Boot
}

func microseconds[T ~int64](n T) time.Duration { return time.Duration(n) * time.Microsecond }

// elapsed returns the reading of a peer's elapsed clock.
func (n *node) elapsed(id quorum.EnsembleID) time.Duration {
	return microseconds(n.peer(id).Clock.At(n.core.Odometer.At(n.clock.oscillator())))
}

// stamp returns the timer of a request that is running.
func (r *request) stamp(tx *kv.Txn) table.Timer {
	w := r.node.w
	switch end := w.timeOfDay() + table.Wall(r.ttl.Microseconds()); {
	case r.ttl == 0:
		return 0
	case r.timer == date:
		return table.Date(end)
	case r.timer == oldTimer:
		return table.Timer(end)
	}
	l, timer := w.ledger(r.ensemble), tx.After(r.ttl.Microseconds())
	if l.ends == nil {
		l.ends = map[table.Timer]time.Duration{}
	}
	if _, stamped := l.ends[timer]; !stamped {
		l.ends[timer] = w.now + r.ttl.Truncate(time.Microsecond)
	}
	return timer
}

// checkElapsed checks that no duration would end early if this peer were elected now.
func (w *world) checkElapsed(n *node, l *ledger) {
	p, known := n.peer(l.id), &n.peers[l.id+1]
	now := clockCopy{p.Mark, p.Clock, n.bootID}
	if now == known.clock || !p.Mark.NamesState() || !p.Keys.HasDurations() {
		return
	}
	known.clock = now
	for key := range w.keys {
		e, _ := p.Keys.Get(keyName(key))
		if end, stamped := l.ends[e.Expiry]; stamped {
			early := end - w.now - (microseconds(e.Expiry.Due().Elapsed) - n.elapsed(l.id))
			w.require(early <= 0, "early expiry: by the clock of %v, the hold on key %d of ensemble %d ends %v too soon", n, key, l.id, early)
		}
	}
}

// noteLag follows the clock of a leader that serves.
func (w *world) noteLag(leader *node, l *ledger) {
	epoch, lag := leader.peer(l.id).Mark.Epoch, w.now-leader.elapsed(l.id)
	lost := leader.clock.stood() - l.stood
	if epoch != l.epoch {
		lost = max(lag-l.lag, 0)
		w.checkLoss(leader, l, lost)
		l.blanks = nil
	}
	l.noteMarks(w.now, leader.peer(l.id))
	if lost != 0 {
		l.lost, l.losses = l.lost+lost, append(l.losses, loss{w.now, lost})
	}
	l.servedAt, l.generation, l.timed = w.now, leader.peer(l.id).View.Generation, leader.peer(l.id).Keys.HasDurations()
	l.epoch, l.lag, l.stood, l.servedMark = epoch, lag, leader.clock.stood(), leader.peer(l.id).Committed()
}

// longest returns how long a duration lasts on the slowest oscillator, if the leader stays.
func longest(ttl time.Duration) time.Duration {
	return ttl + 2*ttl/(mono.DriftDivisor-2) + 3*microseconds(elapsed.Grain)
}

// span returns when a hold may first be found ended, and when a request must find it so.
func (w *world) span(hold, r *request) (soonest, latest time.Duration) {
	end := hold.ranAt + hold.ttl.Truncate(time.Microsecond)
	switch {
	case hold.timer == duration:
		return end, hold.ranAt + longest(hold.ttl) + r.clockLost - hold.clockLost
	case w.wildClocks:
		return 0, w.now
	case hold.timer == oldTimer:
		end += microseconds(table.SkewAllowance)
	}
	const rounding = 5 * time.Microsecond
	return end - wallclock.MaxError - rounding, end + wallclock.MaxError + rounding
}
