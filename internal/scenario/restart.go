package scenario

import (
	"errors"
	"time"

	"github.com/brightgate/tutti/internal/onsale"
)

func rollingRestart(r *run) error {
	return r.withCluster(setup{}, func(c *cluster) error {
		if err := c.findPeak(); err != nil {
			return err
		}
		var quiet, began time.Time
		report, err := c.duringSale(nil, func() error {
			quiet, began = c.quietly()
			for _, n := range c.nodes.Nodes() {
				c.say("restarting %s", n)
				if err := errors.Join(c.within(n.Restart), c.within(c.nodes.WaitHealthy)); err != nil {
					return err
				}
			}
			return c.awaitPlan()
		})
		if err != nil {
			return err
		}
		calm, during := report.Between(quiet, began), report.Between(began, report.Ended.Add(time.Second))
		c.note("seconds for all the restarts", during.Seconds)
		c.note("handovers", float64(len(c.events("elected", began, report.Ended))-len(c.elections(began))))
		c.target("elections", float64(len(c.elections(began))), 0)
		c.target("requests failed or unknown", failed(report.Summary), 0)
		c.note("ms longest wait, before", longestWait(calm))
		c.target("ms longest wait, during", longestWait(during), 50)
		c.note("ms hold p99, before", calm.Holds.P99)
		c.note("ms hold p99, during", during.Holds.P99)
		c.note("ms hold p99.9, during", during.Holds.P999)
		c.note("answers checked", answered(report.Summary))
		c.chartHolds(report, quiet, began, "seconds since the first restart")
		return c.within(c.nodes.WaitAgreed)
	})
}

func longestWait(s onsale.Summary) float64 {
	return max(s.Holds.Max, s.FollowUps.Max, s.Refusals.Max, s.Reads.Max)
}
