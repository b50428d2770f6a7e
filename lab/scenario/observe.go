package scenario

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/demo/devcluster"
)

// The metrics that scenarios read. One without its labels is the sum over them.
const (
	cpuSeconds  = "process_cpu_seconds_total"
	memoryBytes = "process_resident_memory_bytes"
	goroutines  = "go_goroutines"
	waiting     = "tutti_requests_waiting"
	connections = "tutti_transport_connections"
	gossipBytes = "tutti_gossip_sent_bytes_total"
	leaseBytes  = "tutti_lease_sent_bytes_total"
	revision    = "tutti_metadata_revision"
	keysHeld    = "tutti_keys"
	tunnels     = "tutti_tunnels"
	// keyless counts the commands that touched no key: maps, handshakes and redirections.
	keyless = `tutti_command_duration_seconds_count{kind="other"}`
	refused = "tutti_errors_total"
)

var watched = []string{cpuSeconds, memoryBytes, goroutines, waiting, connections, gossipBytes, leaseBytes, revision, keysHeld, tunnels, keyless, refused}

// sample is the metrics of the nodes that answered at about one moment.
type sample struct {
	at    time.Time
	nodes map[*devcluster.Node]reading
}

type reading struct {
	at     time.Time
	values map[string]float64
}

func (c *cluster) sample() sample {
	live := c.nodes.Live()
	readings := make([]reading, len(live))
	s := sample{time.Now(), map[*devcluster.Node]reading{}}
	each(live, func(i int, n *devcluster.Node) {
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		if _, body, err := n.Get(ctx, "/metrics"); err == nil {
			readings[i] = reading{time.Now(), parseMetrics(string(body))}
		}
	})
	for i, r := range readings {
		if len(r.values) > 0 {
			s.nodes[live[i]] = r
		}
	}
	return s
}

func parseMetrics(text string) map[string]float64 {
	values := map[string]float64{}
	for line := range strings.Lines(text) {
		name, number, _ := strings.Cut(strings.TrimSpace(line), " ")
		if !slices.Contains(watched, name) {
			name, _, _ = strings.Cut(name, "{")
		}
		if i := slices.Index(watched, name); i >= 0 {
			value, _ := strconv.ParseFloat(number, 64)
			values[watched[i]] += value
		}
	}
	return values
}

// values returns a metric of each node.
func (s sample) values(metric string) (values []float64) {
	for _, r := range s.nodes {
		values = append(values, r.values[metric])
	}
	return values
}

// rates returns how fast a counter has grown, a second, on each node that is in both samples.
func (s sample) rates(metric string, earlier sample) (rates []float64) {
	for n, r := range s.nodes {
		if was, ok := earlier.nodes[n]; ok {
			rates = append(rates, max(0, r.values[metric]-was.values[metric])/r.at.Sub(was.at).Seconds())
		}
	}
	return rates
}

// keepSampling takes samples until stop is called: fewer of a larger cluster, since they cost.
func (c *cluster) keepSampling() (stop func() []sample) {
	var samples []sample
	pause := max(250*time.Millisecond, time.Duration(c.Nodes)*5*time.Millisecond)
	halt := c.repeat(pause, func() { samples = append(samples, c.sample()) })
	return func() []sample {
		halt()
		return samples
	}
}

// chartResources plots what must stay bounded, and notes how high it went.
func (c *cluster) chartResources(samples []sample, origin time.Time, label string) {
	for _, m := range []struct {
		title, metric string
		unit          float64
	}{{"goroutines", goroutines, 1}, {"memory, MB", memoryBytes, 1e6}, {"waiting requests", waiting, 1}} {
		chart := Chart{Title: "A node's " + m.title, XLabel: label}
		var before, after float64
		for _, s := range samples {
			highest, t := most(s.values(m.metric))/m.unit, s.at.Sub(origin).Seconds()
			chart.add("median", t, median(s.values(m.metric))/m.unit)
			chart.add("most", t, highest)
			if t < 0 {
				before = max(before, highest)
			} else {
				after = max(after, highest)
			}
		}
		c.note("most "+m.title+" on a node, before", before)
		c.note("most "+m.title+" on a node, after", after)
		c.chart(chart)
	}
}

// event is a line of a node's log. All nodes are on one machine, so their times compare.
type event struct {
	Time       time.Time
	Level, Msg string
	node       *devcluster.Node

	// Of "learned".
	Revision uint64
	Records  int
	// Of "elected".
	Ensemble   int
	Handover   bool
	AfterLease time.Duration `json:"after_lease"`
}

// events returns, in order, what the nodes have logged between two times under a message or a level.
func (c *cluster) events(kind string, from, to time.Time) []event {
	nodes := c.nodes.Nodes()
	found := make([][]event, len(nodes))
	each(nodes, func(i int, n *devcluster.Node) {
		log, _ := os.ReadFile(n.Log) // a missing log shows as missing events
		for line := range bytes.Lines(log) {
			e := event{node: n}
			if bytes.Contains(line, []byte(kind)) && json.Unmarshal(line, &e) == nil &&
				(e.Msg == kind || e.Level == kind) && !e.Time.Before(from) && e.Time.Before(to) {
				found[i] = append(found[i], e)
			}
		}
	})
	all := slices.Concat(found...)
	slices.SortStableFunc(all, func(a, b event) int { return a.Time.Compare(b.Time) })
	return all
}

// sayWarnings sums up the nodes' warnings, which often explain a bad figure.
func (c *cluster) sayWarnings(from, to time.Time) {
	counts := map[string]int{}
	warnings := slices.DeleteFunc(c.events("WARN", from, to), func(e event) bool {
		counts[e.Msg]++
		return counts[e.Msg] > 1
	})
	for _, e := range warnings {
		c.say("%d warnings, from %.0fs on: %s", counts[e.Msg], e.Time.Sub(c.began).Seconds(), e.Msg)
	}
}

// elections returns those won since a time, without the handovers.
func (c *cluster) elections(since time.Time) []event {
	return slices.DeleteFunc(c.events("elected", since, time.Now()), func(e event) bool { return e.Handover })
}
