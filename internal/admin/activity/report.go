package activity

import (
	"time"

	"github.com/brightgate/tutti/internal/base/metric"
	"github.com/brightgate/tutti/internal/redis/monitor"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// Report is what the console's charts and `tutti top` show.
type Report struct {
	Until       time.Time `json:"until"`
	StepSeconds float64   `json:"step_seconds"`
	// Members is how many nodes the cluster has now, but for the lost.
	Members int `json:"members"`
	// Moments has the oldest first, and lacks the steps that no node remembers.
	Moments []Moment `json:"moments"`
	// Nodes and Findings are of the last step. Nodes has those that answered, the slowest disk first.
	Nodes    []Node    `json:"nodes"`
	Findings []Finding `json:"findings"`
}

// Moment is the step that ended At. The loads in Hottest are for the whole step, and not for a second.
type Moment struct {
	At time.Time `json:"at"`
	// Missing counts the Members whose part is not in its sums, since they are silent, or have started since.
	Missing int `json:"missing"`
	Figures
	monitor.Hottest
	// SlowestDisk goes by each node's mean sync, and SlowestTrip by its median round trip.
	SlowestDisk Worst `json:"slowest_disk"`
	SlowestTrip Worst `json:"slowest_trip"`
}

// Node is one node's part of a Moment.
type Node struct {
	Name string `json:"name"`
	Figures
}

// Figures is Counts for people.
type Figures struct {
	Reads      Flow `json:"reads"`
	Writes     Flow `json:"writes"`
	Refusals   Flow `json:"refusals"`
	Syncs      Flow `json:"syncs"`
	RoundTrips Flow `json:"round_trips"`
	// Stages has a write's mean milliseconds in each of resp.StageNames.
	Stages map[string]float64 `json:"stages_ms"`
	// Errors has replies a second, by their first word. Redirects are left out, being how clients find leaders.
	Errors map[string]float64 `json:"errors"`
}

// Flow is a rate, with latencies as the nodes measure them.
type Flow struct {
	PerSecond float64 `json:"per_second"`
	Mean      float64 `json:"mean_ms"`
	P50       float64 `json:"p50_ms"`
	P99       float64 `json:"p99_ms"`
}

// Worst is the node that took longest over something.
type Worst struct {
	Node   string  `json:"node"`
	Millis float64 `json:"ms"`
}

func (w *Worst) consider(node string, took time.Duration) {
	if millis(took) > w.Millis {
		*w = Worst{node, millis(took)}
	}
}

func millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func flowOf(h metric.Histogram) Flow {
	return Flow{float64(h.Count()) / Step.Seconds(), millis(h.Mean()), millis(h.Quantile(0.5)), millis(h.Quantile(0.99))}
}

func figuresOf(c *Counts) Figures {
	f := Figures{flowOf(c.Reads), flowOf(c.Writes), flowOf(c.Refusals), flowOf(c.Syncs), flowOf(c.RoundTrips), map[string]float64{}, map[string]float64{}}
	for i, h := range c.Stages {
		if h.Count() > 0 {
			f.Stages[monitor.StageNames[i]] = millis(h.Mean())
		}
	}
	for code, n := range c.Errors {
		if n > 0 && wire.Code(code) != wire.Moved {
			f.Errors[wire.Code(code).String()] = float64(n) / Step.Seconds()
		}
	}
	return f
}

// Latest returns the last step, or nil if no node has told of it.
func (r *Report) Latest() *Moment {
	if n := len(r.Moments); n > 0 && r.Moments[n-1].At.Equal(r.Until) {
		return &r.Moments[n-1]
	}
	return nil
}
