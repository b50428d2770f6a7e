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

// Neighbour is what a node believes about another. Safety rests only on Supported and Count.
type Neighbour struct {
	// Up means that heartbeats pass both ways and that its disk works.
	Up bool
	// Fit, Aside and Room are from its Health, and zero unless it is Up.
	Fit, Aside bool
	Room       room.Level
	// Supported means that this node supports it, and Count is that of the present or the last generation.
	Supported bool
	Count     uint64
	// Fading means that it is Supported, but only for one more interval unless it is heard.
	Fading bool
	// Overdue means that it is Up, but has been silent until its term ran out. It may well be dead,
	// so it is not Fit, and nobody waits for it.
	Overdue bool
	// Strained means that it is Up, and that its own work has lately made its heartbeats late.
	Strained bool
	Boot     quorum.Boot
	// Grant is its current support for this node, or nil.
	Grant *Grant
}

// Responsive reports whether an answer can be expected from it soon.
func (n Neighbour) Responsive() bool { return n.Up && !n.Overdue }

type link struct {
	believed
	owed bool // a heartbeat is due at once

	last Beat
	// rewound is set if a long silence has ended in an earlier heartbeat than last. Its signs of life are from the past too.
	rewound bool
	// heardAt is when last was read, and signAt when there was any later sign of life.
	heardAt, signAt mono.Time
	// readAt is the time of the last NoteRead, and unreadAt that of the last Sense to find a heartbeat unread.
	readAt, unreadAt mono.Time

	// Support lasts at least for the term that echo names, and at most for a period, from askedAt.
	askedAt                         mono.Time
	supportUntil                    mono.Time
	echo                            Echo
	forStalls, forDistance, forLoss longTerm
}

// Table is one node's side of all its heartbeats. Calls must not overlap, and their times must not go back.
type Table struct {
	boot   quorum.Boot
	period time.Duration

	links  []*link
	byID   map[quorum.NodeID]*link
	count  uint64 // of generations given out; one counter, so a dropped link cannot repeat one
	health Health
	beatAt mono.Time
	due    mono.Time
	// changed is set while snapshot is out of date.
	changed  bool
	snapshot *Snapshot

	// heardAt is when any neighbour was last heard.
	heardAt mono.Time
	// resumedAt is when it last found that it had heard nobody for a while, as after a pause of its own.
	resumedAt mono.Time
	// strained is set if the last Sense came before strainedUntil.
	strained      bool
	strainedUntil mono.Time
	// sensedAt is the time of the last Sense, and stoppedAt the last time that it came a whole term after the one before.
	sensedAt, stoppedAt mono.Time
	// starvedUntil is how long this node counts as one that is stopped again and again.
	starvedUntil mono.Time
	starved      bool
}

// New returns the table of a node that has just started.
func New(boot quorum.Boot, period time.Duration) *Table {
	return &Table{boot: boot, period: period, byID: map[quorum.NodeID]*link{}, snapshot: new(Snapshot)}
}

// Want sets the nodes with which this one needs heartbeats.
func (t *Table) Want(now mono.Time, ids []quorum.NodeID) {
	wanted := make(map[*link]bool, len(ids))
	for _, id := range ids {
		wanted[t.link(now, id)] = true
	}
	for _, l := range t.links {
		t.changed = t.changed || l.wanted != wanted[l]
		l.wanted = wanted[l]
	}
}

// Receive handles a heartbeat.
func (t *Table) Receive(now mono.Time, from quorum.NodeID, b Beat) {
	t.prolong(now)
	l := t.link(now, from)
	if b.Boot == l.last.Boot && b.Sent <= l.last.Sent {
		l.rewound = l.rewound || now >= l.heardAt.Add(t.period)
		t.observe(l, now)
		return
	}
	if !t.hears(l, now) || b.Boot != l.last.Boot {
		t.owe(l)
	}
	t.timeBeat(l, b, now)
	l.last, l.rewound = b, false
	l.heardAt, t.heardAt = now, now

	if l.deservesSupport(b, now) {
		// Support that nobody has seen end goes on unbroken, however late this heartbeat is read.
		if !l.belief.Supported || b.Boot != l.echo.Boot {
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

// Tick sends the heartbeats that are due, and notices silences. It reports whether that was a round, to all neighbours.
func (t *Table) Tick(now mono.Time, health Health, send func(quorum.NodeID, Beat)) (all bool) {
	t.prolong(now)
	all = now >= t.beatAt || health != t.health
	if all {
		t.health = health
		t.beatAt = now.Add(t.interval())
	}
	due := t.beatAt
	t.links = slices.DeleteFunc(t.links, func(l *link) bool {
		t.observe(l, now)
		if !l.wanted && !t.hears(l, now) {
			delete(t.byID, l.id)
			t.changed = true
			return true
		}
		if (all || l.owed) && (l.wanted || l.last.Wants) {
			send(l.id, Beat{Boot: t.boot, Sent: now, Health: health, Strained: t.strained || t.starved,
				Wants: l.wanted, Hears: t.hears(l, now), Echo: l.echo})
		}
		l.owed = false
		if fadesAt := t.fadesAt(l); fadesAt > now {
			due = min(due, fadesAt)
		} else if l.supportUntil > now {
			due = min(due, l.supportUntil)
		}
		return false
	})
	t.due = due
	return all
}

// Due returns when Tick must next be called.
func (t *Table) Due() mono.Time { return t.due }

// Snapshot returns what the table believes. It is the same one until that changes.
func (t *Table) Snapshot() *Snapshot {
	if t.changed {
		s := &Snapshot{serial: t.snapshot.serial + 1, strained: t.strained, starved: t.starved,
			links: make([]believed, len(t.links)), byID: make(map[quorum.NodeID]*believed, len(t.links))}
		for i, l := range t.links {
			s.links[i], s.byID[l.id] = l.believed, &s.links[i]
		}
		t.snapshot, t.changed = s, false
	}
	return t.snapshot
}

func (t *Table) link(now mono.Time, id quorum.NodeID) *link {
	l := t.byID[id]
	if l == nil {
		l = &link{believed: believed{id: id, since: now, grants: newGrants()}}
		t.links, t.byID[id], t.changed = append(t.links, l), l, true
		t.owe(l)
	}
	return l
}

func (t *Table) owe(l *link) { l.owed, t.due = true, 0 }

func (t *Table) hears(l *link, now mono.Time) bool {
	return l.heardAt != 0 && !l.rewound && now < max(l.heardAt, l.signAt).Add(t.period)
}

func (t *Table) fadesAt(l *link) mono.Time { return l.supportUntil.Add(-t.interval()) }

func (t *Table) observe(l *link, now mono.Time) {
	if heard := t.hears(l, now); heard != l.heard {
		l.heard, t.changed = heard, true
	}
	up := l.heard && l.last.Hears && !l.last.Health.Stalled
	overdue := up && now >= l.supportUntil && l.askedAt == l.heardAt
	belief := Neighbour{Up: up, Overdue: overdue, Fit: up && !overdue && l.last.Health.Fit,
		Aside: up && l.last.Health.Aside, Supported: now < l.supportUntil, Count: l.echo.Count, Boot: l.last.Boot, Grant: l.grants.current(now)}
	belief.Fading = belief.Supported && now >= t.fadesAt(l)
	if up {
		belief.Room, belief.Strained = l.last.Health.Room, l.last.Strained
	}
	if belief == l.belief {
		return
	}
	if belief.Fit && (!l.belief.Fit || belief.Boot != l.belief.Boot) {
		l.fitSince = now
	}
	if l.belief.Supported && !belief.Supported {
		l.lapsedAt = l.supportUntil
	}
	l.belief, t.changed, t.due = belief, true, 0
}
