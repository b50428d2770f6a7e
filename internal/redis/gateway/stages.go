package gateway

import (
	"context"
	"log/slog"
	"time"

	"github.com/brightgate/tutti/client"
	"github.com/brightgate/tutti/internal/base/metric"
)

// spanTimes says where the time of the commands across slots goes, until their replies are ready.
type spanTimes struct {
	// line is all the time outside the Go client, which is mostly spent behind earlier commands of the connection.
	line   metric.Durations
	stages [len(client.StageNames)]metric.Durations
}

// observe is for a span that has been answered.
func (t *spanTimes) observe(s *span, log *slog.Logger) {
	inLine := time.Since(s.command.Received)
	for i, took := range s.stages.Took {
		t.stages[i].Observe(1, took)
		inLine = max(inLine-took, 0)
	}
	t.line.Observe(1, inLine)
	if log.Enabled(context.Background(), slog.LevelDebug) {
		log.Debug("a command across slots", "request", string(s.request.Key), "line", inLine, "stages", s.stages.Took, "last_slots", s.stages.LastSlot)
	}
}

func (t *spanTimes) report(m metric.Sink) {
	one := func(stage string, d *metric.Durations) {
		var h metric.Histogram
		d.AddTo(&h)
		m.Histogram("basket_stage_duration_seconds", "Time that answered commands across slots spend in each stage.", h, "stage", stage)
	}
	one("line", &t.line)
	for i, name := range client.StageNames {
		one(name, &t.stages[i])
	}
}
