package main

import (
	"context"
	"net"
	"time"

	"github.com/brightgate/tutti/internal/devcluster"
)

// startGateway runs Tutti with one gateway in front, and sends rueidis through it. The gateway shares
// the servers' cores unless it is given its own, and its CPU time counts as theirs.
func (t *trial) startGateway(ctx context.Context) error {
	// The nodes have the start of the trial's ports.
	addr := t.addr(3 * (devcluster.BlockNodes - 1))
	err := t.startTutti(ctx, t.tutti, "", func(_ []string, connections int) connector {
		return stockClient([]string{addr}, connections)
	})
	if err != nil {
		return err
	}
	cpus := t.serverCPUs
	if len(t.gatewayCPUs) > 0 {
		cpus = t.gatewayCPUs
	}
	if err := t.spawnOn(cpus, "gateway", t.tutti, "gateway", "--addr", t.addr(0), "--listen", addr); err != nil {
		return err
	}
	t.cluster.gateway = t.cluster.pids[len(t.cluster.pids)-1]
	return devcluster.Until(ctx, 50*time.Millisecond, func() error {
		probe, err := net.Dial("tcp", addr)
		if err == nil {
			probe.Close()
		}
		return err
	})
}
