package scenario

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/demo/devcluster"
)

// followLeaders measures the client's share of a failover: from each election, as the winner logs
// it, until a client that is waiting for that ensemble has an answer.
func followLeaders(r *run) error {
	return r.withCluster(setup{clientCores: true}, func(c *cluster) error {
		if err := c.findPeak(); err != nil {
			return err
		}
		cl, err := client.Dial(c.ctx, c.clientOptions())
		if err != nil {
			return err
		}
		defer cl.Close()
		keys := c.counters()
		report, err := c.duringSale(nil, func() error {
			for _, fate := range []string{"frozen", "killed"} {
				var lags []float64
				for trial := range c.Trials {
					c.say("a leader is %s, trial %d", fate, trial+1)
					more, err := c.followOnce(cl, keys, c.nodes.Nodes()[trial%c.Nodes], fate == "killed")
					if err != nil {
						return err
					}
					lags = append(lags, more...)
				}
				c.note(fate+": ms from an election until the client's answer, median", median(lags))
				c.target(fate+": ms from an election until the client's answer, p90", quantile(lags, 0.9), 20)
				c.note(fate+": ms from an election until the client's answer, worst", most(lags))
			}
			return nil
		})
		if err == nil {
			c.note("answers checked", answered(report.Summary))
		}
		return err
	})
}

func (c *cluster) followOnce(cl *client.Client, keys []*counter, victim *devcluster.Node, kill bool) (lags []float64, err error) {
	led, err := c.ledBy(victim)
	if err != nil {
		return nil, err
	}
	answered := make([]time.Time, len(led))
	readAll := func(ctx context.Context) error {
		var group errgroup.Group
		for i, id := range led {
			group.Go(func() error {
				_, err := cl.Get(ctx, keys[id].key)
				answered[i] = time.Now()
				return err
			})
		}
		return group.Wait()
	}
	// So the client is connected to the victim, and believes in it, as a busy one would.
	for range 5 {
		if err := c.within(readAll); err != nil {
			return nil, err
		}
		wait.For(c.ctx, 100*time.Millisecond)
	}
	struck := time.Now()
	if kill {
		victim.Kill()
	} else {
		victim.Freeze()
	}
	err = c.within(readAll)
	c.sleep(c.Lease)
	won := c.events("elected", struck, time.Now())
	for i, id := range led {
		first := slices.IndexFunc(won, func(e event) bool { return e.Ensemble == id })
		if first >= 0 {
			lags = append(lags, ms(answered[i].Sub(won[first].Time)))
		}
	}
	victim.Thaw()
	return lags, errors.Join(err, c.within(victim.Start), c.within(c.nodes.WaitHealthy))
}
