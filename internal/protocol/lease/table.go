// Package lease keeps the heartbeats between a node and its neighbours, on which the
// leases of all its ensembles rest.
//
// A node that receives a heartbeat supports the sender for a term on its own clock: at
// most one period, and usually five eighths of it (term.go).
// The sender counts that support from when it sent the heartbeat, less a margin for drift,
// so it always stops counting first. Package ensemble ties support to ensembles: a peer
// promises nobody else while it supports the leader that it last acknowledged.
//
// The same heartbeats say who is alive and fit to lead.
package lease

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/room"
)

const (
	// beatsPerPeriod sets the slack: an echo can be two heartbeats old when it is relied
	// on, so a node can stall for 0.9 of a term, less a quarter of a period, before its leases lapse.
	beatsPerPeriod = 8
	// driftDivisor gives up a tenth of each term, so two clocks may differ that much in rate.
	driftDivisor = 10
)

// Neighbour is what a node believes about another. Nothing in it is relied on for safety.
type Neighbour struct {
	// Up means that heartbeats pass both ways and that its disk works.
	Up bool
	// Fit, Aside and Room are from its Health, and zero unless it is Up.
	Fit, Aside bool
	Room       room.Level
	// Supported means that this node supports it.
	Supported bool
	// Overdue means that it is Up, but has been silent until its term ran out. It may well be dead,
	// so it is not Fit, and nobody waits for it.
	Overdue bool
	Boot    quorum.Boot
	// Grant is its current support for this node, or nil.
	Grant *Grant
}

// Responsive reports whether an answer can be expected from it soon.
func (n Neighbour) Responsive() bool { return n.Up && !n.Overdue }

type link struct {
	id     quorum.NodeID
	wanted bool // by this node; otherwise the link lasts while the other side wants it
	owed   bool // a heartbeat is due at once
	since  mono.Time

	last    Beat
	heardAt mono.Time

	// Support lasts at least for the term that echo names, and at most for a period, from askedAt.
	askedAt                         mono.Time
	supportUntil                    mono.Time
	echo                            Echo
	forStalls, forDistance, forLoss longTerm
	grants                          grants

	belief   Neighbour
	fitSince mono.Time
}

// Table is one node's side of all its heartbeats.
type Table struct {
	boot    quorum.Boot
	period  time.Duration
	started mono.Time

	links   []*link
	byID    map[quorum.NodeID]*link
	count   uint64 // of generations given out; one counter, so a dropped link cannot repeat one
	health  Health
	beatAt  mono.Time
	due     mono.Time
	changed bool

	// now is the time of the last Advance, and heardAt when any neighbour was last heard.
	now, heardAt mono.Time
	// resumedAt is when it last found that it had heard nobody for a while, as after a pause of its own.
	resumedAt mono.Time
}

// New returns the table of a node that has just started.
func New(boot quorum.Boot, period time.Duration, now mono.Time) *Table {
	return &Table{boot: boot, period: period, started: now, byID: map[quorum.NodeID]*link{}}
}

// Period returns the longest that one heartbeat wins support for.
func (t *Table) Period() time.Duration { return t.period }

// QuietUntil returns when support given before this boot has certainly run out. Until then
// the node must promise nobody, since it cannot know to whom it was bound.
func (t *Table) QuietUntil() mono.Time { return t.started.Add(t.period) }

// Want sets the nodes with which this one needs heartbeats.
func (t *Table) Want(now mono.Time, ids []quorum.NodeID) {
	for _, l := range t.links {
		l.wanted = false
	}
	for _, id := range ids {
		t.link(now, id).wanted = true
	}
}

// Receive handles a heartbeat.
func (t *Table) Receive(now mono.Time, from quorum.NodeID, b Beat) {
	l := t.link(now, from)
	if b.Boot == l.last.Boot && b.Sent <= l.last.Sent {
		return
	}
	if !t.hears(l, now) || b.Boot != l.last.Boot {
		t.owe(l)
	}
	t.timeBeat(l, b, now)
	l.last = b
	l.heardAt, t.heardAt = now, now

	if l.deservesSupport(b, now) {
		if now >= l.supportUntil {
			t.count++
			l.echo.Count = t.count
			t.owe(l)
		}
		l.echo.Term = t.termFor(l, b)
		l.askedAt = now
		// An earlier, longer term has been promised, and stands.
		l.supportUntil = max(l.supportUntil, now.Add(l.echo.Term))
		l.echo.Boot, l.echo.Sent = b.Boot, b.Sent
	}
	if b.Echo.Boot == t.boot && b.Echo.Sent <= now {
		g := l.grants.of(Generation{b.Boot, b.Echo.Count})
		term := min(b.Echo.Term, t.period)
		g.until.Store(int64(max(g.End(), b.Echo.Sent.Add(term-term/driftDivisor))))
	}
	t.observe(l, now)
}

// deservesSupport reports whether a heartbeat wins support. Withholding it is always safe, and
// frees this node's peers from the sender's leaders within a term.
func (l *link) deservesSupport(b Beat, now mono.Time) bool {
	asks := b.Hears && !b.Health.Stalled && !b.Health.Resigning
	// A generation is for one boot. Otherwise a restarted node would keep its old followers bound.
	otherBootHasIt := b.Boot != l.echo.Boot && now < l.supportUntil
	return asks && !otherBootHasIt
}

// Tick sends the heartbeats that are due, and notices silences.
func (t *Table) Tick(now mono.Time, health Health, send func(quorum.NodeID, Beat)) {
	all := now >= t.beatAt || health != t.health
	if all {
		t.health = health
		t.beatAt = now.Add(t.interval())
	}
	due := t.beatAt
	t.links = slices.DeleteFunc(t.links, func(l *link) bool {
		t.observe(l, now)
		if !l.wanted && now >= l.heardAt.Add(t.period) {
			delete(t.byID, l.id)
			return true
		}
		if (all || l.owed) && (l.wanted || l.last.Wants) {
			send(l.id, Beat{Boot: t.boot, Sent: now, Health: health,
				Wants: l.wanted, Hears: t.hears(l, now), Echo: l.echo})
		}
		l.owed = false
		if l.supportUntil > now {
			due = min(due, l.supportUntil)
		}
		return false
	})
	t.due = due
}

// Due returns when Tick must next be called.
func (t *Table) Due() mono.Time { return t.due }

// Changed reports whether any Neighbour has changed since the last call.
func (t *Table) Changed() bool {
	changed := t.changed
	t.changed = false
	return changed
}

// Supports reports whether this node supports another.
func (t *Table) Supports(id quorum.NodeID, now mono.Time) bool {
	l := t.byID[id]
	return l != nil && now < l.supportUntil
}

// Unsupported returns how long ago this node's support for another ran out, or zero if it has
// not, or there never was any.
func (t *Table) Unsupported(id quorum.NodeID, now mono.Time) time.Duration {
	if l := t.byID[id]; l != nil && l.supportUntil != 0 {
		return max(0, now.Sub(l.supportUntil))
	}
	return 0
}

// Count returns the count of this node's generation for another, to go in acknowledgements.
// It may have lapsed; then the other node's Grant has too, and is never renewed.
func (t *Table) Count(id quorum.NodeID) uint64 {
	if l := t.byID[id]; l != nil {
		return l.echo.Count
	}
	return 0
}

// Grant returns the support that a follower named in an acknowledgement, or nil.
func (t *Table) Grant(id quorum.NodeID, generation Generation) *Grant {
	if l := t.byID[id]; l != nil && generation.Count != 0 {
		return l.grants.of(generation)
	}
	return nil
}

// Neighbour returns what is believed of another node.
func (t *Table) Neighbour(id quorum.NodeID) Neighbour {
	if l := t.byID[id]; l != nil {
		return l.belief
	}
	return Neighbour{}
}

// FitSince returns when a neighbour last became fit, or mono.Never if it is not.
func (t *Table) FitSince(id quorum.NodeID) mono.Time {
	if l := t.byID[id]; l != nil && l.belief.Fit {
		return l.fitSince
	}
	return mono.Never
}

// Neighbours returns the wanted nodes that are up, and those that have not been up for
// a whole period.
func (t *Table) Neighbours(now mono.Time) (up, silent quorum.List) {
	for _, l := range t.links {
		switch {
		case !l.wanted:
		case l.belief.Up:
			up = append(up, l.id)
		case now >= l.since.Add(t.period):
			silent = append(silent, l.id)
		}
	}
	return up, silent
}

func (t *Table) link(now mono.Time, id quorum.NodeID) *link {
	l := t.byID[id]
	if l == nil {
		l = &link{id: id, since: now}
		t.links, t.byID[id] = append(t.links, l), l
		t.owe(l)
	}
	return l
}

func (t *Table) owe(l *link) { l.owed, t.due = true, 0 }

func (t *Table) hears(l *link, now mono.Time) bool {
	return l.heardAt != 0 && now < l.heardAt.Add(t.period)
}

func (t *Table) observe(l *link, now mono.Time) {
	up := t.hears(l, now) && l.last.Hears && !l.last.Health.Stalled
	overdue := up && now >= l.supportUntil && l.askedAt == l.heardAt
	belief := Neighbour{Up: up, Overdue: overdue, Fit: up && !overdue && l.last.Health.Fit,
		Aside: up && l.last.Health.Aside, Supported: now < l.supportUntil, Boot: l.last.Boot, Grant: l.grants.current(now)}
	if up {
		belief.Room = l.last.Health.Room
	}
	if belief == l.belief {
		return
	}
	if belief.Fit && (!l.belief.Fit || belief.Boot != l.belief.Boot) {
		l.fitSince = now
	}
	l.belief, t.changed, t.due = belief, true, 0
}
