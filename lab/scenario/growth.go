package scenario

import (
	"fmt"
	"time"
)

// cost is what an idle cluster takes.
type cost struct {
	before, after sample
	ready         time.Duration
	elections     int
}

func (r *run) measureCost() (cost cost, err error) {
	err = r.withCluster(setup{}, func(c *cluster) error {
		cost.before, cost.ready = c.sample(), c.ready
		c.sleep(c.Quiet)
		cost.after = c.sample()
		cost.elections = len(c.elections(cost.before.at))
		return nil
	})
	return cost, err
}

func (c cost) rates(metric string) []float64 { return c.after.rates(metric, c.before) }

func idle(r *run) error {
	c, err := r.measureCost()
	if err != nil {
		return err
	}
	memory := c.after.values(memoryBytes)
	r.target("seconds until every ensemble served", c.ready.Seconds(), 60)
	r.target("MB of memory a node, mean", sum(memory)/float64(len(memory))/1e6, 40)
	r.note("MB of memory a node, p99", quantile(memory, 0.99)/1e6)
	r.note("MB of memory a node, most", most(memory)/1e6)
	r.target("cores, all nodes", sum(c.rates(cpuSeconds)), 8)
	r.target("elections", float64(c.elections), 0)
	r.target("gossip, B/s of the busiest node", most(c.rates(gossipBytes)), 1000)
	r.note("heartbeats, B/s a node", median(c.rates(leaseBytes)))
	r.note("connections a node", median(c.after.values(connections)))
	return nil
}

// growth measures idle clusters of up to Nodes nodes, and then, at a middle size, of fewer and
// more ensembles than Ensembles. All have the same lease, so that they compare.
func growth(r *run) error {
	base := r.Config
	if err := r.sweep("nodes", &r.Nodes, base.Nodes/200, base.Nodes/25, base.Nodes/5, base.Nodes); err != nil {
		return err
	}
	r.Nodes = max(base.Nodes/25, fewestNodes)
	return r.sweep("ensembles", &r.Ensembles, base.Ensembles/16, base.Ensembles, 4*base.Ensembles)
}

const fewestNodes = 5

// sweep measures the mean cost of a node with a setting at each of some values.
func (r *run) sweep(name string, setting *int, values ...int) error {
	charts := []Chart{{Title: "CPU, thousandths of a core"}, {Title: "Memory, MB"}, {Title: "Connections"}, {Title: "Traffic sent, B/s"}}
	for _, value := range values {
		if *setting = value; r.Nodes < fewestNodes {
			continue
		}
		c, err := r.measureCost()
		if err != nil {
			return err
		}
		for _, m := range []struct {
			chart int
			name  string
			total float64
		}{
			{0, "CPU", sum(c.rates(cpuSeconds)) * 1000}, {1, "memory", sum(c.after.values(memoryBytes)) / 1e6},
			{2, "connections", sum(c.after.values(connections))},
			{3, "heartbeats", sum(c.rates(leaseBytes))}, {3, "gossip", sum(c.rates(gossipBytes))},
		} {
			charts[m.chart].add(m.name, float64(value), m.total/float64(r.Nodes))
			r.note(fmt.Sprintf("%d %s: %s", value, name, m.name), m.total/float64(r.Nodes))
		}
	}
	for _, c := range charts {
		c.XLabel, c.LogX = name, true
		r.chart(c)
	}
	return nil
}
