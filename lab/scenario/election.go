package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/brightgate/tutti/client"
)

// compareElections freezes the leader of a small ensemble and of a large one, by turns, while
// each is being written.
func compareElections(r *run) error {
	return r.withCluster(setup{}, func(c *cluster) error {
		sizes, keys := []int{200, c.Seats}, c.counters()
		for id, size := range sizes {
			if err := c.fill(size, func(int) string { return keys[id].key }); err != nil {
				return err
			}
		}
		cl, err := client.Dial(c.ctx, c.clientOptions())
		if err != nil {
			return err
		}
		defer cl.Close()
		chart := Chart{Title: "From the lease's end to a new leader, ms", XLabel: "trial"}
		took := make([][]float64, len(sizes))
		for trial := range c.Trials {
			for id, size := range sizes {
				d, err := c.timeElection(cl, keys[id])
				if err != nil {
					return err
				}
				took[id] = append(took[id], ms(d))
				chart.add(fmt.Sprint(size, " keys"), float64(trial+1), ms(d))
			}
		}
		for id, size := range sizes {
			c.note(fmt.Sprintf("ms to elect with %d keys, median", size), median(took[id]))
			c.note(fmt.Sprintf("ms to elect with %d keys, worst", size), most(took[id]))
		}
		c.target("times as long with many keys, by the medians", median(took[1])/median(took[0]), 2)
		c.chart(chart)
		return nil
	})
}

func (c *cluster) timeElection(cl *client.Client, k *counter) (time.Duration, error) {
	if err := errors.Join(c.within(c.nodes.WaitHealthy), c.awaitPlan()); err != nil {
		return 0, err
	}
	at, err := c.nodes.Locate(c.ctx, k.key)
	if err != nil {
		return 0, err
	}
	raise := func(ctx context.Context) error { return k.raise(ctx, cl) }
	stop := c.repeat(0, func() { err = errors.Join(err, c.within(raise)) })
	c.sleep(c.Lease / 2)
	at.Leader.Freeze()
	defer at.Leader.Thaw()
	frozen := time.Now()
	stop()
	if err := errors.Join(err, c.within(raise)); err != nil {
		return 0, err
	}
	won := c.elections(frozen)
	i := slices.IndexFunc(won, func(e event) bool { return e.Ensemble == c.ensembleOf(k.key) })
	if i < 0 {
		return 0, fmt.Errorf("%s was frozen, and nobody has logged an election", at.Leader)
	}
	return won[i].AfterLease, nil
}
