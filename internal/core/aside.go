package core

import (
	"fmt"
	"slices"

	"github.com/brightgate/tutti/internal/codec"
	"github.com/brightgate/tutti/internal/ensemble"
	"github.com/brightgate/tutti/internal/kv"
	"github.com/brightgate/tutti/internal/meta"
	"github.com/brightgate/tutti/internal/mono"
	"github.com/brightgate/tutti/internal/protocol/lag"
	"github.com/brightgate/tutti/internal/quorum"
)

// A node is set aside when a neighbour has shown that it would lead better (ensemble/stuck.go).
// It then asks for no support, so all its leases end even if none of its other messages arrive,
// and it is not fit, so nothing is handed to it. It goes on as a follower, and returns when it
// has passed several tests in a row. The whole node goes because its ensembles share their
// connections: the idle ones would only fail at their next write.
//
// A node that is merely slow is set aside more gently (slow.go). All that is said about either
// travels with the heartbeats, since nothing else may get through.

const (
	// stallsPerBeat keeps a heartbeat small, however many leaders are stuck.
	stallsPerBeat = 8
	// testsToReturn doubles with each relapse, because a relapse shows a fault that tests miss.
	testsToReturn = 3
	maxRelapses   = 7
	// relapseLeases is how long a node must be well for its relapses to be forgotten.
	relapseLeases = 256

	probeBytesPerSecond = 8 << 20
)

// aside is this node's stuck leaders, and what has come of them.
type aside struct {
	stuck []*hosted
	// stalls is the message about them that follows each heartbeat, and empty if there are none.
	stalls []byte

	// cause is nil unless the node is set aside.
	cause      *asideCause
	relapses   int
	returnedAt mono.Time
	// askedRootAt is when the root's leader was last asked to check its links.
	askedRootAt mono.Time

	judge          *lag.Judge
	slowNeighbours quorum.List
	// dataSentBefore is Stats.DataSentBytes as the judge's round began.
	dataSentBefore uint64
}

type asideCause struct {
	since mono.Time
	// objector would have done better in the ensemble. It is zero if this node is only slow.
	objector quorum.NodeID
	ensemble quorum.EnsembleID
	// bytes is the size of write that the tests must get through.
	bytes  int
	passes int
	testAt mono.Time
}

// stuck reports whether there is a cause, and it is that the node could not commit.
func (a *asideCause) stuck() bool { return a != nil && a.objector != 0 }

func (c *Core) noteStuck(h *hosted) {
	if !h.listedStuck {
		h.listedStuck = true
		c.stuck = append(c.stuck, h)
	}
}

// largestStuckWrite drops the peers that are no longer stuck, and returns the largest write of the rest.
func (c *Core) largestStuckWrite() (largest int) {
	c.stuck = slices.DeleteFunc(c.stuck, func(h *hosted) bool {
		_, bytes, stuck := h.Stuck()
		largest = max(largest, bytes)
		h.listedStuck = stuck
		return !stuck
	})
	return largest
}

// tickAside prepares what the next heartbeats say of stalls, or tests a node that is set aside.
func (c *Core) tickAside() {
	c.stalls = c.stalls[:0]
	// A write may be stuck behind all the others, so to be fair a probe must be as large as they are.
	bytes := min(max(c.largestStuckWrite(), c.env.WaitingBytes), kv.MaxWriteBytes)
	if c.cause != nil {
		c.testForReturn()
	}
	if len(c.stuck) == 0 || c.cause.stuck() {
		return
	}
	count := min(len(c.stuck), stallsPerBeat)
	// Each stall has its turn, for long enough to be challenged.
	first := int(c.env.Now/mono.Time(4*c.env.Leases.Period())) * stallsPerBeat
	c.stalls = codec.AppendUint(codec.AppendUint(append(c.stalls, tagStalls), bytes), count)
	for i := range count {
		stall, _, _ := c.stuck[(first+i)%len(c.stuck)].Stuck()
		c.stalls = appendStall(c.stalls, stall)
	}
}

func appendStall(b []byte, s ensemble.Stall) []byte {
	return codec.AppendBool(codec.AppendInt(codec.AppendInt(b, s.Ensemble), s.Since), s.NeedsRoom)
}

func readStall(r *codec.Reader) ensemble.Stall {
	return ensemble.Stall{Ensemble: meta.ReadEnsembleID(r), Since: mono.Time(r.Int()), NeedsRoom: r.Bool()}
}

// onStalls has this node's peers challenge a neighbour's stuck leaders.
func (c *Core) onStalls(from quorum.NodeID, r *codec.Reader) {
	bytes := r.UintUpTo(kv.MaxWriteBytes)
	for range r.UintUpTo(stallsPerBeat) {
		stall := readStall(r)
		h := c.peer(stall.Ensemble)
		if r.Err() != nil || h == nil {
			continue
		}
		h.mu.Lock()
		better := h.Challenge(from, stall, bytes)
		c.release(h, mono.Never)
		if better {
			c.buf = appendStall(c.start(tagObjection), stall)
			c.transmit(from, LeaseTraffic, c.buf)
		}
	}
}

// onObjection sets this node aside, if it is still in the stall that a neighbour objects to.
func (c *Core) onObjection(from quorum.NodeID, objected ensemble.Stall) {
	h, now := c.peer(objected.Ensemble), c.env.Now
	if h == nil || c.cause.stuck() {
		return
	}
	if stall, _, stuck := h.Stuck(); !stuck || stall != objected {
		return
	}
	if c.returnedAt != 0 && now < c.returnedAt.Add(relapseLeases*c.env.Leases.Period()) {
		c.relapses = min(c.relapses+1, maxRelapses)
	} else {
		c.relapses = 0
	}
	c.setAside(&asideCause{since: now, objector: from, ensemble: h.id, bytes: c.largestStuckWrite()})
}

func (c *Core) setAside(cause *asideCause) {
	c.cause = cause
	c.peersDue = 0
	c.stats.SetAside++
	c.cfg.Log.Warn("this node is set aside, and will not lead until it is well", "why", c.asideReason())
}

// asideReason says why the node is set aside, and is empty if it is not.
func (c *Core) asideReason() string {
	if c.cause == nil {
		return ""
	}
	if !c.cause.stuck() {
		return c.slowReason()
	}
	objector := c.nameOf(c.cause.objector)
	return fmt.Sprintf("its heartbeats arrive, but it could not commit where %s could; check its network and MTU", objector)
}

func (c *Core) testForReturn() {
	cause, now := c.cause, c.env.Now
	if now < cause.testAt {
		return
	}
	if !cause.stuck() && now < c.judge.Standing().ProbationEnds {
		cause.passes = 0
		return
	}
	h := c.peer(cause.ensemble)
	if h == nil || h.Members() == nil {
		other := slices.IndexFunc(c.hosted, func(h *hosted) bool { return h.Members() != nil })
		if other < 0 {
			c.endAside("it is in no ensemble")
			return
		}
		h = c.hosted[other]
	}
	h.mu.Lock()
	passed, done := h.TestSelf(cause.bytes)
	c.release(h, mono.Never)
	if !done {
		return
	}
	cause.testAt = now.Add(c.env.Leases.Period())
	cause.passes++
	if !passed {
		cause.passes = 0
	}
	switch {
	case cause.stuck() && cause.passes >= testsToReturn<<c.relapses:
		c.endAside("its writes get through again")
	case !cause.stuck() && cause.passes >= testsToReturn:
		c.endAside("it has kept up with its neighbours for long enough")
	case !cause.stuck() && !passed:
		c.judge.ProlongProbation(now)
	}
}

// onElected takes a node back if it has been elected although it stands last by far: a poor
// leader is better than none. An election that was under way when it was set aside shows nothing.
func (c *Core) onElected() {
	if c.cause.stuck() && c.env.Now >= c.cause.since.Add(c.env.LastResort()) {
		c.endAside("no other peer could be elected")
	}
}

func (c *Core) endAside(why string) {
	if c.cause.stuck() {
		c.returnedAt = c.env.Now
		c.judge.Acquit()
	}
	if c.judge.Standing().Aside {
		c.judge.Return(c.env.Now)
	}
	c.cause = nil
	c.peersDue = 0
	c.cfg.Log.Info("this node may lead again", "why", why)
}

// relayReport deals with a report that reached this node although it does not lead the root.
// Reports come here when they go unheeded. Perhaps their sender cannot reach the leader, so they
// are passed on. Or perhaps the leader receives no data at all. It then has nothing to write, and
// would never find that it is stuck unless it is asked to check.
func (c *Core) relayReport(report meta.Report) {
	leader, now := c.RootLeader(), c.env.Now
	if !c.env.Leases.Neighbour(leader).Up {
		return
	}
	if len(report.Leads) > 0 {
		relayed := meta.Report{Leads: report.Leads}
		c.buf = relayed.Append(c.start(tagRelayedReport))
		c.transmit(leader, DataTraffic, c.buf)
	}
	if now >= c.askedRootAt.Add(c.env.Leases.Period()) {
		c.askedRootAt = now
		c.buf = c.start(tagCheckRoot)
		c.transmit(leader, LeaseTraffic, c.buf)
	}
}

func (c *Core) onCheckRoot() {
	if h := c.peer(quorum.Root); h != nil {
		h.mu.Lock()
		h.CheckLinks()
		c.release(h, c.env.Now)
	}
}
