package activity

import (
	"maps"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/hot"
	"github.com/brightgate/tutti/internal/redis/monitor"
)

// Timeline adds up the diaries of a cluster's nodes, which it knows by their names. The zero value is empty.
type Timeline struct {
	mu sync.Mutex
	// moments is by the number of the step, counted from 1970, that each ends at.
	moments map[int64]*moment
	// latest has each node's last point.
	latest map[string]Point
}

// moment is one Step of all the nodes.
type moment struct {
	Counts
	hottest    monitor.Hottest
	disk, trip Worst
	// from has the nodes that it is the sum of.
	from map[string]bool
}

// mergedItems bounds a moment's lists, however many nodes add to them.
const mergedItems = 64

func stepAt(t time.Time) int64 { return t.UnixNano() / int64(Step) }

// Last returns the id of the last point that a node has added.
func (t *Timeline) Last(node string) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.latest[node].ID
}

// Add takes in the points that follow a node's Last. Their ages are as of now.
func (t *Timeline) Add(now time.Time, node string, points []Point) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.moments == nil {
		t.moments, t.latest = map[int64]*moment{}, map[string]Point{}
	}
	for _, p := range points {
		p.ended = now.Add(-p.Age).Round(Step)
		if now.Sub(p.ended) < settling {
			return // The nodes' figures would be a step ahead of the cluster's. It will be sent again.
		}
		t.latest[node] = p
		m := t.moments[stepAt(p.ended)]
		if m == nil {
			m = &moment{from: map[string]bool{}}
			t.moments[stepAt(p.ended)] = m
		}
		m.from[node] = true
		m.add(&p.Counts)
		m.hottest.Total.Add(p.Hottest.Total)
		m.hottest.Tags = merge(m.hottest.Tags, p.Hottest.Tags)
		m.hottest.Clients = merge(m.hottest.Clients, p.Hottest.Clients)
		m.disk.consider(node, p.Syncs.Mean())
		m.trip.consider(node, p.RoundTrips.Quantile(0.5))
	}
}

func merge[K comparable](list, more []hot.Item[K]) []hot.Item[K] {
	if list = hot.Merge(list, more); len(list) > mergedItems {
		return hot.Top(list, mergedItems/2)
	}
	return list
}

// settling is how long after a step's end all running nodes are taken to have recorded it.
const settling = 500 * time.Millisecond

// Report describes the steps that were over when the nodes were last asked. Members names those that should have told of them.
func (t *Timeline) Report(asked time.Time, members []string) *Report {
	t.mu.Lock()
	defer t.mu.Unlock()
	last := stepAt(asked.Add(-settling))
	first := last - int64(steps) + 1
	maps.DeleteFunc(t.moments, func(step int64, _ *moment) bool { return step < first })
	maps.DeleteFunc(t.latest, func(_ string, p Point) bool { return stepAt(p.ended) < first })
	r := &Report{Until: time.Unix(0, last*int64(Step)).UTC(), StepSeconds: Step.Seconds(), Members: len(members), Moments: []Moment{}, Nodes: []Node{}}
	for step := first; step <= last; step++ {
		if m := t.moments[step]; m != nil {
			r.Moments = append(r.Moments, m.describe(step, step == last, members))
		}
	}
	for name, p := range t.latest {
		if stepAt(p.ended) >= last {
			r.Nodes = append(r.Nodes, Node{name, figuresOf(&p.Counts)})
		}
	}
	r.conclude()
	return r
}

func (m *moment) describe(step int64, latest bool, members []string) Moment {
	items := oldItems
	if latest {
		items = freshItems / 2
	}
	missing := 0
	for _, name := range members {
		if !m.from[name] {
			missing++
		}
	}
	return Moment{time.Unix(0, step*int64(Step)).UTC(), missing, figuresOf(&m.Counts), m.hottest.Top(items), m.disk, m.trip}
}
