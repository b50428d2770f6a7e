package scenario

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
)

// Clients are back to normal when, in each step of a whole second, at most one in a hundred of the
// requests that fall due fails or waits longer than normalWait.
const (
	normalWait  = 250 * time.Millisecond
	normalStep  = 100 * time.Millisecond
	normalSteps = 10
)

// endings counts a sale's requests by the step in which they fell due.
type endings struct {
	mu     sync.Mutex
	counts map[int64]ending
	// lastOverdue is when a request last ended that had waited over a second.
	lastOverdue time.Time
}

type ending struct{ all, late, failed int }

func stepOf(t time.Time) int64 { return t.UnixNano() / int64(normalStep) }

func (e *endings) observe(ended time.Time, waited time.Duration, answered bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	step := stepOf(ended.Add(-waited))
	count := e.counts[step]
	count.all++
	if !answered {
		count.failed++
	} else if waited > normalWait {
		count.late++
	}
	e.counts[step] = count
	if waited > time.Second {
		e.lastOverdue = ended
	}
}

func (e *endings) at(t time.Time) ending {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.counts[stepOf(t)]
}

// normalFrom returns when clients came back to normal, or the end if they did not.
func (e *endings) normalFrom(from, end time.Time) time.Time {
	good := 0
	for at := from.Truncate(normalStep); at.Before(end); at = at.Add(normalStep) {
		count := e.at(at)
		good++
		if count.all == 0 || 100*(count.late+count.failed) > count.all {
			good = 0
		}
		if good == normalSteps {
			return at.Add(-(normalSteps - 1) * normalStep)
		}
	}
	return end
}

func blackout(r *run) error {
	return r.withCluster(setup{clientCores: true}, func(c *cluster) error {
		if err := c.findPeak(); err != nil {
			return err
		}
		ends := &endings{counts: map[int64]ending{}}
		c.observe = ends.observe
		var servers, clients, backlogs []float64
		report, err := c.duringSale(nil, func() error {
			for trial := 1; trial <= c.Trials; trial++ {
				devcluster.Kill(c.nodes.Nodes()...)
				c.sleep(c.Pause)
				started := time.Now()
				if err := c.within(func(ctx context.Context) error { return devcluster.StartAll(ctx, c.nodes.Nodes()...) }); err != nil {
					return err
				}
				c.sleep(c.Watch)
				if err := errors.Join(c.within(c.nodes.WaitHealthy), c.awaitPlan()); err != nil {
					return err
				}
				serving := c.allElected(started)
				normal := ends.normalFrom(started, time.Now())
				servers = append(servers, ms(serving.Sub(started)))
				clients = append(clients, max(0, ms(normal.Sub(serving))))
				ends.mu.Lock()
				backlogs = append(backlogs, max(0, ms(ends.lastOverdue.Sub(serving))))
				ends.mu.Unlock()
				c.say("trial %d: every ensemble had a leader after %.0f ms, and clients were back to normal after %.0f ms",
					trial, ms(serving.Sub(started)), ms(normal.Sub(started)))
				c.chartEndings(ends, trial, started, normal.Add(time.Second))
			}
			return nil
		})
		if err != nil {
			return err
		}
		c.note("ms from the start until every ensemble had a leader, median", median(servers))
		c.note("ms from then until clients were back to normal, median", median(clients))
		c.target("ms from then until clients were back to normal, worst", most(clients), 1000)
		c.note("ms from then until the last request of the outage had ended, median", median(backlogs))
		c.note("requests failed or unknown", failed(report.Summary))
		c.note("answers checked", answered(report.Summary))
		return c.within(c.nodes.WaitAgreed)
	})
}

// allElected returns when the last ensemble got its first leader since a time.
func (c *cluster) allElected(since time.Time) (last time.Time) {
	led := map[int]bool{}
	for _, e := range c.events("elected", since, time.Now()) {
		if !led[e.Ensemble] {
			led[e.Ensemble] = true
			last = e.Time
		}
	}
	return last
}

func (c *cluster) chartEndings(ends *endings, trial int, from, to time.Time) {
	chart := Chart{Title: fmt.Sprintf("Requests that fell due in each %v of trial %d", normalStep, trial), XLabel: "seconds since the start"}
	for at := from; at.Before(to); at = at.Add(normalStep) {
		count, t := ends.at(at), at.Sub(from).Seconds()
		chart.add("promptly", t, float64(count.all-count.late-count.failed))
		chart.add("late", t, float64(count.late))
		chart.add("failed", t, float64(count.failed))
	}
	c.chart(chart)
}
