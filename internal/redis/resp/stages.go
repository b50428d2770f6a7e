package resp

import (
	"cmp"
	"time"

	"github.com/brightgate/tutti/internal/base/metric"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// StageNames lists the parts of a write's time on its leader, in order. It waits to start, behind other requests or
// for an election; for the leader's own sync; after that, for a majority; and for its reply's turn to be sent.
var StageNames = [...]string{"start", "sync", "majority", "reply"}

// Stages has a histogram for each of StageNames.
type Stages [len(StageNames)]metric.Histogram

// stageTimes is estimated from the sampled writes that committed.
type stageTimes [len(StageNames)]metric.Durations

// trace follows a write that stands for weight of them.
type trace struct {
	kv.Trace
	weight int
}

// observe divides up the time that a write has taken until now.
func (s *stageTimes) observe(t *trace, took time.Duration, now mono.Time) {
	if t.Committed == 0 {
		return
	}
	points := [...]mono.Time{now.Add(-took), t.Started, cmp.Or(t.Synced, t.Committed), t.Committed, now}
	for i := range s {
		s[i].Observe(t.weight, max(points[i+1].Sub(points[i]), 0))
	}
}

// insight is what a server keeps only to show to operators.
type insight struct {
	sampler
	stages  stageTimes
	slowLog slowLog
	// These two are for INFO.
	stats    recent[Stats]
	holdings recent[table.Holdings]
}

// delivered is told of each submitted request, as its reply is about to be sent.
func (in *insight) delivered(s *submitted, now time.Time, took time.Duration) {
	if s.Trace != nil {
		in.stages.observe(&s.trace, time.Since(s.arrived), s.conn.server.Backend.Now())
	}
	if took >= slowAfter && in.slowLog.admits(now.Sub(s.conn.server.started)) {
		in.slowLog.add(s.conn, took, describeCall(s.spec, &s.call))
	}
}
