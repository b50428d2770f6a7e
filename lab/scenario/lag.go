package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/demo/onsale"
	"github.com/brightgate/tutti/lab/fault"
)

const (
	// lagGrace is how long a cluster has to get away from a machine that has begun to lag.
	lagGrace = 2 * time.Second
	// setAsideMessage is what a node logs then.
	setAsideMessage = "this node is set aside, and will not lead until it is well"
)

// lagTrial is one kind of lag, on one node or zone.
type lagTrial struct {
	fault.Lag
	victims       []*devcluster.Node
	began, healed time.Time
}

// lagMachines makes a node or a zone limp in each way in turn, at peak.
func lagMachines(r *run) error {
	s := setup{hooks: true}
	if r.Victim == "zone" {
		s.zones = zones
	} else if r.Victim != "node" {
		return fmt.Errorf("the victim is node or zone, not %q", r.Victim)
	}
	return r.withCluster(s, func(c *cluster) error {
		c.relay = new(fault.Relay)
		if err := c.findPeak(); err != nil {
			return err
		}
		var quiet, quietEnded time.Time
		var trials []*lagTrial
		report, err := c.duringSale(nil, func() error {
			if err := c.awaitPlan(); err != nil {
				return err
			}
			quiet, quietEnded = c.quietly()
			for turn, lag := range fault.Lags[:min(c.Trials, len(fault.Lags))] {
				t := &lagTrial{Lag: lag, victims: c.lagVictims(turn)}
				trials = append(trials, t)
				if err := c.limp(t); err != nil {
					return err
				}
			}
			return nil
		})
		if err == nil {
			c.judgeLags(report, quiet, quietEnded, trials)
		}
		return err
	})
}

func (c *cluster) lagVictims(turn int) []*devcluster.Node {
	if c.Victim == "zone" {
		return slices.DeleteFunc(c.nodes.Nodes(), func(n *devcluster.Node) bool { return n.Index%zones != turn%zones })
	}
	return []*devcluster.Node{c.nodes.Nodes()[turn%c.Nodes]}
}

// limp runs a trial, and returns when the victims have their leaderships back.
func (c *cluster) limp(t *lagTrial) error {
	c.say("%v: %s", t.victims, t.About)
	// A machine's bandwidth is shared among its neighbours, and about as many clients' connections.
	const mostNeighbours = 20
	link := t.Link(2 * min(c.Nodes-1, mostNeighbours))
	t.began = c.nextSecond()
	err := errors.Join(
		c.inject(t.victims, func(s *fault.State) { s.SyncDelay = t.SyncDelay }),
		c.inject(c.nodes.Nodes(), func(s *fault.State) {
			for _, n := range t.victims {
				s.From[n.Name] = link
			}
		}))
	lagging, stop := context.WithDeadline(c.ctx, t.began.Add(c.Pause))
	defer stop()
	var pausing sync.WaitGroup
	for _, n := range t.victims {
		c.relay.Set(n.Addr, fault.ClientLink{Replies: link})
		pausing.Go(func() { t.Stutter(lagging, n.Freeze, n.Thaw) })
	}
	<-lagging.Done()
	pausing.Wait()
	t.healed = time.Now()
	for _, n := range t.victims {
		c.relay.Set(n.Addr, fault.ClientLink{})
	}
	return errors.Join(err, c.heal(), c.awaitPlan())
}

func (c *cluster) judgeLags(report *onsale.Report, from, to time.Time, trials []*lagTrial) {
	quiet := report.Between(from, to).Holds
	c.note("quiet hold p99, ms", quiet.P99)
	c.note("quiet hold p99.9, ms", quiet.P999)
	c.target("leaderships moved while quiet", float64(len(c.events("elected", from, to))), 0)
	bystanders := 0
	for _, t := range trials {
		holds := report.Between(t.began.Add(lagGrace), t.healed).Holds
		c.target(t.Name+": hold p99 from 2 s on, times quiet", holds.P99/quiet.P99, 2)
		c.target(t.Name+": hold p99.9 from 2 s on, times quiet", holds.P999/quiet.P999, 2)
		waits := map[*devcluster.Node]float64{}
		for _, e := range c.events(setAsideMessage, t.began, t.healed) {
			if slices.Contains(t.victims, e.node) {
				waits[e.node] = cmp.Or(waits[e.node], ms(e.Time.Sub(t.began)))
			} else {
				bystanders++
			}
		}
		c.note(fmt.Sprintf("%s: ms until %d of %d victims were set aside", t.Name, len(waits), len(t.victims)), most(slices.Collect(maps.Values(waits))))
	}
	c.target("other nodes set aside meanwhile", float64(bystanders), 0)
	c.note("answers checked", answered(report.Summary))
	c.chartHolds(report, from, to, "seconds since the first lag")
}
