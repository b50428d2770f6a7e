package node

import (
	"context"

	"github.com/brightgate/tutti/internal/base/metric"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/network/transport"
	"github.com/brightgate/tutti/internal/protocol/core"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/meta"
	"github.com/brightgate/tutti/internal/protocol/participant"
	"github.com/brightgate/tutti/internal/protocol/quorum"
	"github.com/brightgate/tutti/internal/protocol/quota"
	"github.com/brightgate/tutti/internal/protocol/root"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// Self returns the node's id.
func (n *Node) Self() quorum.NodeID { return n.cfg.Self }

// Meta returns the node's metadata, all of which is on disk.
func (n *Node) Meta() *meta.State { return n.core.Meta() }

// Confirmed reports whether the root has confirmed Meta since the node started.
func (n *Node) Confirmed() bool { return n.core.Confirmed() }

// UnixSecond returns the fleet's time of day, or core.ErrTimeUnknown.
func (n *Node) UnixSecond() (uint32, error) { return n.core.UnixSecond() }

// TimeOfDay returns the fleet's time, or zero if the node does not know it.
func (n *Node) TimeOfDay() table.Wall { return n.core.TimeOfDay() }

// Status describes the node and each of its peers.
func (n *Node) Status() core.Status { return locked(n, n.core.Status) }

// Stats returns the node's counters and gauges.
func (n *Node) Stats() core.Stats {
	s := locked(n, n.core.Counters)
	s.Census = n.core.Census()
	return s
}

// Traffic returns the transport's counters.
func (n *Node) Traffic() transport.Stats { return n.transport.Stats() }

// RoundTrips returns the times of the pings to all neighbours.
func (n *Node) RoundTrips() (h metric.Histogram) {
	n.roundTrips.AddTo(&h)
	return h
}

// Pauses returns how often the node has stood still for a lease or more.
func (n *Node) Pauses() int64 { return n.core.Pauses() }

// RootLeader returns the node that is thought to lead the root.
func (n *Node) RootLeader() quorum.NodeID { return locked(n, n.core.RootLeader) }

// Command has the root decide, and waits for the commit. It fails with core.ErrNotRoot unless
// this node leads the root.
func (n *Node) Command(ctx context.Context, cmd root.Command) error {
	return n.await(ctx, func(done func(error)) { n.core.Command(cmd, done) })
}

// MarkLost durably records that a node's disk is gone for good. It needs no root.
func (n *Node) MarkLost(ctx context.Context, id quorum.NodeID) error {
	return n.await(ctx, func(done func(error)) { n.core.MarkLost(id, func() { done(nil) }) })
}

// RefoundRoot is core.Core.RefoundRoot, whose warnings apply.
func (n *Node) RefoundRoot(ctx context.Context, r root.Refounding) error {
	return n.await(ctx, func(done func(error)) {
		if err := n.core.RefoundRoot(r, func() { done(nil) }); err != nil {
			done(err)
		}
	})
}

// Doubts is core.Doubts.
func (n *Node) Doubts() ([]quorum.EnsembleID, []participant.Orphan) {
	n.lock()
	defer n.unlock()
	return n.core.Doubts()
}

// Run submits an op to an ensemble that has slots, even if it is closed, and waits for its outcome. It takes its turn as a client's would.
func (n *Node) Run(ctx context.Context, id quorum.EnsembleID, op kv.Op) (kv.Outcome, error) {
	outcome := make(chan kv.Outcome, 1)
	first, _ := slot.Range(int(id), n.Ensembles())
	n.Submit([]*kv.Request{{Op: op, Slot: first, Pass: kv.Pass{Early: true}, Finish: func(o kv.Outcome, _ quorum.NodeID) { outcome <- o }}})
	select {
	case o := <-outcome:
		return o, nil
	case <-ctx.Done():
		return kv.Unknown, ctx.Err()
	case <-n.closing.Done():
		return kv.Unknown, ErrClosed
	}
}

// await starts something under the locks of all the lanes, and waits for it to be done.
func (n *Node) await(ctx context.Context, start func(done func(error))) error {
	result := make(chan error, 1)
	n.lock()
	start(func(err error) { result <- err })
	n.unlock()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-n.closing.Done():
		return ErrClosed
	}
}

// locked calls f, which must send and save nothing, under the locks of all the lanes.
func locked[T any](n *Node, f func() T) T {
	n.lock()
	defer n.unlockQuietly()
	return f()
}

// Statements returns what each user takes, or nothing if that is not being counted.
func (n *Node) Statements() []quota.Statement {
	return locked(n, n.core.Statements)
}

// Holdings counts what the node stores.
func (n *Node) Holdings() table.Holdings {
	s := n.Stats()
	return table.Holdings{Keys: s.ServedKeys, Timers: s.ServedTimers, Ensembles: s.Served, Bytes: s.KeyBytes, Limit: n.cfg.MemoryLimit}
}
