package main

import (
	"context"
	"errors"
	"time"

	"github.com/brightgate/tutti/internal/base/wait"
)

// failover fails one node after another under the full load, by a freeze and by a kill in turn. Each sale's outage is the figure.
func failover(ctx context.Context, t *trial) error {
	dev := t.cluster.dev
	if dev == nil {
		return errors.New("it needs a system that is Tutti")
	}
	t.cluster.moves = nil // A node that has failed cannot be asked.
	for i, n := range dev.Nodes()[1:] {
		step, fail, mend := "freeze", n.Freeze, func() error { n.Thaw(); return nil }
		if i%2 == 1 {
			step, fail, mend = "kill", n.Kill, func() error { return n.Start(ctx) }
		}
		sale := t.open(1_560_000, 4*time.Second)
		sale.StartAt = time.Now().Add(2 * time.Second)
		failing := time.AfterFunc(time.Until(sale.StartAt)+sale.Duration/2, fail)
		err := t.measure(ctx, step, sale)
		if failing.Stop(); err != nil {
			return err
		}
		if err := errors.Join(mend(), dev.WaitHealthy(ctx)); err != nil {
			return err
		}
		wait.For(ctx, handBack)
	}
	return nil
}

// handBack is ample for a node that has caught up to be given its leaderships again.
const handBack = 6 * time.Second
