package monitor

import (
	"github.com/brightgate/tutti/internal/base/metric"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// Report gives the metrics of a port for Redis clients, which are the same on a node and on a gateway.
func (s Stats) Report(m metric.Sink) {
	m.Gauge("client_connections", "Open connections of clients.", float64(s.Connections))
	m.Gauge("floods_slowed", "Clients whose writes are being slowed as a flood.", float64(s.Floods))
	m.Gauge("tunnels", "Connections of clients that this node passes on to a node that they cannot reach.", float64(s.Tunnels))
	m.Gauge("client_buffer_bytes", "Memory lent to clients' large requests and deep pipelines.", float64(s.BufferBytes))
	m.Counter("client_connections_accepted_total", "Connections accepted.", s.Accepted)
	m.Counter("client_connections_rejected_total", "Connections refused for being too many.", s.Rejected)
	m.Counter("client_connections_dropped_total", "Connections closed for malformed input, slowness or want of memory.", s.Dropped)
	for code, count := range s.Errors {
		m.Counter("errors_total", "Error replies, by their first word.", count, "code", wire.Code(code).String())
	}
	for i, h := range s.Stages {
		m.Histogram("write_stage_duration_seconds", "Time that writes spend in each stage on their leader, estimated from a sample.", h, "stage", StageNames[i])
	}
	for kind, h := range s.Commands {
		m.Histogram("command_duration_seconds", "Time from reading a command to its reply.", h, "kind", Kind(kind).String())
	}
}
