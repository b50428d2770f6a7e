package scenario

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/brightgate/tutti/internal/admin"
	"github.com/brightgate/tutti/internal/demo/devcluster"
	"github.com/brightgate/tutti/lab/fault"
)

func rebalance(r *run) error {
	return r.withCluster(setup{hooks: r.Faults}, func(c *cluster) error {
		if c.Faults {
			return c.measureMoves(c.moveAmidFaults)
		}
		return c.measureMoves(func([]*devcluster.Node) error { return c.move() })
	})
}

func hurtFleet(r *run) error {
	r.Faults = true
	return r.withCluster(setup{}, func(c *cluster) error { return c.measureMoves(c.moveAmidLosses) })
}

// measureMoves stores a whole venue, adds nodes, and calls move during a sale.
func (c *cluster) measureMoves(move func(added []*devcluster.Node) error) error {
	if err := errors.Join(c.fill(c.Seats, strconv.Itoa), c.findPeak()); err != nil {
		return err
	}
	added, err := c.grow(c.Add)
	if err != nil {
		return err
	}
	before, err := c.currentViews()
	if err != nil {
		return err
	}
	stopWatching := c.watchViews()
	var quiet, began, done time.Time
	var samples []sample
	report, err := c.duringSale(nil, func() error {
		stopSampling := c.keepSampling()
		defer func() { samples = stopSampling() }()
		quiet, began = c.quietly()
		err := move(added)
		done = time.Now()
		c.sleep(c.Quiet / 2)
		return err
	})
	if err := errors.Join(err, stopWatching()); err != nil {
		return err
	}
	// Faults are there to find wrong answers; the targets are for a rebalance without them.
	target := c.target
	if c.Faults {
		target = func(name string, value, _ float64) { c.note(name, value) }
	}
	calm, during := report.Between(quiet, began), report.Between(began, done.Add(time.Second))
	c.note("keys", sum(samples[0].values(keysHeld))/admin.DefaultPeers)
	target("seconds until every peer and leader had moved", done.Sub(began).Seconds(), 30)
	target("requests failed or unknown", failed(report.Summary), 0)
	c.note("ms hold p99, before", calm.Holds.P99)
	target("times that, during", during.Holds.P99/calm.Holds.P99, 2)
	c.note("ms longest outage of a row", during.OutageMs)
	c.note("elections", float64(len(c.elections(began))))
	c.note("answers checked", answered(report.Summary))
	const label = "seconds since the start"
	c.chartHolds(report, quiet, began, label)
	c.chartResources(samples, began, label)
	return c.judgePlacement(before, target)
}

func (c *cluster) judgePlacement(before devcluster.Views, target func(string, float64, float64)) error {
	after, err := c.currentViews()
	if err != nil {
		return err
	}
	var moved, steps float64
	peers, leaders := map[string]float64{}, map[string]float64{}
	for i, v := range after.Ensembles {
		if v.ID == devcluster.RootID {
			continue
		}
		// A step moves one peer, through a learning view, a joint one and a stable one.
		if versions := v.Version - before.Ensembles[i].Version; versions > 0 {
			moved, steps = moved+1, steps+math.Ceil(float64(versions)/3)
		}
		leaders[v.Leader]++
		for _, name := range v.Members() {
			peers[name]++
		}
	}
	unevenness := func(counts map[string]float64, total int) (worst float64) {
		for _, n := range c.nodes.Live() {
			worst = max(worst, math.Abs(counts[n.Name]*float64(c.Nodes+c.Add)/float64(total)-1))
		}
		return 100 * worst
	}
	allPeers := admin.DefaultPeers * c.Ensembles
	c.note("ensembles moved", moved)
	target("peers moved, over the fewest possible", steps*float64(c.Nodes+c.Add)/float64(allPeers*c.Add), 1.2)
	target("% by which a node's peers are uneven, at most", unevenness(peers, allPeers), 10)
	target("% by which a node's leaders are uneven, at most", unevenness(leaders, c.Ensembles), 10)
	return nil
}

func (c *cluster) startMoving() error {
	plan, err := c.command(admin.Command{Verb: admin.Rebalance})
	if err == nil {
		c.say("moving %d peers of %d ensembles", plan.Moves, plan.Ensembles)
	}
	return err
}

func (c *cluster) move() error { return errors.Join(c.startMoving(), c.awaitPlan()) }

// moveAmidFaults delays all gossip by 10 s, for Watch, which also keeps views changing for long
// enough to aim at. Meanwhile it kills and restarts the nodes that the moves depend on.
func (c *cluster) moveAmidFaults(added []*devcluster.Node) error {
	if err := c.startMoving(); err != nil {
		return err
	}
	if err := c.inject(c.nodes.Nodes(), func(s *fault.State) { s.Gossip.Delay = 10 * time.Second }); err != nil {
		return err
	}
	var kills, joint int
	for end := time.Now().Add(c.Watch); time.Now().Before(end); c.sleep(6 * c.Lease) {
		views, err := c.currentViews()
		if err != nil {
			return err
		}
		victims := c.movers(views, added)
		c.say("killing %v", victims)
		devcluster.Kill(victims...)
		kills, joint = kills+len(victims), joint+len(changingViews(views))
		c.sleep(6 * c.Lease)
		if err := devcluster.StartAll(c.ctx, victims...); err != nil {
			return err
		}
	}
	c.note("nodes killed", float64(kills))
	c.note("changing views at the times of the kills", float64(joint))
	// The root may have planned again without a node that was down, so it is asked again.
	return errors.Join(c.heal(), c.awaitPlan(), c.within(c.nodes.WaitHealthy), c.move())
}

func changingViews(views devcluster.Views) []devcluster.View {
	return slices.DeleteFunc(slices.Clone(views.Ensembles), func(v devcluster.View) bool { return v.Incoming() == nil })
}

// movers returns the root's leader, and the leaders and incoming nodes of a few changing views.
func (c *cluster) movers(views devcluster.Views, added []*devcluster.Node) []*devcluster.Node {
	names, joint := []string{views.Root().Leader}, changingViews(views)
	for i, count := 0, min(len(joint), 3, c.Nodes/admin.DefaultPeers); i < count; i++ {
		v := joint[i*len(joint)/count]
		names = append(names, v.Leader)
		for _, n := range added {
			if slices.Contains(v.Incoming(), n.Name) && !slices.Contains(v.Lists[0], n.Name) {
				names = append(names, n.Name)
			}
		}
	}
	return slices.DeleteFunc(c.nodes.Nodes(), func(n *devcluster.Node) bool { return !slices.Contains(names, n.Name) })
}

// moveAmidLosses freezes one node in a hundred and kills another, which stays dead. It starts
// the moves while the frozen ones are still away.
func (c *cluster) moveAmidLosses([]*devcluster.Node) error {
	var frozen, killed []*devcluster.Node
	for i := 0; i+1 < c.Nodes; i += 100 {
		frozen, killed = append(frozen, c.nodes.Nodes()[i]), append(killed, c.nodes.Nodes()[i+1])
	}
	c.say("freezing %v and killing %v", frozen, killed)
	each(frozen, func(_ int, n *devcluster.Node) { n.Freeze() })
	devcluster.Kill(killed...)
	c.sleep(c.Pause * 3 / 4)
	err := c.startMoving()
	c.sleep(c.Pause / 4)
	each(frozen, func(_ int, n *devcluster.Node) { n.Thaw() })
	return errors.Join(err, c.awaitPlan())
}
