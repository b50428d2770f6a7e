// Package wallclock works out the time of day from the system clocks of the whole fleet, so that
// no minority of wrong clocks can mislead any node, however the network is cut.
//
// Only timers that were given as times of day depend on it. Durations are measured by package elapsed.
//
// It has three parts.
//
//   - Each node watches its own system clock, and keeps a sample of it. Nodes pass on all the
//     samples that they have. Samples of half the fleet, at one instant, must include a right
//     clock, so they bound the true time. That is a census (census.go).
//   - A node carries those bounds forward on its steady clock, which nothing sets or slews, and
//     widens them for that clock's drift. Bounds are passed on too, so a node that has just
//     started needs only one answer from a node that has them (exchange.go).
//   - A node tells a time only while the bounds prove it to be within MaxError of the truth. It
//     tells it as the monotonic clock plus a constant (this file).
//
// docs/guarantees.md lists the assumptions.
package wallclock

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/table"
)

const (
	// MaxError is how far from the true time a time that is told may be.
	MaxError = 250 * time.Millisecond
	// Tolerance is how far from the true time a system clock may be, and still count as right.
	Tolerance = 50 * time.Millisecond

	// monoDriftDivisor is how good the monotonic clock must be: it gains or loses one part in so many at most.
	// It is a little less than the leases allow, to cover the steady clock as well.
	monoDriftDivisor = 8
	// leastSlack is the part of MaxError that is kept for that drift between two ticks.
	leastSlack = 10 * time.Millisecond
)

// Reading is a machine's three clocks at one moment.
type Reading struct {
	Now mono.Time
	// Steady counts from any fixed moment, at the rate of the machine's oscillator.
	Steady time.Duration
	// System is what the machine believes the time of day to be.
	System table.Wall
}

// system returns the system clock as a time since 1970, which is the form of all times of day here.
func (r Reading) system() time.Duration { return time.Duration(r.System) * time.Microsecond }

// Config is a Clock's surroundings.
type Config struct {
	Self quorum.NodeID
	Boot quorum.Boot
	// Lease sets the pace at which a node asks for the time when it is in a hurry.
	Lease time.Duration
	Rand  *rand.Rand
	// Ask sends a question to another node, which is to be given to its Answer.
	Ask func(to quorum.NodeID, q Question)
}

// Clock is what one node knows of the time of day. Calls must not overlap, except those of At and HeardRoster.
type Clock struct {
	cfg Config
	census
	partners

	// known holds the true time, if knows is set. It is never wider than twice MaxError.
	known     knowledge
	knows     bool
	precedent precedent

	// rosterVersion is the roster's.
	rosterVersion atomic.Uint64
	// outdatedUntil is a mono.Time, which is in the future while a neighbour has a later roster than this node.
	outdatedUntil atomic.Int64
	// refuted is set, after outdatedUntil, when what is known must be forgotten. No time is told until it has been.
	refuted atomic.Bool

	// offset is the time that is told less the monotonic clock, or zero if none is told.
	offset atomic.Int64
	// goodUntil is the mono.Time up to which offset is certain to be within MaxError.
	goodUntil atomic.Int64

	status Status
	due    mono.Time
}

// Status is what a node can say of its clocks.
type Status struct {
	// Known is set if the node knows the time.
	Known bool
	// Uncertainty is how far the time that it tells may be from the truth.
	Uncertainty time.Duration
	// SystemError is how far its system clock is ahead of that time, or zero unless the system
	// clock is certainly wrong.
	SystemError time.Duration
}

// New returns the clock of a node that has just started. It knows no time, not even its own
// system clock's.
func New(cfg Config, roster Roster) *Clock {
	c := &Clock{cfg: cfg}
	c.SetRoster(roster, false)
	return c
}

// At returns the time of day at an instant, or zero if it is not known. Any goroutine may call it.
func (c *Clock) At(now mono.Time) table.Wall {
	// In this order, an old offset never gets the lifetime of a new one, nor outlives its refutation.
	refuted, goodUntil, offset := c.refuted.Load(), c.goodUntil.Load(), c.offset.Load()
	if refuted || offset == 0 || int64(now) >= goodUntil {
		return 0
	}
	return table.Wall((int64(now) + offset) / int64(time.Microsecond))
}

// Status describes the clock as of the last Tick.
func (c *Clock) Status() Status { return c.status }

// Due returns when Tick must next be called. Any call may bring it forward.
func (c *Clock) Due() mono.Time { return c.due }

// SetRoster says who the fleet is. Confirmed means that the root has vouched for this node's
// metadata since it started. Until then the last roster may have come from an old disk, and have
// been a small part of the real fleet, so nothing that was learned under it is kept.
func (c *Clock) SetRoster(roster Roster, confirmed bool) {
	sameMembers := c.samples != nil && roster.digest == c.roster.digest
	if !sameMembers && confirmed && c.knows && slices.ContainsFunc(c.roster.members, func(id quorum.NodeID) bool { return !roster.members.Has(id) }) {
		c.precedent = precedent{c.known, true}
	}
	c.roster = roster
	c.rosterVersion.Store(roster.version)
	if sameMembers {
		return
	}
	c.samples = make([]sample, len(roster.members))
	c.contacts = nil
	c.due = 0
	// Any census of the new roster outranks those of the old.
	c.known.countedAt = longAgo
	if !confirmed {
		c.forget()
	}
}

// Members returns the nodes whose clocks count. Do not modify the result.
func (c *Clock) Members() quorum.List { return c.roster.members }

// RosterVersion returns what a heartbeat must carry, for the receiver's HeardRoster.
func (c *Clock) RosterVersion() uint64 { return c.roster.version }

// HeardRoster notes the version of the roster in a neighbour's heartbeat. Every lease rests on
// heartbeats of the last period, so a leader cannot use a roster that its quorum knows to be old.
func (c *Clock) HeardRoster(now mono.Time, version uint64, confirmed bool) {
	if version <= c.rosterVersion.Load() {
		return
	}
	c.outdatedUntil.Store(int64(now.Add(c.cfg.Lease)))
	if !confirmed {
		c.refuted.Store(true)
	}
}

// outdated reports whether nothing may be learned for now. Ask it after observe, or a refutation could slip in between.
func (c *Clock) outdated(now mono.Time) bool { return now < mono.Time(c.outdatedUntil.Load()) }

func (c *Clock) forget() {
	if c.knows {
		c.knows, c.due = false, 0
		c.offset.Store(0)
	}
}

// Tick does whatever is due. It may be called at any time.
func (c *Clock) Tick(r Reading) {
	c.observe(r)
	if r.Now >= c.nextAsk() {
		c.ask(r)
		c.recount = true
	}
	if c.recount && !c.outdated(r.Now) {
		c.recount = false
		c.takeCensus(r.Steady)
	}
	// A time that is told needs a tick every second, and a question without a hurry can wait for one.
	c.due = c.tell(r)
	if c.hurried() {
		c.due = min(c.due, c.nextAsk())
	}
}

// observe takes in a reading of this node's own clocks.
func (c *Clock) observe(r Reading) {
	if c.refuted.Load() {
		c.forget()
		c.refuted.Store(false)
	}
	c.watch(r)
	c.known.advance(r.Steady)
	c.precedent.advance(r.Steady)
	if c.known.width() > 2*MaxError {
		c.forget()
	}
}

// tell decides what At returns, and until when. It returns when it must decide again.
func (c *Clock) tell(r Reading) mono.Time {
	c.status = Status{}
	truth := c.known.shifted(r.Steady)
	offset := time.Duration(c.offset.Load())
	told := time.Duration(r.Now) + offset
	// A time that is good enough is kept, so that it seldom jumps.
	goodEnough := offset != 0 && slack(told, truth) >= leastSlack && truth.widened(Tolerance).holds(told)
	if !goodEnough {
		told = choose(r.system(), truth)
	}
	if !c.knows || !goodEnough && slack(told, truth) < 2*leastSlack {
		c.offset.Store(0)
		return mono.Never
	}
	c.status = Status{Known: true, Uncertainty: MaxError - slack(told, truth)}
	if !truth.widened(Tolerance).holds(r.system()) {
		c.status.SystemError = r.system() - told
	}
	lasts := slack(told, truth) * monoDriftDivisor
	c.offset.Store(int64(told - time.Duration(r.Now)))
	c.goodUntil.Store(int64(r.Now.Add(lasts)))
	return r.Now.Add(lasts / 2)
}

// choose picks the time to tell. The system clock is preferred, since a right one is far more
// exact than the bounds can show.
func choose(system time.Duration, truth interval) time.Duration {
	middle := truth.earliest + truth.width()/2
	nearlyAsSafe := slack(system, truth) >= max(slack(middle, truth)*3/4, 2*leastSlack)
	if truth.holds(system) && nearlyAsSafe {
		return system
	}
	return middle
}

// slack returns how much further a time could stray, and still be within MaxError of the truth.
func slack(told time.Duration, truth interval) time.Duration {
	return MaxError - max(told-truth.earliest, truth.latest-told)
}
