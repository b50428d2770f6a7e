package ensemble

import (
	"cmp"
	"slices"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/lease"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/room"
)

// Heartbeats keep a lease alive, but they are small and have a connection of their own, so they
// say nothing of whether the leader can commit. A leader that has got nowhere for a whole lease
// is stuck. It cannot tell whether the fault is its own or everybody's, so it only says that it
// is stuck, beside its heartbeats. Each follower then probes the others (probe.go). One that
// reaches a quorum without the leader, long before the leader does, objects, and the leader's
// node sets itself aside (core/monitor.go). When everybody is slow the probes are too, and
// nothing moves.
//
// None of this bears on safety: it only decides when a leader stops.

// Stall names one stretch of time in which a leader has got nowhere.
type Stall struct {
	Ensemble quorum.EnsembleID
	// Since is on the leader's clock.
	Since mono.Time
	// NeedsRoom is set if the leader refuses growth because it cannot reach enough members with room.
	NeedsRoom bool
	// Withdraws is set if the leader's writes do not get through, and it will withdraw them as it stops
	// (withdraw.go). It can then vote, and the election proves the members that are not proven yet.
	Withdraws bool
	// Still is set while nothing has got on for longer than the members' disks can explain.
	// It may change in the course of one stall.
	Still bool
	// Trickles is set if the leader has got on during the stall, though too late for the writes that wait, and is not Still.
	Trickles bool
}

// Is reports whether two reports are of the same stall.
func (s Stall) Is(other Stall) bool {
	other.Still, other.Trickles = s.Still, s.Trickles
	return s == other
}

// Watchdog is a peer's part in noticing stuck leaders, itself included.
type Watchdog struct {
	peer *Peer

	// waitingSince is when this peer, as leader, began to wait for a quorum, or zero. It outlasts
	// a leadership, or a peer could win and fail again and again without ever being stuck.
	waitingSince mono.Time
	// excused is the Env.WokeUntil of the pause after which that wait began anew, or zero.
	excused mono.Time
	// largestWrite is the size of the largest write since this peer last waited for nothing.
	largestWrite int

	// checks is nil until this peer first needs one, which most never do.
	checks *checks
}

// checks is a peer's attempts to show that it could reach a quorum.
type checks struct {
	// roundAskedAt is when the last round was started at a follower's request.
	roundAskedAt mono.Time
	challenge    challenge
	selfTest     probe
}

func (w *Watchdog) checking() *checks {
	if w.checks == nil {
		w.checks = new(checks)
	}
	return w.checks
}

// challenge is a follower's attempt to do better than its stuck leader.
type challenge struct {
	leader quorum.Epoch
	stall  Stall
	// idleSince is when the leader first told of the stall, or last said that it had got on.
	idleSince mono.Time
	probe
}

// waiting reports whether this peer's followers may be waiting for it in vain. That includes a
// peer that has stopped leading and has heard of no successor, since its release may be lost.
func (w *Watchdog) waiting() bool {
	p := w.peer
	l := p.lead
	if l == nil {
		return p.leader.Node == p.env.Self
	}
	roundAnswered := p.rule.Met(l.where(func(f *follower) bool { return f.counted.round == l.round }))
	return l.committed < p.Mark.Seq || !roundAnswered || l.worriedAt != 0 || p.cutOffFromRoom()
}

// cutOffFromRoom reports whether this peer, as leader, would have to refuse growth only because it
// cannot hear some members. Another peer may hear them.
func (p *Peer) cutOffFromRoom() bool {
	if !p.env.AnyFull.Load() || p.id == quorum.Root || p.quorumBelow(room.Full) {
		return false
	}
	// A member that is not up counts as having room.
	return p.rule.Met(p.membersWhere(func(_ int, id quorum.NodeID) bool { return p.env.neighbour(id).Room < room.Full }))
}

// noteProgress ends a stall after a commit, unless that is of no use to any write that waits, as
// when a thin link trickles out writes that have long timed out, or unless it shows nothing about growth.
func (w *Watchdog) noteProgress() {
	l := w.peer.lead
	w.excused = 0
	oldest := slices.IndexFunc(l.waiters, func(request waiter) bool { return request.wrote > 0 })
	useful := oldest < 0 || l.waiters[oldest].seq <= l.committed
	if useful && !w.peer.cutOffFromRoom() && !w.staysBehind() {
		w.waitingSince = 0
	}
}

// staysBehind reports whether a stuck leader's next write has waited for a lease already. Were the stall to end at
// each commit of such a queue, the followers would begin their probes afresh each time, and never get to object.
func (w *Watchdog) staysBehind() bool {
	l, env := w.peer.lead, w.peer.env
	aLeaseAgo := env.Now.Add(-env.Leases.Period())
	if w.waitingSince == 0 || w.waitingSince > aLeaseAgo {
		return false
	}
	next := slices.IndexFunc(l.waiters, func(request waiter) bool { return request.wrote > 0 && request.seq > l.committed })
	return next >= 0 && l.waiters[next].expires.Add(-env.patience()) <= aLeaseAgo
}

// leaseIsOnlyLate reports whether a leader without a lease should go on waiting for it. Where nodes are strained,
// heartbeats can be too late to renew it while the followers stay bound, so stopping would only add an election.
func (w *Watchdog) leaseIsOnlyLate() bool {
	p, env := w.peer, w.peer.env
	strained := env.Leases.Strained() || slices.ContainsFunc(p.members, func(id quorum.NodeID) bool { return env.neighbour(id).Strained })
	return strained && p.lead.established && p.quorumInReach() && !env.Health.Stalled
}

// noteRound ends a stall in which only a round was awaited. By the next tick a write may be, which is another wait.
func (w *Watchdog) noteRound() {
	if !w.waiting() {
		w.waitingSince = 0
	}
}

// tick tells the node when this peer is stuck.
func (w *Watchdog) tick() mono.Time {
	p, env := w.peer, w.peer.env
	if !w.waiting() {
		w.waitingSince, w.largestWrite = 0, 0
		return mono.Never
	}
	// A pause of this node says nothing about its links. But while a write waits, only one is excused
	// between two commits, or a node that keeps pausing would never be stuck.
	if w.waitingSince == 0 || p.lead == nil || p.lead.committed == p.Mark.Seq {
		w.waitingSince, w.excused = cmp.Or(w.waitingSince, env.Now), 0
	}
	if env.Now < env.WokeUntil && (w.excused == 0 || w.excused == env.WokeUntil) {
		w.waitingSince, w.excused = env.Now, env.WokeUntil
	}
	if stuckAt := w.waitingSince.Add(env.Leases.Period()); env.Now < stuckAt {
		return stuckAt
	}
	env.Notify(p.id, Stuck)
	return mono.Never
}

// Stuck reports whether this peer is stuck, and the size of its largest write that may be the cause.
func (w *Watchdog) Stuck() (stall Stall, bytes int, stuck bool) {
	p := w.peer
	period, waited := p.env.Leases.Period(), p.env.Now.Sub(w.waitingSince)
	// A retired peer never hears of a successor, so it gives its followers ample time and no more.
	forgotten := p.retired() && waited > 16*period
	if w.waitingSince == 0 || waited < period || forgotten {
		return Stall{}, 0, false
	}
	stall = Stall{Ensemble: p.id, Since: w.waitingSince, NeedsRoom: p.cutOffFromRoom()}
	stall.Withdraws = p.lead != nil && p.lead.holdsUpElections() && !p.lead.getsThrough()
	stall.Still = p.lead != nil && p.lead.established && p.env.Now.Sub(p.lead.advancedAt) >= period+p.slowestDiskWait()
	stall.Trickles = p.lead != nil && p.lead.advancedAt > w.waitingSince && !stall.Still
	return stall, w.largestWrite, true
}

// Challenge takes in a leader's word that it is stuck on writes of the given size, which comes
// with each of its heartbeats. It reports whether this peer has shown that it could do better.
func (w *Watchdog) Challenge(from quorum.NodeID, stall Stall, bytes int) bool {
	p := w.peer
	env, c := p.env, &w.checking().challenge
	following := p.leader.Node == from && p.leader != p.released && p.leader == p.Promised
	if !following || p.retired() {
		return false
	}
	if stall.NeedsRoom && !p.quorumBelow(room.Full) {
		return false
	}
	if c.leader != p.leader || !c.stall.Is(stall) {
		*c = challenge{leader: p.leader, stall: stall, idleSince: env.Now, probe: probe{without: from, asksUnproven: stall.Withdraws}}
	}
	if stall.Trickles {
		c.idleSince = env.Now
	}
	// A node that is strained has little time to lead more. It is better only than a leader that has long got nowhere.
	hopeless := env.Now.Sub(c.idleSince) >= lease.StrainedPeriods*env.Leases.Period()
	if env.Leases.Strained() && !hopeless {
		return false
	}
	w.sendProbe(&c.probe, bytes)
	if c.passedAt == 0 {
		return false
	}
	// The probe left after the leader's write, and waited for the same disks. If the leader is
	// still stuck well after it has passed, they did not merely both come to the end of a hiccup.
	took := c.passedAt.Sub(c.timedFrom)
	if stall.Trickles && took >= env.Leases.Period() {
		return false // As leader, this peer would be stuck too.
	}
	if stall.Still {
		// The disks have just synced whatever the leader had sent them, so their part need not be waited for again.
		took -= p.slowestDiskWait()
	}
	return env.Now >= c.passedAt.Add(max(env.Leases.Period(), 2*took))
}

// CheckLinks makes a leader that has nothing to write show that it can still reach a quorum.
func (w *Watchdog) CheckLinks() {
	p, env := w.peer, w.peer.env
	if p.lead != nil && !w.waiting() && env.Now >= w.checking().roundAskedAt.Add(env.stall()) {
		w.checking().roundAskedAt = env.Now
		p.lead.startRound()
	}
}
