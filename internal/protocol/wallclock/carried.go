package wallclock

import "time"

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
	// borrowed is from other nodes' disks, and is kept only until there are bounds.
	borrowed []Outvoted
}

// contradictsCarried reports whether bounds lie outside those that the whole roster last gave.
func (m memory) contradictsCarried(news knowledge) bool {
	carried := m.carried
	carried.advance(news.asOf)
	return m.carries && (news.latest < carried.earliest || news.earliest > carried.latest)
}

// binds reports whether the outvoted clocks are now enough to win a census, which only a removal can
// bring about. Their time is then no correction, and no census may contradict the carried bounds.
func (m memory) binds(roster Roster) bool {
	return m.carries && m.areHalfOf(roster.members)
}

// carry keeps knowledge that rests on the whole roster.
func (c *Clock) carry(k knowledge) {
	if c.contradictsCarried(k) {
		c.memory = memory{}
	}
	if !c.carries {
		c.talliedAt = longAgo
	}
	c.carried, c.carries, c.borrowed = k, true, nil
}

// tally notes which clocks were outvoted the given time ago, if a census of then confirms the carried bounds.
func (c *Clock) tally(steady, age time.Duration) {
	truth, enough := count(c.samples, steady, age)
	if !enough || !truth.useful() || !c.carries || steady-age <= c.talliedAt || c.contradictsCarried(knowledge{interval: truth, asOf: steady}) {
		return
	}
	old := c.memory
	c.ahead, c.behind, c.talliedAt = nil, nil, steady-age
	for i, s := range c.samples {
		// A clock that this census lacks stays as it was last seen.
		id, counted := c.roster.members[i], s.covers(steady, age)
		switch {
		case counted && s.earliest > truth.latest || !counted && old.ahead.Has(id):
			c.ahead = append(c.ahead, id)
		case counted && s.latest < truth.earliest || !counted && old.behind.Has(id):
			c.behind = append(c.behind, id)
		}
	}
	// In a fleet of even size, clocks that were outvoted in turn can add up to half. That may be a correction under way.
	if c.binds(c.roster) && !old.binds(c.roster) {
		c.memory = old
	}
}

// worthTelling reports whether another node could need this memory.
func (m memory) worthTelling(roster Roster) bool {
	return m.carries && len(roster.lost)+len(m.ahead)+len(m.behind) > 0
}

// recall takes in another node's memory, which holds as of the last observe.
func (c *Clock) recall(other memory) {
	switch {
	case !other.carries:
		c.borrow(other.Outvoted)
		return
	case !c.carries:
	case !c.contradictsCarried(other.carried):
		if other.talliedAt > c.talliedAt {
			c.Outvoted, c.talliedAt = other.Outvoted, other.talliedAt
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
	c.memory = other
	if c.contradictsCarried(c.known) {
		c.forget()
	}
}
