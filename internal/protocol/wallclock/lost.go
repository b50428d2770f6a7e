package wallclock

import (
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// A node that is recorded as lost may only have started once without its disk. It then comes back
// and votes, so it must keep its say in the time, or the few nodes that are left could end every
// hold with a wrong clock. But if most of the fleet really is destroyed, the rest must find the time
// by themselves. So a census without the lost nodes is the last resort, and is taken only while all
// of them are silent. What rests on it is marked, and is forgotten at the first sign of any of them.
// A lease rests on heartbeats, so no leader uses such a time with the support of a lost node.

// lostGrace is how long lost nodes have to show themselves, after a start or a change of the roster.
const lostGrace = 3 * time.Second

// lostWatch is what a node knows of whether any lost node is running.
type lostWatch struct {
	// lostMayRunUntil is when the last sign of one has grown old. lostSilent is set from then on.
	lostMayRunUntil mono.Time
	lostSilent      bool
	// graceGiven is set once lostMayRunUntil allows for the present roster.
	graceGiven bool
}

// Heard notes that a node was running at the given time.
func (c *Clock) Heard(at mono.Time, id quorum.NodeID) {
	if !c.roster.isLost(id) {
		return
	}
	c.lostMayRunUntil = max(c.lostMayRunUntil, at.Add(max(c.roster.window(), 2*c.cfg.Lease)))
	c.lostSilent = false
	if c.known.withoutLost {
		c.forget()
	}
}

func (r Roster) isLost(id quorum.NodeID) bool {
	_, lost := slices.BinarySearch(r.lost, id)
	return lost
}

func (c *Clock) watchLost(now mono.Time) {
	if !c.graceGiven {
		c.graceGiven = true
		c.lostMayRunUntil = max(c.lostMayRunUntil, now.Add(lostGrace))
	}
	c.Heard(now, c.cfg.Self)
	c.lostSilent = len(c.roster.lost) > 0 && now >= c.lostMayRunUntil
}

// doesWithoutLost reports whether this node may, and must, go by a census that leaves the lost out.
func (c *Clock) doesWithoutLost() bool {
	return c.lostSilent && (c.hurried() || c.known.withoutLost)
}

// countAll is the census of the whole roster. A lost machine may well be a broken one, so the
// bounds also cover those of the rest. If the two disagree they are too wide, and no time is learned.
func (c *Clock) countAll(steady, age time.Duration) (truth interval, enough bool) {
	truth, enough = count(c.samples, steady, age)
	if !enough || len(c.roster.lost) == 0 {
		return truth, enough
	}
	rest, enough := count(c.samplesWithoutLost(), steady, age)
	return truth.covering(rest), enough
}

func (c *Clock) samplesWithoutLost() (samples []sample) {
	for i, id := range c.roster.members {
		if !c.roster.isLost(id) {
			samples = append(samples, c.samples[i])
		}
	}
	return samples
}
