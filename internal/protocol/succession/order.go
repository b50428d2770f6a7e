package succession

import (
	"cmp"
	"slices"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/lease"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Member is what one peer believes about a member of its ensemble, which may be itself.
type Member struct {
	ID quorum.NodeID
	lease.Neighbour
	// Stays is set unless a change of view is adding or removing it.
	Stays bool
}

// Field is everybody who could stand.
type Field struct {
	// Members is in the ensemble's fixed order, with the preferred leader first.
	Members []Member
	// Desperate means that there has been no leader for so long that a poor one is better than none.
	Desperate bool
}

// PassesOver reports whether a candidate is set aside, and another member may yet be elected instead.
func (f Field) PassesOver(candidate lease.Neighbour) bool {
	couldLead := func(m Member) bool { return m.Responsive() && !m.Aside }
	return candidate.Aside && !f.Desperate && slices.ContainsFunc(f.Members, couldLead)
}

// Order lists members in the order in which they stand.
type Order quorum.List

// Order returns who stands. Members that would make poor leaders stand late, and those that rest
// later still, but they do stand.
func (t *Turns) Order(f Field, now mono.Time) Order {
	var room [2 * quorum.MaxPeers]quorum.NodeID
	good, poor := make(Order, 0, len(f.Members)), room[:0]
	for _, m := range f.Members {
		if m.Fit && m.Stays {
			good = append(good, m.ID)
		} else if m.Responsive() && !f.PassesOver(m.Neighbour) {
			poor = append(poor, m.ID)
		}
	}
	order := append(good, poor...)
	slices.SortStableFunc(order, func(a, b quorum.NodeID) int {
		return cmp.Compare(t.RestsUntil(a, now), t.RestsUntil(b, now))
	})
	return order
}

// First returns the member that stands first, or zero if there is none.
func (o Order) First() quorum.NodeID {
	if len(o) == 0 {
		return 0
	}
	return o[0]
}

// Rank returns how many stand before a member. One that is not listed stands after them all.
func (o Order) Rank(id quorum.NodeID) int {
	if rank := slices.Index(o, id); rank >= 0 {
		return rank
	}
	return len(o)
}
