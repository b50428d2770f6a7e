package resp

import (
	"fmt"
	"time"

	"github.com/brightgate/tutti/internal/base/recent"
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/monitor"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// noteSlowBatch is told of a slow batch. Requests that are answered on the spot are timed only together.
func (c *conn) noteSlowBatch(took time.Duration) {
	n := c.answered[monitor.Read] + c.answered[monitor.Write] + c.answered[monitor.Refusal]
	last := c.profile.sampling.last
	if n == 0 || last == handlers["cas.wait"].Spec || !c.server.slowLog.Admits(time.Since(c.server.started)) {
		return
	}
	words := monitor.DescribeCall(last, &command.Call{})
	if n > 1 {
		words = append(words, fmt.Sprintf("... (the last of a pipeline of %d)", n))
	}
	c.noteSlow(took, words)
}

// serveSlowLog serves SLOWLOG.
func serveSlowLog(c *conn, args command.Args) *wire.Error {
	return c.server.slowLog.Serve(c.out, args, c.needAdmin("SLOWLOG RESET"))
}

func (c *conn) noteSlow(took time.Duration, words []string) {
	c.server.slowLog.Add(c.profile.from, c.profile.client.Load().Name, took, words)
}

// insight is what a server keeps only to show to operators.
type insight struct {
	monitor.Sampler
	stages  monitor.StageTimes
	slowLog monitor.SlowLog
	// These two are for INFO.
	stats    recent.Value[monitor.Stats]
	holdings recent.Value[table.Holdings]
}

// delivered is told of each submitted request, as its reply is about to be sent.
func (in *insight) delivered(s *submitted, now time.Time, took time.Duration) {
	if s.Trace != nil {
		in.stages.Observe(&s.trace, time.Since(s.arrived), s.conn.server.Backend.Now())
	}
	if took >= monitor.SlowAfter && in.slowLog.Admits(now.Sub(s.conn.server.started)) {
		s.conn.noteSlow(took, monitor.DescribeCall(s.spec, &s.call))
	}
}

// Stats adds up the counters of all connections.
func (s *Server) Stats() monitor.Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	stats := s.past
	stats.Connections, stats.BufferBytes = len(s.conns), int64(s.resources.Memory.Lent())
	stats.Tunnels, stats.Floods = s.tunnels, s.resources.Brake.Slowed()
	for i := range s.stages {
		s.stages[i].AddTo(&stats.Stages[i])
	}
	for c := range s.conns {
		c.counters.AddTo(&stats)
	}
	return stats
}
