package resp

import (
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/network/tcp"
	"github.com/brightgate/tutti/internal/redis/wire"
)

// phpredis cannot read an error in reply to EXEC. It goes on waiting for a reply to each queued command, for a minute by
// default. Nothing tells it from a bare socket that sends a transaction in the same way and has read the error well. So such
// a client gets its error as usual. If it then says nothing, it gets the error again for each command, and the connection
// closes. To a client that was only idle, those are refusals of its next commands, which indeed do not run.

const (
	loneMulti, loneExec = "*1\r\n$5\r\nMULTI\r\n", "*1\r\n$4\r\nEXEC\r\n"
	// The repeats come repeatAfter the EXEC, which keeps a gateway's promise, but at least repeatPause after the error.
	repeatAfter, repeatPause = 1400 * time.Millisecond, 40 * time.Millisecond
)

// sentAlone reports whether a client that may be phpredis has sent just the given request.
func (c *conn) sentAlone(request string) bool {
	return c.signs.silent() && !c.signs.listedCommands && !c.server.isNode() && string(c.input) == request
}

// noteExec is told of each EXEC.
func (c *conn) noteExec(t *transaction) {
	if t.stepwise && c.sentAlone(loneExec) {
		c.lastFailure.Store(nil)
		c.awaited = t.queued
	}
}

// watchExec is called after each batch, and repeats the error of an EXEC that may be phpredis's.
func (c *conn) watchExec() {
	commands := c.awaited
	if c.awaited = 0; commands == 0 {
		return
	}
	deadline := c.arrived.Add(repeatAfter)
	c.budget.Member.Stop()
	defer c.budget.Member.Start()
	c.awaitReplies(c.replies.settled)
	failure := c.lastFailure.Load()
	if failure == nil {
		return
	}
	if soonest := time.Now().Add(repeatPause); deadline.Before(soonest) {
		deadline = soonest
	}
	for time.Now().Before(deadline) {
		if c.readAheadUntil(deadline); len(c.ahead.chunks) > 0 || c.ahead.end != nil || c.ahead.overrun != nil || c.ending() {
			return
		}
	}
	text := failure.String() + " (said again for phpredis; the connection is closed)"
	if strings.HasPrefix(text, "ERR") {
		text = wire.ExecAbort.String() + " " + text // The library would take it for false.
	}
	tcp.Cork(c.socket) // Unless the library sees the close before its next command, that fails too.
	c.beginBatch()
	for range commands {
		c.out.Error(&wire.Error{Code: wire.Custom, Text: text})
	}
	c.endBatch()
	c.quitting = true
}
