package admin

import (
	"context"
	"time"

	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/network/rpc"
	"github.com/brightgate/tutti/internal/protocol/cut"
	"github.com/brightgate/tutti/internal/protocol/quorum"
)

// This file is how the coordinator of a cut reads the nodes' clocks. A node's window is the round trip of its
// reading, plus a fifth of the time from then to the instant. So a reading should be both quick and fresh.

const (
	// probes is how often each clock is read, at most.
	probes = 3
	// The orders get leastNotice to arrive, beyond the time that all probes took.
	leastNotice = 5 * time.Millisecond
)

// readClocks reads every node's, and returns how far ahead the instant must be.
func (c *cutting) readClocks(ctx context.Context, lateness int) (notice time.Duration) {
	lease, began := c.node.Meta().Cluster.Lease, c.node.Now()
	if c.each(ctx, 0, c.readClock); c.node.Now().Sub(began) > lease/2+c.farthest() {
		// Some node has paused, or dropped out. That says nothing of how long the orders will take.
		began = c.node.Now()
		c.each(ctx, 0, c.readClock)
	}
	// An order arrives a round trip after its reading, and the window opens a tenth early.
	forDistance := c.farthest() * 5 / 4
	return min((leastNotice+max(c.node.Now().Sub(began), forDistance))<<lateness, lease+forDistance)
}

// farthest returns the longest round trip to a node that is still in.
func (c *cutting) farthest() (roundTrip time.Duration) {
	for _, p := range c.parts {
		if p.err == nil {
			roundTrip = max(roundTrip, p.probe.RoundTrip())
		}
	}
	return roundTrip
}

// refresh reads a near node's clock again shortly before the instant, so that a distant one does not lengthen its pause.
func (c *cutting) refresh(ctx context.Context, p *cutPart, instant mono.Time, lateness int) error {
	margin := (c.node.Meta().Cluster.Lease/8 + 2*probes*p.probe.RoundTrip()) << lateness
	spare := instant.Sub(c.node.Now()) - margin
	if spare < margin {
		return nil
	}
	wait.For(ctx, spare)
	return c.readClock(ctx, p)
}

// readClock keeps the reading that gives the shortest window.
func (c *cutting) readClock(ctx context.Context, p *cutPart) error {
	for i := range probes {
		probe, boot, err := c.probe(ctx, c.peers, p)
		if err != nil {
			return err
		}
		if i == 0 || probe.Window(probe.Answered).Length() < p.probe.Window(probe.Answered).Length() {
			p.probe, p.boot = probe, boot
		}
		if took := probe.RoundTrip(); took > 4*leastNotice && (took-p.reserving).Abs() < took/4 {
			break // Two calls have been as slow as each other. That is distance, and more readings would only take time.
		}
	}
	return nil
}

func (c *cutting) probe(ctx context.Context, caller rpc.Caller, p *cutPart) (cut.Probe, quorum.Boot, error) {
	ctx, stop := c.untilDeposed(ctx, p)
	defer stop()
	var reading clockReading
	asked := c.node.Now()
	err := caller.Call(ctx, p.PeerAddr, peerClockPath, nil, &reading)
	return cut.Probe{Asked: asked, Answered: c.node.Now(), Read: reading.Now}, reading.Boot, err
}
