// Package monitor keeps what operators are shown of a port for Redis clients: its counters, its slow requests, and samples
// that tell who asks for most. Nothing here bears on a reply.
package monitor

import (
	"sync/atomic"
	"time"

	"github.com/brightgate/tutti/internal/base/metric"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// Kind sorts commands by what they cost.
type Kind uint8

const (
	// Read is a command that only reads keys.
	Read Kind = iota
	// Write is a command that changed keys, or timed out trying.
	Write
	// Refusal is a write that changed nothing, because its condition did not hold.
	Refusal
	// Other is a command that touched no key: a handshake, say, or a redirect or other error.
	Other
	// Kinds is the number of kinds.
	Kinds
)

func (k Kind) String() string { return [Kinds]string{"read", "write", "refusal", "other"}[k] }

// Stats counts since the server was made, but for the gauges.
type Stats struct {
	// Connections and BufferBytes are gauges. BufferBytes is the part of the budget in use.
	Connections int
	BufferBytes int64
	// Tunnels is a gauge too, of the connections that are being passed on to other nodes.
	Tunnels int
	// Floods is a gauge of the clients that the brake is slowing.
	Floods int
	// Rejected connections came beyond MaxConnections. Dropped ones were closed for malformed
	// input, for slowness, for want of memory or for not authenticating.
	Accepted, Rejected, Dropped uint64
	// Commands measures from reading a request until its reply is next to be sent.
	Commands [Kinds]metric.Histogram
	// Stages divides up the time of writes. It is empty on a gateway.
	Stages Stages
	// Errors counts error replies; an index i is named by wire.Code(i).String().
	Errors [wire.Codes]uint64
}

// TotalCommands counts those of all kinds.
func (s *Stats) TotalCommands() (n uint64) {
	for _, h := range s.Commands {
		n += h.Count()
	}
	return n
}

// Counters belong to one connection, so counting shares no cache line with another.
type Counters struct {
	commands [Kinds]metric.Durations
	Errors   [wire.Codes]atomic.Uint64
	Dropped  atomic.Bool
	Killed   atomic.Bool // by an operator
}

// Observe records n commands that each took d.
func (c *Counters) Observe(kind Kind, n int, d time.Duration) { c.commands[kind].Observe(n, d) }

func (c *Counters) AddTo(s *Stats) {
	for kind := range c.commands {
		c.commands[kind].AddTo(&s.Commands[kind])
	}
	for code := range c.Errors {
		s.Errors[code] += c.Errors[code].Load()
	}
	if c.Dropped.Load() {
		s.Dropped++
	}
}
