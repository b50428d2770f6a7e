package lease

import (
	"time"

	"github.com/brightgate/tutti/internal/mono"
)

// A term is how long one heartbeat wins support for. A dead leader is replaced when its last term
// ends, so short terms make failovers quick; but they also take hiccups for deaths. The node that
// gives support chooses each term. Its echo says what it chose, so any choice up to a period is safe.

// usualTermBeats is the term on a sound link, in intervals. It sits out three missed heartbeats,
// and nearly a fourth.
const usualTermBeats = 5

// interval is the time between two heartbeats.
func (t *Table) interval() time.Duration { return t.period / beatsPerPeriod }

// longTerm is what a link's slowest round trip of late calls for.
type longTerm struct {
	term  time.Duration
	until mono.Time
}

// timeEcho learns from a heartbeat, which is about to replace the link's last one, how long a term its
// sender needs. It will rely on this node's echo when that is about as old as its own echo is now, and
// until the next arrives.
func (t *Table) timeEcho(l *link, b Beat, now mono.Time) {
	if b.Echo.Boot != t.boot || b.Echo.Sent == l.last.Echo.Sent {
		return
	}
	age := min(now.Sub(b.Echo.Sent), t.period)
	needed := (age + t.interval()) * driftDivisor / (driftDivisor - 1)
	// Delays vary, so the worst counts for a while.
	if needed >= l.long.term || now >= l.long.until {
		l.long = longTerm{needed, now.Add(2 * t.period)}
	}
}

// termFor chooses the term that a heartbeat wins: the usual one, or as much more as the sender needs
// to keep its leases over a slow link.
func (t *Table) termFor(l *link, b Beat) time.Duration {
	if b.Echo.Boot != t.boot {
		return t.period // No round trip has been timed yet.
	}
	return min(max(l.long.term, usualTermBeats*t.interval()), t.period)
}

// Advance must be called before anything is asked of the table at a later time than before. A node
// that hears nobody at all is more likely to have been paused or cut off than to have outlived all its
// neighbours, so it prolongs its support, to at most a period after each one's last request.
func (t *Table) Advance(now mono.Time) {
	seenAt := t.now
	t.now = now
	grace := 2 * t.interval()
	if now.Sub(t.heardAt) < grace {
		return
	}
	for _, l := range t.links {
		// Support that had ended when the table was last consulted stays so. This node's peers may have
		// promised another leader since, so that needs a new generation (F5).
		if seenAt < l.supportUntil {
			l.supportUntil = max(l.supportUntil, min(l.askedAt.Add(t.period), now.Add(grace)))
		}
	}
}
