package wallclock

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Clocks that the fleet has outvoted must not win just because the others have gone. So a node keeps
// the bounds that the whole roster last gave, and notes which clocks were outside them. It gives both
// to nodes that have restarted. They only ever make a node refuse a time, and never make it tell one.

// memory is what a node remembers of the whole roster's time.
type memory struct {
	// carried is the last knowledge that rested on the whole roster, if carries is set. It is kept after it has
	// grown too wide to tell a time from, since it can still show that a census of fewer nodes is wrong.
	carried knowledge
	carries bool
	// Outvoted is as of talliedAt, which is longAgo if that is not known. Unless carries is set, it is from a disk.
	Outvoted
	talliedAt time.Duration
	// counted is the clocks that this tally counted, ordered by id. It ends no list's word on any other.
	counted quorum.List
	// sameRoster is set if that tally was of the present roster.
	sameRoster bool
	// borrowed is lists from disks, this node's included, and from other tallies. All that is known of their age
	// is that they were made by borrowedAt, so a clock stays on them until a tally of a later instant has counted it.
	borrowed   []Outvoted
	borrowedAt time.Duration
}

// contradictsCarried reports whether bounds lie outside those that the whole roster last gave.
func (m memory) contradictsCarried(news knowledge) bool {
	carried := m.carried
	carried.advance(news.asOf)
	return m.carries && (news.latest < carried.earliest || news.earliest > carried.latest)
}

// binds reports whether the outvoted clocks are now enough to win a census, which only a removal can
// bring about. Their time is then no correction, and no census may contradict the carried bounds.
// For the same reason, a borrowed list that is half of a roster is older than any tally of that roster,
// so it binds only if what that tally leaves of it is still half.
func (m memory) binds(roster Roster) bool {
	stillHalf := func(o Outvoted) bool {
		if m.sameRoster {
			o = m.leaves(o, roster)
		}
		return o.areHalfOf(roster.members)
	}
	return m.carries && (m.areHalfOf(roster.members) || slices.ContainsFunc(m.borrowed, stillHalf))
}

// leaves returns what the tally leaves of an older list: the members that it did not count, or outvoted again.
func (m memory) leaves(o Outvoted, roster Roster) Outvoted {
	left := func(ids, again quorum.List) quorum.List {
		return slices.DeleteFunc(slices.Clone(ids), func(id quorum.NodeID) bool {
			return !among(roster.members, id) || among(m.counted, id) && !among(again, id)
		})
	}
	return Outvoted{left(o.ahead, m.ahead), left(o.behind, m.behind)}
}

// carry keeps knowledge that rests on the whole roster.
func (c *Clock) carry(k knowledge) {
	if c.contradictsCarried(k) {
		c.memory = memory{talliedAt: longAgo, borrowedAt: longAgo}
	}
	c.carried, c.carries = k, true
}

// dropBounds forgets the time and the carried bounds. The list is then like one from a disk.
func (c *Clock) dropBounds() {
	c.forget()
	if c.carries {
		at := c.talliedAt
		c.carries, c.talliedAt, c.counted, c.sameRoster = false, longAgo, nil, false
		c.borrow(Lists{c.Outvoted}, at)
	}
}

// tally notes which clocks were outvoted the given time ago, if a census of then confirms the carried bounds.
func (c *Clock) tally(steady, age time.Duration) {
	truth, enough := count(c.samples, steady, age)
	if !enough || !truth.useful() || !c.carries || steady-age <= c.talliedAt || c.contradictsCarried(knowledge{interval: truth, asOf: steady}) {
		return
	}
	old := c.memory
	var listed Outvoted
	for _, o := range c.lists() {
		listed.ahead, listed.behind = append(listed.ahead, o.ahead...), append(listed.behind, o.behind...)
	}
	fresh := memory{talliedAt: steady - age, sameRoster: true}
	var lacking quorum.List
	for i, s := range c.samples {
		// A clock that this census lacks stays outvoted if any list says that it was.
		id, counted := c.roster.members[i], s.covers(steady, age)
		if counted {
			fresh.counted = append(fresh.counted, id)
		} else {
			lacking = append(lacking, id)
		}
		switch {
		case counted && s.earliest > truth.latest || !counted && listed.ahead.Has(id):
			fresh.ahead = append(fresh.ahead, id)
		case counted && s.latest < truth.earliest || !counted && listed.behind.Has(id):
			fresh.behind = append(fresh.behind, id)
		}
	}
	c.setTally(fresh)
	// In a fleet of even size, clocks that were outvoted in turn can add up to half. That may be a correction under way.
	// Those that this census did count are fewer, and must not be forgotten if the others are removed.
	if c.binds(c.roster) && !old.binds(c.roster) {
		seen := Outvoted{c.ahead.Without(lacking...), c.behind.Without(lacking...)}
		c.memory = old
		c.borrow(Lists{seen}, steady-age)
	}
}

// setTally goes over to the tally of another memory. What that leaves of this node's lists is kept as borrowed ones.
func (c *Clock) setTally(m memory) {
	old := c.memory
	c.Outvoted, c.talliedAt, c.counted, c.sameRoster, c.borrowed = m.Outvoted, m.talliedAt, m.counted, m.sameRoster, nil
	c.borrow(old.borrowed, old.borrowedAt)
	c.borrow(Lists{old.Outvoted}, old.talliedAt)
}

// worthTelling reports whether the node that asks could need this memory.
func (m memory) worthTelling(roster Roster, q Question) bool {
	return m.carries && (q.borrows || len(roster.lost)+len(m.ahead)+len(m.behind)+len(m.borrowed) > 0)
}

// recall takes in another node's memory, which holds as of the last observe.
func (c *Clock) recall(other memory) {
	c.borrow(other.borrowed, other.borrowedAt)
	switch {
	case !other.carries:
		return
	case !c.carries:
	case !c.contradictsCarried(other.carried):
		if other.talliedAt > c.talliedAt {
			c.setTally(other)
		} else {
			c.borrow(Lists{other.Outvoted}, other.talliedAt)
		}
		return
	case c.binds(c.roster):
		return
	case other.binds(c.roster):
		// A node that was running then has had its own reasons to follow another time since.
		if other.talliedAt > c.startedAt {
			return
		}
	case other.talliedAt <= c.talliedAt || c.knows && !c.known.withoutLost:
		return
	}
	if c.contradictsCarried(other.carried) {
		// This node's list says only which clocks differed from the time that it is giving up.
		c.Outvoted = Outvoted{}
	}
	c.carried, c.carries = other.carried, true
	c.setTally(other)
	if c.contradictsCarried(c.known) {
		c.forget()
	}
}
