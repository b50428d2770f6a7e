package resp

import (
	"github.com/brightgate/tutti/internal/protocol/table"
	"github.com/brightgate/tutti/internal/redis/command"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// TIME is the time by which dates end, so that a client can work one out from it. No machine's own clock is used.

var errTimeUnknown = wire.Errorf(wire.TryAgain, "this node does not know the time of day; see tutti status")

func tellTime(c *conn, _ command.Args) *wire.Error {
	now, err := c.executor.timeOfDay()
	if err == nil {
		command.WriteTime(c.out, now)
	}
	return err
}

func (l *local) timeOfDay() (table.Wall, *wire.Error) {
	now := l.conn.server.Backend.TimeOfDay()
	if now == 0 {
		return 0, errTimeUnknown
	}
	return now, nil
}

func (g *forwarder) timeOfDay() (table.Wall, *wire.Error) {
	g.submitUnsent()
	now, err := g.upstream.TimeOfDay(g.arrival())
	if err != nil {
		g.overdue.Store(true)
	}
	return now, err
}
