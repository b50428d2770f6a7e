package lease

import (
	"time"

	"github.com/brightgate/tutti/internal/mono"
	"github.com/brightgate/tutti/internal/quorum"
)

// A term is how long one heartbeat wins support for. A dead leader is replaced when its last term
// ends, so short terms make failovers quick; but they also take hiccups for deaths. So the node that
// gives support chooses each term, from about half a period while heartbeats are punctual to a whole one
// when they have not been. Its echo says what it chose, so any choice up to a period is safe.

const (
	// hiccupMargin is how many times as long as the worst recent hiccup a term is.
	hiccupMargin = 3
	// hiccupPeriods is how long a hiccup is remembered.
	hiccupPeriods = 64
)

// hiccup is a heartbeat that came late, from a node that turned out to be alive.
type hiccup struct {
	from quorum.NodeID
	// term is long enough to sit out another like it, and is given until the hiccup is forgotten.
	term     time.Duration
	forgetAt mono.Time
}

func (h hiccup) termAt(now mono.Time) time.Duration {
	if now >= h.forgetAt {
		return 0
	}
	return h.term
}

// interval is the time between two heartbeats.
func (t *Table) interval() time.Duration { return t.period / beatsPerPeriod }

// intervalAfter is the time from a heartbeat to its sender's next.
func (t *Table) intervalAfter(brisk bool) time.Duration {
	if brisk {
		return t.interval() / 2
	}
	return t.interval()
}

// shortestTerm ends when the next heartbeat is three intervals late.
func (t *Table) shortestTerm(b Beat) time.Duration { return t.intervalAfter(b.Brisk) + 3*t.interval() }

// SetBusy says whether the node is at work. If so it sends heartbeats twice as often, which costs
// little beside its other messages, and lets terms be shorter for the same tolerance of hiccups.
func (t *Table) SetBusy(busy bool) { t.busy = busy }

// noteLateness learns from a heartbeat that is about to replace the link's last one, and returns how late it is.
func (t *Table) noteLateness(l *link, b Beat, now mono.Time) time.Duration {
	if b.Boot != l.last.Boot {
		return 0
	}
	gap := b.Sent.Sub(l.last.Sent)
	if t.deafAt < l.heardAt {
		// This node was listening throughout, so any further delay was the network's.
		gap = max(gap, now.Sub(l.heardAt))
	}
	late := gap - t.intervalAfter(l.last.Brisk)
	h := hiccup{from: l.id, term: min(hiccupMargin*late, t.period), forgetAt: now.Add(hiccupPeriods * t.period)}
	// No term would have sat out a gap of a whole period. That was an outage, and says nothing of the next.
	if h.term <= t.shortestTerm(b) || gap >= t.period {
		return late
	}
	if h.term >= l.hiccup.termAt(now) {
		l.hiccup = h
	}
	// One neighbour's hiccups are its own affair. When two have had them, anybody may be next.
	if t.lastHiccup.from != l.id {
		shared := min(h.term, t.lastHiccup.termAt(now))
		if shared >= t.sharedHiccup.termAt(now) {
			t.sharedHiccup = hiccup{term: shared, forgetAt: h.forgetAt}
			t.prolong(now, shared, mono.Never)
		}
	}
	t.lastHiccup = l.hiccup
	return late
}

// termFor chooses the term that a heartbeat wins.
func (t *Table) termFor(l *link, b Beat, now mono.Time) time.Duration {
	if b.Echo.Boot != t.boot {
		return t.period
	}
	// The sender will rely on this node's echo when that is about as old as its own echo is now, and
	// for an interval more. One further interval is slack. This is what lengthens terms on a long link.
	echoAge := min(now.Sub(b.Echo.Sent), t.period)
	forDistance := (echoAge + 2*t.interval()) * driftDivisor / (driftDivisor - 1)
	term := max(t.shortestTerm(b), forDistance, l.hiccup.termAt(now), t.sharedHiccup.termAt(now))
	return min(term, t.period)
}

// Advance must be called before anything is asked of the table at a later time than before. A node
// that hears nobody at all is more likely to have been paused or cut off than to have outlived all its
// neighbours, so it prolongs its support, to at most a period after each one's last request.
func (t *Table) Advance(now mono.Time) {
	before := t.now
	t.now = now
	if now.Sub(t.heardAt) < 2*t.interval() {
		return
	}
	t.deafAt = now
	t.prolong(before, t.period, now.Add(2*t.interval()))
}

// prolong makes all support last for the given term, or until limit if that is sooner. It leaves out
// what had ended when the table was last consulted, at seenAt: this node's peers may have promised
// another leader since, so that needs a new generation (F5).
func (t *Table) prolong(seenAt mono.Time, term time.Duration, limit mono.Time) {
	for _, l := range t.links {
		if seenAt < l.supportUntil {
			l.supportUntil = max(l.supportUntil, min(l.askedAt.Add(term), limit))
		}
	}
}
