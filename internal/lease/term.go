package lease

import (
	"time"

	"github.com/brightgate/tutti/internal/mono"
)

// A term is how long one heartbeat wins support for. A dead leader is replaced when its last term
// ends, so short terms make failovers quick; but they also take hiccups for deaths. So the node that
// gives support chooses each term, from about half a period while heartbeats are punctual to a whole one
// when they have not been. Its echo says what it chose, so any choice up to a period is safe.

const (
	// hiccupMargin is how many times as long as the worst recent hiccup a term is.
	hiccupMargin = 3
	// A hiccup is remembered for hiccupPeriods or, if the shortest term would have taken it for a
	// death, for falseAlarmPeriods. So where needless elections would be common, terms stay long.
	hiccupPeriods     = 64
	falseAlarmPeriods = 1024
)

// patience is a longer term that is given for a while. Its usual cause is a hiccup: a heartbeat that
// came late, from a node that turned out to be alive.
type patience struct {
	term  time.Duration
	until mono.Time
}

func (p patience) termAt(now mono.Time) time.Duration {
	if now >= p.until {
		return 0
	}
	return p.term
}

// raise keeps whichever has the longer term, and of equal ones that which lasts longer.
func (p *patience) raise(other patience, now mono.Time) {
	switch term := other.termAt(now); {
	case term > p.termAt(now):
		*p = other
	case term == p.term:
		p.until = max(p.until, other.until)
	}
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
func (t *Table) shortestTerm(brisk bool) time.Duration {
	return t.intervalAfter(brisk) + 3*t.interval()
}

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
	term := min(hiccupMargin*late, t.period)
	// No term would have sat out a gap of a whole period. That was an outage, and says nothing of the next.
	if term <= t.shortestTerm(b.Brisk) || gap >= t.period {
		return late
	}
	memory := hiccupPeriods * t.period
	if gap >= t.shortestTerm(l.last.Brisk) {
		memory = falseAlarmPeriods * t.period
	}
	t.growPatient(l, patience{term, now.Add(memory)}, now)
	return late
}

// growPatient follows a hiccup on a link. One neighbour's hiccups are its own affair, but when two
// have had them, anybody may be next.
func (t *Table) growPatient(l *link, p patience, now mono.Time) {
	l.patience.raise(p, now)
	for _, other := range t.links {
		if other != l {
			t.patience.raise(patience{min(p.term, other.patience.term), min(p.until, other.patience.until)}, now)
		}
	}
	t.prolong(now, t.patience.termAt(now), mono.Never)
}

// UsualTerm returns the term of a near neighbour that has had no hiccups of its own.
func (t *Table) UsualTerm(now mono.Time) time.Duration {
	return max(t.shortestTerm(t.brisk), t.patience.termAt(now))
}

// termFor chooses the term that a heartbeat wins.
func (t *Table) termFor(l *link, b Beat, now mono.Time) time.Duration {
	if b.Echo.Boot != t.boot {
		return t.period
	}
	// The sender will rely on this node's echo when that is about as old as its own echo is now, and
	// until the next arrives. One further interval is slack. This is what lengthens terms on a long link.
	echoAge := min(now.Sub(b.Echo.Sent), t.period)
	forDistance := (echoAge + t.intervalAfter(t.brisk) + t.interval()) * driftDivisor / (driftDivisor - 1)
	// Delays vary, so the worst of the last few counts; but not those that were this node's own doing.
	if now.Sub(t.deafAt) > t.interval() {
		l.distance.raise(patience{forDistance, now.Add(2 * t.period)}, now)
	}
	forDistance = max(forDistance, l.distance.termAt(now))
	term := max(t.shortestTerm(b.Brisk), forDistance, l.patience.termAt(now), t.patience.termAt(now))
	return min(term, t.period)
}

// Advance must be called before anything is asked of the table at a later time than before. A node
// that hears nobody at all is more likely to have been paused or cut off than to have outlived all its
// neighbours, so it prolongs its support, to at most a period after each one's last request.
func (t *Table) Advance(now mono.Time) {
	before := t.now
	t.now = now
	if now.Sub(t.heardAt) < t.interval()*5/4 {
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
