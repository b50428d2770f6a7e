package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/internal/network/auth"
	"github.com/brightgate/tutti/lab/fault"
	"github.com/brightgate/tutti/lab/views"
)

// patience bounds every wait for something that must happen. It is not a target.
const patience = 3 * time.Minute

// cluster is a run's nodes.
type cluster struct {
	*run
	nodes    *devcluster.Cluster
	operator *admin.Client
	switches sync.Map // of *fault.Switch, by node
	// relay, if there is one, carries the connections of all clients.
	relay *fault.Relay
	views views.Log
	// ready is how long it took from nothing until every ensemble was serving.
	ready time.Duration
	// observe is the onsale.Config.Observe of its sales.
	observe func(ended time.Time, waited time.Duration, answered bool)
}

// setup is what a scenario needs of its cluster, beyond the Config.
type setup struct {
	zones int
	// hooks are left out unless needed, since they slow the disk.
	hooks bool
	// clientCores is for scenarios that measure the clients. It cannot be combined with hooks.
	clientCores bool
}

// withCluster gives f a healthy cluster. If anything fails, the nodes' logs and data are kept.
func (r *run) withCluster(s setup, f func(*cluster) error) error {
	dir, err := os.MkdirTemp(r.Dir, "tutti-scenario-")
	if err != nil {
		return err
	}
	c := &cluster{run: r}
	cfg := devcluster.Config{Binary: r.Binary, Dir: dir, Nodes: r.Nodes, Ensembles: r.Ensembles, Lease: r.Lease, Zones: s.zones,
		ServeArgs: []string{"--log-level=debug", "--log-format=json"}}
	if s.hooks {
		cfg.Attach = func(n *devcluster.Node, cmd *exec.Cmd) error { return c.switchOf(n).Attach(cmd) }
	}
	if s.clientCores {
		cfg.Attach = func(_ *devcluster.Node, cmd *exec.Cmd) error {
			leaveCoresForClients(cmd)
			return nil
		}
	}
	if err := c.host(cfg, f); err != nil {
		return fmt.Errorf("%w\nthe nodes' logs are in %s", err, dir)
	}
	return os.RemoveAll(dir)
}

func (c *cluster) host(cfg devcluster.Config, f func(*cluster) error) (err error) {
	c.say("starting %d nodes with %d ensembles and a lease of %v", c.Nodes, c.Ensembles, c.Lease)
	began := time.Now()
	if err := c.within(func(ctx context.Context) (err error) {
		c.nodes, err = devcluster.Start(ctx, cfg)
		return err
	}); err != nil {
		return err
	}
	c.ready = time.Since(began)
	defer func() {
		ended := time.Now()
		c.nodes.Kill()
		c.sayWarnings(began.Add(c.ready), ended)
		err = errors.Join(err, c.nodes.Crashes())
	}()
	if c.operator, err = admin.NewClient(c.nodes.Address(), auth.Client{}); err != nil {
		return err
	}
	defer c.operator.Close()
	if err := errors.Join(c.within(c.nodes.WaitHealthy), c.awaitPlan()); err != nil {
		return err
	}
	return f(c)
}

func (r *run) within(f func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	return f(ctx)
}

func (r *run) until(try func(context.Context) error) error {
	return r.within(func(ctx context.Context) error {
		return devcluster.Until(ctx, 100*time.Millisecond, func() error { return try(ctx) })
	})
}

func (c *cluster) switchOf(n *devcluster.Node) *fault.Switch {
	s, _ := c.switches.LoadOrStore(n, new(fault.Switch))
	return s.(*fault.Switch)
}

// inject edits the faults of some nodes, and returns when they are in force.
func (c *cluster) inject(nodes []*devcluster.Node, edit func(*fault.State)) error {
	var waits []func(context.Context) error
	for _, n := range nodes {
		waits = append(waits, c.switchOf(n).Change(edit))
	}
	for _, wait := range waits {
		if err := c.within(wait); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) heal() error {
	return c.inject(c.nodes.Nodes(), func(s *fault.State) { *s = fault.State{} })
}

func (c *cluster) command(cmd admin.Command) (plan *admin.Plan, err error) {
	err = c.within(func(ctx context.Context) error {
		plan, err = c.operator.Do(ctx, cmd)
		return err
	})
	return plan, err
}

// awaitPlan returns when no ensemble has a move left and, if every node is live, each is led
// by the peer that should lead it.
func (c *cluster) awaitPlan() error {
	whole := len(c.nodes.Live()) == len(c.nodes.Nodes())
	return c.until(func(ctx context.Context) error {
		p, err := c.operator.Plan(ctx)
		if err == nil && (!p.Done || whole && p.Handovers > 0) {
			err = fmt.Errorf("%d ensembles have yet to move, %d are in joint views and %d owe a handover", p.Ensembles, p.Joint, p.Handovers)
		}
		return err
	})
}

// grow starts nodes, and returns when they are members.
func (c *cluster) grow(count int) (added []*devcluster.Node, err error) {
	c.say("adding %d nodes", count)
	if added, err = c.nodes.Add(c.ctx, count); err != nil {
		return nil, err
	}
	err = c.until(func(ctx context.Context) error {
		p, err := c.operator.Plan(ctx)
		if err == nil && len(p.Nodes) < len(c.nodes.Nodes()) {
			err = fmt.Errorf("only %d nodes are members", len(p.Nodes))
		}
		return err
	})
	return added, err
}

// currentViews returns the metadata of the root's leader.
func (c *cluster) currentViews() (views devcluster.Views, err error) {
	err = c.until(func(ctx context.Context) error {
		if views, err = c.nodes.Live()[0].Views(ctx); err != nil {
			return err
		}
		if leader := c.nodes.Node(views.Root().Leader); leader != nil && leader.Running() && !leader.Frozen() {
			views, err = leader.Views(ctx)
		}
		return err
	})
	return views, err
}

// watchViews looks at one node after another, so that a large fleet is not swamped by the
// watching. Its stop waits until all live nodes agree, and judges all that they showed.
func (c *cluster) watchViews() (stop func() error) {
	showAll := func() {
		each(c.nodes.Live(), func(_ int, n *devcluster.Node) { n.ShowViews(c.ctx, c.views.Show) })
	}
	showAll()
	turn := 0
	stopWatching := c.repeat(100*time.Millisecond, func() {
		live := c.nodes.Live()
		turn++
		live[turn%len(live)].ShowViews(c.ctx, c.views.Show)
	})
	return func() error {
		stopWatching()
		showAll()
		err := c.within(c.nodes.WaitAgreed)
		verdict := c.views.Verdict()
		c.note("times that a node's views were checked", float64(verdict.Checked))
		return errors.Join(err, verdict.Err())
	}
}

// each calls f for every node, a few at a time.
func each(nodes []*devcluster.Node, f func(int, *devcluster.Node)) {
	const atOnce = 8
	var wg sync.WaitGroup
	for first := range atOnce {
		wg.Go(func() {
			for i := first; i < len(nodes); i += atOnce {
				f(i, nodes[i])
			}
		})
	}
	wg.Wait()
}
