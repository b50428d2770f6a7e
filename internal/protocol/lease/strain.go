package lease

import (
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// A node with more work than processors sends and reads its heartbeats late, and an election would only add to the
// work. So silence is judged by what has reached this machine, read or not, and a node whose heartbeats are late sends
// flashes in their place, from a thread that no work holds up (network/beacon).
//
// Such signs of life promise nothing, and renew no lease. They only put off the end of support, which is always safe.

const (
	// latePeriods is for how long signs stand in for a heartbeat. A node that gives no more than that is stalled.
	latePeriods = 4
	// StrainedPeriods replaces that, and other limits of patience, at a node that has been late itself in that time. Its neighbours have
	// the same work, and it could do no better than they.
	StrainedPeriods = 16
)

// FlashAfter returns for how long the table must have gone without a Tick for a flash to be due.
func FlashAfter(period time.Duration) time.Duration { return period / beatsPerPeriod * 5 / 4 }

// Silence returns how long ago this machine last got a heartbeat from a node, and a flash, whether or not those have been read.
type Silence func(from quorum.NodeID) (heartbeat, flash time.Duration)

// NoteRead says that something has been read from a node's connection for heartbeats. Silence cannot tell
// a stale heartbeat or an urgent message from a new heartbeat, so either would otherwise seem to lie unread.
func (t *Table) NoteRead(now mono.Time, from quorum.NodeID) {
	if l := t.byID[from]; l != nil {
		l.readAt = now
	}
}

// Sense looks for signs of the neighbours that are late. It must come before each Tick. flashes is how many this
// node has sent since the last.
func (t *Table) Sense(now mono.Time, flashes int, silence Silence) {
	late := 2 * t.interval()
	// A pause of the whole process leaves heartbeats unread too, and may be followed by one flash. That is no strain.
	strained, punctual := flashes > 1, now >= t.beatAt && now < t.beatAt.Add(t.interval())
	t.noteStops(now, flashes)
	patience := latePeriods * t.period
	if t.strained || t.starved {
		patience = StrainedPeriods * t.period
	}
	unread := 0
	for _, l := range t.links {
		if l.heardAt == 0 || now.Sub(l.heardAt) < late || now.Sub(l.heardAt) > patience {
			continue
		}
		heartbeat, flash := silence(l.id)
		// One such heartbeat may have only just come, from a neighbour that has paused.
		if read := max(l.heardAt, l.readAt); punctual && now.Add(-heartbeat).Sub(read) >= late {
			unread++
			strained, l.unreadAt = strained || unread > 1 || l.unreadAt > read, now
		}
		// The kernel's times are coarse, so the last heartbeat itself may seem a little later than it was.
		sign := now.Add(-min(heartbeat, flash))
		if t.starved {
			sign = max(sign, min(now, l.heardAt.Add(latePeriods*t.period)))
		}
		if sign.Sub(l.heardAt) < t.interval()/2 {
			continue
		}
		l.signAt = min(sign, l.heardAt.Add(patience-t.period))
		if l.belief.Supported && l.askedAt == l.heardAt {
			l.supportUntil = max(l.supportUntil, l.signAt.Add(usualTermBeats*t.interval()))
		}
	}
	if strained {
		t.strainedUntil = now.Add(latePeriods * t.period)
	}
	if t.strained != (now < t.strainedUntil) {
		t.strained, t.changed = !t.strained, true
	}
}

// noteStops finds out whether this node's whole process has lately been stopped for a term more than once, as under a quota of
// CPU. Its neighbours probably are too, and then send no flashes either. So for a few periods their silence is itself taken for a sign.
func (t *Table) noteStops(now mono.Time, flashes int) {
	if t.sensedAt != 0 && flashes <= 1 && now.Sub(t.sensedAt) >= usualTermBeats*t.interval() {
		if t.stoppedAt != 0 && t.sensedAt.Sub(t.stoppedAt) < latePeriods*t.period || now < t.starvedUntil {
			t.starvedUntil = now.Add(StrainedPeriods * t.period)
		}
		t.stoppedAt = now
	}
	t.sensedAt = now
	if t.starved != (now < t.starvedUntil) {
		t.starved, t.changed = !t.starved, true
	}
}

// Strained reports whether this node's own work has lately made its heartbeats late.
func (s *Snapshot) Strained() bool { return s.strained }

// Strained is Snapshot.Strained, and also true of a node that is stopped again and again. Such a node is patient with others,
// but not with a Core or a disk of its own that is stuck.
func (v *View) Strained() bool { return v.seen.strained || v.seen.starved }

// Patience returns a number of periods, or StrainedPeriods if this node is strained.
func (v *View) Patience(periods time.Duration) time.Duration {
	if v.seen.strained {
		periods = StrainedPeriods
	}
	return periods * v.period
}
