package scenario

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/slot"
	"github.com/brightgate/tutti/internal/demo/onsale"
)

const (
	// readsPerWrite is the on-sale's mix.
	readsPerWrite = 25
	rowSeats      = 30
)

func (c *cluster) clientOptions() client.Options {
	// Long enough to sit out a failover.
	options := client.Options{Addrs: c.nodes.Address(), Timeout: max(5*time.Second, 3*c.Lease)}
	if c.relay != nil {
		options.Dial = c.relay.Dial
	}
	return options
}

func (c *cluster) saleConfig() onsale.Config {
	// Every worker has a few connections to every node, and descriptors run out.
	const mostPairs = 2400
	cfg := onsale.Defaults()
	cfg.Connect, cfg.Seats, cfg.Fans = onsale.Tutti(c.clientOptions()), c.Seats, 0
	cfg.Observe = c.observe
	cfg.Workers = max(2, min(c.result.Cores/4, mostPairs/c.Nodes))
	return cfg
}

// findPeak settles the rate of the run's sales: unless it was given, half of what the cluster
// carries when requests come as fast as it answers them.
func (c *cluster) findPeak() error {
	if c.Writes == 0 {
		c.say("measuring what the cluster can carry")
		cfg := c.saleConfig()
		cfg.Concurrency, cfg.Duration = 4096, 4*time.Second
		report, err := onsale.Run(c.ctx, cfg)
		if err != nil {
			return err
		}
		if err := report.Err(); err != nil {
			return err
		}
		s := report.Between(report.Began.Add(time.Second), report.Ended)
		capacity := s.Holds.PerSecond + s.FollowUps.PerSecond + s.Refusals.PerSecond
		c.note("writes/s at most, with 4,096 requests under way", capacity)
		c.Writes = max(1, int(capacity/2))
	}
	c.note(fmt.Sprintf("writes/s offered, each with %d reads", readsPerWrite), float64(c.Writes))
	return nil
}

// duringSale calls f while a sale runs, once that has warmed up. Every answer is checked, and
// every seat audited. apart is onsale.Config.Apart.
func (c *cluster) duringSale(apart func(key string) bool, f func() error) (*onsale.Report, error) {
	const warmUp = 2 * time.Second
	stop := make(chan struct{})
	warm, warmed := context.WithCancel(c.ctx)
	defer warmed()
	cfg := c.saleConfig()
	cfg.Writes, cfg.Reads, cfg.Stop, cfg.Apart = c.Writes, readsPerWrite*c.Writes, stop, apart
	cfg.Progress = func(elapsed time.Duration, _ onsale.Summary) {
		if elapsed >= warmUp {
			warmed()
		}
	}
	var report *onsale.Report
	var selling errgroup.Group
	selling.Go(func() (err error) {
		defer warmed()
		if report, err = onsale.Run(c.ctx, cfg); err != nil {
			return err
		}
		return report.Err()
	})
	<-warm.Done()
	err := f()
	close(stop)
	return report, errors.Join(err, selling.Wait())
}

// quietly lets the sale run undisturbed, and returns the whole seconds between which it did.
func (c *cluster) quietly() (from, to time.Time) {
	from = c.nextSecond()
	to = from.Add(max(c.Quiet.Truncate(time.Second), time.Second))
	c.sleep(time.Until(to))
	return from, to
}

func answered(s onsale.Summary) float64 { return float64(s.Answered()) }

func failed(s onsale.Summary) float64 { return float64(s.Failed.Count + s.Unknown.Count + s.Dropped) }

// chartHolds plots the waits of winning holds, second by second.
func (c *cluster) chartHolds(report *onsale.Report, from, origin time.Time, label string) {
	chart := Chart{Title: "Wait of a winning hold, ms", XLabel: label, LogY: true}
	for at := from; at.Before(report.Ended.Add(-time.Second)); at = at.Add(time.Second) {
		s, t := report.Between(at, at.Add(time.Second)), at.Sub(origin).Seconds()
		chart.add("p50", t, s.Holds.P50)
		if report.Config.Apart != nil {
			chart.add("p99 of other ensembles", t, s.OtherHolds.P99)
		} else {
			chart.add("p99", t, s.Holds.P99)
		}
		chart.add("longest", t, s.Holds.Max)
	}
	c.chart(chart)
}

// fill writes rows of keys that stay. tag gives each row's hash tag.
func (c *cluster) fill(keys int, tag func(row int) string) error {
	cl, err := client.Dial(c.ctx, c.clientOptions())
	if err != nil {
		return err
	}
	defer cl.Close()
	value := make([]byte, onsale.Defaults().ValueBytes)
	g, ctx := errgroup.WithContext(c.ctx)
	g.SetLimit(64)
	for first := 0; first < keys && ctx.Err() == nil; first += rowSeats {
		g.Go(func() error {
			var items []client.Item
			for i := first; i < min(first+rowSeats, keys); i++ {
				items = append(items, client.Item{Key: fmt.Sprintf("{%s}:%d", tag(first/rowSeats), i), Value: value})
			}
			_, err := cl.CompareAndSet(ctx, 0, items...)
			return err
		})
	}
	return g.Wait()
}

func (c *cluster) ensembleOf(key string) int { return slot.Ensemble(slot.Of(key), c.Ensembles) }

// counter is a key that shows when its ensemble takes writes.
type counter struct {
	key  string
	last int64
}

// counters returns one for each ensemble.
func (c *cluster) counters() []*counter {
	all := make([]*counter, c.Ensembles)
	for i, missing := 0, len(all); missing > 0; i++ {
		if key := "c" + strconv.Itoa(i); all[c.ensembleOf(key)] == nil {
			all[c.ensembleOf(key)] = &counter{key: key}
			missing--
		}
	}
	return all
}

// raise returns once an increment is acknowledged, and checks that no earlier one was lost.
func (k *counter) raise(ctx context.Context, cl *client.Client) error {
	for {
		reply, err := cl.Do(ctx, "INCR", k.key)
		switch count, _ := reply.(int64); {
		case err == nil && count <= k.last:
			return fmt.Errorf("%s went from %d to %v", k.key, k.last, reply)
		case err == nil:
			k.last = count
			return nil
		case ctx.Err() != nil:
			return fmt.Errorf("%s cannot be written: %w", k.key, err)
		}
	}
}
