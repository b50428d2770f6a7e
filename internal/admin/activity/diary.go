// Package activity keeps the last minutes of what clients have asked and felt. Each node keeps its own in a
// Diary. Only while somebody looks does a node add up everybody's, in a Timeline.
package activity

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/brightgate/tutti/internal/base/metric"
	"github.com/brightgate/tutti/internal/redis/monitor"
	"github.com/brightgate/tutti/internal/redis/wire"
)

const (
	// Step is the time that one Point covers, and Span how far back they go.
	Step  = 5 * time.Second
	Span  = 15 * time.Minute
	steps = int(Span / Step)

	// The latest freshSteps points name so many tags and clients, and older ones fewer, which keeps a large cluster's first answer small.
	freshSteps, freshItems, oldItems = 4, 16, 3
)

// Counts is what has happened on one node or many, in some time.
type Counts struct {
	Reads, Writes, Refusals metric.Histogram   `json:",omitzero"`
	Syncs, RoundTrips       metric.Histogram   `json:",omitzero"`
	Stages                  monitor.Stages     `json:",omitzero"`
	Errors                  [wire.Codes]uint64 `json:",omitzero"`
}

// CountsOf returns the part of a node's counts that its clients' port keeps.
func CountsOf(s monitor.Stats) Counts {
	return Counts{Reads: s.Commands[monitor.Read], Writes: s.Commands[monitor.Write], Refusals: s.Commands[monitor.Refusal], Stages: s.Stages, Errors: s.Errors}
}

func (c *Counts) histograms() []*metric.Histogram {
	all := []*metric.Histogram{&c.Reads, &c.Writes, &c.Refusals, &c.Syncs, &c.RoundTrips}
	for i := range c.Stages {
		all = append(all, &c.Stages[i])
	}
	return all
}

func (c *Counts) add(more *Counts) {
	theirs := more.histograms()
	for i, h := range c.histograms() {
		h.Add(*theirs[i])
	}
	for code, n := range more.Errors {
		c.Errors[code] += n
	}
}

func (c Counts) since(earlier *Counts) Counts {
	theirs := earlier.histograms()
	for i, h := range c.histograms() {
		*h = h.Since(*theirs[i])
	}
	for code, n := range earlier.Errors {
		c.Errors[code] -= n
	}
	return c
}

// Point is one Step of one node.
type Point struct {
	// ID is random, so that no run of a node mistakes another's for its own.
	ID uint64
	// Age is the time since the step ended. Unlike a date, it holds whatever the node's clock says.
	Age time.Duration
	Counts
	Hottest monitor.Hottest

	ended time.Time
}

// Diary has a node's latest points. It is lost with the process. The zero value is empty.
type Diary struct {
	mu     sync.Mutex
	last   Reading
	points []Point // the oldest first
}

// A Reading is what a node has counted since it started.
type Reading struct {
	// Due is the end of a step, and At is when the reading was really taken.
	Due, At time.Time
	Totals  Counts
	Pauses  int64
}

func (r *Reading) isLate() bool { return r.At.Sub(r.Due) > settling }

// UntilStepEnds returns how soon the next Reading is due. One that was a little early does not end its step twice.
func UntilStepEnds(now time.Time) time.Duration {
	return now.Add(settling).Truncate(Step).Add(Step).Sub(now)
}

// Record ends a step, given resp.Server.TakeHottest. If the node has slept through the end of the step, what
// it has counted is from before then, and the steps until it woke get no point.
func (d *Diary) Record(r Reading, takeHottest func(n int) monitor.Hottest) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.points) == steps {
		d.points = slices.Delete(d.points, 0, 1)
	}
	if i := len(d.points) - freshSteps; i >= 0 {
		d.points[i].Hottest = d.points[i].Hottest.Top(oldItems)
	}
	p := Point{ID: rand.Uint64(), Counts: r.Totals.since(&d.last.Totals), Hottest: takeHottest(freshItems), ended: r.Due}
	// A sync or a ping that spans a pause says nothing of the disk or the network. It may end on either side of a late reading.
	if r.Pauses != d.last.Pauses || r.isLate() || d.last.isLate() {
		p.Syncs, p.RoundTrips = metric.Histogram{}, metric.Histogram{}
	}
	d.points, d.last = append(d.points, p), r
}

// After returns the points that follow the one with the given id, or all if there is no such point.
func (d *Diary) After(now time.Time, id uint64) []Point {
	d.mu.Lock()
	defer d.mu.Unlock()
	points := slices.Clone(d.points[1+slices.IndexFunc(d.points, func(p Point) bool { return p.ID == id }):])
	for i := range points {
		points[i].Age = now.Sub(points[i].ended)
	}
	return points
}
