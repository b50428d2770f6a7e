package core

import (
	"fmt"
	"slices"
	"time"

	"github.com/brightgate/tutti/internal/codec"
	"github.com/brightgate/tutti/internal/protocol/lag"
	"github.com/brightgate/tutti/internal/quorum"
)

// The second cause for which a node is set aside is that it is slow (protocol/lag). It can still
// commit, so it keeps asking for support, and hands its leaderships over without failing a request.
// In case it cannot, its neighbours withhold their support for a moment. It returns by the same
// tests as a node that was stuck, once it has been well for long enough.

// slowTestBytes is the size of write that a slow node must get through before it returns. A link
// that is too thin to lead over carries heartbeats and small probes well enough.
const slowTestBytes = 64 << 10

// fleet is a Core as its judge sees it: lag.Fleet.
type fleet Core

func (f *fleet) Zone(id quorum.NodeID) string {
	if n := (*Core)(f).Meta().Node(id); n != nil {
		return n.Zone
	}
	return ""
}

func (f *fleet) Witnesses(id quorum.NodeID) (witnesses quorum.List) {
	for _, h := range f.hosted {
		if !h.Members().Has(id) {
			continue
		}
		for _, member := range h.Members() {
			if !witnesses.Has(member) {
				witnesses = append(witnesses, member)
			}
		}
	}
	return witnesses
}

func (f *fleet) Requests() (total uint64) {
	for _, h := range f.hosted {
		h.mu.Lock()
		total += h.Requests()
		h.mu.Unlock()
	}
	return total
}

// tickJudge acts on the judge's verdicts, on the neighbours and on this node.
func (c *Core) tickJudge() {
	now := c.env.Now
	var syncing time.Duration
	if c.cutAt != 0 {
		syncing = now.Sub(c.cutAt)
	}
	if !c.judge.Tick(now, syncing) {
		return
	}
	c.sendMarkers()
	slow, unsupported := c.judge.SlowNeighbours(now)
	for _, id := range slow {
		if !slices.Contains(c.slowNeighbours, id) {
			c.cfg.Log.Info("a neighbour is set aside, since most of its own find it slow", "node", c.nameOf(id))
		}
	}
	c.slowNeighbours = slow
	c.env.Leases.Distrust(slow, unsupported)

	switch isSlow := c.judge.Standing().Aside; {
	case isSlow && c.cause == nil:
		c.setAside(&asideCause{since: now, bytes: slowTestBytes})
	case !isSlow && c.cause != nil && !c.cause.stuck():
		c.endAside("too many of its neighbours are set aside too")
	}
}

func (c *Core) sendMarkers() {
	marker, to := c.judge.Marker(c.env.Now, c.stats.DataSentBytes > c.dataSentBefore)
	c.buf = codec.AppendInt(c.start(tagMarker), marker)
	for _, id := range to {
		c.transmit(id, DataTraffic, c.buf)
	}
	c.dataSentBefore = c.stats.DataSentBytes
}

func (c *Core) asideState() lag.State {
	switch {
	case c.cause == nil:
		return lag.Well
	case c.cause.stuck():
		return lag.Stuck
	}
	return lag.Slow
}

func (c *Core) slowReason() string {
	s := c.judge.Standing()
	if s.StillSlow {
		return fmt.Sprintf("%d of its %d neighbours find it slow: %v", s.Verdict.Accusers, s.Verdict.Witnesses, s.Verdict.Symptom)
	}
	left := max(s.ProbationEnds.Sub(c.env.Now), 0).Round(time.Second)
	return fmt.Sprintf("it seems well again, and will be tested in %v. It was slow: %v", left, s.Verdict.Symptom)
}

// onProbation reports whether the node is set aside although nobody finds fault with it any more.
func (c *Core) onProbation() bool {
	return c.cause != nil && !c.cause.stuck() && !c.judge.Standing().StillSlow
}

func (c *Core) nameOf(id quorum.NodeID) string {
	if n := c.Meta().Node(id); n != nil {
		return n.Name
	}
	return id.String()
}
