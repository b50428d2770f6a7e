package monitor

import (
	"cmp"
	"time"

	"github.com/brightgate/tutti/internal/base/metric"
	"github.com/brightgate/tutti/internal/base/mono"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

// StageNames lists the parts of a write's time on its leader, in order. It waits to start, behind other requests or
// for an election; for the leader's own sync; after that, for a majority; and for its reply's turn to be sent.
var StageNames = [...]string{"start", "sync", "majority", "reply"}

// Stages has a histogram for each of StageNames.
type Stages [len(StageNames)]metric.Histogram

// StageTimes is estimated from the sampled writes that committed.
type StageTimes [len(StageNames)]metric.Durations

// Trace follows a write that stands for Weight of them.
type Trace struct {
	kv.Trace
	Weight int
}

// Observe divides up the time that a write has taken until now.
func (s *StageTimes) Observe(t *Trace, took time.Duration, now mono.Time) {
	if t.Committed == 0 {
		return
	}
	points := [...]mono.Time{now.Add(-took), t.Started, cmp.Or(t.Synced, t.Committed), t.Committed, now}
	for i := range s {
		s[i].Observe(t.Weight, max(points[i+1].Sub(points[i]), 0))
	}
}
