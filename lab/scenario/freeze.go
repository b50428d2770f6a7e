package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/demo/onsale"
)

const zones = 5

// freezer runs the trials of a freeze. The first lasts Pause and is watched afterwards; the
// others end as soon as the victims' ensembles have been written.
type freezer struct {
	*cluster
	client *client.Client
	keys   []*counter
	trials []*trial
}

type trial struct {
	victims []*devcluster.Node
	led     map[int]bool
	frozen  time.Time
	// writable is how long it took until every ensemble that they led had acknowledged a write.
	writable time.Duration
}

func freeze(r *run) error {
	var s setup
	if r.Victim == "zone" {
		s.zones = zones
	} else if r.Victim != "node" && r.Victim != "root" {
		return fmt.Errorf("the victim is node, root or zone, not %q", r.Victim)
	}
	return r.withCluster(s, func(c *cluster) (err error) {
		f := &freezer{cluster: c, keys: c.counters()}
		if err := c.findPeak(); err != nil {
			return err
		}
		if f.client, err = client.Dial(c.ctx, c.clientOptions()); err != nil {
			return err
		}
		defer f.client.Close()
		return f.measure()
	})
}

func (f *freezer) measure() error {
	first, err := f.aim()
	if err != nil {
		return err
	}
	var quiet, frozen, woken, ended time.Time
	var samples []sample
	report, err := f.duringSale(func(key string) bool { return first.led[f.ensembleOf(key)] }, func() error {
		stopSampling := f.keepSampling()
		quiet, frozen = f.quietly()
		err := f.strike(first, f.Pause)
		woken = time.Now()
		f.sleep(f.Watch)
		ended, samples = f.nextSecond(), stopSampling()
		for err == nil && len(f.trials) < f.Trials {
			var next *trial
			if next, err = f.aim(); err == nil {
				err = f.strike(next, 0)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	const label = "seconds since the freeze"
	f.judgeTrials()
	f.judgeBystanders(report, quiet, frozen, woken, ended)
	report.Ended = ended
	f.chartHolds(report, quiet, frozen, label)
	f.chartResources(samples, frozen, label)
	f.chartMaps(samples, frozen, label)
	return f.within(f.nodes.WaitAgreed)
}

// aim picks the next victims, once the last have their leaderships back.
func (f *freezer) aim() (*trial, error) {
	if err := f.awaitPlan(); err != nil {
		return nil, err
	}
	views, err := f.currentViews()
	if err != nil {
		return nil, err
	}
	t, turn := &trial{led: map[int]bool{}}, len(f.trials)
	root := f.nodes.Node(views.Root().Leader)
	switch others := slices.DeleteFunc(f.nodes.Nodes(), func(n *devcluster.Node) bool { return n == root }); f.Victim {
	case "root":
		t.victims = append(t.victims, root)
	case "zone":
		t.victims = slices.DeleteFunc(f.nodes.Nodes(), func(n *devcluster.Node) bool { return n.Index%zones != turn%zones })
	default:
		t.victims = append(t.victims, others[turn%len(others)])
	}
	for _, v := range views.Ensembles {
		if slices.Contains(t.victims, f.nodes.Node(v.Leader)) {
			t.led[v.ID] = true
		}
	}
	// So the client is connected to the victims, and believes in them, as a busy one would.
	return t, f.writeAll(t)
}

func (f *freezer) writeAll(t *trial) error {
	return f.within(func(ctx context.Context) error {
		var g errgroup.Group
		for id := range t.led {
			if id != devcluster.RootID {
				g.Go(func() error { return f.keys[id].raise(ctx, f.client) })
			}
		}
		return g.Wait()
	})
}

func (f *freezer) strike(t *trial, pause time.Duration) error {
	f.trials, t.frozen = append(f.trials, t), time.Now()
	if f.Kill {
		devcluster.Kill(t.victims...)
	} else {
		each(t.victims, func(_ int, n *devcluster.Node) { n.Freeze() })
	}
	err := f.writeAll(t)
	t.writable = time.Since(t.frozen)
	f.say("trial %d: %d ensembles were writable after %.0f ms", len(f.trials), len(t.led), ms(t.writable))
	f.sleep(max(time.Until(t.frozen.Add(pause)), f.Lease))
	if !f.Kill {
		each(t.victims, func(_ int, n *devcluster.Node) { n.Thaw() })
		return err
	}
	for _, n := range t.victims {
		err = errors.Join(err, f.within(n.Start))
	}
	return errors.Join(err, f.within(f.nodes.WaitHealthy))
}

func (f *freezer) judgeTrials() {
	chart := Chart{Title: "Until the last of the victim's ensembles, ms", XLabel: "trial"}
	var writable, afterLease []float64
	var led, theirs, others float64
	won := f.elections(f.trials[0].frozen)
	for i, t := range f.trials {
		var elected, late time.Duration
		for ; len(won) > 0 && (i+1 == len(f.trials) || won[0].Time.Before(f.trials[i+1].frozen)); won = won[1:] {
			if e := won[0]; t.led[e.Ensemble] {
				theirs++
				elected, late = e.Time.Sub(t.frozen), max(late, e.AfterLease)
			} else {
				others++
			}
		}
		led += float64(len(t.led))
		writable, afterLease = append(writable, ms(t.writable)), append(afterLease, ms(late))
		chart.add("written by a client", float64(i+1), ms(t.writable))
		chart.add("elected", float64(i+1), ms(elected))
		chart.add("elected, from the lease's end", float64(i+1), ms(late))
	}
	f.chart(chart)
	f.note("ensembles led by the victims of a trial", led/float64(len(f.trials)))
	f.note("ms from the lease's end to the last election, median", median(afterLease))
	f.target("ms from the lease's end to the last election, worst", most(afterLease), 100)
	f.note("ms from the freeze until all were written, median", median(writable))
	f.target("ms from the freeze until all were written, worst", most(writable), 250)
	f.target("elections for each ensemble that they led", theirs/led, 1.1)
	f.target("elections elsewhere", others, 0)
}

func (f *freezer) judgeBystanders(report *onsale.Report, quiet, frozen, woken, ended time.Time) {
	const waking = 5 * time.Second
	before := report.Between(quiet, frozen).OtherHolds.P99
	p99 := func(from, to time.Time) float64 { return report.Between(from, to).OtherHolds.P99 / before }
	f.note("ms hold p99 of other ensembles, before", before)
	f.target("times that, while frozen", p99(frozen, woken), 1.5)
	f.target("times that, in the 5 s after waking", p99(woken, woken.Add(min(waking, ended.Sub(woken)))), 1.5)
	f.target("times that, in all the time after", p99(woken, ended), 1.5)
	f.note("ms hold p99.9 of all, while frozen", report.Between(frozen, woken).Holds.P999)
	f.note("ms longest outage of a row in the sale", report.Summary.OutageMs)
	f.note("requests failed or unknown", failed(report.Summary))
	f.note("answers checked", answered(report.Summary))
}

// chartMaps shows whether clients that look for new leaders make a storm.
func (f *freezer) chartMaps(samples []sample, origin time.Time, label string) {
	chart := Chart{Title: "Clients' other requests a second, on all nodes", XLabel: label}
	var peak float64
	for i, s := range samples[1:] {
		redirects, t := sum(s.rates(refused, samples[i])), s.at.Sub(origin).Seconds()
		maps := max(0, sum(s.rates(keyless, samples[i]))-redirects)
		chart.add("for maps, peers and clocks", t, maps)
		chart.add("redirected or told to retry", t, redirects)
		peak = max(peak, maps)
	}
	f.chart(chart)
	f.note("most requests/s for maps, peers and clocks", peak)
}
