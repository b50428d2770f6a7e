package scenario

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/wait"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/fault"
)

// cuts are the ways in which the link between a client and a leader is spoiled.
var cuts = []struct {
	name string
	link fault.ClientLink
	// early cuts begin before the client's first contact with the cluster.
	early bool
}{
	{name: "cut both ways", link: fault.ClientLink{Requests: fault.Link{Held: true}, Replies: fault.Link{Held: true}}},
	{name: "requests lost", link: fault.ClientLink{Requests: fault.Link{Held: true}}},
	{name: "replies lost", link: fault.ClientLink{Replies: fault.Link{Held: true}}},
	{name: "reset and refused", link: fault.ClientLink{ResetOdds: 1, Refused: true}},
	{name: "cut before first contact", link: fault.ClientLink{Requests: fault.Link{Held: true}}, early: true},
	{name: "replies 100 ms late", link: fault.ClientLink{Replies: fault.Link{Delay: 100 * time.Millisecond}}},
}

func cutOffClient(r *run) error {
	return r.withCluster(setup{}, func(c *cluster) error {
		if err := c.findPeak(); err != nil {
			return err
		}
		keys := c.counters()
		report, err := c.duringSale(nil, func() error {
			for _, cut := range cuts {
				var longest, usual, returns []float64
				for trial := range c.Trials {
					c.say("%s, trial %d", cut.name, trial+1)
					waits, back, err := c.cutOnce(c.nodes.Nodes()[trial%c.Nodes], keys, cut.link, cut.early)
					if err != nil {
						return err
					}
					longest = append(longest, most(waits))
					usual = append(usual, median(waits))
					returns = append(returns, ms(back))
				}
				c.target(cut.name+": ms longest wait for an acknowledged write", most(longest), 500)
				c.note(cut.name+": ms median wait", median(usual))
				c.note(cut.name+": ms from the healing until no tunnel was left", most(returns))
			}
			return nil
		})
		if err == nil {
			c.note("answers checked", answered(report.Summary))
		}
		return err
	})
}

// cutOnce has a new client write to some of the victim's ensembles through a cut and its healing.
// It returns the waits, in ms, of the writes that began before the healing, each through as many
// tries as it took, and how long the client then took to leave its tunnels.
func (c *cluster) cutOnce(victim *devcluster.Node, keys []*counter, link fault.ClientLink, early bool) (waits []float64, back time.Duration, err error) {
	const writers = 16
	led, err := c.ledBy(victim)
	if err != nil {
		return nil, 0, err
	}
	var relay fault.Relay
	if early {
		relay.Set(victim.Addr, link)
	}
	options := c.clientOptions()
	options.Dial = relay.Dial
	cl, err := client.Dial(c.ctx, options)
	if err != nil {
		return nil, 0, err
	}
	defer cl.Close()

	var mu sync.Mutex
	var healed time.Time
	writing, stop := context.WithCancel(c.ctx)
	var group errgroup.Group
	for _, id := range led[:min(writers, len(led))] {
		group.Go(func() error {
			for wait.For(writing, 10*time.Millisecond) {
				began := time.Now()
				if err := c.within(func(ctx context.Context) error { return keys[id].raise(ctx, cl) }); err != nil {
					return err
				}
				mu.Lock()
				if healed.IsZero() || began.Before(healed) {
					waits = append(waits, ms(time.Since(began)))
				}
				mu.Unlock()
			}
			return nil
		})
	}
	c.sleep(100 * time.Millisecond)
	relay.Set(victim.Addr, link)
	c.sleep(c.Pause)
	relay.Set(victim.Addr, fault.ClientLink{})
	mu.Lock()
	healed = time.Now()
	mu.Unlock()
	for time.Since(healed) < 10*time.Second && sum(c.sample().values(tunnels)) > 0 {
		c.sleep(100 * time.Millisecond)
	}
	back = time.Since(healed)
	stop()
	err = group.Wait()
	return waits, back, err
}

// ledBy returns the ensembles, other than the root, that a node leads once every leader is in its place.
func (c *cluster) ledBy(n *devcluster.Node) (led []int, err error) {
	if err := c.awaitPlan(); err != nil {
		return nil, err
	}
	views, err := c.currentViews()
	for _, v := range views.Ensembles {
		if v.Leader == n.Name {
			led = append(led, v.ID)
		}
	}
	return slices.DeleteFunc(led, func(id int) bool { return id == devcluster.RootID }), err
}
