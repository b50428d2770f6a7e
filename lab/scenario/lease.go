package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/fault"
)

// A noise disturbs a healthy cluster for Quiet. Any election that it causes is a false one.
type noise struct {
	name string
	make func(*cluster) error
}

var noises = []noise{
	{"none", func(c *cluster) error { c.sleep(c.Quiet); return nil }},
	{"CPU", (*cluster).hogCPU},
	{"disk", (*cluster).hogDisk},
	{"network", (*cluster).joltNetwork},
	{"pauses", (*cluster).pauseNodes},
}

// compareLeases runs the same sale, and the same noises, under each lease.
func compareLeases(r *run) error {
	chart := Chart{Title: fmt.Sprintf("False elections in %v of noise", r.Quiet), XLabel: "lease, ms"}
	defer func() { r.chart(chart) }()
	for i := range r.Leases {
		r.Lease = r.Leases[len(r.Leases)-1-i] // the last, and longest, sets the rate
		// Nodes remember hiccups and grow patient, so each noise gets a cluster that has known none.
		for _, n := range noises {
			if err := r.withCluster(setup{hooks: true}, func(c *cluster) error { return c.endure(n, &chart) }); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *cluster) endure(n noise, chart *Chart) error {
	if c.Writes == 0 {
		if err := c.findPeak(); err != nil {
			return err
		}
	}
	var began time.Time
	var count float64
	report, err := c.duringSale(nil, func() error {
		began = c.nextSecond()
		err := errors.Join(n.make(c), c.heal(), c.awaitPlan())
		count = float64(len(c.elections(began)))
		return err
	})
	if err != nil {
		return err
	}
	during := report.Between(began, report.Ended.Add(time.Second))
	label := fmt.Sprintf("%v, %s", c.Lease, n.name)
	c.note("false elections: "+label, count)
	c.note("ms longest wait of a hold: "+label, during.Holds.Max)
	c.note("ms hold p99: "+label, during.Holds.P99)
	c.note("requests failed or unknown: "+label, failed(during))
	chart.add(n.name, ms(c.Lease), count)
	return nil
}

// hogCPU runs two spinning processes for each core.
func (c *cluster) hogCPU() error {
	ctx, cancel := context.WithTimeout(c.ctx, c.Quiet)
	defer cancel()
	for range 2 * c.result.Cores {
		hog := exec.CommandContext(ctx, "sh", "-c", "while kill -0 $PPID; do :; done")
		if err := hog.Start(); err != nil {
			return err
		}
		defer hog.Wait()
	}
	<-ctx.Done()
	return nil
}

// hogDisk writes and syncs as fast as the nodes' disk allows. Besides, one node after another
// has syncs that take half a second.
func (c *cluster) hogDisk() error {
	file, err := os.CreateTemp(c.nodes.Dir(), "noise")
	if err != nil {
		return err
	}
	defer file.Close()
	block := make([]byte, 32<<20)
	var hogged error
	stop := c.repeat(0, func() {
		if _, hogged = file.WriteAt(block, 0); hogged == nil {
			hogged = file.Sync()
		}
	})
	err = c.inTurn(func(n *devcluster.Node) error {
		return c.briefly(n, 100*time.Millisecond, func(s *fault.State) { s.SyncDelay = 500 * time.Millisecond })
	})
	stop()
	return errors.Join(err, hogged)
}

// joltNetwork delays every frame by up to 20 ms. Besides, one node after another receives
// nothing for 200 ms, which is what a burst of loss costs in Linux's TCP.
func (c *cluster) joltNetwork() error {
	links := func(l fault.Link) func(*fault.State) {
		return func(s *fault.State) {
			for _, n := range c.nodes.Nodes() {
				s.From[n.Name] = l
			}
		}
	}
	jittery := links(fault.Link{Jitter: 20 * time.Millisecond})
	if err := c.inject(c.nodes.Nodes(), jittery); err != nil {
		return err
	}
	return c.inTurn(func(n *devcluster.Node) error {
		return errors.Join(c.briefly(n, 200*time.Millisecond, links(fault.Link{Held: true})), c.inject([]*devcluster.Node{n}, jittery))
	})
}

// pauseNodes stops one node after another for 250 ms, as a busy hypervisor might.
func (c *cluster) pauseNodes() error {
	return c.inTurn(func(n *devcluster.Node) error {
		n.Freeze()
		c.sleep(250 * time.Millisecond)
		n.Thaw()
		return nil
	})
}

// inTurn disturbs a random node twice a second, for Quiet.
func (c *cluster) inTurn(disturb func(*devcluster.Node) error) error {
	const every = 500 * time.Millisecond
	for range c.Quiet / every {
		next := time.Now().Add(every)
		if err := disturb(c.nodes.Nodes()[rand.IntN(c.Nodes)]); err != nil {
			return err
		}
		c.sleep(time.Until(next))
	}
	return nil
}

func (c *cluster) briefly(n *devcluster.Node, d time.Duration, edit func(*fault.State)) error {
	err := c.inject([]*devcluster.Node{n}, edit)
	c.sleep(d)
	return errors.Join(err, c.inject([]*devcluster.Node{n}, func(s *fault.State) { *s = fault.State{} }))
}
