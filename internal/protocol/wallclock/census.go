package wallclock

import (
	"math/bits"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// Roster is the nodes whose clocks count: all that are neither lost nor removed.
type Roster struct {
	members quorum.List // ordered by id
	// version rises with every join, loss and removal that a node learns of.
	version uint64
	// digest differs between any two lists of members. Nodes talk only if theirs are the same.
	digest uint64
}

// RosterOf returns the roster of a node with the given metadata, and list of lost nodes.
func RosterOf(state *meta.State, lost quorum.List) Roster {
	var roster Roster
	for _, n := range state.Nodes() {
		switch {
		case n.State == meta.Removed:
			roster.version += 3
		case n.State == meta.Lost || lost.Has(n.ID):
			roster.version += 2
		default:
			roster.version++
			roster.members = append(roster.members, n.ID)
			roster.mix(n.ID)
		}
	}
	return roster
}

func (r *Roster) mix(id quorum.NodeID) {
	const oddAndRandom = 0x9e3779b97f4a7c15
	r.digest = bits.RotateLeft64((r.digest^uint64(id))*oddAndRandom, 29)
}

// interval returns the time between one node's questions when it is in no hurry. An answer takes
// about five bytes for each member, so this keeps a node to about 500 bytes a second.
func (r Roster) interval() time.Duration {
	return max(time.Second, time.Duration(len(r.members))*10*time.Millisecond)
}

// window returns how long samples are kept: about twice what it takes them to reach half the fleet.
func (r Roster) window() time.Duration {
	return r.interval() * time.Duration(4+bits.Len(uint(len(r.members))))
}

// sample says what one node's system clock showed throughout a stretch of time. The stretch is on
// this node's steady clock, and is empty if there is no sample.
type sample struct {
	interval
	from, to time.Duration
}

func (s sample) exists() bool { return s.from < s.to }

// covers reports whether the stretch certainly includes the instant that was the given time ago.
func (s sample) covers(steady, age time.Duration) bool {
	instant, doubt := steady-age, 2*drift(age)
	return s.exists() && s.from+doubt <= instant && instant <= s.to-doubt
}

// cost ranks the samples of one clock. A newer one is better, unless it came by a much slower path.
// Age is measured against the stretch, since samples count only where their stretches overlap.
func (s sample) cost(steady, window time.Duration) float64 {
	return float64(s.width()) + float64(MaxError)*float64(steady-s.to)/float64(min(s.to-s.from, window))
}

// wobble is how much a system clock may move against the steady one within one sample.
const wobble = 20 * time.Millisecond

// census is the samples that a node has.
type census struct {
	roster Roster
	// samples has one place for each member of the roster.
	samples []sample
	// own is this node's sample, if watching is set.
	own      sample
	watching bool
	// recount is set if a census might find something new.
	recount bool
}

// watch extends this node's own sample or, if its system clock has moved, starts another.
func (c *Clock) watch(r Reading) {
	offset := r.system() - r.Steady
	extended := interval{min(c.own.earliest, offset), max(c.own.latest, offset)}
	if c.watching && extended.useful() && extended.width() <= wobble {
		c.own.interval = extended
		c.own.to = r.Steady
	} else {
		c.own = sample{interval: interval{offset, offset}, from: r.Steady, to: r.Steady}
		c.watching = true
	}
	if i, member := slices.BinarySearch(c.roster.members, c.cfg.Self); member {
		c.samples[i] = c.own
	}
}

// takeCensus learns what it can from the samples. A node that is in no hurry looks a whole window
// back, so it never follows a mistake that the fleet's clocks make for less than that.
func (c *Clock) takeCensus(steady time.Duration) {
	for age := c.roster.window(); age >= ageUnit/2; age /= 2 {
		if truth, enough := count(c.samples, steady, age); enough && truth.useful() {
			c.precedent.review(truth, c.samples, steady, age)
			c.learn(knowledge{interval: truth, asOf: steady, countedAt: steady - age})
		}
		if !c.hurried() {
			return
		}
	}
}

// Half returns how many of a fleet's clocks it takes to find the time.
func Half(fleet int) int { return (fleet + 1) / 2 }

// count bounds the true time by the samples of one instant, which was the given time ago. It must
// be one instant, because different minorities may be wrong at different times.
//
// Fewer than half the clocks were ahead at that instant. So if half of them showed some time or
// later, one of those was not ahead, and the true time was at least that, less Tolerance. The
// same holds the other way round.
func count(samples []sample, steady, age time.Duration) (truth interval, enough bool) {
	var earliest, latest []time.Duration
	for _, s := range samples {
		if s.covers(steady, age) {
			earliest = append(earliest, s.earliest)
			latest = append(latest, s.latest)
		}
	}
	half := Half(len(samples))
	if half == 0 || len(earliest) < half {
		return interval{}, false
	}
	slices.Sort(earliest)
	slices.Sort(latest)
	atLeast, atMost := earliest[len(earliest)-half], latest[half-1]
	// In a fleet of even size the two can cross. All between them is then allowed, which is safe,
	// and keeps a fleet going whose clocks are only loosely in step.
	truth = interval{min(atLeast, atMost), max(atLeast, atMost)}.widened(Tolerance + drift(age))
	// Clocks that have scattered have a middle too. Right ones are all near it, so half must be.
	near, agreeing := truth.widened(MaxError), 0
	for _, s := range samples {
		if s.covers(steady, age) && s.earliest <= near.latest && s.latest >= near.earliest {
			agreeing++
		}
	}
	return truth, agreeing >= half
}
