package chaos

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
)

// overload sends writes that nobody checks: to all ensembles, or to one, with more bytes or more
// requests than a leader lets wait.
func overload(b *blow) error {
	shape := []struct {
		prefix              string
		callers, valueBytes int
	}{{"flood:", 1000, 8 << 10}, {"{flood}", 600, 64 << 10}, {"{flood}", 12_000, 64}}[b.random.IntN(3)]
	b.note("%d callers write %d bytes each to %s*", shape.callers, shape.valueBytes, shape.prefix)
	dialling, cancel := context.WithTimeout(b.ctx, time.Second)
	defer cancel()
	flood, err := client.Dial(dialling, client.Options{Addrs: b.addrs(), Timeout: time.Second})
	if err != nil {
		b.note("no node answers")
		return nil
	}
	ctx, stop := context.WithCancel(b.ctx)
	value := strings.Repeat("x", shape.valueBytes)
	var wg sync.WaitGroup
	for i := range shape.callers {
		wg.Go(func() {
			for key := fmt.Sprint(shape.prefix, i); ctx.Err() == nil; {
				if _, err := flood.Do(ctx, "SET", key, value, "PX", "2000"); err != nil {
					sleep(ctx, 20*time.Millisecond)
				}
			}
		})
	}
	b.onHeal(func() error {
		stop()
		wg.Wait()
		return flood.Close()
	})
	return nil
}

// resize adds a node and rebalances, or removes one if the cluster has grown. The operator's
// command is repeated until it succeeds, whatever other faults do to it.
func resize(b *blow) error {
	args := []string{"rebalance", "--wait"}
	if len(b.members()) > b.cfg.Nodes {
		b.mover = b.aim(b.Aim)[0]
		b.leaver = b.mover
		b.note("%s is removed", b.mover)
		args = []string{"remove", b.mover.Name}
	} else {
		added, err := b.cluster.Add(b.ctx, 1)
		if err != nil {
			return err
		}
		b.mover = added[0]
		b.note("%s is added", b.mover)
	}
	mover, growing := b.mover, b.leaver == nil
	b.meanwhile(func(ctx context.Context) error {
		return devcluster.Until(ctx, 100*time.Millisecond, func() error {
			others := slices.DeleteFunc(b.cluster.Live(), func(n *node) bool { return n == mover })
			_, err := b.cluster.Exec(ctx, append(args, "--addr", b.cluster.AddressOf(others...))...)
			if err != nil && growing {
				return err
			}
			// The answer may have been lost, or have come before the new node had joined.
			views, err := b.cluster.Views(ctx)
			holds := slices.ContainsFunc(views.Ensembles, func(v devcluster.View) bool { return slices.Contains(v.Members(), mover.Name) })
			if err == nil && holds != growing {
				err = fmt.Errorf("tutti %s has not moved the peers of %s", args[0], mover)
			}
			return err
		})
	})
	return nil
}
