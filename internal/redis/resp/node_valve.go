package resp

import (
	"time"

	"github.com/brightgate/tutti/internal/protocol/basket"
	"github.com/brightgate/tutti/internal/protocol/kv"
	"github.com/brightgate/tutti/internal/protocol/mux"
	"github.com/brightgate/tutti/internal/redis/monitor"
)

// This file tells the node's fair.Valve of its writes.

// Paced is a Backend that knows how long a write takes with no queue.
type Paced interface {
	CommitTimes() (least, hitch time.Duration)
}

// gap is for mux.Reply.
func (c *conn) gap() time.Duration {
	if !c.takesGaps {
		return 0
	}
	return c.server.valve.Gap(&c.replies.tap, func() time.Duration { return time.Since(c.server.started) })
}

// enterValve is for a request that is about to be submitted.
func (s *submitted) enterValve() {
	if s.inValve = s.op.writes && s.spec != nil && s.spec.IsStep(); s.inValve {
		s.conn.server.valve.Begin(&s.conn.replies.outlet.tap, s.arrived.Sub(s.conn.server.started), s.conn.replies.crowded.Load())
	}
}

// leaveValve is for one that has finished. That comes before its reply, so that a client which is slow to read counts for nothing.
func (s *submitted) leaveValve() {
	server, tap, parts := s.conn.server, &s.conn.replies.outlet.tap, mux.Parts(len(s.arguments))
	committed := s.outcome == kv.Done && s.conn.local != nil && s.op.kind() == monitor.Write
	if s.inValve {
		now, took := time.Since(server.started), time.Duration(0)
		if committed && s.Pass.Place == 0 { // One with a place may have waited for a rival.
			took = now - s.arrived.Sub(server.started)
		}
		if s.spec.Name == basket.ApplyCommand || s.spec.Name == basket.ReleaseCommand {
			parts = 0 // Its prepare has counted.
		}
		server.valve.End(tap, now, took, parts)
	} else if committed {
		server.valve.Wrote(tap, parts)
	}
	s.inValve = false
}
