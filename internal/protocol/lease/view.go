package lease

import (
	"time"

	"github.com/brightgate/tutti/internal/base/invariant"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Heartbeats never wait for a node's peers, nor the peers for them: the table publishes snapshots, and the peers
// go by the last that they have adopted, however old. Granting is still atomic with promising (F5):
//
//   - A generation ends only when the table says so, which is after every term promised under it, and it never resumes.
//   - A peer's acknowledgements name the generation in its view, and it is bound until its view shows that one ended.
//   - Its view never goes back.
//
// So when a peer promises, every generation that it has named is over. A later one may have begun meanwhile,
// but no leader has been told that this peer is bound by it.

// Snapshot is what a table believed at one moment. It never changes.
type Snapshot struct {
	serial            uint64
	strained, starved bool
	links             []believed
	byID              map[quorum.NodeID]*believed
}

// believed is the part of a link that peers may see.
type believed struct {
	id     quorum.NodeID
	wanted bool // by this node; otherwise the link lasts while the other side wants it
	since  mono.Time

	// heard is set while its heartbeats arrive, and are later than those before.
	heard    bool
	belief   Neighbour
	fitSince mono.Time
	// lapsedAt is when support last ran out, or zero.
	lapsedAt mono.Time
	grants   *grants
}

// View is what a node's peers know of its heartbeats. Any goroutine may call Period and QuietUntil. Other
// calls may overlap each other, but not Adopt.
type View struct {
	period  time.Duration
	started mono.Time
	seen    *Snapshot
}

// NewView returns the view of a node that has just started.
func NewView(period time.Duration, now mono.Time) *View {
	return &View{period: period, started: now, seen: new(Snapshot)}
}

// Adopt moves on to a snapshot, and reports whether that is a new one.
func (v *View) Adopt(s *Snapshot) bool {
	invariant.Check(s.serial >= v.seen.serial, "the peers' view of the leases never goes back")
	fresh := s.serial > v.seen.serial
	v.seen = s
	return fresh
}

// Period returns the longest that one heartbeat wins support for.
func (v *View) Period() time.Duration { return v.period }

// QuietUntil returns when support given before this boot has certainly run out. Until then
// the node must promise nobody, since it cannot know to whom it was bound.
func (v *View) QuietUntil() mono.Time { return v.started.Add(v.period) }

// Unsupported returns how long ago this node's support for another ran out, or zero if it has
// not, or there never was any.
func (v *View) Unsupported(id quorum.NodeID, now mono.Time) time.Duration {
	if l := v.seen.byID[id]; l != nil && l.lapsedAt != 0 && !l.belief.Supported {
		return now.Sub(l.lapsedAt)
	}
	return 0
}

// Count returns the count of this node's generation for another, to go in acknowledgements.
// It may have lapsed; then the other node's Grant has too, and is never renewed.
func (v *View) Count(id quorum.NodeID) uint64 {
	if l := v.seen.byID[id]; l != nil {
		return l.belief.Count
	}
	return 0
}

// Grant returns the support that a follower named in an acknowledgement, or nil.
func (v *View) Grant(id quorum.NodeID, generation Generation) *Grant {
	if l := v.seen.byID[id]; l != nil && generation.Count != 0 {
		return l.grants.of(generation)
	}
	return nil
}

// Neighbour returns what is believed of another node.
func (v *View) Neighbour(id quorum.NodeID) Neighbour { return v.seen.Neighbour(id) }

// Neighbour returns what was believed of another node.
func (s *Snapshot) Neighbour(id quorum.NodeID) Neighbour {
	if l := s.byID[id]; l != nil {
		return l.belief
	}
	return Neighbour{}
}

// Unheard reports whether a neighbour has been listened for in vain for a whole period.
func (v *View) Unheard(id quorum.NodeID, now mono.Time) bool {
	l := v.seen.byID[id]
	return l != nil && !l.heard && now >= l.since.Add(v.period)
}

// FitSince returns when a neighbour last became fit, or mono.Never if it is not.
func (v *View) FitSince(id quorum.NodeID) mono.Time {
	if l := v.seen.byID[id]; l != nil && l.belief.Fit {
		return l.fitSince
	}
	return mono.Never
}

// Neighbours returns the wanted nodes that are up, and those that have not been up for
// a whole period.
func (v *View) Neighbours(now mono.Time) (up, silent quorum.List) {
	for i := range v.seen.links {
		switch l := &v.seen.links[i]; {
		case !l.wanted:
		case l.belief.Up:
			up = append(up, l.id)
		case now >= l.since.Add(v.period):
			silent = append(silent, l.id)
		}
	}
	return up, silent
}
