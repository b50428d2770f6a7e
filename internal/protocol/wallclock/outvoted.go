package wallclock

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/codec"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// No bounds outlast a restart, since no steady clock counts through one. But which clocks were outvoted can be
// kept on disk. If those are half of the nodes that are left, a node that has no bounds believes a census only
// as far as the other clocks agree with it. In any other fleet the lists change nothing.
//
// Disks may have different lists, and nothing shows which is the latest: even the fleet's time can have been set
// back. So a node drops none that it has heard of, and a census must satisfy them all. That goes for a node with
// bounds too, since it may have been paused while the lists were made. A clock leaves them only when a later
// tally has counted it. Half of a fleet is enough for a tally, and its maker may never have heard of the lists.

// Outvoted is the clocks that were ahead of the fleet's time, and those that were behind it.
type Outvoted struct{ ahead, behind quorum.List }

// Append encodes o.
func (o Outvoted) Append(b []byte) []byte { return o.behind.Append(o.ahead.Append(b)) }

// ReadOutvoted decodes what Outvoted.Append wrote.
func ReadOutvoted(r *codec.Reader) Outvoted {
	return Outvoted{quorum.ReadList(r, meta.MaxNodes), quorum.ReadList(r, meta.MaxNodes)}
}

// Lists is what a node keeps on disk: its own lists, and then those that it has borrowed.
type Lists []Outvoted

// Append encodes l.
func (l Lists) Append(b []byte) []byte {
	b = codec.AppendUint(b, len(l))
	for _, o := range l {
		b = o.Append(b)
	}
	return b
}

// ReadLists decodes what Lists.Append wrote.
func ReadLists(r *codec.Reader) (l Lists) {
	const smallest = 2
	for range r.Count(smallest) {
		l = append(l, ReadOutvoted(r))
	}
	return l
}

func (m memory) lists() Lists {
	return append(Lists{m.Outvoted}, slices.DeleteFunc(slices.Clone(m.borrowed), m.Outvoted.equal)...)
}

func (o Outvoted) empty() bool { return len(o.ahead)+len(o.behind) == 0 }

// inherited returns the lists with each node's place given to its heir, which has the same machine's clock.
func (o Outvoted) inherited(heirs map[quorum.NodeID]quorum.NodeID) Outvoted {
	inherit := func(ids quorum.List) (list quorum.List) {
		for _, id := range ids {
			list = append(list, cmp.Or(heirs[id], id))
		}
		slices.Sort(list)
		return slices.Compact(list)
	}
	return Outvoted{inherit(o.ahead), inherit(o.behind)}
}

// areHalfOf reports whether the clocks of either list are enough to win a census of some nodes, which are ordered by id.
func (o Outvoted) areHalfOf(nodes quorum.List) bool {
	areHalf := func(ids quorum.List) bool {
		members := 0
		for _, id := range ids {
			if _, member := slices.BinarySearch(nodes, id); member {
				members++
			}
		}
		return members > 0 && 2*members >= len(nodes)
	}
	return areHalf(o.ahead) || areHalf(o.behind)
}

func (o Outvoted) equal(other Outvoted) bool {
	return slices.Equal(o.ahead, other.ahead) && slices.Equal(o.behind, other.behind)
}

// includes reports whether o says all that another does.
func (o Outvoted) includes(other Outvoted) bool {
	all := func(ids, in quorum.List) bool {
		return !slices.ContainsFunc(ids, func(id quorum.NodeID) bool { return !among(in, id) })
	}
	return all(other.ahead, o.ahead) && all(other.behind, o.behind)
}

// among reports whether a node is one of some that are ordered by id.
func among(nodes quorum.List, id quorum.NodeID) bool {
	_, found := slices.BinarySearch(nodes, id)
	return found
}

// maxBorrowed bounds the lists that a node keeps from other disks. Those that were running together have the same.
const maxBorrowed = 64

// borrow keeps lists that were made before the given instant or, if this node has a later tally, what that leaves of them.
func (c *Clock) borrow(lists Lists, before time.Duration) {
	for _, o := range lists {
		if before < c.talliedAt {
			if o = c.leaves(o, c.roster); c.includes(o) {
				continue
			}
		}
		if o.empty() {
			continue
		}
		c.borrowedAt = max(c.borrowedAt, before)
		if slices.ContainsFunc(c.borrowed, o.equal) {
			continue
		}
		if len(c.borrowed) < maxBorrowed || c.couldWin(o) && !slices.ContainsFunc(c.borrowed, c.couldWin) {
			c.borrowed = append(c.borrowed, o)
		}
	}
}

func (c *Clock) couldWin(o Outvoted) bool { return o.areHalfOf(c.Members()) }

// doubts returns the lists whose clocks could win a census, if there are no bounds to check it against.
func (c *Clock) doubts() []Outvoted {
	if c.carries || len(c.ahead)+len(c.behind)+len(c.borrowed) == 0 {
		return nil
	}
	members := c.Members()
	return slices.DeleteFunc(c.lists(), func(o Outvoted) bool { return !o.areHalfOf(members) })
}

// maxTold bounds the borrowed lists in one answer.
const maxTold = 8

// listsToTell returns the borrowed lists that go in an answer. Those that give cause for doubt come first.
func (c *Clock) listsToTell() Lists {
	var first, rest Lists
	for _, o := range c.borrowed {
		if c.couldWin(o) {
			first = append(first, o)
		} else {
			rest = append(rest, o)
		}
	}
	return append(first, rest...)[:min(len(c.borrowed), maxTold)]
}

// corroborate widens the result of a census that is in doubt, to cover what the clocks that were not outvoted
// show. If the two disagree it is then too wide, and no time is learned.
func (c *Clock) corroborate(truth interval, steady, age time.Duration) (_ interval, enough bool) {
	for _, o := range c.doubts() {
		if truth, enough = c.coverOthers(o, truth, steady, age); !enough {
			return truth, false
		}
	}
	return truth, true
}

// coverOthers is corroborate for one pair of lists.
func (c *Clock) coverOthers(o Outvoted, truth interval, steady, age time.Duration) (_ interval, enough bool) {
	var trusted []sample
	allHeard := true
	for i, id := range c.roster.members {
		if c.roster.isLost(id) {
			continue
		}
		allHeard = allHeard && c.samples[i].covers(steady, age)
		if !o.ahead.Has(id) && !o.behind.Has(id) {
			trusted = append(trusted, c.samples[i])
		}
	}
	if len(trusted) == 0 {
		// Nothing can show which have been set right, so all must agree. A node that still had bounds would have sent them with its sample.
		for _, s := range c.samplesWithoutLost() {
			truth = truth.covering(s.interval)
		}
		return truth, allHeard
	}
	theirs, enough := count(trusted, steady, age)
	return truth.covering(theirs), enough
}

// saveOutvoted has the lists saved if they have changed. A clock that is barely wrong may come and go with
// every census, so it saves no more often than a node asks when it is in no hurry.
func (c *Clock) saveOutvoted(r Reading) {
	if r.Now < c.saveAt || slices.EqualFunc(c.lists(), c.saved, Outvoted.equal) {
		return
	}
	c.saved, c.saveAt = c.lists(), r.Now.Add(c.roster.interval())
	c.cfg.Save(c.saved)
}
