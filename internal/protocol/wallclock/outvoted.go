package wallclock

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/codec"
	"github.com/brightgate/tutti/internal/meta"
	"github.com/brightgate/tutti/internal/quorum"
)

// No bounds outlast a restart, since no steady clock counts through one. But which clocks were outvoted can be
// kept on disk. If those are half of the nodes that are left, a node that has no bounds believes a census only
// as far as the other clocks agree with it. In any other fleet the lists change nothing.

// Outvoted is the clocks that were ahead of the fleet's time, and those that were behind it.
type Outvoted struct {
	ahead, behind quorum.List
	// seenAt is the fleet's time of day at the census that found this, or zero if none has. It shows which
	// of two disks is the later, unless the fleet's time has been set back in between.
	seenAt time.Duration
}

// Append encodes o.
func (o Outvoted) Append(b []byte) []byte {
	return codec.AppendInt(o.behind.Append(o.ahead.Append(b)), o.seenAt)
}

// ReadOutvoted decodes what Outvoted.Append wrote.
func ReadOutvoted(r *codec.Reader) Outvoted {
	return Outvoted{quorum.ReadList(r, meta.MaxNodes), quorum.ReadList(r, meta.MaxNodes), time.Duration(r.Int())}
}

// inherited returns the lists with each node's place given to its heir, which has the same machine's clock.
func (o Outvoted) inherited(heirs map[quorum.NodeID]quorum.NodeID) Outvoted {
	inherit := func(ids quorum.List) (list quorum.List) {
		for _, id := range ids {
			list = append(list, cmp.Or(heirs[id], id))
		}
		slices.Sort(list)
		return slices.Compact(list)
	}
	return Outvoted{inherit(o.ahead), inherit(o.behind), o.seenAt}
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

// doubts reports whether outvoted clocks could win a census, with no bounds to check it against.
func (c *Clock) doubts() bool {
	return !c.carries && len(c.ahead)+len(c.behind) > 0 && c.areHalfOf(c.Members())
}

// corroborate widens the result of a census that is in doubt, to cover what the clocks that were not outvoted
// show. If the two disagree it is then too wide, and no time is learned.
func (c *Clock) corroborate(truth interval, steady, age time.Duration) (_ interval, enough bool) {
	if !c.doubts() {
		return truth, true
	}
	var trusted []sample
	allHeard := true
	for i, id := range c.roster.members {
		if c.roster.isLost(id) {
			continue
		}
		allHeard = allHeard && c.samples[i].covers(steady, age)
		if !c.ahead.Has(id) && !c.behind.Has(id) {
			trusted = append(trusted, c.samples[i])
		}
	}
	if len(trusted) == 0 {
		// Nothing can show whether they have been set right. But a node that still had bounds would have sent them with its sample.
		return truth, allHeard
	}
	theirs, enough := count(trusted, steady, age)
	return truth.covering(theirs), enough
}

// saveOutvoted has the lists saved if they have changed. A clock that is barely wrong may come and go with
// every census, so it saves no more often than a node asks when it is in no hurry.
func (c *Clock) saveOutvoted(r Reading) {
	if r.Now < c.saveAt || slices.Equal(c.ahead, c.saved.ahead) && slices.Equal(c.behind, c.saved.behind) {
		return
	}
	c.saved, c.saveAt = c.Outvoted, r.Now.Add(c.roster.interval())
	c.cfg.Save(c.saved)
}
