package scenario

import (
	"errors"
	"time"

	"github.com/brightgate/tutti/internal/demo/onsale"
)

func rollingRestart(r *run) error {
	return r.withCluster(setup{}, func(c *cluster) error {
		if err := c.findPeak(); err != nil {
			return err
		}
		var quiet, began, pairsBegan time.Time
		report, err := c.duringSale(nil, func() error {
			quiet, began = c.quietly()
			for _, n := range c.nodes.Nodes() {
				c.say("restarting %s", n)
				if err := errors.Join(c.within(n.Restart), c.within(c.nodes.WaitHealthy)); err != nil {
					return err
				}
			}
			if err := c.awaitPlan(); err != nil {
				return err
			}
			// Figures go by whole seconds, so the next part must not share one with this.
			time.Sleep(2 * time.Second)
			pairsBegan = time.Now()
			return c.restartInPairs()
		})
		if err != nil {
			return err
		}
		calm, during := report.Between(quiet, began), report.Between(began, pairsBegan.Add(-time.Second))
		c.note("seconds for all the restarts", during.Seconds)
		c.note("handovers", float64(len(c.events("elected", began, pairsBegan))-len(c.elections(began))))
		c.target("elections", float64(len(c.elections(began))), 0)
		c.target("requests failed or unknown", failed(report.Summary), 0)
		c.note("ms longest wait, before", longestWait(calm))
		c.target("ms longest wait, during", longestWait(during), 50)
		c.note("ms hold p99, before", calm.Holds.P99)
		c.note("ms hold p99, during", during.Holds.P99)
		c.note("ms hold p99.9, during", during.Holds.P999)
		c.target("ms longest wait, when one exits during another's handovers", longestWait(report.Between(pairsBegan, report.Ended.Add(time.Second))), 100)
		c.note("answers checked", answered(report.Summary))
		c.chartHolds(report, quiet, began, "seconds since the first restart")
		return c.within(c.nodes.WaitAgreed)
	})
}

// restartInPairs stops two nodes a little apart, so that the first exits while the second hands over.
func (c *cluster) restartInPairs() error {
	nodes := c.nodes.Nodes()
	for i, apart := range []time.Duration{100 * time.Millisecond, 250 * time.Millisecond, 400 * time.Millisecond} {
		first, second := nodes[i%len(nodes)], nodes[(i+1)%len(nodes)]
		c.say("restarting %s, and %s %v later", first, second, apart)
		firstDone := make(chan error)
		go func() { firstDone <- c.within(first.Restart) }()
		time.Sleep(apart)
		if err := errors.Join(c.within(second.Restart), <-firstDone, c.within(c.nodes.WaitHealthy), c.awaitPlan()); err != nil {
			return err
		}
	}
	return nil
}

func longestWait(s onsale.Summary) float64 {
	return max(s.Holds.Max, s.FollowUps.Max, s.Refusals.Max, s.Reads.Max)
}
